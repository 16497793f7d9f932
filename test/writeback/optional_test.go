package writeback

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	commitEverything = "git add -A; git commit -qm Commit"
	cacheTag         = "echo 'Signature: 8a477f597d28d172789f06886806bc55' > "
)

// newIgnoringWorkspace has the agent profile, and a repository that ignores the words of ignored and has committed what script creates.
func newIgnoringWorkspace(t *testing.T, cluster *testcluster.Cluster, ignored, script string) *workspace {
	t.Helper()
	initialize := "git init -q -b main .; mkdir memory; echo a > a; printf '%s\\n' /memory/ " + ignored + " > .gitignore"
	w := newWorkspace(t, cluster, initialize+"\n"+script+"\n"+commitEverything)
	w.configure(client.ConfigurationUpdate{Profile: "agent"})
	return w
}

func TestChangeIsSavedUnlessAllEvidenceMakesItOptional(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, c := range map[string]struct{ ignored, base, script, path string }{
			"an ignored parent":       {"/data/ target/", "mkdir -p data/target; echo old > data/target/a", "", "data/target/a"},
			"a new exception":         {"build/", "", "echo '!/build/' >> .gitignore; mkdir build", "build/a"},
			"a new tag":               {"", "mkdir data; echo old > data/a", cacheTag + "data/CACHEDIR.TAG", "data/a"},
			"a removed tag":           {"/data/", "mkdir data; " + cacheTag + "data/CACHEDIR.TAG", "rm data/CACHEDIR.TAG", "data/a"},
			"a shared path":           {"build/", "", "mkdir memory/build", "memory/build/a"},
			"a file as a directory":   {"", "", "mkdir scripts", "scripts/__pycache__"},
			"a tracked file":          {"", "mkdir __pycache__; echo old > __pycache__/a", "", "__pycache__/a"},
			"a repository's own file": {"/cache/", "mkdir cache; " + cacheTag + "cache/CACHEDIR.TAG; git init -q cache/clone", "", "cache/clone/a"},
		} {
			w := newIgnoringWorkspace(t, cluster, c.ignored, c.base)
			r := w.mount(0, c.script+"\necho new > "+c.path)
			w.change("echo note > memory/note.md")
			r.commit(plain)
			require.Equal(t, "new\n", w.readHead()[c.path], name)
		}
	})
}

func TestNamedOutputIsMergedAndNotDropped(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir build; seq 5 > build/a").setRules(regenerableBuild)
		r, options := w.mount(0, "sed -i s/3/named/ build/a"), testcluster.GetPutOptions(t, w.getClient(0), w.name, 1)
		w.change("sed -i s/1/upstream/ build/a")
		r.commit(client.CommitOptions{Paths: []string{"build/a"}, Merge: client.MergeText})
		options.Merge = client.MergeText
		_, err := w.getClient(0).Put(t.Context(), w.name, "build/a", strings.NewReader("1\n2\n3\n4\nsent\n"), options)
		require.NoError(t, err)
		require.Equal(t, files{"build/a": "upstream\n2\nnamed\n4\nsent\n"}, w.readHead())
	})
}

func TestDatabaseOfAPackageIsSkippedWithItsPackage(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const paths = " node_modules/p/index.js node_modules/p/words.db .pnpm-store/index.db"
		const upgrade = "echo 2 | tee" + paths
		w := newIgnoringWorkspace(t, cluster, "node_modules/ .pnpm-store/ dist/", "mkdir -p node_modules/p .pnpm-store dist; echo 1 | tee"+paths)
		first, second := w.mount(0, "git switch -qc job; echo 2 > dist/results.db; "+upgrade), w.mount(0, upgrade)
		first.commit(plain)
		second.commit(plain)
		require.Equal(t, "1 1 1 2", w.inspectHead("cat"+paths+" dist/results.db"))
	})
}

func TestRecordOfAnIncrementalBuildStaysWithItsOutputs(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for directory, expected := range map[string]string{"lib": "job job", "dist": "main main"} {
			build := `mkdir -p $d; b=$(git branch --show-current); echo $b > $d/a.js; echo "$b" '{"outDir":"./'$d'"}' > a.tsbuildinfo`
			w := newIgnoringWorkspace(t, cluster, "lib/ dist/ '*.tsbuildinfo'", "d="+directory+"; "+build)
			w.change("git switch -qc job; d=" + directory + "; " + build)
			require.Equal(t, expected, w.inspectHead("cut -d ' ' -f 1 a.tsbuildinfo */a.js"))
		}
	})
}

func TestRecordWithoutAnOutputDirectoryStaysWithItsOutputs(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for record, expected := range map[string]string{
			`{"fileNames":["./lib/a.ts"]}`:                          "job",
			`{"fileNames":["./b.ts"],"outFile":"./lib/a.js"}`:       "job",
			`{"fileNames":["./b.ts","./lib/a.d.ts"]}`:               "main",
			`{"fileNames":["./lib/a.ts"],"outDir":"./dist/absent"}`: "main",
		} {
			build := `mkdir -p lib; b=$(git branch --show-current); echo $b > lib/a.js; echo "$b" '` + record + `' > a.tsbuildinfo`
			w := newIgnoringWorkspace(t, cluster, "lib/ '*.tsbuildinfo'", build)
			w.change("git switch -qc job; " + build)
			require.Equal(t, expected, w.inspectHead("cut -d ' ' -f 1 a.tsbuildinfo"), record)
		}
	})
}

func TestDatabaseInAPackageDirectoryThatIsSavedKeepsItsGroup(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for ignored, options := range map[string]client.CommitOptions{"'*.db*'": plain, "venv/": {Save: []string{"venv"}}, "/venv": {Paths: []string{"venv"}}} {
			w := newIgnoringWorkspace(t, cluster, ignored, "mkdir venv; echo 1 > venv/a.db")
			r := w.mount(0, "echo 2 > venv/a.db-wal")
			w.change("echo 2 > venv/a.db")
			r.failCommit(options, client.ErrConflict)
		}
	})
}

func TestRebaseDropsABuiltCopyOfAnEditedSource(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > a").setRules(regenerableBuild)
		r := w.mount(0, "mkdir build; cp a build")
		w.change("echo 1 > other")
		r.commit(plain)
		r.execute("echo 2 > a").rebase(client.RebaseOptions{})
		require.Equal(t, files{"a": "2\n", "other": "1\n"}, r.readFiles())
	})
}

// Each run is accepted at once, although another commit came first and has built too.
func TestOrdinaryWorkIsSavedBesideAConcurrentCommit(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const build = `rm -rf dist node_modules; mkdir -p node_modules/p dist; echo 'export {};' > node_modules/p/empty.d.ts; cp -r src dist
			echo $$ | tee dist/bundle.js node_modules/p/index.js tsconfig.tsbuildinfo .coverage`
		w := newIgnoringWorkspace(t, cluster, "node_modules/ dist/ .coverage '*.tsbuildinfo'", "mkdir src")
		for _, branchScript := range []string{"", "git switch -qC job"} {
			for script, isDone := range map[string]string{
				"git rm -q src/empty.ts":                        "! git cat-file -e $branch:src/empty.ts",
				"git rm -qr src/d":                              "! git cat-file -e $branch:src/d",
				"git mv src/a.ts src/b.ts":                      "git cat-file -e $branch:src/b.ts",
				"git mv src/d src/e":                            "git cat-file -e $branch:src/e/c.ts",
				"rm memory/d/note.md":                           "! test -e memory/d/note.md",
				"git mv src/a.ts b.ts; git rm -qf b.ts":         "! git cat-file -e $branch:src/a.ts",
				"git branch -m old a/b; git branch -qD a/b":     "! git rev-parse old",
				"mv memory/d/note.md memory; rm memory/note.md": "! test -e memory/d/note.md",
				"mv memory/d memory/e; rm -r memory/e":          "! test -e memory/d",
				"rm -r memory/d":                                "! test -e memory/d",
				"mv memory/d/note.md memory/archived.md":        "test -e memory/archived.md",
			} {
				w.change("rm -rf src memory/*; mkdir -p src/d memory/d; echo 'export {};' > src/empty.ts; echo a > src/a.ts; echo c > src/d/c.ts\n" +
					"echo note > memory/d/note.md; git add -A; git commit -q --allow-empty -m Reset; git branch -f old")
				r := w.mount(0, strings.Join([]string{branchScript, script, build, "echo $$ >> a", commitEverything}, "\n"))
				w.change(build + "; echo other > memory/other.md")
				r.commit(plain)
				r.unmount()
				w.mount(0, "branch="+map[bool]string{true: "main", false: "job"}[branchScript == ""]+"; "+isDone).unmount()
			}
		}
	})
}

func TestFileThatTwoBranchesMovedToASharedPathConflicts(t *testing.T) {
	runGitScenario(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newIgnoringWorkspace(t, cluster, "dist/", "seq 3 > plan.md")
		w.change("mkdir -p memory; git add -A; git commit -q --allow-empty -m Plan")
		const move = "; git mv plan.md memory/plan.md; git commit -qm Move; "
		r := w.mount(0, "git switch -qc own"+move+"echo own >> memory/plan.md")
		w.change("git switch -qc other" + move + "sed -i /2/d memory/plan.md")
		require.Equal(t, []string{"memory/plan.md"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
	})
}
