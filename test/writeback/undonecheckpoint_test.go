package writeback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func (w *workspace) restoreGeneration(generation uint64) {
	w.t.Helper()
	_, err := w.getClient(1).Restore(w.t.Context(), w.name, generation, client.RestoreOptions{})
	require.NoError(w.t, err)
}

// revertExecutorStateAfter calls operation, and then restarts executor 0 with its state directory from before that call.
func revertExecutorStateAfter(t *testing.T, cluster *testcluster.Cluster, operation func()) {
	t.Helper()
	executor, backupDirectory := cluster.Executors[0], cluster.NewPath()
	stateDirectory := filepath.Join(executor.DataDirectory, "state")
	executor.Stop()
	testcluster.RunTool(t, "cp", "-a", stateDirectory, backupDirectory)
	executor.Restart()
	operation()
	executor.Kill()
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.Rename(backupDirectory, stateDirectory))
	executor.Restart()
}

func TestTheirsDropsTheChangeOfAForgottenCommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir notes")
		r := w.mount(0, "rmdir notes; echo once | tee job notes")
		revertExecutorStateAfter(t, cluster, func() { r.commit(plain) })

		w.restoreGeneration(1)
		require.Equal(t, []string{"job", "notes"}, listConflictPaths(r.failRebase(client.RebaseOptions{})))
		r.rebase(chooseTheirs("."))
		require.Equal(t, files{"notes/": ""}, r.readFiles())

		w = newWorkspace(t, cluster, "echo confirmed >draft")
		r = w.mount(0, "echo stub >final")
		revertExecutorStateAfter(t, cluster, func() { r.commit(plain) })
		w.restoreGeneration(1)
		require.Contains(t, listConflictPaths(r.execute("mv draft final").failRebase(chooseTheirs("."))), "final")
	})
}

func TestRebaseIgnoresAnUndoneChangeOfAnEarlierCheckpoint(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, options := range []client.RebaseOptions{{}, chooseOurs(".")} {
			w := newWorkspace(t, cluster, "echo base >config")
			original := w.mount(0, "echo debug >>config")
			original.checkpoint()
			original.execute("echo base >config; echo 1 >step1").commit(plain)
			original.rebase(client.RebaseOptions{})
			resumed := w.resume(1, original.checkpoint()).execute("echo 2 >step2")
			original.execute("echo confirmed >>config").commit(plain)
			resumed.rebase(options)
			resumed.commit(plain)
			require.Equal(t, files{"config": "base\nconfirmed\n", "step1": "1\n", "step2": "2\n"}, w.readHead())
		}
	})
}
