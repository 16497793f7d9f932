package writeback

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

var moveRules = client.PathRules{Regenerable: []string{"build/", "dist/"}, Exclude: []string{"old/", "*.bak"}}

// requireSaved asserts that the head has the mount's content at each of paths.
func requireSaved(w *workspace, r *run, description string, paths ...string) {
	w.t.Helper()
	shown, head := r.readFiles(), w.readHead()
	for _, path := range paths {
		require.Contains(w.t, shown, path, description)
		require.Equal(w.t, shown[path], head[path], "%s after %s", path, description)
	}
}

func TestMovedFileStaysSaved(t *testing.T) {
	commit := func(_ *workspace, r *run) *run { r.commit(plain); return r }
	rebase := func(w *workspace, r *run) *run { w.change("echo 1 > a.o"); r.rebase(client.RebaseOptions{}); return r }
	commitPath := func(path string) func(*workspace, *run) *run {
		return func(w *workspace, r *run) *run {
			w.change("echo 1 > other")
			r.commit(client.CommitOptions{Paths: []string{path}, Omit: []string{"x.bak"}})
			return r
		}
	}
	addRule := func(w *workspace, r *run) *run {
		return rebase(w.setRules(client.PathRules{Exclude: []string{"later/"}}), r)
	}
	tests := map[string]func(*testing.T, *testcluster.Cluster){}
	for name, c := range map[string]struct {
		first          string
		step           func(*workspace, *run) *run
		second, target string
	}{
		"replaced by other content":    {"", nil, "echo x > t; mv t r; mv r build/r", "build/r"},
		"edited beside a backup":       {"", nil, "sed -i.orig 1d r; mv r build/r", "build/r"},
		"edited beside an excluded":    {"", nil, "sed -i.bak 1d r; mkdir old; mv r old/r", "old/r"},
		"copied, edited and excluded":  {"", nil, "cp r s; echo x >> r; mkdir old; mv r old/r", "old/r"},
		"copied and replaced":          {"", nil, "cp r s; sed -i 1d r; mkdir old; mv r old/r", "old/r"},
		"copied with its time":         {"", nil, "cp -p r s; echo x >> r; mkdir old; mv r old/r", "old/r"},
		"copied over a saved file":     {"", nil, "cp r q; echo x >> r; mv r build/r", "build/r"},
		"rotated":                      {"", nil, "echo x >> r; mv r build/r.1; echo new > r", "build/r.1"},
		"rotated to an excluded path":  {"", nil, "echo x >> r; mkdir old; mv r old/r; echo new > r", "old/r"},
		"rotated to a longer name":     {"", nil, "mv r results.bak; echo new > r", "results.bak"},
		"linked and rotated":           {"", nil, "echo x >> r; ln r build/a; mv r build/b; echo new > r", "build/b"},
		"linked and excluded":          {"", nil, "echo x >> r; mkdir old; ln r old/a; mv r old/b; echo new > r", "old/b"},
		"linked to a backup":           {"", nil, "echo x >> r; ln r r.bak; mv r build/b; echo new > r", "build/b"},
		"linked and over an output":    {"", nil, "echo x > r; ln r build/a; mv r build/output", "build/output"},
		"replaced by a link":           {"", nil, "echo x > r; mv r build/r; echo y >> q; ln q r", "build/r"},
		"replaced by another move":     {"", nil, "mv r build/r; echo x > build/r; echo y >> q; mv q r", "build/r"},
		"rewritten over an output":     {"", nil, "echo x > r; mv r build/d/r", "build/d/r"},
		"edited over another output":   {"", nil, "echo x >> r; mv r build/output", "build/output"},
		"rotated over an output":       {"", nil, "echo x > r; mv r build/output; echo new > r", "build/output"},
		"moved over an output":         {"", nil, "mv r build/output; echo x > build/output", "build/output"},
		"between regenerable paths":    {"mv r build/r", commit, "mkdir dist; mv build/r dist/r", "dist/r"},
		"rule added before a rebase":   {"mkdir later; mv r later/r", addRule, "", "later/r"},
		"edited before a rebase":       {"echo x > r", rebase, "mv r build/r", "build/r"},
		"edited before a resume":       {"echo x > r", (*workspace).migrate, "mv r r2.bak", "r2.bak"},
		"moved again after a rebase":   {"mv r build/r; echo x > build/r", rebase, "mv build/r x.bak", "x.bak"},
		"over an output, and a rebase": {"mv r build/output; echo x > build/output", rebase, "", "build/output"},
		"deletion committed first":     {"mv r x.bak", commitPath("r"), "mv x.bak build/r", "build/r"},
		"target committed first":       {"mkdir -p p/build; mv r p/build/r", commitPath("p"), "", "p/build/r"},
	} {
		tests[name] = func(t *testing.T, cluster *testcluster.Cluster) {
			w := newWorkspace(t, cluster, "mkdir -p build/d; seq 99 > r; seq 200 299 > q; echo 1 > build/output; echo 2 > build/d/r; touch -d 2020-01-01 r")
			w.setRules(moveRules)
			r := w.mount(0, c.first)
			if c.step != nil {
				r = c.step(w, r)
			}
			w.change("echo 1 > last")
			r.execute(c.second).commitSavingMoves(plain)
			if strings.HasSuffix(c.second, "echo new > r") && !strings.HasPrefix(c.target, "build/") {
				require.NotContains(t, w.readHead(), c.target, "a move whose source exists again is an overwrite")
				r.commit(client.CommitOptions{Save: []string{c.target}})
			}
			requireSaved(w, r, name, c.target)
		}
	}
	tests["cache directory without rules"] = func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir target; touch target/CACHEDIR.TAG; seq 99 > r")
		r := w.mount(0, "echo 1 > n")
		r.commit(plain)
		r.execute("touch -d 2020-01-01 n").commit(plain)
		w.change("echo 1 > last")
		r.execute("mv r n target; echo x | tee target/r target/n").commit(plain)
		requireSaved(w, r, "the move", "target/r", "target/n")
	}
	runInParallel(t, tests)
}

func TestConcurrentBuildsThatMoveFilesDoNotConflict(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const rotate = "mv build/output build/previous; echo $run > build/output"
		for _, c := range [][2]string{
			{"run=own; " + rotate, "run=upstream; " + rotate},
			{"mv r s; cp s build/copy", "cp r build/copy"},
			{"ln r build/copy; echo x >> r", "cp r build/copy"},
			{"echo x >> r; ln r build/copy; rm q", "cp r build/copy"},
			{"touch r; : >> r; ln r build/copy; rm q", "cp r build/copy"},
			{"echo x >> r; mv r s; ln s build/copy", "cp r build/copy"},
			{"echo x >> output; ln -f output build/output", "echo 3 > build/output"},
			{"echo 2 > build/output; ln build/output build/copy; rm r", "echo 3 | tee build/output build/copy"},
			{"rm output; echo 2 > build/output", "echo 3 > build/output"},
			{"rm r; sed -i s/1/2/ q; echo 2 | tee build/output build/new", "echo 3 | tee build/output build/new"},
		} {
			w := newWorkspace(t, cluster, "mkdir build; seq 99 > r; echo 1 | tee q output build/output; touch -d 2020-01-01 output").setRules(moveRules)
			r := w.mount(0, c[0])
			w.change(c[1])
			upstream := w.readHead()
			r.commit(plain)
			for path, content := range w.readHead() {
				require.True(t, !strings.HasPrefix(path, "build/") || content == upstream[path], "%s after %s", path, c[0])
			}
		}
	})
}

func TestConcurrentBuildsThatKeepBackupsDoNotConflict(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const base, rotate = "mkdir build; echo 0 | tee notes build/output", "mv build/output build/previous; echo $run > build/output"
		w := newWorkspace(t, cluster, base).setRules(moveRules)
		r := w.mount(0, "echo 1 > notes; run=own; "+rotate)
		w.change("run=upstream; " + rotate)
		r.commit(client.CommitOptions{Paths: []string{"notes"}})
		r.commit(plain)
		require.Equal(t, files{"notes": "1\n", "build/output": "upstream\n", "build/previous": "0\n"}, w.readHead())

		w = newWorkspace(t, cluster, base).setRules(moveRules)
		r = w.mount(0, "sed -i.bak s/0/own/ build/output")
		w.change("sed -i.bak s/0/upstream/ build/output")
		r.commit(plain)
		require.Equal(t, files{"notes": "0\n", "build/output": "upstream\n"}, w.readHead())
	})
}

func TestOmittedMoveOfAnOutputKeepsItsSource(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const base = "mkdir -p build/d; echo kept > build/d/a; echo r > r"
		w := newWorkspace(t, cluster, base).setRules(moveRules)
		r := w.mount(0, "mkdir dist; echo 1 > dist/output")
		w.change("echo 1 > other")
		r.commit(plain)
		r.execute("mv build/d/a dist/a; rmdir build/d; echo 1 > build/output").rebase(client.RebaseOptions{})
		r.commit(plain)
		require.Equal(t, files{"build/d/a": "kept\n", "r": "r\n", "other": "1\n"}, w.readHead())

		// The second move overwrites the first one's source, so both are saved.
		w = newWorkspace(t, cluster, base).setRules(moveRules)
		r = w.mount(0, "mv build/d/a build/b; mv r build/d/a; echo 1 > build/output")
		w.change("echo 1 > other")
		r.commit(plain)
		require.Equal(t, files{"build/d/a": "r\n", "build/b": "kept\n", "other": "1\n"}, w.readHead())
	})
}

func TestSameMoveOfADirectoryConflictsOnlyOnItsSources(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, `mkdir -p p/build; echo 1 > p/source; printf '\0' > p/build/output`).setRules(moveRules)
		r := w.mount(0, "mv p q")
		w.change("mv p q")
		require.Equal(t, []string{"p/source"}, listConflictPaths(r.failCommit(text, client.ErrConflict)))
		r.rebase(client.RebaseOptions{Merge: client.MergeText, Theirs: []string{"p/source"}})
		r.commit(plain)
		require.Equal(t, files{"q/source": "1\n", "q/build/output": "\x00"}, w.readHead())
	})
}

func TestDeletedOutputDirectoryKeepsAFileThatUpstreamMovedThere(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, target := range []string{"p/build/r", "p/build/output"} {
			start := func(script string) (*workspace, *run) {
				w := newWorkspace(t, cluster, "mkdir -p p/build; seq 3 > r; echo 1 | tee p/build/output p/build/kept").setRules(moveRules)
				r := w.mount(0, script+"; echo 1 > own")
				w.change("mv r " + target)
				return w, r
			}
			expected := files{"own": "1\n", "p/build/output": "1\n", "p/build/kept": "1\n"}
			expected[target] = "1\n2\n3\n"
			w, r := start("rm -r p/build")
			require.Contains(t, listSkippedPaths(r.commit(text).Skipped), "p/build")
			require.Equal(t, expected, w.readHead())
			_, r = start("rm -r p/build")
			r.rebase(mergeText)
			require.Equal(t, expected, r.readFiles())

			_, r = start("rm -r p")
			require.Equal(t, []string{target}, listConflictPaths(r.failCommit(text, client.ErrConflict)))
			require.Equal(t, []string{target}, listConflictPaths(r.failRebase(mergeText)))
		}
	})
}

// A movedFile is a saved file of a moveHistory. The flags describe it since its last commit.
type movedFile struct {
	path string
	// isOutput says that a commit has saved it at a regenerable path, so that its later changes may be omitted.
	isOutput bool
	// isOverwritten says that one of its old paths exists again, so that no refusal protects it at an excluded path.
	isOverwritten bool
}

// A moveHistory moves and edits saved files in one mount, between everything that can erase the evidence of a move.
type moveHistory struct {
	w       *workspace
	r       *run
	random  *rand.Rand
	files   []*movedFile
	canLive bool
	steps   []string
}

// TestRandomMovesLoseNoFile checks that the head ends with each saved file at its last path and with its last content.
// One that a commit has saved as an output may keep an earlier path.
func TestRandomMovesLoseNoFile(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRandomMoves(t, cluster, rand.New(rand.NewPCG(seed, 2))) })
		}
	})
}

func checkRandomMoves(t *testing.T, cluster *testcluster.Cluster, random *rand.Rand) {
	h := &moveHistory{random: random, canLive: canCreateCgroups()}
	script := "mkdir build src; for i in $(seq 0 29); do echo $i > build/output$i; done; touch -d 2020-01-01 build/*"
	for index := range 6 {
		h.files = append(h.files, &movedFile{path: fmt.Sprint([]string{"", "src/"}[index%2], "file", index)})
		script += fmt.Sprintf("; seq -f 'file %d line %%g' 40 > %s", index, h.files[index].path)
	}
	h.w = newWorkspace(t, cluster, script).setRules(moveRules)
	var options client.MountOptions
	if h.canLive {
		options.Cgroup = testcluster.NewCgroup(t, cgroup.AnyVersion).Path
	}
	h.r = h.w.mountWith(0, options)
	defer func() {
		if h.r.discard(); t.Failed() {
			t.Log(strings.Join(h.steps, "\n"))
		}
	}()
	for step := range 30 {
		if random.IntN(4) == 0 {
			h.saveOrReplaceMount(step)
		} else {
			h.changeFile(step, h.files[random.IntN(len(h.files))])
		}
	}
	h.w.change("echo 1 > last")
	h.commit()
	shown, head := h.r.readFiles(), h.w.readHead()
	for _, file := range h.files {
		if file.isOutput {
			require.Contains(t, slices.Collect(maps.Values(head)), shown[file.path], file.path)
		} else {
			require.Equal(t, shown[file.path], head[file.path], file.path)
		}
		require.NotEmpty(t, shown[file.path], file.path)
	}
	for path := range head {
		require.NotContains(t, path, "scratch")
	}
}

func (h *moveHistory) execute(format string, arguments ...any) {
	h.steps = append(h.steps, fmt.Sprintf(format, arguments...))
	h.r.execute(h.steps[len(h.steps)-1])
}

func (h *moveHistory) changeFile(step int, file *movedFile) {
	switch action := h.random.IntN(8); {
	case action == 0 && !file.isOutput:
		h.execute("echo %d >> %s", step, file.path)
	case action == 1 && !file.isOutput:
		h.execute("seq -f 'step %d line %%g' 40 > %s", step, file.path)
	case action == 2 && !file.isOutput:
		h.execute("sed -i '1i step %d' %s", step, file.path)
	case action == 3:
		h.execute("mkdir -p dist old; echo %d | tee dist/scratch old/scratch scratch.bak; rm dist/scratch; echo %d > dist/output", step, step)
	default:
		name, source := fmt.Sprint("moved", step), file.path
		targets := []string{name, name + ".bak", "old/d/" + name, "build/" + name, "dist/d/" + name, "later/" + name}
		targets = append(targets, fmt.Sprint("build/output", step))
		file.path = targets[h.random.IntN(len(targets))]
		h.execute("mkdir -p %s; mv %s %s", path.Dir(file.path), source, file.path)
		if h.random.IntN(3) == 0 {
			h.execute("echo new %d > %s", step, source)
			file.isOverwritten = true
		}
	}
}

func (h *moveHistory) saveOrReplaceMount(step int) {
	h.w.change(fmt.Sprintf("echo 1 > upstream%d.o", step))
	action := []string{"commit", "commit of a path", "rebase", "live rebase", "resume", "new rule"}[h.random.IntN(6)]
	h.steps = append(h.steps, action)
	switch action {
	case "commit":
		h.commit()
		for _, file := range h.files {
			*file = movedFile{path: file.path, isOutput: file.isOutput || strings.HasPrefix(file.path, "build/") || strings.HasPrefix(file.path, "dist/")}
		}
	case "commit of a path":
		h.r.commitSavingMoves(client.CommitOptions{Paths: []string{"src"}})
	case "resume":
		h.r, h.canLive = h.w.migrate(h.r), false
	case "new rule":
		h.w.setRules(client.PathRules{Regenerable: moveRules.Regenerable, Exclude: append([]string{"later/"}, moveRules.Exclude...)})
		fallthrough
	default:
		h.rebase(h.canLive && action == "live rebase")
	}
}

// rebase follows the outputs back to their earlier paths, where storage has omitted their moves.
func (h *moveHistory) rebase(isLive bool) {
	before := h.r.readFiles()
	h.r.rebase(client.RebaseOptions{Live: isLive})
	after := h.r.readFiles()
	for _, file := range h.files {
		expected := before[file.path]
		for _, path := range slices.Sorted(maps.Keys(after)) {
			if file.isOutput && after[file.path] != expected && after[path] == expected {
				file.path = path
			}
		}
		require.Equal(h.w.t, expected, after[file.path], file.path)
	}
}

// commit passes --save for the excluded files that no refusal protects, and for those that one names.
func (h *moveHistory) commit() {
	var options client.CommitOptions
	var untracedTargets []string
	for _, file := range h.files {
		if !testcluster.HasPrivilege() { // The rename record then loses a file that moved into a new directory and was replaced there.
			untracedTargets = append(untracedTargets, file.path)
		}
		if (file.isOverwritten || file.isOutput) && !strings.HasPrefix(file.path, "build/") && !strings.HasPrefix(file.path, "dist/") {
			options.Save = append(options.Save, file.path)
		}
	}
	h.r.commitSavingMoves(options, untracedTargets...)
}

func TestDeletedTargetOfAnExcludedMoveIsUnknown(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const create = "mkdir -p d/e; echo 1 > d/e/a"
		for script, target := range map[string]string{"rm old/e/a": "", "rm -r old/e": "", "touch old/e/b": "old/e/a", "mv old/e/a old/b": "old/b"} {
			for _, rebases := range []bool{false, true} {
				w := newWorkspace(t, cluster, create).setRules(moveRules)
				r := w.mount(0, "mv d old")
				if rebases {
					w.change("echo 1 > upstream")
					r.rebase(client.RebaseOptions{})
				}
				if r.execute(script); target != "" {
					require.Contains(t, r.failCommit(plain, client.ErrInvalidArgument).Message, `moved to the excluded path "`+target, script)
					continue
				}
				require.Contains(t, r.failCommit(plain, client.ErrInvalidArgument).Message, "--omit .", "the run may have compressed the file")
				r.commit(client.CommitOptions{Omit: []string{"."}})
				require.NotContains(t, w.readHead(), "d/e/a")
			}
		}
	})
}
