//go:build integration

package ondemand

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// The reports that the server has not taken either reach it later, or end with the executor.
func TestPausedDeviceServerStallsNoCompleteMount(t *testing.T) {
	// With the default buffer it takes several hundred megabytes.
	withSmallSocketBuffer := func(executor *testcluster.Node) {
		executor.SetOverrides(map[string]int64{"device.socket-buffer-bytes": 1})
	}
	for name, killsExecutor := range map[string]bool{"running": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			forEachAttachment(t, []injection{withoutBackgroundDownloads, withSmallSocketBuffer}, nil, func(f *fixture) {
				lazy := f.mountIncomplete()
				serverID := f.executor.FindDeviceServer()
				require.Positive(f, serverID)
				require.NoError(f, syscall.Kill(serverID, syscall.SIGSTOP))
				defer syscall.Kill(serverID, syscall.SIGCONT) //nolint:errcheck // It matters only after a failure.
				complete := f.Mount(f.executor, workspace, client.MountOptions{Complete: true})
				require.True(f, complete.Complete)
				require.NoError(f, tree.Compare(f.source, complete.Path))
				if killsExecutor {
					f.executor.Kill()
				}
				require.NoError(f, syscall.Kill(serverID, syscall.SIGCONT))
				f.forEachStorageNode((*testcluster.Node).Pause) // All content is local.
				if killsExecutor {
					f.executor.Restart()
				}
				require.NoError(f, tree.Compare(f.source, lazy.Path))
				f.forEachStorageNode((*testcluster.Node).Resume)
				require.NoError(f, tree.Compare(f.source, f.Mount(f.executor, workspace, client.MountOptions{Complete: true}).Path))
				require.NoError(f, f.commitFile(lazy, client.CommitOptions{}))
				require.NoError(f, f.commitFile(complete, client.CommitOptions{}))
			})
		})
	}
}

// A switch that waits for a stopped server would block sync(2) and losetup in every process of the machine.
func TestLoopDeviceSwitchResumesAStoppedServer(t *testing.T) {
	requireStandbySupport(t)
	t.Parallel()
	config := newSmallConfig()
	config.Backend = testcluster.Overlay
	cluster := testcluster.Init(t, config)
	f := &fixture{T: t, Cluster: cluster, executor: cluster.Executors[1], spec: smallSpec, source: cluster.NewPath()}
	f.executor.SetOverrides(map[string]int64{"overlay.redirects-chunks": 0}) // Otherwise no read of the complete segments would reach the device.
	download, switches := f.executor.BlockAt("fetch.before-completion"), f.executor.BlockAt("device.before-switch")
	cluster.StartAll()
	require.NoError(t, tree.Generate(f.source, f.spec))
	mount := f.mountNewWorkspace()
	download.Disable()
	switches.WaitForHits(1)
	serverID, standbyID := f.waitForStandby()
	for _, processID := range []int{serverID, standbyID} {
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		defer syscall.Kill(processID, syscall.SIGCONT) //nolint:errcheck // It matters only after a failure.
		testcluster.WaitUntilStopped(t, processID)
	}
	readers := f.startReaders(mount)
	f.waitUntilBlocked(readers...)
	switches.Disable()
	f.requireIntact(mount, readers)
	testcluster.WaitUntil(t, "the mount is complete", func() bool { return f.describe(mount).Complete })
}

func TestStartingExecutorResumesAStoppedServer(t *testing.T) {
	f := startWithWrappers(t)
	mount := f.mountIncomplete()
	serverID, _ := f.waitForStandby()
	require.NoError(t, syscall.Kill(serverID, syscall.SIGSTOP))
	testcluster.WaitUntilStopped(t, serverID)
	f.executor.Restart()
	require.NoError(t, f.readAndCommit(mount))
}
