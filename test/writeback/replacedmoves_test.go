package writeback

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// similarFilesScript creates r, the file q that has most of its lines, and an empty log.
const similarFilesScript = "mkdir build; seq 99 > r; seq 2 100 > q; : > log; echo 1 > build/output; touch -d 2020-01-01 r q log"

// requireCoveredPaths asserts that expected lists exactly the new paths of the head that moveRules cover, and that they have the mount's content.
func requireCoveredPaths(w *workspace, r *run, expected string) {
	w.t.Helper()
	shown, head := r.readFiles(), w.readHead()
	covered := slices.DeleteFunc(slices.Sorted(maps.Keys(head)), func(path string) bool {
		return path == "build/output" || !strings.HasPrefix(path, "old/") && !strings.HasPrefix(path, "build/") && !strings.HasSuffix(path, ".bak")
	})
	require.Equal(w.t, expected, strings.Join(covered, " "))
	for _, path := range covered {
		require.Equal(w.t, shown[path], head[path], path)
	}
}

func TestOnlyMovedFilesAreSavedAtCoveredPaths(t *testing.T) {
	testcluster.RequireIntegration(t)
	const replaceBoth = "sed -i '1i 1' q; sed -i 1d r; " // The new q is the most similar file for both.
	const rotate = "echo x >> r; mv r old/r; seq 99 > r"
	const rotateWithTime = "cp -p r t; echo x >> r; mv r old/r; mv t r"
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for name, c := range map[string]struct{ script, expected string }{
		"replaced by equal content":       {"sed -i s/nomatch/y/ r; mv r old/r", "old/r"},
		"equal content and another name":  {"sed -i s/nomatch/y/ r; mv r old/z", "old/z"},
		"copied and deleted":              {"cp r old/r; rm r", "old/r"},
		"two similar files":               {replaceBoth + "mv r q old", "old/q old/r"},
		"two similar files renamed":       {replaceBoth + "mv r old/a; mv q old/b", "old/a old/b"},
		"two similar outputs":             {replaceBoth + "mv r q build", "build/q build/r"},
		"one of two keeps its name":       {"sed -i 5,9d q; sed -i 5d r; mv r old/r; mv q old/z", "old/r old/z"},
		"similar file renamed":            {"sed -i 5d r q; mv q s; mv r old/z", "old/z"},
		"excluded copy":                   {"sed 5d r > old/a; sed -i 5,9d r; mv r old/b", "old/b"},
		"backup of the last edit":         {"sed -i '$a draft' r; sed -i.bak s/draft/final/ r; mv r old/z", "old/z"},
		"derived file with the stem":      {"sed -i '$a draft' r; sed 1,5d r > old/r.html; cp r old/r.txt; echo x >> r; mv r build", "build/r"},
		"equal copy with the name":        {"cp r old/r; sed -i 5d r; mv r old/z", "old/z"},
		"edited copy with the name":       {"sed 5,9d r > old/r; sed -i 5d r; mv r old/z", "old/z"},
		"replaced and linked":             {"sed -i 5d r; ln r old/a; mv r old/b", "old/b"},
		"restored":                        {rotate, ""},
		"restored with its time":          {rotateWithTime, ""},
		"restored before the edit":        {"mv r build/r; cp -p build/r r; echo x > build/r", ""},
		"rotated empty log":               {"echo x >> log; mv log old/log; : > log", ""},
		"rotated empty log with its time": {"echo x >> log; mv log old/log; touch -d 2020-01-01 log", ""},

		"copy of a file that stays":      {"cp r old/r; sed -i s/nomatch/y/ r", ""},
		"derived from a file that stays": {"sed s/50/secret/ r > old/r; sed -i s/nomatch/y/ r", ""},
		"unrelated file with the name":   {"rm r; echo secret > old/r", ""},
		"backup without an edit":         {"sed -i.bak s/nomatch/y/ r", ""},
		"link to an unchanged file":      {": >> r; ln r old/r; touch q; ln q old/q", ""},
		"derived from a renamed file":    {"mv r s; sed s/50/secret/ s > old/r; cp s old/r.copy", ""},
		"derived from an edited file":    {"echo x >> r; mv r s; sed s/50/secret/ s > old/r", ""},
		"derived from a replaced file":   {"sed -i 5d r; mv r r.new; sed s/50/secret/ r.new > old/r; cp r.new build/r", ""},
		"derived from a moved file":      {"sed -i 5d r; mv r old/r; (cat old/r; echo secret) > old/a", "old/r"},
		"derived from an appended file":  {"echo x >> r; mv r old/z; (cat old/z; echo secret) > old/a", "old/z"},
		"derived before a rename":        {"(cat r; echo secret) > old/r; cp r r.bak; sed -i 1d r; mv r s", ""},
		"link to a restored file":        {"ln r old/r; ln r build/r; sed -i s/nomatch/y/ r", ""},
		"namesakes of a deleted file":    {"for d in a b c; do mkdir old/$d; cp r old/$d; done; rm r", "old/a/r old/b/r old/c/r"},
		"copy of a copied file":          {"cp r s; cp r old/r; rm r", ""},
		"output rebuilt alike":           {"mv build/output build/previous; echo 1 | tee build/output > n", "build/previous"},
	} {
		tests[name] = func(t *testing.T, cluster *testcluster.Cluster) {
			w := newWorkspace(t, cluster, similarFilesScript).setRules(moveRules)
			r := w.mount(0, "mkdir old; echo secret > old/secret; "+c.script)
			w.change("echo 1 > other")
			r.commitSavingMoves(plain)
			requireCoveredPaths(w, r, c.expected)
			r.unmount()
		}
	}
	for name, step := range map[string]func(*workspace, *run) *run{
		"commit":           func(_ *workspace, r *run) *run { r.commit(plain); return r },
		"commit of a path": func(_ *workspace, r *run) *run { r.commit(client.CommitOptions{Paths: []string{"q"}}); return r },
		"rebase": func(w *workspace, r *run) *run {
			w.change("echo 1 > other")
			r.rebase(client.RebaseOptions{})
			return r
		},
		"resume":            func(w *workspace, r *run) *run { return w.migrate(r) },
		"commit and resume": func(w *workspace, r *run) *run { r.commit(plain); return w.migrate(r) },
	} {
		for variant, script := range map[string]string{"restored": rotate, "restored with its time": rotateWithTime} {
			tests[variant+" before a "+name] = func(t *testing.T, cluster *testcluster.Cluster) {
				w := newWorkspace(t, cluster, similarFilesScript).setRules(moveRules)
				r := step(w, w.mount(0, "mkdir old; "+script))
				r.execute("mv r old/second; echo y > old/second; seq 99 > r").commit(plain)
				requireCoveredPaths(w, r, "")
			}
		}
	}
	runInParallel(t, tests)
}

func TestManyReplacedFilesOfOneNameAreSaved(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "for i in $(seq 70); do mkdir $i; seq -f \"$i %g\" 9 | tee $i/result > part.$i; done").setRules(moveRules)
		r := w.mount(0, "sed -i 1d */result part.*; for i in $(seq 70); do mkdir -p old/$i; mv $i/result old/$i; rmdir $i; done; mv part.* old")
		r.commitSavingMoves(plain)
		require.Equal(t, r.readFiles(), w.readHead())
	})
}

func TestExcludedCopyOfALargeCopiedFileIsNotSaved(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "seq 99999 > r; touch -d 2020-01-01 r").setRules(moveRules)
		r := w.mount(0, "mkdir old; cp r s; cp r old/r; rm r")
		r.commitSavingMoves(plain)
		requireCoveredPaths(w, r, "")
	})
}

func TestReplacedFileIsSavedBesideASimilarFileOfItsName(t *testing.T) {
	const base = "mkdir dev prod; seq 99 > dev/r; (seq 30; echo x) > prod/r"
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for name, c := range map[string]struct{ script, expected string }{
		"both moved":                       {"mv dev/r old/dev; mv prod/r old/prod", "old/dev/r old/prod/r"},
		"both moved to other directories":  {"mv dev/r old/a; mv prod/r old/b", "old/a/r old/b/r"},
		"both moved and one copied":        {"sed 1,30d dev/r > old/copy; mv dev/r old/a; mv prod/r old/b", "old/a/r old/b/r"},
		"other moved to an uncovered path": {"mv dev/r r; mv prod/r old/b", "old/b/r"},
		"other copied":                     {"cp dev/r old/dev; mv prod/r old/prod", "old/prod/r"},
	} {
		tests[name] = func(t *testing.T, cluster *testcluster.Cluster) {
			w := newWorkspace(t, cluster, base).setRules(moveRules)
			r := w.mount(0, "mkdir -p old/a old/b old/dev old/prod; sed -i /x/d dev/r prod/r; "+c.script)
			r.commitSavingMoves(plain)
			requireCoveredPaths(w, r, c.expected)
		}
	}
	runInParallel(t, tests)
}
