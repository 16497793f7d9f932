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

func TestCheckpointOfTheReleaseIsCommittedOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildCommit(t, releaseCommit), StorageCount: 1, ExecutorCount: 2})
	ctx, upgraded, released := t.Context(), cluster.Executors[0], cluster.Executors[1]
	// copyWork returns a mount on upgraded that has a change, and a mount of its checkpoint on released.
	copyWork := func(workspace string) (original, resumed string) {
		_, exitCode := cluster.RunCLI(released, "create", workspace)
		require.Zero(t, exitCode)
		original = cluster.Mount(upgraded, workspace, client.MountOptions{}).Path
		require.NoError(t, os.WriteFile(filepath.Join(original, "log"), []byte("once\n"), 0o644))
		checkpoint, err := upgraded.Client.Checkpoint(ctx, original, client.CheckpointOptions{})
		require.NoError(t, err)
		return original, cluster.Mount(released, workspace, client.MountOptions{Checkpoint: checkpoint.ID}).Path
	}
	commitUnion := func(executor *node, path string) error {
		_, err := executor.Client.Commit(ctx, path, client.CommitOptions{Merge: client.MergeUnion})
		return err
	}
	loser, winner := copyWork("resumed-wins")
	lateWinner, lateLoser := copyWork("original-wins")
	require.NoError(t, commitUnion(released, winner))
	cluster.Upgrade(upgraded)
	require.ErrorIs(t, commitUnion(upgraded, loser), client.ErrUnavailable, "version 3 cannot check a merge")
	earlyWinner, earlyLoser := copyWork("version-3")
	require.NoError(t, commitUnion(upgraded, earlyWinner))
	require.ErrorIs(t, commitUnion(released, earlyLoser), client.ErrConflict)

	cluster.Upgrade(cluster.Storage[0])
	testcluster.WaitUntil(t, "version 4 fences the loser", func() bool { return client.GetCode(commitUnion(upgraded, loser)) == client.ErrSuperseded })
	require.NoError(t, commitUnion(upgraded, lateWinner))
	cluster.Upgrade(released)
	require.ErrorIs(t, commitUnion(released, lateLoser), client.ErrSuperseded)
	require.ErrorIs(t, commitUnion(released, earlyLoser), client.ErrSuperseded)
	_, err := upgraded.Client.Rebase(ctx, earlyWinner, client.RebaseOptions{})
	require.NoError(t, err)
}

func TestOnlyOneCopyOfACheckpointCommitsAtFormatVersion3(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildCommit(t, releaseCommit), StorageCount: 1, ExecutorCount: 1})
	ctx, executor := t.Context(), cluster.Executors[0]
	cluster.Upgrade(executor)
	// prepareCopy returns the commit of a copy that has renamed the checkpointed file. The original or an unrelated mount has committed first.
	prepareCopy := func(workspace string, commitsOriginal bool) func() error {
		cluster.Create(workspace, "")
		original := cluster.Mount(executor, workspace, client.MountOptions{}).Path
		require.NoError(t, os.WriteFile(filepath.Join(original, "draft"), []byte("pay 100"), 0o644))
		checkpoint, err := executor.Client.Checkpoint(ctx, original, client.CheckpointOptions{})
		require.NoError(t, err)
		resumed := cluster.Mount(executor, workspace, client.MountOptions{Checkpoint: checkpoint.ID}).Path
		require.NoError(t, os.Rename(filepath.Join(resumed, "draft"), filepath.Join(resumed, "payment")))
		if !commitsOriginal {
			original = cluster.Mount(executor, workspace, client.MountOptions{}).Path
			require.NoError(t, os.WriteFile(filepath.Join(original, "unrelated"), nil, 0o644))
		}
		_, err = executor.Client.Commit(ctx, original, client.CommitOptions{})
		require.NoError(t, err)
		return func() error {
			_, err := executor.Client.Commit(ctx, resumed, client.CommitOptions{RequestID: "resumed"})
			return err
		}
	}
	commitLoser, commitWinner := prepareCopy("lost", true), prepareCopy("won", false)
	require.ErrorIs(t, commitLoser(), client.ErrUnavailable)
	require.ErrorIs(t, commitWinner(), client.ErrUnavailable)

	cluster.Upgrade(cluster.Storage[0])
	testcluster.WaitUntil(t, "version 4 fences the loser", func() bool { return client.GetCode(commitLoser()) == client.ErrSuperseded })
	testcluster.WaitUntil(t, "the winner commits under its request ID", func() bool { return commitWinner() == nil })
}

func TestCopyThatTheReleaseRenamedSupersedesTheOriginal(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Binary: testcluster.BuildCommit(t, releaseCommit), StorageCount: 1, ExecutorCount: 2})
	ctx, upgraded, released := t.Context(), cluster.Executors[0], cluster.Executors[1]
	cluster.Upgrade(upgraded)
	cluster.Create("ws", "")
	original := cluster.Mount(upgraded, "ws", client.MountOptions{}).Path
	require.NoError(t, os.WriteFile(filepath.Join(original, "draft"), []byte("pay 100"), 0o644))
	checkpoint, err := upgraded.Client.Checkpoint(ctx, original, client.CheckpointOptions{})
	require.NoError(t, err)
	resumed := cluster.Mount(released, "ws", client.MountOptions{Checkpoint: checkpoint.ID}).Path
	require.NoError(t, os.Rename(filepath.Join(resumed, "draft"), filepath.Join(resumed, "payment")))
	_, err = released.Client.Commit(ctx, resumed, client.CommitOptions{})
	require.NoError(t, err)
	cluster.Upgrade(cluster.Storage[0])
	testcluster.WaitUntil(t, "the original gets its verdict", func() bool {
		_, err = upgraded.Client.Commit(ctx, original, client.CommitOptions{})
		return err == nil || client.GetCode(err) == client.ErrSuperseded
	})
	require.ErrorIs(t, err, client.ErrSuperseded)
}
