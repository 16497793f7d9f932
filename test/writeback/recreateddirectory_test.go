package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRecreatedDirectoryRefusesAStaleAddition(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, selectRecreator := range map[string]func(*workspace, *run) *run{
			"by the mount that created it": func(_ *workspace, deleter *run) *run { return deleter },
			"after a rebase":               func(_ *workspace, deleter *run) *run { deleter.rebase(client.RebaseOptions{}); return deleter },
			"by another mount":             func(w *workspace, _ *run) *run { return w.mount(0, "true") },
		} {
			t.Run(name, func(t *testing.T) {
				w := newWorkspace(t, cluster, "echo 0 >unrelated")
				deleter := w.mount(0, "mkdir job; echo 1 >job/input")
				deleter.commit(plain)
				stale := w.mount(1, "cp job/input job/result")
				deleter.execute("rm -r job").commit(plain)
				selectRecreator(w, deleter).execute("mkdir job; echo 2 >job/input").commit(plain)
				stale.failCommit(client.CommitOptions{RequireUnchanged: []string{"job/input"}}, client.ErrConflict)
				for _, options := range []client.CommitOptions{plain, text} {
					require.Equal(t, []string{"job"}, listConflictPaths(stale.failCommit(options, client.ErrConflict)))
				}
				require.Equal(t, []string{"job/input"}, listConflictPaths(stale.failRebase(mergeText)))
				require.Equal(t, files{"unrelated": "0\n", "job/input": "2\n"}, w.readHead())
				stale.rebase(chooseOurs("job"))
				stale.commit(plain)
				require.Equal(t, files{"unrelated": "0\n", "job/input": "1\n", "job/result": "1\n"}, w.readHead())
			})
		}
	})
}

func TestRecreatedDirectoryRefusesASubdirectoryThatBothSidesAdd(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir job; echo 1 >job/input")
		stale := w.mount(1, "mkdir job/results; cp job/input job/results/first")
		w.change("rm -r job")
		w.change("mkdir -p job/results")
		for _, options := range []client.CommitOptions{plain, text} {
			require.Equal(t, []string{"job"}, listConflictPaths(stale.failCommit(options, client.ErrConflict)))
		}
	})
}

func TestOwnAndSharedDirectoriesAcceptAdditions(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir own __pycache__")
		first, second := w.mount(0, "rmdir own; mkdir shared"), w.mount(1, "mkdir shared")
		first.commit(plain)
		second.commit(plain)
		first.execute("mkdir own").commit(plain)
		w.change("rmdir __pycache__")
		w.change("mkdir __pycache__; chmod 700 own")
		first.execute("touch own/a shared/a __pycache__/a").commit(client.CommitOptions{Save: []string{"__pycache__/a"}})
		second.execute("touch shared/b").commit(plain)
		require.Equal(t, files{"own/a": "", "shared/a": "", "shared/b": "", "__pycache__/a": ""}, w.readHead())
	})
}

func TestRebaseEndsTheReplacementOfADirectoryWhoseDeletionIsSaved(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, isResumed := range []bool{false, true} {
			w := newWorkspace(t, cluster, "mkdir d; touch d/old")
			first := w.mount(0, "rm -r d")
			first.commit(plain)
			w.change("mkdir d; touch d/kept")
			if isResumed {
				first = w.resume(1, first.checkpoint())
			}
			first.execute("mkdir d; touch d/first").rebase(client.RebaseOptions{})
			second := w.mount(1, "touch d/second")
			first.commit(plain)
			second.commit(plain)
			require.Equal(t, files{"d/kept": "", "d/first": "", "d/second": ""}, w.readHead())
		}
	})
}
