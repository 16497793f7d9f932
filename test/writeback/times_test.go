package writeback

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// waitForClockTick makes the next file newer than the last one, also where times are those of the kernel's coarse clock.
const waitForClockTick = "sleep 0.02\n"

func (r *run) getSeconds(path string) int64 {
	r.t.Helper()
	return r.getTime(path).Unix()
}

func (r *run) getTime(path string) time.Time {
	r.t.Helper()
	info, err := os.Lstat(filepath.Join(r.Path, path))
	require.NoError(r.t, err)
	return info.ModTime()
}

func runSubtests(t *testing.T, tests map[string]func(*testing.T, *testcluster.Cluster)) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) { runConcurrently(t, cluster, tests) })
}

func TestModificationTimes(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *testcluster.Cluster){
		"a touch is saved": testTouchIsSaved, "a touch never conflicts": testTouchNeverConflicts, "a touch yields": testTouchYields,
		"many touches": testManyTouches, "stamp file": testStampFile, "time out of range": testTimeOutOfRange,
		"directories": testDirectoryTimes, "rebase": testRebaseTimes, "merge": testMergedTime,
	})
}

func testTouchIsSaved(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir d; echo 1 > d/a; ln -s d/a link")
	w.mount(0, "touch d/a").unmount()
	r := w.mount(0, "touch -h -d @2000 d/a link d")
	expected := []client.Change{{Path: "d/a", Kind: client.Touched}, {Path: "link", Kind: client.Touched}}
	require.Equal(t, expected, r.listChanges())
	require.Equal(t, client.CommitResult{Workspace: w.name, Generation: 2, Changed: true, Attempts: 1}, withoutSkipped(t, r.commit(plain)))
	require.Empty(t, r.listChanges())
	changes, err := w.getClient(0).Diff(t.Context(), w.name, 1, 2)
	require.NoError(t, err)
	require.Equal(t, expected, changes)
	require.EqualValues(t, 3, r.execute("touch -d @1000 d/a").commit(plain).Generation)
	head := w.mount(1, "")
	require.Equal(t, []int64{1000, 2000}, []int64{head.getSeconds("d/a"), head.getSeconds("link")})
	require.Empty(t, head.listChanges())
}

func withoutSkipped(t *testing.T, result client.CommitResult) client.CommitResult {
	require.Empty(t, result.Skipped)
	return client.CommitResult{Workspace: result.Workspace, Generation: result.Generation, Changed: result.Changed, Attempts: result.Attempts}
}

func testTouchNeverConflicts(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir d e; echo 1 | tee a d/b e/c")
	r := w.mount(0, "echo 2 > a; rm -r d")
	require.EqualValues(t, 2, w.change("touch -d @1000 a d/b e/c"))
	require.EqualValues(t, 3, r.commit(client.CommitOptions{RequireHead: true}).Generation)
	require.Equal(t, files{"a": "2\n", "e/c": "1\n"}, w.readHead())

	// A restore that only resets a time is no change of content either.
	r = w.mount(0, "echo 3 > e/c")
	w.change("touch -d @2000 e/c")
	_, err := w.getClient(1).Restore(t.Context(), w.name, 3, client.RestoreOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 1000, w.mount(1, "").getSeconds("e/c"))
	r.commit(client.CommitOptions{RequireUnchanged: []string{"e"}})

	r = w.mount(0, "touch e/c")
	w.change("echo 4 > a")
	r.failCommit(client.CommitOptions{RequireUnchanged: []string{"a"}}, client.ErrConflict) // The precondition conflicts, and not the touch.
	require.True(t, r.commit(plain).Changed)
}

func testTouchYields(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 | tee edited deleted touched other")
	const touch = "touch -d @1000 edited deleted touched"
	onlyTimes, withOther, rebased := w.mount(0, touch), w.mount(0, touch+" other"), w.mount(0, touch+" other")
	w.change("echo 2 > edited; rm deleted; touch -d @2000 edited touched")
	expected := []string{"deleted", "edited", "touched"}

	require.Equal(t, expected, listSkippedPaths(rebased.rebase(client.RebaseOptions{}).Skipped))
	require.Equal(t, []client.Change{{Path: "other", Kind: client.Touched}}, rebased.listChanges())
	result := onlyTimes.commit(plain)
	require.Equal(t, []any{false, uint64(1), expected}, []any{result.Changed, result.Generation, listSkippedPaths(result.Skipped)})
	result = withOther.commit(plain)
	require.Equal(t, []any{true, uint64(3), expected}, []any{result.Changed, result.Generation, listSkippedPaths(result.Skipped)})
	head := w.mount(1, "test ! -e deleted")
	require.Equal(t, []int64{2000, 2000, 1000}, []int64{head.getSeconds("edited"), head.getSeconds("touched"), head.getSeconds("other")})

	// The mount has still not seen upstream's content.
	require.Equal(t, []string{"edited"}, listConflictPaths(withOther.execute("echo 3 > edited").failCommit(plain, client.ErrConflict)))
}

func testManyTouches(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "seq 1100 | xargs touch")
	r := w.mount(0, "touch -d @1000 *")
	w.change("echo 1 > 7")
	require.Equal(t, []string{"7"}, listSkippedPaths(r.commit(plain).Skipped))
	require.Equal(t, "./7\n", runShell(t, w.mount(1, "").Path, "find . -type f -newermt @1000"))
}

func testStampFile(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "make")
	w := newWorkspace(t, cluster, `printf 'stamp: input\n\ttouch stamp\n' > Makefile; touch -d @1000 stamp; echo 1 > input`)
	r := w.mount(0, "make")
	w.change("echo 1 > unrelated")
	r.commit(plain)
	w.mount(1, "make -q")
}

func testTimeOutOfRange(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "echo 1 > a; touch -d 2300-01-01 a")
	if r.getTime("a").Year() < 2263 {
		t.Skip("the file system cannot hold the time")
	}
	require.Equal(t, []string{"a"}, listSkippedPaths(r.commit(plain).Skipped))
	head := w.mount(1, "")
	require.Equal(t, 2262, head.getTime("a").Year())
	require.Empty(t, head.commit(plain).Skipped)
}

func testDirectoryTimes(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir c-1 c-2 c-3; echo 1 | tee c-1/f c-2/f c-3/f; touch -d @3000 c-1; touch -d @1000 c-2; touch -d @2000 c-3")
	const listNewestFirst = "echo $(ls -td c-*)"
	for _, options := range []client.MountOptions{{}, {Lazy: true}} {
		require.Equal(t, "c-1 c-3 c-2\n", runShell(t, w.mountWith(1, options).Path, listNewestFirst))
	}
	r := w.mount(0, "touch c-2; touch c-3/temporary; rm c-3/temporary")
	require.Empty(t, r.listChanges())
	require.False(t, r.commit(plain).Changed)

	earlier := w.mount(0, "mkdir c-4; touch c-2/a c-4/a; touch -d @4000 c-2; touch -d @7000 c-4")
	rebased := w.mount(0, "rm c-3/f; touch -d @8000 c-3")
	w.change("mkdir c-4; touch c-2/b c-4/b; touch -d @5000 c-2; touch -d @6000 c-4")
	require.Equal(t, 1, earlier.commit(plain).Attempts)
	rebased.rebase(client.RebaseOptions{})
	require.EqualValues(t, 4, rebased.commit(plain).Generation)
	head := w.mount(1, "")
	require.Equal(t, []int64{3000, 5000, 8000, 7000}, []int64{head.getSeconds("c-1"), head.getSeconds("c-2"), head.getSeconds("c-3"), head.getSeconds("c-4")})
	changes, err := w.getClient(0).Diff(t.Context(), w.name, 3, 4)
	require.NoError(t, err)
	require.Equal(t, []client.Change{{Path: "c-3/f", Kind: client.Deleted}}, changes)
}

func testRebaseTimes(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "echo 1 | tee input other")
	r := w.mount(0, "")
	for round := range 2 {
		w.change(fmt.Sprintf("echo %d > input; touch -d @1000 input", round+2))
		r.execute(fmt.Sprintf("echo %d > output", round)).rebase(client.RebaseOptions{})
		require.True(t, r.getTime("input").After(r.getTime("output")))
		require.Equal(t, []client.Change{{Path: "output", Kind: client.Added}}, r.listChanges())
	}
	require.True(t, r.getTime("other").Before(r.getTime("output")))
	generation := r.commit(plain).Generation
	changes, err := w.getClient(0).Diff(t.Context(), w.name, generation-1, generation)
	require.NoError(t, err)
	require.Equal(t, []client.Change{{Path: "output", Kind: client.Added}}, changes)
}

func testMergedTime(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "seq 9 > input")
	r := w.mount(0, "sed -i s/1/a/ input; touch -d tomorrow output")
	w.change("sed -i s/9/z/ input")
	r.commit(text)
	w.mount(1, "test input -nt output")
}

// A buildTool builds a program that prints a value from a source.
type buildTool struct {
	tool, setUp string
	// edit writes a source with the value 2, and has the size of the first. print builds and runs the program.
	edit, print string
	rules       client.PathRules
}

var buildTools = map[string]buildTool{
	"make": {
		tool: "make", setUp: `printf 'OUTPUT = output\n$(OUTPUT): input\n\tcp input output\n' > Makefile; echo 1 > input`,
		edit: "echo 2 > input", print: "make -s; cat output",
	},
	"ninja": {
		tool: "ninja", setUp: `printf 'rule copy\n  command = cp $in $out\nbuild output: copy input\n' > build.ninja; echo 1 > input`,
		edit: "echo 2 > input", print: "ninja >/dev/null; cat output",
	},
	"ninja, with an earlier build": {
		tool: "ninja", setUp: `printf 'rule copy\n  command = cp $in $out\n  restat = 1\nbuild output: copy input\n' > build.ninja; echo 0 > input; ninja
			` + waitForClockTick + "echo 1 > input",
		edit: "echo 2 > input", print: "ninja >/dev/null; cat output",
	},
	"script that compiles": {
		tool: "gcc", setUp: `echo 'int puts(const char *); int main() { puts("1"); }' > a.c`, edit: "sed -i s/1/2/ a.c",
		print: "test -e a.o -a ! a.c -nt a.o || gcc -c a.c; test -e a -a ! a.o -nt a || gcc -o a a.o; ./a",
	},
	"declared output": {
		tool: "sh", setUp: "echo 1 > input", rules: client.PathRules{Regenerable: []string{"build/"}},
		edit: "echo 2 > input", print: "mkdir -p build; test -e build/output -a ! input -nt build/output || cp input build/output; cat build/output",
	},
	"cache directory": {
		tool: "sh", setUp: "echo 1 > input", edit: "echo 2 > input",
		print: "mkdir -p build; touch build/CACHEDIR.TAG; test -e build/output -a ! input -nt build/output || cp input build/output; cat build/output",
	},
	"Python": {
		tool: "python3", setUp: "echo 'print(1)' > module.py; touch -d @1000.1 module.py",
		edit: "echo 'print(2)' > module.py; touch -d @1000.2 module.py", print: "python3 -c 'import module'",
	},
	"cargo": {
		tool: "cargo", setUp: `mkdir src; printf '[package]\nname = "a"\nversion = "0.1.0"\nedition = "2021"\n' > Cargo.toml
			echo 'fn main() { println!("1") }' > src/main.rs; cargo generate-lockfile -q --offline`,
		edit: "sed -i s/1/2/ src/main.rs", print: "cargo run -q --offline",
	},
}

// TestStaleOutputsAreRebuilt edits a source in one run, and a moment later builds the old one in another.
func TestStaleOutputsAreRebuilt(t *testing.T) {
	testcluster.RequireIntegration(t)
	orders := map[string]func(editor, builder *run){
		"editor first":  func(editor, builder *run) { editor.commit(plain); builder.commit(plain) },
		"builder first": func(editor, builder *run) { builder.commit(plain); editor.commit(plain) },
		"merge":         func(editor, builder *run) { editor.commit(text); builder.commit(text) },
		"builder rebases": func(editor, builder *run) {
			editor.commit(plain)
			builder.rebase(client.RebaseOptions{})
			builder.commit(plain)
		},
		"editor rebases": func(editor, builder *run) {
			builder.commit(plain)
			editor.rebase(client.RebaseOptions{})
			editor.commit(plain)
		},
	}
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for toolName, b := range buildTools {
		for orderName, commitBoth := range orders {
			if toolName == "cargo" && !strings.HasSuffix(orderName, "first") {
				continue
			}
			tests[toolName+", "+orderName] = func(t *testing.T, cluster *testcluster.Cluster) {
				requireTools(t, b.tool)
				w := newWorkspace(t, cluster, b.setUp)
				_, err := w.getClient(0).SetRules(t.Context(), w.name, b.rules)
				require.NoError(t, err)
				editor, builder := w.mount(0, b.edit), w.mount(1, "")
				require.Equal(t, "1\n", runShell(t, builder.Path, waitForClockTick+b.print))
				commitBoth(editor, builder)
				require.Equal(t, "2\n", runShell(t, w.mount(0, "").Path, b.print))
				if strings.HasSuffix(orderName, "rebases") {
					rebased := map[string]*run{"builder rebases": builder, "editor rebases": editor}[orderName]
					require.Equal(t, "2\n", runShell(t, rebased.Path, b.print))
				}
			}
		}
	}
	runSubtests(t, tests)
}

func TestRegenerableFiles(t *testing.T) {
	runSubtests(t, map[string]func(*testing.T, *testcluster.Cluster){
		"merged module": testMergedModule, "concurrent rebuilds": testConcurrentRebuilds, "large cache": testLargeCache,
		"virtual environment": testVirtualEnvironmentIsSaved, "rebuilt to the same bytes": testSameOutput, "independent builds": testIndependentBuilds,
	})
}

// testMergedModule gives all versions of a module one size and one second.
func testMergedModule(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "python3")
	const printValues = "python3 -c 'import module; print(module.A, module.B)'"
	for _, isRebased := range []bool{false, true} {
		w := newWorkspace(t, cluster, `printf 'A = 1\n\n\n\nB = 1\n' > module.py`)
		r := w.mount(0, "")
		mergeTime := time.Unix(time.Now().Unix()+3, 0)
		setTime := fmt.Sprintf("touch -d @%d module.py; ", mergeTime.Unix())
		r.execute("sed -i 's/A = 1/A = 2/' module.py; " + setTime + printValues)
		w.change("sed -i 's/B = 1/B = 2/' module.py; " + setTime + printValues)
		time.Sleep(time.Until(mergeTime))
		if isRebased {
			r.rebase(client.RebaseOptions{Merge: client.MergeText})
			require.Equal(t, "2 2\n", runShell(t, r.Path, printValues))
		}
		r.commit(text)
		require.Equal(t, "2 2\n", runShell(t, w.mount(1, "").Path, printValues))
	}
}

func testConcurrentRebuilds(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "mkdir -p cache/old cache/kept; touch cache/CACHEDIR.TAG cache/old/a cache/kept/b")
	r := w.mount(0, "rm -r cache/old cache/kept; mkdir cache/new; echo ours > cache/new/a; echo 1 > note")
	w.change("rm -r cache/old; mkdir cache/new; echo theirs > cache/new/a")
	result := r.commit(plain)
	require.Equal(t, 1, result.Attempts)
	require.Equal(t, []string{"cache/kept", "cache/kept/b", "cache/new", "cache/new/a", "cache/old", "cache/old/a"}, listSkippedPaths(result.Skipped))
	require.Equal(t, files{"cache/CACHEDIR.TAG": "", "cache/kept/b": "", "cache/new/a": "theirs\n", "note": "1\n"}, w.readHead())
	require.False(t, r.execute("echo again > cache/new/a").commit(plain).Changed)
	r.unmount()

	// The removal of a directory includes the deletions that were omitted before.
	r = w.mount(0, "rm cache/kept/b; touch cache/c")
	w.change("echo 2 > note")
	require.False(t, r.commit(plain).Changed)
	r.execute("rm -r cache").commit(plain)
	require.Equal(t, files{"note": "2\n"}, w.readHead())
}

func testLargeCache(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	const build = "mkdir cache; cd cache; seq 1100 | xargs touch CACHEDIR.TAG"
	r := w.mount(0, build)
	w.change("echo 1 > note")
	result := r.commit(plain)
	require.Equal(t, []any{false, 1102}, []any{result.Changed, len(result.Skipped)})
	require.EqualValues(t, 3, w.change(build))
	require.Len(t, w.readHead(), 1102)
}

func testVirtualEnvironmentIsSaved(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster, "")
	r := w.mount(0, "mkdir venv; touch venv/CACHEDIR.TAG venv/pyvenv.cfg")
	w.change("echo 1 > note")
	require.Empty(t, r.commit(plain).Skipped)
	require.Len(t, w.readHead(), 3)
}

// testIndependentBuilds leaves nothing to rebuild, although the later commit's source is older than the earlier one's output.
func testIndependentBuilds(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "make")
	w := newWorkspace(t, cluster, `printf 'all: a.out b.out\n%%.out: %%.in\n\tcp $< $@\n' > Makefile; echo 1 | tee a.in b.in; make`)
	r := w.mount(0, waitForClockTick+"echo 2 > a.in; make")
	w.change(waitForClockTick + "echo 2 > b.in; make")
	require.Empty(t, r.commit(plain).Skipped)
	w.mount(1, "make -q; test a.in -nt b.out")
}

// testSameOutput rebuilds an output to its old bytes, so that only its time changes.
func testSameOutput(t *testing.T, cluster *testcluster.Cluster) {
	requireTools(t, "make")
	b := buildTools["make"]
	for _, isBuilderFirst := range []bool{false, true} {
		w := newWorkspace(t, cluster, b.setUp+"; cp input output; touch -d @1000 output")
		runs := []*run{w.mount(0, b.edit), w.mount(1, waitForClockTick+b.print)}
		if isBuilderFirst {
			runs[0], runs[1] = runs[1], runs[0]
		}
		runs[0].commit(plain)
		runs[1].commit(plain)
		require.Equal(t, "2\n", runShell(t, w.mount(0, "").Path, b.print))
	}
}
