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

func TestPausedExternalDeviceServerBlocksAnExecutorRestart(t *testing.T) {
	f := startWithWrappers(t)
	server := f.startExternalServer()
	mount := f.Mount(f.executor, workspace, client.MountOptions{Lazy: true})
	require.False(t, mount.Complete)
	require.NoError(t, server.Signal(syscall.SIGSTOP))
	testcluster.WaitUntilStopped(t, server.Pid)
	f.executor.Kill()
	expectedfailure.Run(t, "paused-device-server-blocks-a-restart", `the device server of ".*" does not answer`, func() error {
		// The embedded node's methods return the error of an executor that exits.
		require.NoError(t, f.executor.Node.Start())
		return f.executor.Node.WaitReady(t.Context())
	})
	require.NoError(t, server.Signal(syscall.SIGCONT))
	f.executor.Restart()
	require.NoError(t, f.commitFile(mount, client.CommitOptions{}))
}
