package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// A bind mount has a new mount ID and the same superblock, like each mount of a new mount namespace.
func TestNewMountOfTheSameSuperblockIsNoPowerLoss(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Copy, fileSystem)
			f.runScript(f.disk.mountPoint, "mkdir runs")
			path := f.mountOnDisk("runs/run")
			f.runScript(path, ": >edited")
			f.executor.Kill()
			f.runScript(f.disk.mountPoint, "mount --bind runs runs")
			f.executor.Restart()
			_, err := f.commit(path)
			require.NoError(t, err)
			require.Empty(t, f.runScript(f.mountHead(), "cat edited"))

			f.runScript(path, ": >kept/file")
			f.disk.syncFiles()
			f.cutPower()
			f.reboot()
			_, err = f.commit(path)
			require.ErrorIs(t, err, client.ErrBaseDamaged)
			require.ErrorContains(t, err, `"kept/file" may be incomplete`)
		})
	}
}

func TestCheckpointOfAnExpiredMountKeepsTornFilesMarked(t *testing.T) {
	for _, variant := range []string{testcluster.Overlay, testcluster.Copy} {
		t.Run(variant, func(t *testing.T) {
			f := newDiskFixture(t, variant, "ext4")
			path := f.mountOnDisk("run")
			f.runScript(path, ": >kept/file; echo work >added")
			_, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{}) // It flushes the files.
			require.NoError(t, err)
			f.disk.syncFiles()
			f.cutPower()
			f.reboot()
			checkpoint, err := f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
			require.NoError(t, err)
			_, err = f.commit(path)
			require.ErrorIs(t, err, client.ErrBaseDamaged)
			_, err = f.executor.Client.SetTTL(t.Context(), path, time.Second)
			require.NoError(t, err)
			testcluster.WaitUntil(t, "the mount has expired", func() bool {
				mounts, err := f.executor.Client.ListMounts(t.Context())
				return err == nil && len(mounts) == 0
			})

			// The mark follows a renamed directory, and survives a restart and a second checkpoint.
			for _, script := range []string{"mv kept moved", "test -s added"} {
				path = f.Mount(f.executor, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
				f.runScript(path, script)
				f.executor.Kill()
				f.executor.Restart()
				_, err = f.commit(path)
				require.ErrorIs(t, err, client.ErrBaseDamaged)
				checkpoint, err = f.executor.Client.Checkpoint(t.Context(), path, client.CheckpointOptions{})
				require.NoError(t, err)
			}
			f.runScript(path, "touch -a moved/file")
			_, err = f.commit(path)
			require.NoError(t, err)
			require.Equal(t, "work\n", f.runScript(f.mountHead(), "cat added moved/file"))
		})
	}
}
