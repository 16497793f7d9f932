package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const createCacheDirectory = "mkdir -p target/d; touch target/CACHEDIR.TAG; "

func TestFileMovedIntoACacheDirectoryIsSaved(t *testing.T) {
	testcluster.RequireIntegration(t)
	const replaceAndMove = "sed -i 1d r; mv r target/d/r"
	commit := func(w *workspace, r *run) *run { w.change("echo 1 > first"); r.commit(plain); return r }
	rebase := func(w *workspace, r *run) *run {
		w.change("echo 1 > second")
		r.rebase(client.RebaseOptions{})
		return r
	}
	commitSource := func(_ *workspace, r *run) *run { r.commit(client.CommitOptions{Paths: []string{"r"}}); return r }
	moveAndRebase := func(w *workspace, r *run) *run { return rebase(w, commit(w, r).execute(replaceAndMove)) }
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for name, c := range map[string]struct {
		first  string
		step   func(*workspace, *run) *run
		second string
	}{
		"replaced":                             {"", nil, replaceAndMove},
		"rotated":                              {"", nil, "mv r target/d/r; echo new > r"},
		"edited and rotated":                   {"", nil, "echo x >> r; mv r target/d/r; echo new > r"},
		"after an omission":                    {"", commit, replaceAndMove},
		"onto an omitted output":               {"echo 1 > target/d/r", commit, replaceAndMove},
		"before a rebase":                      {replaceAndMove, rebase, ""},
		"between an omission and a rebase":     {"", moveAndRebase, ""},
		"onto an omitted output, and a rebase": {"echo 1 > target/d/r", moveAndRebase, ""},
		"before a resume":                      {replaceAndMove, (*workspace).migrate, ""},
		"deletion committed first":             {replaceAndMove, commitSource, ""},
	} {
		for variant, base := range map[string]string{"saved directory": createCacheDirectory, "new directory": ""} {
			tests[name+", "+variant] = func(t *testing.T, cluster *testcluster.Cluster) {
				w := newWorkspace(t, cluster, base+"seq 3 > r")
				r := w.mount(0, createCacheDirectory+c.first)
				if c.step != nil {
					r = c.step(w, r)
				}
				w.change("echo 1 > last")
				r.execute(c.second).commit(plain)
				requireSaved(w, r, name, "target/d/r")
				require.Contains(t, w.readHead(), "target/CACHEDIR.TAG")
			}
		}
	}
	runInParallel(t, tests)
}

func TestCacheDirectoryYieldsPerPathBesideADeletion(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const build = createCacheDirectory + "mkdir -p __pycache__; rm target/old; echo $run | tee target/both target/new target/$run > __pycache__/$run.pyc"
		for _, options := range []client.CommitOptions{plain, text} {
			w := newWorkspace(t, cluster, createCacheDirectory+"echo 0 | tee source target/both target/old target/d/a")
			r := w.mount(0, "run=own; "+build+"; rm source; echo own > target/d/b")
			w.change("run=upstream; " + build + "; rm -r target/d")
			require.Subset(t, listSkippedPaths(r.commit(options).Skipped), []string{"target/both", "target/new", "target/d/b", "__pycache__/own.pyc"})
			require.Equal(t, files{
				"target/CACHEDIR.TAG": "", "target/both": "upstream\n", "target/new": "upstream\n", "target/upstream": "upstream\n", "target/own": "own\n",
				"__pycache__/upstream.pyc": "upstream\n",
			}, w.readHead())
			w.mount(0, `test "$(date -r target/own +%Y)" -le 1980`)
		}

		w := newWorkspace(t, cluster, "echo 0 | tee source deleted")
		r := w.mount(0, createCacheDirectory+"rm deleted; echo own | tee source target/a")
		w.change(createCacheDirectory + "echo upstream | tee source target/a")
		require.Equal(t, []string{"source"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
	})
}
