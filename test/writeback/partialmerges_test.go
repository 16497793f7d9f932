package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPartialMergesOfAProposalAreOneCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	var w *workspace
	var original *run
	var proposal string
	createProposal := func() {
		w = newWorkspace(t, cluster, "echo 0 | tee a b")
		original = w.mount(0, "echo own | tee -a a b; mkdir d; echo own | tee d/x d/y")
		proposal = original.createCheckpoint(client.CheckpointOptions{Propose: true})
	}
	mergePaths := func(options client.CommitOptions, paths ...string) error {
		options.Paths, options.Merge = paths, client.MergeUnion
		_, err := w.mergeCheckpoint(proposal, options)
		return err
	}

	createProposal()
	w.change("echo other | tee -a a b")
	for _, path := range []string{"a", "d/x", "b", "d/y"} {
		require.NoError(t, mergePaths(client.CommitOptions{RequestID: "merge-" + path[len(path)-1:]}, path), path)
		require.ErrorIs(t, mergePaths(plain, path), client.ErrSuperseded, path)
		require.ErrorIs(t, mergePaths(plain), client.ErrSuperseded, path)
	}
	require.NoError(t, mergePaths(client.CommitOptions{RequestID: "merge-a"}, "a"), "it is a replay")
	require.Equal(t, files{"a": "0\nother\nown\n", "b": "0\nother\nown\n", "d/x": "own\n", "d/y": "own\n"}, w.readHead())
	original.failCommit(union, client.ErrSuperseded)

	// Another copy has committed, before or after an accepted merge.
	createProposal()
	original.execute("mv d e").commit(plain)
	require.ErrorIs(t, mergePaths(plain, "d/x"), client.ErrSuperseded)
	require.NoError(t, mergePaths(client.CommitOptions{AcceptSuperseded: true}, "d/x"))
	require.ErrorIs(t, mergePaths(plain, "d/y"), client.ErrSuperseded)

	createProposal()
	require.NoError(t, mergePaths(plain, "a"))
	original.execute("mv d e").commit(client.CommitOptions{AcceptSuperseded: true, Paths: []string{"e"}})
	require.ErrorIs(t, mergePaths(plain, "d/x"), client.ErrSuperseded)
}

func TestLaterPartialMergeUndoesNoChangeOfADirectory(t *testing.T) {
	t.Parallel()
	const addFiles = "mkdir -p d/e; echo 1 > d/a; echo 2 > d/e/b"
	for _, c := range []struct {
		script, before, first, between, second string
		code                                   client.Code
	}{
		{addFiles, "echo 1 > other", "d/a", "mv d archive", "d/e/b", client.ErrConflict},
		{addFiles, "mkdir d", "d/a", "mv d archive", "d/e/b", client.ErrConflict},
		{addFiles, "echo 1 > other", "d/a", "rm -r d; mkdir d; echo 3 > d/c", "d/e/b", client.ErrConflict},
		{"rmdir old; echo 1 > a", "echo 1 > other", "old", "mkdir old", "old", client.ErrSuperseded},
	} {
		w := newWorkspace(t, testcluster.GetShared(t, testcluster.Copy), "mkdir old")
		proposal := w.mount(0, c.script).createCheckpoint(client.CheckpointOptions{Propose: true})
		w.change(c.before)
		_, err := w.mergeCheckpoint(proposal, client.CommitOptions{Paths: []string{c.first}})
		require.NoError(t, err)
		w.change(c.between)
		_, err = w.mergeCheckpoint(proposal, client.CommitOptions{Paths: []string{c.second}, Merge: client.MergeText})
		require.ErrorIs(t, err, c.code, "%+v", c)
	}
}

func TestPartialMergeOfOnlyTheSourceOfAMoveIsRefused(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, script := range []string{"mv d/a moved", "mv d/a moved; echo 2 >> moved", "cp d/a moved; rm d/a"} {
			w := newWorkspace(t, cluster, "mkdir d; echo 1 > d/a")
			proposal := w.mount(0, script).createCheckpoint(client.CheckpointOptions{Propose: true})
			_, err := w.mergeCheckpoint(proposal, client.CommitOptions{Paths: []string{"d"}})
			require.Contains(t, requireCode(t, err, client.ErrInvalidArgument).Message, `--path "moved"`, script)
			_, err = w.mergeCheckpoint(proposal, client.CommitOptions{Paths: []string{"d", "moved"}})
			require.NoError(t, err, script)
		}
	})
}
