//go:build integration

package knownbugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRunningMountReadsADamagedSegment(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	content := generateContent(0, 100_000)
	f.createWorkspace("ws", map[string]string{"file": content})
	directory := f.mountWorkspace("ws")
	paths, _ := filepath.Glob(filepath.Join(f.executor.DataDirectory, "cache", "*", "*.segment")) // The pattern is valid.
	require.Len(t, paths, 1)
	offset := strings.Index(f.readFile(paths[0]), content)
	require.GreaterOrEqual(t, offset, 0)
	segment, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = segment.WriteAt([]byte("damage"), int64(offset+50_000))
	require.NoError(t, errors.Join(err, segment.Close()))
	expectedfailure.Run(t, "running-mount-reads-a-damaged-cache", `^the mount has "damage"`, func() error {
		if actual, err := os.ReadFile(filepath.Join(directory, "file")); err == nil && string(actual) != content {
			return fmt.Errorf("the mount has %q at offset 50000, without an error", actual[50_000:50_006])
		}
		return nil
	})
}
