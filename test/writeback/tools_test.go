package writeback

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	createRepository = "git init -q -b main .; echo 'VALUE = 1' > module.py; git add .; git commit -q -m first\n"
	// leaveLog exits without a checkpoint, so that the new row exists only in the write-ahead log.
	leaveLog = `sqlite3 %s '.dbconfig no_ckpt_on_close on' 'INSERT INTO t VALUES (2)'`
)

func createDatabase(name string) string {
	return fmt.Sprintf("sqlite3 %s 'PRAGMA journal_mode=WAL' 'CREATE TABLE t (x)' 'INSERT INTO t VALUES (1)'\n", name)
}

func requireTools(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("this test needs %s: %v", name, err)
		}
	}
}

func TestOrdinaryTools(t *testing.T) {
	testcluster.RequireIntegration(t)
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, test := range map[string]func(*testing.T, *testcluster.Cluster){
			"git and SQLite queries": testQueries, "Python caches": testPythonCaches, "npm install": testPackageInstall,
			"git gc and a new branch": testGitGroup, "staged file in the git index": testGitIndex,
			"database and another run's log": testDatabaseGroup, "open database": testOpenDatabase,
		} {
			t.Run(name, func(t *testing.T) { test(t, cluster) })
		}
	})
}

func testQueries(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "git", "sqlite3")
	w := newWorkspace(t, cluster, createRepository+createDatabase("m.db")+createDatabase("memory"))
	// The read-only queries leave an empty log and a shared-memory file behind.
	const queries = `before=$(cksum < .git/index); touch -d '1 hour ago' module.py; git status; git diff; test "$before" != "$(cksum < .git/index)"
		sqlite3 m.db 'SELECT * FROM t'; sqlite3 -readonly m.db 'SELECT * FROM t'; sqlite3 -readonly memory 'SELECT * FROM t'; test -e memory-shm`
	r := w.mount(0, queries)
	require.Equal(t, []client.Change{{Path: "module.py", Kind: client.Touched}}, r.listChanges())
	w.change(queries + "; git branch other; sqlite3 m.db 'INSERT INTO t VALUES (2)'")
	require.Equal(t, 1, r.execute("echo 1 > note").commit(plain).Attempts)
	r.unmount()
}

func testPythonCaches(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "python3")
	w := newWorkspace(t, cluster, "echo 'VALUE = 1' > module.py; printf 'import module\\ndef test_value(): assert module.VALUE\\n' > test_module.py")
	script := "python3 -c 'import module'"
	if exec.Command("python3", "-c", "import pytest").Run() == nil {
		script += "; python3 -m pytest -q; test -d .pytest_cache"
	} else {
		t.Log("pytest is not installed, so only imports are tested")
	}
	r := w.mount(0, script+"; echo 1 > note")
	w.change("echo 'VALUE = 22' > module.py; " + script)
	require.NotEmpty(t, r.commit(text).Skipped)
	r.unmount()
	w.mount(0, "python3 -c 'import module; assert module.VALUE == 22'; test -e note")
}

func testPackageInstall(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "npm")
	install := "npm install --offline --no-audit --no-fund --no-update-notifier --cache " + cluster.NewPath()
	w := newWorkspace(t, cluster, `mkdir library; echo '{"name":"library","version":"1.0.0"}' > library/package.json
		echo '{"name":"app","version":"1.0.0","dependencies":{"library":"file:library"}}' > package.json; `+install)
	r := w.mount(0, install+"; echo 1 > first")
	w.change(install + "; echo 1 > second")
	require.Equal(t, 1, r.commit(plain).Attempts)
}

func testGitGroup(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "git")
	w := newWorkspace(t, cluster, createRepository+"git commit-tree -m dangling 'HEAD^{tree}' > dangling")
	r := w.mount(0, "git branch rescued $(cat dangling)")
	w.change("git gc -q --prune=now")
	require.Equal(t, []string{".git"}, listConflictPaths(r.failCommit(union, client.ErrConflict)))
	_, err := r.client.Rebase(t.Context(), r.Path, mergeUnion)
	requireCode(t, err, client.ErrConflict)
	w.mount(1, "git fsck")
	r.rebase(client.RebaseOptions{Ours: []string{".git"}})
	r.commit(plain)
	w.mount(1, "git fsck; git log rescued")
}

func testGitIndex(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "git")
	w := newWorkspace(t, cluster, createRepository)
	w.change("git rm -q --cached module.py")
	require.Equal(t, "module.py\n", runShell(t, w.mount(0, "").Path, "git diff --cached --name-only"))
}

func testDatabaseGroup(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "sqlite3")
	for _, name := range []string{"m.db", "memory"} {
		logOnly, rewrite := fmt.Sprintf(leaveLog, name), "sqlite3 "+name+" 'DROP TABLE t' 'CREATE TABLE u (y)' 'CREATE TABLE t (x)' VACUUM"
		for _, c := range []struct{ theirs, ours, expected string }{{logOnly, rewrite, "ok\n2\n"}, {rewrite, logOnly, "ok\n0\n"}} {
			w := newWorkspace(t, cluster, createDatabase(name))
			r := w.mount(0, c.ours)
			w.change(c.theirs)
			r.failCommit(union, client.ErrConflict)
			require.Equal(t, c.expected, runShell(t, w.mount(1, "").Path, "sqlite3 "+name+" 'PRAGMA integrity_check' 'SELECT count(*) FROM t'"))
		}
	}
}

func testOpenDatabase(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "sqlite3")
	w := newWorkspace(t, cluster, createDatabase("m.db"))
	r := w.mount(0, "")
	shell := newShell(r.Path, "exec sqlite3 m.db")
	input, err := shell.StdinPipe()
	require.NoError(t, err)
	output, err := shell.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	fmt.Fprintln(input, "INSERT INTO t VALUES (2); SELECT 1;")
	_, err = output.Read(make([]byte, 2))
	require.NoError(t, err)
	require.Contains(t, r.failCommit(plain, client.ErrBusy).Message, "m.db")
	require.NoError(t, input.Close())
	require.NoError(t, shell.Wait())
	r.commit(plain)
	require.Equal(t, "ok\n2\n", runShell(t, w.mount(1, "").Path, "sqlite3 m.db 'PRAGMA integrity_check' 'SELECT count(*) FROM t'"))
}

func TestConcurrentRunsOfToolsAllCommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git", "sqlite3", "python3")
	t.Parallel()
	w := newWorkspace(t, startSingleLeaderCluster(t), createRepository+createDatabase("m.db"))
	results := commitConcurrently(w, text, func(index int, directory string) error {
		return newShell(directory, fmt.Sprintf("git status; python3 -c 'import module'; sqlite3 m.db 'SELECT * FROM t'; mkdir notes; echo 1 > notes/%d", index)).Run()
	})
	requireConsecutive(t, results, 2)
	require.Equal(t, fmt.Sprintf("ok\n%d\n", *writerCount),
		runShell(t, w.mount(0, "").Path, "git fsck --no-progress; sqlite3 m.db 'PRAGMA integrity_check'; ls notes | wc -l"))
}
