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
