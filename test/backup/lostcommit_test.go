package backup_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMountKeepsTheFilesOfALostCommit(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		cluster := testcluster.Start(t, testcluster.Config{Backend: backend, ExecutorCount: 1})
		cluster.Create("ws", "")
		ctx, executor := t.Context(), cluster.Executors[0].Client
		createMount := func() string { return cluster.Mount(cluster.Executors[0], "ws", client.MountOptions{}).Path }
		runScript := func(directory, script string) string {
			command := exec.Command("sh", "-ec", script)
			command.Dir = directory
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			return string(output)
		}
		commitScript := func(directory, script string) {
			runScript(directory, script)
			_, err := executor.Commit(ctx, directory, client.CommitOptions{Merge: client.MergeUnion})
			require.NoError(t, err)
		}
		stored := createMount()
		commitScript(stored, "mkdir deleted; echo 0 >deleted/file; echo 0 >log; echo 0 >reverted")
		lost, merged := createMount(), createMount()
		commitScript(lost, "echo 1 >reverted; echo 1 >stored")
		cluster.Storage[0].Restart() // It has caught up, so its log has those commits.
		cluster.Storage[0].Kill()
		commitScript(lost, "rm -r deleted; mkdir new empty; echo 2 >new/kept; echo 2 >new/dropped; echo 0 >reverted; echo lost >>log")
		commitScript(merged, "echo merged >>log")
		cluster.DeclareLost()
		commitScript(createMount(), "echo 3 >stored")

		for _, directory := range []string{lost, merged} {
			for _, requestID := range []string{"", "key", "key"} {
				_, err := executor.Commit(ctx, directory, client.CommitOptions{RequestID: requestID})
				require.ErrorIs(t, err, client.ErrBaseExpired)
			}
			require.ErrorIs(t, executor.Unmount(ctx, directory, client.UnmountOptions{}), client.ErrBaseExpired)
			_, err := executor.Rebase(ctx, directory, client.RebaseOptions{Merge: client.MergeUnion})
			require.ErrorIs(t, err, client.ErrConflict)
		}
		require.NoError(t, executor.Unmount(ctx, stored, client.UnmountOptions{}))

		_, err := executor.Rebase(ctx, lost, client.RebaseOptions{Ours: []string{"."}, Theirs: []string{"log", "new/dropped"}})
		require.NoError(t, err)
		commitScript(lost, "true")
		_, err = executor.Rebase(ctx, merged, client.RebaseOptions{Ours: []string{"log"}})
		require.NoError(t, err)
		commitScript(merged, "true")
		require.Equal(t, "log:0\nlog:merged\nnew/kept:2\nreverted:0\nstored:3\n", runScript(createMount(), "test -d empty; test ! -e deleted; grep -r . | sort"))
		require.NoError(t, executor.Unmount(ctx, lost, client.UnmountOptions{}))
	})
}
