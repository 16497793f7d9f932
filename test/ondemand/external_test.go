//go:build integration

package ondemand

import (
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

// startExternalServer restarts the executor with a server that lasts until the end of the test.
func (f *fixture) startExternalServer() *os.Process {
	f.executor.Kill()
	server := exec.Command(f.Binary, "device-server", "--persistent", f.executor.DataDirectory)
	require.NoError(f, testcommand.LogErrors(f, server).Start())
	f.Cleanup(func() { require.NoError(f, server.Process.Kill()); require.Error(f, server.Wait()) })
	f.executor.Argv = append(f.executor.Argv, "--external-device-server")
	f.executor.Restart()
	return server.Process
}

func TestExternalDeviceServerOutlastsItsExecutors(t *testing.T) {
	forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
		f.onDemand.Lazy = true // Without a standby, the default is complete.
		readInstance := func() string {
			marker, _ := os.ReadFile(f.executor.GetDeviceMarkerPath()) // It is absent between two instances.
			return string(marker)
		}
		server := f.startExternalServer()

		// An executor that ends without mounts leaves the server idle.
		f.discardMount(f.mountIncomplete())
		firstInstance := readInstance()
		f.executor.Kill()
		testcluster.WaitUntil(f, "the server starts over", func() bool { return readInstance() != firstInstance })
		f.executor.Restart()

		f.Create("other", f.source)
		require.True(f, f.Mount(f.executor, "other", client.MountOptions{}).Complete)
		mount := f.mountNewWorkspace()
		require.False(f, mount.Complete)
		f.executor.Kill()
		comparison := f.startComparison(mount)
		f.executor.Restart()
		require.NoError(f, <-comparison)
		require.NoError(f, f.commitFile(mount, client.CommitOptions{}))
		require.Zero(f, f.executor.FindDeviceServer(), "the executor started a server of its own")
		process, err := procfs.NewProc(server.Pid)
		require.NoError(f, err)
		arguments, err := process.CmdLine()
		require.NoError(f, err)
		require.Contains(f, arguments, "--persistent")
	})
}
