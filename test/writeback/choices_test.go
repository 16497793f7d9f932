package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestChoicesLoseNothingUnnamed(t *testing.T) {
	runInParallel(t, map[string]func(*testing.T, *testcluster.Cluster){
		"ours below a file": testOursBelowUpstreamFile, "theirs below a file": testTheirsBelowOwnFile,
		"empty path": testEmptyPathIsRefused, "merge beside a group": testMergeBesideChosenGroup,
		"path below a new link": testSelectedPathBelowNewLink, "siblings in a deleted directory": testSiblingsInDeletedDirectory,
	})
}

func testOursBelowUpstreamFile(t *testing.T, cluster *testcluster.Cluster) {
	for _, replacement := range []string{"echo upstream > notes", "ln -s elsewhere notes"} {
		w := newWorkspace(t, cluster, "mkdir -p notes/d; echo 1 > notes/d/a")
		r := w.mount(0, "echo 2 > notes/d/a")
		w.change("rm -r notes; " + replacement)
		require.Equal(t, []string{"notes"}, listConflictPaths(r.failRebase(chooseOurs("notes/d/a"))))
		r.failRebase(client.RebaseOptions{Ours: []string{"notes/d/a"}, Theirs: []string{"notes"}})
		r.rebase(chooseOurs("notes"))
		require.Equal(t, files{"notes/d/a": "2\n"}, r.readFiles())
	}
}

func testTheirsBelowOwnFile(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir notes; echo 1 > notes/a")
	r := w.mount(0, "rm -r notes; echo own > notes")
	w.change("echo 2 > notes/b")
	require.Equal(t, []string{"notes"}, listConflictPaths(r.failRebase(chooseTheirs("notes/b"))))
	require.Equal(t, files{"notes": "own\n"}, r.readFiles())
	require.Equal(t, []string{"notes/a"}, listConflictPaths(r.failRebase(chooseTheirs("notes"))))
	r.rebase(client.RebaseOptions{Theirs: []string{"notes"}, Deletions: client.DeletionsKeep})
	require.Equal(t, files{"notes/b": "2\n"}, r.readFiles())
}

func testEmptyPathIsRefused(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 > a")
	r := w.mount(0, "echo own > a")
	w.change("echo upstream > a")
	for _, options := range []client.RebaseOptions{chooseOurs(""), chooseTheirs("")} {
		_, err := r.client.Rebase(t.Context(), r.Path, options)
		requireCode(t, err, client.ErrInvalidArgument)
	}
	r.failCommit(client.CommitOptions{Paths: []string{""}}, client.ErrInvalidArgument)
	require.Equal(t, files{"a": "own\n"}, r.readFiles())
}

func testMergeBesideChosenGroup(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir index; seq 5 > index/README; echo 1 > index/a.seg").setRules(client.PathRules{Atomic: []string{"index/*.seg"}})
	r := w.mount(0, "echo own >> index/README; echo own > index/a.seg")
	w.change("sed -i '1i upstream' index/README; echo upstream > index/a.seg")
	r.rebase(client.RebaseOptions{Merge: client.MergeText, Ours: []string{"index/a.seg"}})
	require.Equal(t, files{"index/README": "upstream\n1\n2\n3\n4\n5\nown\n", "index/a.seg": "own\n"}, r.readFiles())
}

func testSelectedPathBelowNewLink(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir memory; echo 1 > memory/notes")
	r := w.mount(0, "mv memory store; ln -s store memory; echo 2 >> memory/notes")
	r.failCommit(client.CommitOptions{Paths: []string{"memory/notes"}}, client.ErrInvalidArgument)
	require.Equal(t, files{"memory/notes": "1\n"}, w.readHead())
}

func testSiblingsInDeletedDirectory(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir d")
	r := w.mount(0, "echo own | tee d/a d/m d/z")
	w.change("rmdir d")
	require.Equal(t, []string{"d/a", "d/z"}, listConflictPaths(r.failRebase(chooseOurs("d/m"))))
	r.rebase(client.RebaseOptions{Ours: []string{"d/m"}, Theirs: []string{"d"}})
	require.Equal(t, files{"d/m": "own\n"}, r.readFiles())
}
