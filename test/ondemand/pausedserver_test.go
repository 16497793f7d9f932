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
	withSmallSocketBuffer := replacement{
		"internal/executor/device/client.go", "session := newSession(c,", "_ = socket.SetWriteBuffer(1); session := newSession(c,",
	}
	for name, killsExecutor := range map[string]bool{"running": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			forEachAttachment(t, []replacement{withoutBackgroundDownloads, withSmallSocketBuffer}, nil, func(f *fixture) {
				lazy := f.mountIncomplete()
				serverID := f.executor.FindDeviceServer()
				require.Positive(f, serverID)
				require.NoError(f, syscall.Kill(serverID, syscall.SIGSTOP))
				defer syscall.Kill(serverID, syscall.SIGCONT) //nolint:errcheck // It matters only after a failure.
				complete := f.Mount(f.executor, workspace, client.MountOptions{})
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
				require.NoError(f, tree.Compare(f.source, f.Mount(f.executor, workspace, client.MountOptions{}).Path))
				require.NoError(f, f.commitFile(lazy, client.CommitOptions{}))
				require.NoError(f, f.commitFile(complete, client.CommitOptions{}))
			})
		})
	}
}
