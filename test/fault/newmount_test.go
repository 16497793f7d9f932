package fault

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
	"github.com/quillfern/snapws/test/testcommand"
)

func TestAcknowledgedMountSurvivesAPowerLoss(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		for name, options := range map[string]client.MountOptions{"writable": {}, "read-only": {ReadOnly: true}} {
			mount, err := f.executor.Client.Mount(f.t.Context(), "ws", filepath.Join(f.disk.mountPoint, name), options)
			require.NoError(f.t, err)
			f.cutPower()
			f.reboot()
			_, err = f.executor.Client.GetStatus(f.t.Context(), mount.Path)
			require.NoError(f.t, err, name)
			require.Contains(f.t, f.runScript(mount.Path, "cat kept/file"), "old")
		}
	})
}

// The first sync persists the mount's record while that still says that the mount is pending. The run's own sync persists only the pool.
func TestMountThatWasSyncedWhilePendingSurvivesAPowerLoss(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Overlay, fileSystem)
			point := f.executor.HandleAt("overlay.publish", func(context.Context, string) error {
				assert.NoError(t, testcommand.LogErrors(t, exec.Command("sync", "--file-system", f.disk.mountPoint)).Run())
				return nil
			})
			path := f.mountOnDisk("run")
			require.Equal(t, 1, point.GetHitCount())
			f.runScript(path, "echo work >added; sync added .")
			f.cutPower()
			f.reboot()
			f.commitTornFiles(path)
			require.Equal(t, "work\n", f.runScript(f.mountHead(), "cat added"))
		})
	}
}

// The pool has no other user, so it is unmounted with the executor.
func TestMountThatWasKilledBeforeItsAttachmentIsNotFenced(t *testing.T) {
	cluster, executor, _ := startOnSmallDisk(t, testcluster.Overlay)
	path, options := cluster.NewPath(), client.MountOptions{RequestID: "key"}
	point := executor.BlockAt("overlay.before-move")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	first := exec.CommandContext(ctx, cluster.Binary, "--socket", executor.Socket, "mount", "ws", path, "--request-id", options.RequestID)
	require.NoError(t, first.Start())
	point.WaitForHits(1)
	executor.Kill()
	cancel()
	require.Error(t, first.Wait())
	point.Disable()
	testcluster.WaitUntil(t, "the pool is unmounted", func() bool {
		return testcluster.RunTool(t, "sh", "-c", `losetup --associated "$0"/mounts/overlay/pool/*`, executor.DataDirectory) == ""
	})
	executor.Restart()
	mount, err := executor.Client.Mount(t.Context(), "ws", path, options)
	require.NoError(t, err)
	testcluster.RunTool(t, "touch", path+"/result")
	requireCommit(t, executor, mount)
}
