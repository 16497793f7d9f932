package fault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The older data directory has the mount's change, and neither the rebase nor the commit that followed.
func TestCommitAfterAForgottenRebaseIsMergedOnce(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay})
	executor, backup := cluster.Executors[0], cluster.NewPath()
	rebase := func(path string, options client.RebaseOptions) error {
		_, err := executor.Client.Rebase(t.Context(), path, options)
		return err
	}
	var mounts []client.Mount
	for rebaseCount, workspace := range []string{"new", "rebased"} {
		cluster.Create(workspace, "")
		mount := cluster.Mount(executor, workspace, client.MountOptions{})
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "log"), []byte("once\n"), 0o644))
		for range rebaseCount {
			require.NoError(t, rebase(mount.Path, client.RebaseOptions{}))
		}
		mounts = append(mounts, mount)
	}
	stopAndDetach := func() {
		executor.Stop()
		for _, mount := range mounts {
			require.NoError(t, testcluster.DetachMounts(mount.Path))
		}
	}
	stopAndDetach()
	executor.SaveDisk(backup)
	executor.Restart()
	for _, mount := range mounts {
		require.NoError(t, rebase(mount.Path, client.RebaseOptions{}))
		requireCommit(t, executor, mount)
	}
	stopAndDetach()
	executor.RestoreDisk(backup)
	executor.Restart()

	for _, mount := range mounts {
		_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{Merge: client.MergeUnion})
		require.ErrorIs(t, err, client.ErrBaseExpired)
		_, err = executor.Client.Checkpoint(t.Context(), mount.Path, client.CheckpointOptions{})
		require.ErrorIs(t, err, client.ErrBaseExpired)
		require.ErrorContains(t, rebase(mount.Path, client.RebaseOptions{Merge: client.MergeUnion}), "forgotten")
		require.NoError(t, rebase(mount.Path, client.RebaseOptions{Theirs: []string{"log"}}))
		content, err := os.ReadFile(filepath.Join(mount.Path, "log"))
		require.NoError(t, err)
		require.Equal(t, "once\n", string(content))
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "log"), []byte("once\nlater\n"), 0o644))
		requireCommit(t, executor, mount)
	}
}
