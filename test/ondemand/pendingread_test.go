//go:build integration

package ondemand

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

// Only the subtests here are parallel, because the mount namespace of another test's run would keep a copy of their mounts.

// abandonRead leaves a pending read of mount that no process waits for. No executor handles a miss until the result is disabled.
func (f *fixture) abandonRead(mount client.Mount) *testcluster.Failpoint {
	misses := f.executor.BlockAt("fetch.before-miss")
	reader := f.startProcess("cat", filepath.Join(mount.Path, f.getLargePath(0)))
	misses.WaitForHits(1)
	require.NoError(f, reader.Process.Kill())
	<-reader.exited
	return misses
}

// killLastUser kills the executor when only its descriptors keep the overlay, as between the detach and the end of an unmount.
func (f *fixture) killLastUser(mount client.Mount) {
	require.NoError(f, unix.Unmount(mount.Path, unix.MNT_DETACH))
	f.executor.Kill()
}

// isDestructionBlocked reports whether the device server or its standby waits for a pending read in the destruction of an image.
func (f *fixture) isDestructionBlocked() bool {
	serverID, standbyID := f.executor.FindDeviceProcesses()
	return slices.ContainsFunc([]int{serverID, standbyID}, func(processID int) bool {
		stacks := readStacks(processID)
		return bytes.Contains(stacks, []byte("erofs_kill_sb")) && bytes.Contains(stacks, []byte("folio_wait_bit"))
	})
}

// Only a successor could serve the read, and a supervisor starts none before the exit.
func TestKilledExecutorExitsWhileAReadIsPending(t *testing.T) {
	requireStandbySupport(t)
	for name, prepare := range map[string]func(*fixture){
		"own mount":       func(*fixture) {},
		"inherited mount": func(f *fixture) { f.executor.Restart() },
		"two takeovers": func(f *fixture) {
			for range 2 {
				serverID, _ := f.waitForStandby()
				f.executor.KillProcess(serverID)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachAttachmentWithConfig(t, onlyOnDemand, newSmallConfig(), smallSpec, func(f *fixture) {
				mount := f.mountIncomplete()
				prepare(f)
				misses := f.abandonRead(mount)
				f.killLastUser(mount)
				f.executor.Restart()
				require.False(f, f.isDestructionBlocked(), "sync(2) would block in every process")
				misses.Disable()
				require.NoError(f, tree.Compare(f.source, mount.Path))
				f.discardMount(mount)
				f.executor.Stop()
				testcluster.WaitUntil(f, "the device server has ended", func() bool { return f.executor.FindDeviceServer() == 0 })
			})
		})
	}
}

// The read fails only once no process has /dev/fuse open. The override stands for a read that is still queued in a loop device.
func TestKilledDeviceServerExitsWhileItDestroysAnImage(t *testing.T) {
	withoutWait := func(executor *testcluster.Node) {
		executor.SetOverrides(map[string]int64{"device.waits-for-pending-reads": 0})
	}
	t.Run("own mount", func(t *testing.T) {
		forEachAttachmentWithConfig(t, []injection{withoutBackgroundDownloads, withoutWait}, newSmallConfig(), smallSpec, func(f *fixture) {
			mount := f.mountIncomplete()
			f.abandonRead(mount)
			f.killLastUser(mount)
			testcluster.WaitUntil(f, "the destruction of an image waits for a read", f.isDestructionBlocked)
			require.True(f, f.executor.KillDeviceServer())
		})
	})
}
