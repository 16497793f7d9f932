//go:build integration

package knownbugs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestExportEndsOnSIGTERMWhileItsReaderIsStalled(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy})
	f.createWorkspace("ws", map[string]string{"file": "content"})
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	// The pipe is full at the size that export sets, so the first write blocks.
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1<<20)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	require.NoError(t, err)
	command := f.newCommand("export", "ws")
	command.Stdout = writer
	exited := f.startProcess(command)
	testcluster.WaitUntil(t, "export blocks in write(2) on descriptor 1", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", command.Process.Pid)) // The pattern is valid.
		return slices.ContainsFunc(paths, func(path string) bool {
			call, _ := os.ReadFile(path) // A thread that has ended is in no call.
			return strings.HasPrefix(string(call), fmt.Sprintf("%d 0x1 ", unix.SYS_WRITE))
		})
	})
	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	select {
	case <-exited:
	case <-time.After(testcluster.WaitTimeout):
		require.FailNow(t, "export still runs after SIGTERM")
	}
}
