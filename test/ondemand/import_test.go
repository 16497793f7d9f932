//go:build integration

package ondemand

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExecutorEndsWhileItImportsItsOwnIncompleteMount(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		mount := f.mountIncomplete()
		processID, err := pidfile.GetHolder(f.executor.PIDFile)
		require.NoError(f, err)
		deviceServer := f.executor.FindDeviceServer()
		require.NoError(f, syscall.Kill(deviceServer, syscall.SIGSTOP))
		defer syscall.Kill(deviceServer, syscall.SIGCONT) //nolint:errcheck // It is for a failed test.
		var importing sync.WaitGroup
		importing.Go(func() { _, _ = f.executor.Client.Create(f.Context(), "copy", client.CreateOptions{From: mount.Path}) }) // It is killed.
		testcluster.WaitUntil(f, "the import waits for content", func() bool {
			paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stack", processID))
			require.NoError(f, err)
			for _, path := range paths {
				if stack, _ := os.ReadFile(path); bytes.Contains(stack, []byte("folio_wait_bit")) { // The thread may have ended.
					return true
				}
			}
			return false
		})
		// The server must answer a request that it has read. It cannot supply content without the executor.
		resumed := make(chan error)
		time.AfterFunc(time.Second, func() { resumed <- syscall.Kill(deviceServer, syscall.SIGCONT) })
		f.executor.Kill()
		require.NoError(f, <-resumed)
		importing.Wait()
		f.executor.Restart()
		require.NoError(f, <-f.startComparison(mount))
	})
}
