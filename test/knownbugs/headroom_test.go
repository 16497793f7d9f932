//go:build integration

package knownbugs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestFallocateBeyondTheHeadroomFails(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Overlay, ExecutorFlags: []string{"--pool-headroom", "64MiB"}})
	f.Create("ws", "")
	file, err := os.Create(f.Mount(f.executor, "ws", client.MountOptions{SizeLimit: 2 << 30}).Path + "/image")
	require.NoError(t, err)
	defer file.Close()
	f.executor.Pause() // Otherwise the pool can grow between two extents of the call.
	defer f.executor.Resume()
	expectedfailure.Run(t, "fallocate-beyond-the-headroom-fails", `^no space left on device$`, func() error {
		return unix.Fallocate(int(file.Fd()), 0, 0, 1<<30)
	})
}
