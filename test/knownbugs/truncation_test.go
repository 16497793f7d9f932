//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestTruncatedFilesCountAgainstTheSizeLimit(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	f.Create("ws", "")
	const sizeLimit, peakSize, fileCount = 20 << 20, 8 << 20, 20
	directory := f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: sizeLimit}).Path
	writeLog := func(index int) error {
		file, err := os.Create(fmt.Sprintf("%s/log-%d", directory, index))
		if err != nil {
			return err
		}
		defer file.Close()
		if err := unix.Fallocate(int(file.Fd()), 0, 0, peakSize); err != nil {
			return err
		}
		require.NoError(t, file.Truncate(3))
		return unix.Syncfs(int(file.Fd()))
	}
	expectedfailure.Run(t, "truncated-files-count-in-full", `^beside [1-9]\d* files of 3 bytes: .*disk quota exceeded$`, func() error {
		for index := range fileCount {
			if err := writeLog(index); err != nil {
				return fmt.Errorf("beside %d files of 3 bytes: %w", index, err)
			}
		}
		return nil
	})
}
