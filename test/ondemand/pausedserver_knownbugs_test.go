//go:build integration

package ondemand

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPausedDeviceServerBlocksAnExecutorRestart(t *testing.T) {
	forEachAttachment(t, []injection{withoutBackgroundDownloads}, nil, func(f *fixture) {
		mount := f.mountIncomplete()
		serverID := f.executor.FindDeviceServer()
		require.Positive(f, serverID)
		require.NoError(f, syscall.Kill(serverID, syscall.SIGSTOP))
		defer syscall.Kill(serverID, syscall.SIGCONT) //nolint:errcheck // It matters only after a failure.
		testcluster.WaitUntilStopped(f, serverID)
		f.executor.Kill()
		expectedfailure.Run(f, "paused-device-server-blocks-a-restart", `the device server of ".*" does not answer`, func() error {
			// The embedded node's methods return the error of an executor that exits.
			require.NoError(f, f.executor.Node.Start())
			return f.executor.Node.WaitReady(f.Context())
		})
		require.NoError(f, syscall.Kill(serverID, syscall.SIGCONT))
		f.executor.Restart()
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
	})
}
