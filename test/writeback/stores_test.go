package writeback

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func runInParallel(t *testing.T, tests map[string]func(*testing.T, *testcluster.Cluster)) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) { runConcurrently(t, cluster, tests) })
}

func (w *workspace) setRules(rules client.PathRules) *workspace {
	w.t.Helper()
	_, err := w.getClient(0).SetRules(w.t.Context(), w.name, rules)
	require.NoError(w.t, err)
	return w
}

func (r *run) failRebase(options client.RebaseOptions) client.Error {
	r.t.Helper()
	_, err := r.client.Rebase(r.t.Context(), r.Path, options)
	return requireCode(r.t, err, client.ErrConflict)
}

func chooseOurs(path string) client.RebaseOptions { return client.RebaseOptions{Ours: []string{path}} }
func chooseTheirs(path string) client.RebaseOptions {
	return client.RebaseOptions{Theirs: []string{path}}
}

// requireConflictInBothOrders runs two scripts on one base. Whichever commits second must conflict, with a merge and in a rebase too.
func requireConflictInBothOrders(t *testing.T, create func() *workspace, first, second string) {
	t.Helper()
	for _, scripts := range [][2]string{{first, second}, {second, first}} {
		w := create()
		r := w.mount(0, scripts[0])
		w.change(scripts[1])
		r.failCommit(plain, client.ErrConflict)
		r.failCommit(union, client.ErrConflict)
		r.failRebase(mergeUnion)
	}
}

func TestAtomicGroups(t *testing.T) {
	runInParallel(t, map[string]func(*testing.T, *testcluster.Cluster){
		"only matching paths": testGroupIsItsMatches, "new members": testNewGroupMembers, "name alone": testNameAlone,
		"DuckDB layout": testDuckDBLayout, "PostgreSQL layout": testPostgreSQLLayout, "bare Git": testBareRepository, "restic": testRestic,
		"lock files": testLockFiles, "LMDB readers": testLMDBReaders, "submodule status": testSubmoduleStatus,
	})
}

func testGroupIsItsMatches(t *testing.T, cluster *testcluster.Cluster) {
	for glob, directory := range map[string]string{"index/*.seg": "index/", "/*.seg": ""} {
		inDirectory := "mkdir -p ./" + directory + "; cd ./" + directory + "; "
		w := newWorkspace(t, cluster, inDirectory+"echo 1 | tee a.seg b.seg notes.md").setRules(client.PathRules{Atomic: []string{glob}})
		r := w.mount(0, inDirectory+"echo 3 > a.seg")
		w.change(inDirectory + "echo 2 | tee a.seg c.seg notes.md")
		r.rebase(chooseOurs(directory + "a.seg"))
		w.change(inDirectory + "echo 2 > other.md")
		require.Equal(t, 1, r.commit(plain).Attempts)
		require.Equal(t, files{directory + "a.seg": "3\n", directory + "b.seg": "1\n", directory + "notes.md": "2\n", directory + "other.md": "2\n"}, w.readHead())
	}
}

func testNewGroupMembers(t *testing.T, cluster *testcluster.Cluster) {
	create := func() *workspace {
		return newWorkspace(t, cluster, "mkdir d; echo 1 > d/x.bin").setRules(client.PathRules{Atomic: []string{"x.bin*"}})
	}
	requireConflictInBothOrders(t, create, "echo 2 > d/x.bin", "echo 2 > d/x.bin.log")
}

func testNameAlone(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 | tee x x-shm y y-shm z m.db")
	for _, script := range []string{"echo 2 > x-shm", "rm y-shm", "echo 2 > z-shm", ": > x-wal", "echo 2 > m.db-shm"} {
		w.change(script)
	}
	require.Equal(t, files{"x": "1\n", "x-shm": "2\n", "x-wal": "", "y": "1\n", "z": "1\n", "z-shm": "2\n", "m.db": "1\n", "m.db-shm": "2\n"}, w.readHead())
}

func testDuckDBLayout(t *testing.T, cluster *testcluster.Cluster) {
	for _, name := range []string{"x.duckdb", "analytics"} {
		create := func() *workspace {
			return newWorkspace(t, cluster, "printf checksumDUCK > "+name+"; truncate -s 12288 "+name)
		}
		requireConflictInBothOrders(t, create, "truncate -s 274432 "+name, "echo insert > "+name+".wal")
	}
}

const createPostgreSQLLayout = "mkdir -p pg/base/1 pg/global pg/pg_wal pg/pg_xact\n" +
	"echo 17 | tee pg/PG_VERSION pg/base/1/PG_VERSION pg/global/pg_control pg/pg_xact/0000\n"

func testPostgreSQLLayout(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, createPostgreSQLLayout)
	r := w.mount(0, "echo ours | tee pg/global/pg_control pg/base/1/16384 pg/notes.md")
	w.change("echo theirs | tee pg/global/pg_control pg/pg_xact/0000")
	expected := w.readHead()
	expected["pg/notes.md"] = "ours\n"
	r.rebase(chooseTheirs("pg"))
	require.Equal(t, expected, r.readFiles())
}

func testBareRepository(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "git")
	create := func() *workspace {
		return newWorkspace(t, cluster, "git init -q --bare x.git; git -C x.git commit-tree -m dangling $(git -C x.git mktree < /dev/null) > dangling")
	}
	requireConflictInBothOrders(t, create, "git -C x.git branch rescued $(cat dangling)", "git -C x.git prune")
}

func testRestic(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "restic")
	const restic = "export RESTIC_REPOSITORY=repository RESTIC_PASSWORD=test RESTIC_CACHE_DIR=$(mktemp -d); trap 'rm -r $RESTIC_CACHE_DIR' EXIT\n"
	w := newWorkspace(t, cluster, restic+"echo 1 > input; restic init; restic backup input")
	r := w.mount(0, restic+"restic backup input")
	w.change(restic + "restic forget --prune latest")
	r.failCommit(plain, client.ErrConflict)
	r.rebase(chooseOurs("repository"))
	r.execute(restic + "restic check")
}

func testLockFiles(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "git")
	const stores = createRepository + createPostgreSQLLayout + "mkdir -p level profile/Default; touch level/CURRENT level/MANIFEST-000002 'profile/Local State'\n"
	const locks = "touch .git/index.lock level/LOCK pg/postmaster.pid; ln -s host-1 profile/SingletonLock; ln -s 1 profile/SingletonCookie; touch Cargo.lock"
	expected := []string{".git/index.lock", "level/LOCK", "pg/postmaster.pid", "profile/SingletonCookie", "profile/SingletonLock"}
	w := newWorkspace(t, cluster, stores)
	r := w.mount(0, locks)
	require.Equal(t, expected, listSkippedPaths(r.commit(plain).Skipped))
	r.unmount()

	source, imported := cluster.NewPath(), &workspace{t: t, cluster: cluster, name: w.name + "-imported"}
	require.NoError(t, os.Mkdir(source, 0o755))
	runShell(t, source, stores+locks)
	created, err := w.getClient(0).Create(t.Context(), imported.name, client.CreateOptions{From: source})
	require.NoError(t, err)
	require.Equal(t, expected, listSkippedPaths(created.Skipped))

	for _, later := range []*run{w.mount(0, ""), imported.mount(0, "")} {
		for _, path := range expected {
			require.NoFileExists(t, filepath.Join(later.Path, path))
		}
		later.execute("git add Cargo.lock")
	}
}

func testLMDBReaders(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "mdb_load", "mdb_dump")
	w := newWorkspace(t, cluster, `mkdir db; printf 'key\nvalue\n' | mdb_load -T db; printf 'key\nvalue\n' | mdb_load -T -n single`)
	const read = "mdb_dump db; mdb_dump -n single; "
	r := w.mount(0, read+"echo 1 > first")
	w.change(read + `printf 'other\nvalue\n' | mdb_load -T db`)
	require.Equal(t, []string{"db/lock.mdb", "single-lock"}, listSkippedPaths(r.commit(plain).Skipped))
	require.Contains(t, runShell(t, w.mount(0, "").Path, "mdb_dump -p db"), "other")
}

func testSubmoduleStatus(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "git")
	w := newWorkspace(t, cluster, createRepository+"git -c protocol.file.allow=always submodule add -q \"$PWD\" library/sub; git commit -qm submodule")
	const index = ".git/modules/library/sub/index"
	// A mount shows the index with current stat data, so only a touched file makes git write it.
	const status = "before=$(cksum < " + index + `); touch -d "1 hour ago" library/sub/*; git status; test "$before" != "$(cksum < ` + index + `)"; `
	r := w.mount(0, status+"echo 1 > first")
	w.change(status + "echo 1 > second")
	require.Equal(t, 1, r.commit(plain).Attempts)
}

func TestExcludeRules(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const level = "mkdir db; echo 1 | tee db/CURRENT db/MANIFEST-1 db/000003.log db/run.log"
		for name, c := range map[string]struct {
			exclude      []string
			base, script string
			expected     files
		}{
			"only directories":   {[]string{"build/"}, "", "mkdir build script; echo 1 | tee build/out script/build", files{"script/build": "1\n"}},
			"exception":          {[]string{"*.log", "!keep.log"}, "", "echo 1 | tee a.log keep.log", files{"keep.log": "1\n"}},
			"in a group":         {[]string{"build/"}, "mkdir .git", "mkdir .git/build; echo 1 > .git/build/fix", files{".git/build/fix": "1\n"}},
			"in a new store":     {[]string{"*.log"}, "", level, files{"db/CURRENT": "1\n", "db/MANIFEST-1": "1\n", "db/000003.log": "1\n"}},
			"whole group":        {[]string{"db/", "m.db*"}, "", level + "; echo 1 | tee m.db m.db-wal a", files{"a": "1\n"}},
			"partly saved group": {[]string{"m.db*"}, "echo 1 > m.db", "echo 1 > m.db-wal", files{"m.db": "1\n", "m.db-wal": "1\n"}},
			"moved directory": {[]string{"*.log"}, "mkdir old; echo 1 | tee old/expected.log old/edited.log",
				"mv old new; echo 2 >> new/edited.log; echo 3 > new/run.log",
				files{"new/expected.log": "1\n", "new/edited.log": "1\n2\n"}},
			"moved into an excluded directory": {[]string{"build/"}, "mkdir d; echo 1 > a; echo 22 > d/b", "mkdir build; mv a d build; echo 3 > build/out",
				files{"build/a": "1\n", "build/d/b": "22\n"}},
			"rewritten and moved": {[]string{"build/", "*.log"}, "echo 1 > a; echo 22 > b",
				"mkdir build; echo x > a; mv a build/c; mv b d.log; echo y > d.log; echo z > build/out",
				files{"build/c": "x\n", "d.log": "y\n"}},
			"touched and moved": {[]string{"*.log"}, "echo 1 > a", "touch -d 2001-01-01 a; mv a b.log", files{"b.log": "1\n"}},
			"replaced by an editor and moved": {[]string{"build/"}, "seq 4 > a; echo size=1 > b",
				"mkdir build; sed -i s/1/9/ a b; mv a build/c; mv b build; seq 5 8 > build/out",
				files{"build/c": "9\n2\n3\n4\n", "build/b": "size=9\n"}},
			"deleted beside new files": {[]string{"build/"}, "echo 1 > a; seq 3 > b", "mkdir build; rm a; echo 2 > build/a; ln b build/b", files{"b": "1\n2\n3\n"}},
			"edited, copied and moved": {[]string{"build/"}, "seq 3 > a", "mkdir build; sed -i s/1/9/ a; cp a build; mv a z", files{"z": "9\n2\n3\n"}},
			"copied and moved":         {[]string{"build/"}, "echo 1 > a", "mkdir build; cp -p a build; mv a b", files{"b": "1\n"}},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorkspace(t, cluster, c.base).setRules(client.PathRules{Exclude: c.exclude})
				r := w.mount(0, c.script)
				r.commitSavingMoves(plain)
				require.Equal(t, c.expected, w.readHead())
				require.Empty(t, r.listChanges())
				r.unmount()
			})
		}
	})
}

func TestFileOfAnEarlierCommitStaysSavedAfterAnEditAndAMove(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "").setRules(client.PathRules{Exclude: []string{"*.log"}})
		r := w.mount(0, "echo 1 > a; seq 4 > b; echo 3 > run.log")
		r.commit(plain)
		r.execute("echo 2 > a; mv a c.log; sed -i s/1/9/ b; mv b d.log").commitSavingMoves(plain)
		require.Equal(t, files{"c.log": "2\n", "d.log": "9\n2\n3\n4\n"}, w.readHead())
		r.unmount()
	})
}

func TestResolvedPreconditions(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const base = "mkdir v1 v2 inputs; echo 1 | tee v1/config v1/a.toml v1/other v2/config\n" +
			"ln -s v1 current; ln -s current/config link; ln -s ../v2 inputs/data; ln -s .. up"
		for _, c := range []struct{ path, theirs, conflict string }{
			{"current/config", "echo 2 > v1/config", "v1/config"}, {"current/config", "ln -sfn v2 current", "current"}, {"current/config", "echo 2 > v1/other", ""},
			{"link", "echo 2 > v1/config", "v1/config"}, {"inputs", "echo 2 > v2/config", "v2"},
			{"current/*.toml", "echo 2 > v1/a.toml", "v1/a.toml"}, {"v1/*.toml", "echo 2 > v1/new.toml", "v1/new.toml"}, {"v1/*.toml", "echo 2 > v1/other", ""},
		} {
			t.Run(c.path+" after "+c.theirs, func(t *testing.T) {
				t.Parallel()
				w := newWorkspace(t, cluster, base)
				r := w.mount(0, "echo 1 > result")
				w.change(c.theirs)
				r.failCommit(client.CommitOptions{RequireUnchanged: []string{"up/x"}}, client.ErrInvalidArgument)
				r.failCommit(client.CommitOptions{RequireUnchanged: []string{"v1/*.yaml"}}, client.ErrInvalidArgument)
				if options := (client.CommitOptions{RequireUnchanged: []string{c.path}, Merge: client.MergeText}); c.conflict == "" {
					require.Equal(t, 1, r.commit(options).Attempts)
				} else {
					require.Equal(t, []string{c.conflict}, listConflictPaths(r.failCommit(options, client.ErrConflict)))
				}
			})
		}
	})
}

const (
	createArray  = "mkdir -p array/c; echo int32 > array/type; echo 1 > array/c/0; echo 1 > other\n"
	replaceArray = "rm -r array; mkdir -p array/c; echo float64 > array/type; echo 1.0 > array/c/0\n"
	addChunk     = "echo 2 > array/c/1\n"
)

func TestReplacedDirectory(t *testing.T) {
	runInParallel(t, map[string]func(*testing.T, *testcluster.Cluster){
		"either order": func(t *testing.T, cluster *testcluster.Cluster) {
			for _, replace := range []string{replaceArray, "cp -r array new; echo float64 > new/type; rm -r array; mv new array"} {
				requireConflictInBothOrders(t, func() *workspace { return newWorkspace(t, cluster, createArray) }, replace, addChunk)
			}
		},
		"edits and equal content merge": func(t *testing.T, cluster *testcluster.Cluster) {
			for _, script := range []string{
				"echo 2 | tee array/type array/c/0", "rm -r array; " + createArray + "echo 2 > other", "mv array x; mv x array; echo 2 > array/type",
			} {
				w := newWorkspace(t, cluster, createArray)
				r := w.mount(0, script)
				w.change(addChunk)
				r.commit(plain)
			}
		},
		"a conflict names the commit that changed the content": func(t *testing.T, cluster *testcluster.Cluster) {
			w := newWorkspace(t, cluster, createArray)
			r := w.mount(0, "rm -r array")
			w.change("rm -r array/c; mkdir array/c; echo 2 | tee array/c/0 array/c/1")
			failure := r.failRebase(client.RebaseOptions{})
			require.Contains(t, listConflictPaths(failure), "array/c")
			for _, conflict := range failure.Conflicts {
				require.EqualValues(t, 2, conflict.Generation, conflict.Path)
			}
		},
		"one side wins as a whole": func(t *testing.T, cluster *testcluster.Cluster) {
			w := newWorkspace(t, cluster, createArray)
			first, second := w.mount(0, addChunk), w.mount(0, addChunk)
			w.change(replaceArray)
			first.rebase(chooseTheirs("array"))
			require.Equal(t, w.readHead(), first.readFiles())
			expected := second.readFiles()
			second.rebase(chooseOurs("array"))
			require.Equal(t, expected, second.readFiles())
		},
		"a choice below it drops no other change": func(t *testing.T, cluster *testcluster.Cluster) {
			const replace, edit = replaceArray + "echo 3 > array/c/3", "echo int8 > array/type; " + addChunk
			for _, scripts := range [][2]string{{replace, edit}, {edit, replace}} {
				w := newWorkspace(t, cluster, createArray)
				r := w.mount(0, scripts[0])
				w.change(scripts[1])
				expected := r.readFiles()
				for _, options := range []client.RebaseOptions{
					chooseOurs("array/type"), chooseTheirs("array/type"), {Ours: []string{"."}, Theirs: []string{"array/type"}},
				} {
					require.Contains(t, listConflictPaths(r.failRebase(options)), "array")
				}
				r.rebase(client.RebaseOptions{Ours: listConflictPaths(r.failRebase(client.RebaseOptions{}))})
				require.Equal(t, expected, r.readFiles())
			}
		},
		"across commits and rebases": func(t *testing.T, cluster *testcluster.Cluster) {
			for _, replace := range []func(*run){
				func(r *run) { r.execute(replaceArray).rebase(client.RebaseOptions{}) },
				func(r *run) {
					r.execute("rm -r array").commit(plain)
					r.execute("mkdir -p array/c; echo float64 > array/type")
				},
			} {
				w := newWorkspace(t, cluster, createArray)
				older, r := w.mount(1, addChunk), w.mount(0, "")
				replace(r)
				r.commit(plain)
				older.failCommit(plain, client.ErrConflict)
				// The next change of the saved directory is an ordinary one.
				w.change(addChunk)
				r.execute("echo 3 > array/c/2").commit(plain)
			}
		},
	})
}

func TestReplacedDirectoryAfterRestart(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, createArray)
		editor, replacer := w.mount(0, "echo 2 > array/c/0"), w.mount(0, replaceArray)
		w.change(addChunk)
		cluster.Executors[0].Restart()
		require.Equal(t, []string{"array"}, listConflictPaths(replacer.failCommit(plain, client.ErrConflict)))
		editor.commit(plain)
	})
}
