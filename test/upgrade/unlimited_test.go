//go:build integration

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The release kept the changes of such a mount outside any volume.
func TestUnlimitedMountOfTheReleaseOpensWithoutAPool(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{
		Binary: testcluster.BuildCommit(t, releaseCommit), StorageCount: 1, ExecutorCount: 1,
		Backend: testcluster.Overlay, ExecutorFlags: []string{"--mount-size-limit=none"},
	})
	f, executor, directory := &fixture{Cluster: cluster, t: t}, cluster.Executors[0], cluster.NewPath()
	f.runRelease(executor, 0, "create", "ws")
	f.runRelease(executor, 0, "mount", "ws", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte("work"), 0o644))
	f.UpgradeStopped()

	executor.Stop()
	poolDirectory := filepath.Join(executor.DataDirectory, "mounts/overlay/pool")
	testcluster.RunTool(t, "mount", "-t", "tmpfs", "-o", "ro", "none", poolDirectory)
	require.NoError(t, testcluster.DetachMounts(directory))
	executor.Restart()
	_, err := executor.Client.Commit(t.Context(), directory, client.CommitOptions{})
	require.NoError(t, err)
	_, err = executor.Client.Mount(t.Context(), "ws", f.NewPath(), client.MountOptions{})
	require.ErrorContains(t, err, "create the pool")

	testcluster.RunTool(t, "umount", poolDirectory)
	_, err = executor.Client.Rebase(t.Context(), directory, client.RebaseOptions{})
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(f.Mount(executor, "ws", client.MountOptions{}).Path, "file"))
	require.NoError(t, executor.Client.Unmount(t.Context(), directory, client.UnmountOptions{}))
}
