package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestFileMovedToAnExcludedPathSurvivesANewSnapshot(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		rebase := func(_ *workspace, r *run) *run { r.rebase(client.RebaseOptions{}); return r }
		for name, replaceSnapshot := range map[string]func(*workspace, *run) *run{"rebase": rebase, "resume": (*workspace).migrate} {
			w := newWorkspace(t, cluster, "seq 100 > state.json").setRules(client.PathRules{Exclude: []string{"build/"}})
			r := w.mount(0, "mkdir build; mv state.json build; echo edited > build/state.json; echo 1 > build/output")
			replaceSnapshot(w, replaceSnapshot(w, r)).commitSavingMoves(plain)
			require.Equal(t, files{"build/state.json": "edited\n"}, w.readHead(), name)
		}
	})
}

func TestDirectoryMovedToAnExcludedPathSurvivesARebasePastAnOutput(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir notes; echo 1 > notes/plan.md").setRules(client.PathRules{Exclude: []string{"old/"}})
		r := w.mount(0, "mv notes old")
		w.change("echo 2 > a.o")
		r.rebase(client.RebaseOptions{})
		r.commitSavingMoves(plain)
		require.Equal(t, files{"old/plan.md": "1\n", "a.o": "2\n"}, w.readHead())
	})
}

func TestSecondMoveAfterARebaseIsSaved(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "seq 3 > notes").setRules(client.PathRules{Exclude: []string{"*.bak"}})
		r := w.mount(0, "mv notes first.bak")
		w.change("echo 2 > a.o")
		r.rebase(client.RebaseOptions{})
		r.execute("mv first.bak second.bak").commitSavingMoves(plain)
		require.Equal(t, files{"second.bak": "1\n2\n3\n", "a.o": "2\n"}, w.readHead())
	})
}
