package writeback

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestOnlyOutputsAreOmitted(t *testing.T) {
	runInParallel(t, map[string]func(*testing.T, *testcluster.Cluster){
		"moved source": testSourceMovedToRegenerablePath, "moved source in a merge": testMovedSourceInDeletedDirectory,
		"rebase after an omission": testRebaseAfterOmission, "put": testPutOfRegenerablePath,
		"deletion after an omitted replacement": testDeletionAfterOmittedReplacement,
		"other moves":                           testOtherMovesToRegenerablePaths, "database in an omitted directory": testDatabaseInOmittedDirectory,
		"deletions of a saved output": testDeletionsOfRequiredOutputs, "similar outputs": testOutputsThatResembleADeletedFile,
		"copy of a source that is then edited": testOutputThatCopiedAnEditedSource,
	})
}

var regenerableBuild = client.PathRules{Regenerable: []string{"build/"}}

func testSourceMovedToRegenerablePath(t *testing.T, cluster *testcluster.Cluster) {
	for script, expected := range map[string]files{
		"mv d/results build": {"build/results": "1\n2\n3\n", "d/": ""},
		"mv d build":         {"build/d/results": "1\n2\n3\n"},
		"mv d/results build/renamed; echo 4 >> build/renamed": {"build/renamed": "1\n2\n3\n4\n", "d/": ""},
	} {
		w := newWorkspace(t, cluster, "mkdir d; seq 3 > d/results").setRules(regenerableBuild)
		r := w.mount(0, "mkdir build; echo stale > build/output; "+script)
		w.change("echo 1 > other")
		r.commit(plain)
		expected["other"] = "1\n"
		require.Equal(t, expected, w.readHead(), script)
	}
}

func testMovedSourceInDeletedDirectory(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir build; seq 3 > results").setRules(regenerableBuild)
	r := w.mount(0, "mv results build")
	w.change("rmdir build")
	r.failCommit(text, client.ErrConflict)
	r.failRebase(client.RebaseOptions{Merge: client.MergeText})
}

func testRebaseAfterOmission(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "").setRules(regenerableBuild)
	r := w.mount(0, "mkdir build; echo 1 | tee source build/a")
	w.change("echo 1 > other")
	require.Contains(t, listSkippedPaths(r.commit(plain).Skipped), "build/a")
	result := r.execute("echo 2 | tee build/a build/b").rebase(client.RebaseOptions{})
	require.ElementsMatch(t, []string{"build"}, listSkippedPaths(result.Skipped))
	require.Equal(t, files{"source": "1\n", "other": "1\n"}, r.readFiles())
}

func testPutOfRegenerablePath(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir build; echo 1 > build/a").setRules(regenerableBuild)
	w.change("echo 2 > build/a")
	putFile := func(path string) error {
		_, err := w.getClient(0).Put(t.Context(), w.name, path, strings.NewReader("3\n"),
			testcluster.GetPutOptions(t, w.getClient(0), w.name, 1))
		return err
	}
	requireCode(t, putFile("build/a"), client.ErrConflict)
	require.NoError(t, putFile("build/d/b"))
	require.Equal(t, files{"build/a": "2\n", "build/d/b": "3\n"}, w.readHead())
}

func testDeletionAfterOmittedReplacement(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir -p build/app; echo 1 > build/app/a").setRules(regenerableBuild)
	r := w.mount(0, "rm -r build/app; echo 2 > build/app")
	w.change("echo 1 > other")
	r.commit(plain)
	r.execute("rm build/app; echo 3 > source").commit(plain)
	require.Equal(t, files{"build/": "", "other": "1\n", "source": "3\n"}, w.readHead())
}

func testOtherMovesToRegenerablePaths(t *testing.T, cluster *testcluster.Cluster) {
	const original = "1\n2\n3\n"
	for _, c := range []struct {
		script, path, expected string
		step                   func(*run)
	}{
		{"mv results build/rotated; echo new > results", "build/rotated", original, func(*run) {}},
		{"cp results build; rm results", "build/results", original, func(*run) {}},
		{"mv results build/final; seq 99 > build/final", "build/final", runShell(t, "/", "seq 99"), func(*run) {}},
		{"mv index build/old", "build/old/a", "a\n", func(*run) {}},
		{"echo 4 >> results; mv results build/results", "build/results", original + "4\n", func(*run) {}},
		{"mv results build/new", "build/new", original, func(r *run) { r.commit(client.CommitOptions{Paths: []string{"build"}}) }},
		{"mv results build/new", "build/new", "rewritten\n", func(r *run) { r.rebase(client.RebaseOptions{}); r.execute("echo rewritten > build/new") }},
	} {
		w := newWorkspace(t, cluster, "mkdir index build; echo a > index/a; seq 3 > results; echo old > build/results")
		r := w.setRules(client.PathRules{Regenerable: []string{"build/"}, Atomic: []string{"index/"}}).mount(0, c.script)
		w.change("echo 1 > other")
		c.step(r)
		w.change("echo 2 > other")
		r.commit(plain)
		require.Equal(t, c.expected, w.readHead()[c.path], c.script)
	}
}

func testDatabaseInOmittedDirectory(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "").setRules(regenerableBuild)
	r := w.mount(0, "mkdir build; echo 1 | tee source build/a")
	w.change("echo 1 > other")
	r.commit(plain)
	r.execute("cd build; " + createHistoryDatabase).rebase(client.RebaseOptions{})
	r.commit(plain)
	require.Contains(t, w.readHead(), "build/History")
}

func testDeletionsOfRequiredOutputs(t *testing.T, cluster *testcluster.Cluster) {
	for _, c := range []struct {
		script   string
		paths    []string
		expected files
	}{
		{"rm -r build/d; mv results build/d; echo 1 > build/output", nil, files{"build/d": "r\n", "other": "1\n"}},
		{"mv build/d build/e", []string{"build"}, files{"build/e/a": "a\n", "results": "r\n", "other": "1\n"}},
	} {
		w := newWorkspace(t, cluster, "mkdir -p build/d; echo a > build/d/a; echo r > results").setRules(regenerableBuild)
		r := w.mount(0, c.script)
		w.change("echo 1 > other")
		r.commit(client.CommitOptions{Paths: c.paths})
		require.Equal(t, c.expected, w.readHead(), c.script)
	}
}

func testOutputsThatResembleADeletedFile(t *testing.T, cluster *testcluster.Cluster) {
	const build = "mkdir -p __pycache__; (seq 50; echo $run) | tee build/index.html > __pycache__/x.cpython-311.pyc"
	w := newWorkspace(t, cluster, "mkdir build; seq 50 | tee page.html x.py > build/index.html").setRules(regenerableBuild)
	r := w.mount(0, "rm page.html x.py; run=own; "+build)
	w.change("run=upstream; " + build)
	r.commit(plain)
}

func testOutputThatCopiedAnEditedSource(t *testing.T, cluster *testcluster.Cluster) {
	for _, earlierBuild := range []string{"", "; echo old > build/source"} {
		w := newWorkspace(t, cluster, "mkdir build; echo 1 > source"+earlierBuild).setRules(regenerableBuild)
		r := w.mount(0, "cp -p source build; echo 2 >> source")
		w.change("cp -p source build")
		r.commit(plain)
	}
}
