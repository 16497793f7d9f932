package fault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestUnrecoveredMountFailsEveryAccess(t *testing.T) {
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	parent := f.NewDirectory()
	recovered, discarded := filepath.Join(parent, "recovered"), filepath.Join(parent, "discarded")
	require.NoError(t, os.Mkdir(discarded, 0o750))
	for _, path := range []string{recovered, discarded} {
		_, err := f.executor.Client.Mount(t.Context(), "ws", path, client.MountOptions{})
		require.NoError(t, err)
	}
	// The machine reboots without its cache, while storage is down. The second start finds the paths blocked.
	f.Storage[0].Kill()
	f.executor.Kill()
	require.NoError(t, errors.Join(testcluster.DetachMounts(parent), os.RemoveAll(filepath.Join(f.executor.DataDirectory, "cache"))))
	f.executor.Start()
	testcluster.WaitUntil(t, "both paths fail", func() bool {
		_, recoveredErr := os.ReadDir(recovered)
		_, discardedErr := os.ReadDir(discarded)
		return recoveredErr != nil && discardedErr != nil
	})
	f.executor.Kill()
	require.Error(t, os.MkdirAll(recovered+"/logs", 0o755))
	f.Storage[0].Restart()
	f.executor.Restart()
	f.commitTornFiles(recovered)
	require.FileExists(t, recovered+"/edited")
	require.NoError(t, f.executor.Client.Unmount(t.Context(), discarded, client.UnmountOptions{Discard: true}))
	require.Equal(t, "discarded\nrecovered\n", f.runScript(parent, "ls -A; test -d discarded"))
}

func TestResumedMountSurvivesAPowerLoss(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		original := f.mountHead()
		f.runScript(original, "echo work >added")
		checkpoint, err := f.Executors[1].Client.Checkpoint(f.t.Context(), original, client.CheckpointOptions{})
		require.NoError(f.t, err)
		path := filepath.Join(f.disk.mountPoint, "run")
		_, err = f.executor.Client.Mount(f.t.Context(), "ws", path, client.MountOptions{Checkpoint: checkpoint.ID})
		require.NoError(f.t, err)
		f.cutPower()
		f.reboot()
		f.commitTornFiles(path)
		f.runScript(original, "diff -r . "+f.mountHead())
	})
}

// On Btrfs, the run's fsync persists nothing but its own file.
func TestSyncedFileOfANewMountSurvivesAPowerLoss(t *testing.T) {
	runOnEachDisk(t, func(f *diskFixture) {
		path := f.mountOnDisk("run")
		f.runScript(path, "echo work >added; sync added .")
		f.cutPower()
		f.reboot()
		_, _ = f.executor.Client.GetStatus(f.t.Context(), path) // It waits for the recovery. A copy that was not flushed keeps its files, and fails.
		require.Equal(f.t, "work\n", f.runScript(path, "cat added"))
	})
}

// The kernel makes an overlay read-only if it cannot create its work directory.
func TestMountWithoutFreeInodesFailsOrIsWritable(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{
		StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay, ExecutorFlags: []string{"--mount-size-limit=none"},
	})
	executor := cluster.Executors[0]
	d := attachDiskOfSize(t, executor, "256M", "-N", "512")
	cluster.StartAll()
	cluster.Create("ws", "")
	cluster.Mount(executor, "ws", client.MountOptions{})
	for freeCount := range 8 {
		directory := filepath.Join(d.mountPoint, "filler")
		require.NoError(t, os.Mkdir(directory, 0o755))
		fillInodes(t, directory)
		for index := range freeCount {
			require.NoError(t, unix.Unlink(fmt.Sprint(directory, "/empty", index)))
		}
		mount, err := executor.Client.Mount(t.Context(), "ws", cluster.NewPath(), client.MountOptions{})
		require.NoError(t, os.RemoveAll(directory))
		if err != nil {
			require.ErrorIs(t, err, client.ErrNoSpace)
		} else {
			require.NoError(t, os.WriteFile(mount.Path+"/file", nil, 0o644), "%d free inodes", freeCount)
		}
	}
}
