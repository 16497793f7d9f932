package writeback

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

const (
	// createAgentProject leaves the untracked file notes, and an output of an earlier build.
	createAgentProject = `git init -q -b main .; mkdir -p src/deep memory dist build; printf 'dist/\nnode_modules\n*.o\n' > .gitignore
		echo base | tee src/a src/deep/b memory/log.md dist/out notes > build/script; git add . ':!notes'; git commit -qm base
`
	// startJob checks out a new branch with one commit.
	startJob = "git switch -qc job; echo job > src/a; git commit -qam job;"
)

func newAgentWorkspace(t *testing.T, cluster *testcluster.Cluster, script string) *workspace {
	t.Helper()
	w := newWorkspace(t, cluster, createAgentProject+script)
	w.configure(client.ConfigurationUpdate{Profile: "agent"})
	return w
}

func (w *workspace) configure(update client.ConfigurationUpdate) {
	w.t.Helper()
	_, err := w.getClient(0).UpdateConfiguration(w.t.Context(), w.name, update)
	require.NoError(w.t, err)
}

// inspectHead returns the words that script prints in the newest generation, whose repository must be intact.
func (w *workspace) inspectHead(script string) string {
	w.t.Helper()
	r := w.mountWith(1, client.MountOptions{})
	output := runShell(w.t, r.Path, "git fsck --full --no-dangling;"+script)
	require.NoError(w.t, r.client.Unmount(w.t.Context(), r.Path, client.UnmountOptions{Discard: true}))
	return strings.Join(strings.Fields(output), " ")
}

func TestPrivateCheckoutSkipsOnlyWhatARefRestores(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	const describe = `git branch --show-current; git status --porcelain -uall | grep -v ' notes$' || :; cat src/a dist/*`
	for name, c := range map[string]struct{ base, script, expected string }{
		"a committed branch":       {"", startJob + "echo job > dist/out; echo 1 > dist/new", "main base base"},
		"an existing packed one":   {startJob + "git switch -q main; git gc -q", "git switch -q job", "main base base"},
		"new and deleted paths":    {"", startJob + "git rm -qr src/deep; mkdir new; ln -s a new/link; git add new; git commit -qm 2", "main base base"},
		"an untracked file":        {"", startJob + "mkdir new; touch new/a new/b; git add new/a; git commit -qm 2", "main ?? new/b base base"},
		"a shared file":            {"", startJob + "echo 1 >> memory/log.md; git add memory; echo 2 >> memory/log.md", "main M memory/log.md base base"},
		"sources named memory":     {"", startJob + "mkdir src/memory; echo 1 > src/memory/a; git add src; git commit -qm 2", "main base base"},
		"an edit of the base":      {"echo dirty > src/deep/b", "git switch -qc job; echo job > src/a; git commit -qm job src/a", "main M src/deep/b base base"},
		"a move into an output":    {"", startJob + "mv notes dist/saved; echo job > dist/out", "main base base base"},
		"a split index":            {"git config core.splitIndex true", startJob, "main base base"},
		"a merged branch":          {"", startJob + "git branch -f main job", "main job base"},
		"an uncommitted edit":      {"", startJob + "echo edit > src/a; echo job > dist/out", "job M src/a edit job"},
		"an edit of equal stat":    {"", startJob + "git update-index --assume-unchanged src/a; echo boj > src/a", "job boj base"},
		"an uncommitted revert":    {"", startJob + "git show main:src/a > src/a", "job M src/a base base"},
		"a staged edit":            {"", startJob + "echo edit > src/a; git add src/a", "job M src/a edit base"},
		"an uncommitted deletion":  {"", startJob + "rm src/deep/b", "job D src/deep/b job base"},
		"an uncommitted mode":      {"", startJob + "chmod +x src/a", "job M src/a job base"},
		"an announced file":        {"", startJob + "touch new; git add -N new", "job A new job base"},
		"a file no longer tracked": {"", startJob + "git rm -q --cached src/a; git commit -qm 2; echo edit > src/a", "job ?? src/a edit base"},
		"a filter that drops data": {"git config filter.f.clean 'head -1'; echo 'a filter=f' > .git/info/attributes",
			"git switch -qc job; seq 2 > src/a; git commit -qam job", "job 1 2 base"},
		"a missing blob":        {"", startJob + "rm .git/objects/$(git rev-parse :src/a | sed 's|..|&/|')", ""},
		"a merge in progress":   {"git branch other $(git commit-tree -p main -m 1 'main^{tree}')", startJob + "git merge -q --no-commit other", "job job base"},
		"a detached HEAD":       {"", startJob + "git switch -q --detach", "job base"},
		"a renamed branch":      {"", "git branch -m trunk", "trunk base base"},
		"a file over a subtree": {"", startJob + "git rm -qr src/deep; git commit -qm 2; touch src/deep", "job ?? src/deep job base"},
		"half of a database": {"touch a.db; git add a.db; git commit -qm db",
			startJob + "echo 1 | tee a.db > a.db-wal; git commit -qam 2", "job ?? a.db-wal job base"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAgentWorkspace(t, cluster, c.base)
			r := w.mount(0, c.script)
			r.commit(plain)
			r.unmount()
			if c.expected == "" {
				require.Equal(t, "job\n", w.readHead()["src/a"])
				return
			}
			require.Equal(t, c.expected, w.inspectHead(describe))
		})
	}
}

func TestConcurrentPrivateCheckouts(t *testing.T) {
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "echo {} > memory/state.json")
		const job = `git switch -qc $name; echo $name | tee src/a dist/out >> memory/log.md; echo "{\"$name\": 1}" > memory/state.json
			mkdir -p .mypy_cache/3; printf 'SQLite format 3' > .coverage; truncate -s 512 .coverage .mypy_cache/3/cache.0.db
			mkdir -p node_modules/p; echo {} > node_modules/p/package.json; git commit -qm $name src; git branch -qu main`
		var runs []*run
		for index := range 3 {
			runs = append(runs, w.mount(index, fmt.Sprintf("name=job%d;%s", index, job)))
		}
		w.change("echo main > src/a; git commit -qam main")
		for _, r := range runs {
			require.Subset(t, listSkippedPaths(r.commit(plain).Skipped), []string{".git/HEAD", ".git/index", "src/a", "dist/out", "node_modules"})
			require.Empty(t, r.listChanges())
		}
		runs[0].execute("echo again > src/a; git commit -qm again src").commit(plain)
		for _, r := range runs {
			r.unmount()
		}
		require.Equal(t, `main main base base job0 job1 job2 {"job0":1,"job1":1,"job2":1} again job0 base job2 base build dist memory notes src`,
			w.inspectHead(`git branch --show-current; cat src/a dist/out memory/log.md; tr -d ' \n' < memory/state.json; echo
				git log --format=%s job0; git log --format=%s job2; ls`))
	})
}

func TestPrivateCheckoutOfAMovedBaseBranch(t *testing.T) {
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, "echo first > src/deep/b; git commit -qam first;"+startJob)
		other := w.mount(0, startJob+"git branch -m other; git branch -f main other")
		failure := r.failCommit(plain, client.ErrConflict)
		require.Equal(t, []string{".git/refs/heads/main"}, listConflictPaths(failure))
		require.Contains(t, failure.Message, "git switch main")
		requireCode(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
		r.execute("git switch -q main").commit(plain)
		other.failCommit(plain, client.ErrConflict)
		require.Equal(t, "main first job", w.inspectHead("git branch --show-current; git status -suno; cat src/deep/b; git show job:src/a"))
	})
}

func TestSkippedCheckoutStaysAChangeOfTheMount(t *testing.T) {
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		r := w.mount(0, startJob+"echo job > dist/out; echo job > main.o")
		r.commit(plain)
		require.Equal(t, "1980", w.inspectHead("date -r main.o +%Y"), "it was built from sources that are not saved")
		r = w.migrate(r)
		r.execute("echo edit > src/deep/b")
		requireCode(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
		r.commit(plain)
		require.Equal(t, "job M src/deep/b job edit", w.inspectHead("git branch --show-current; git status -suno; cat src/a src/deep/b"))
	})
}

func TestSaveOfHeadMovesTheWorkspacesCheckout(t *testing.T) {
	requireTools(t, "git")
	t.Parallel()
	w := newAgentWorkspace(t, testcluster.GetShared(t, testcluster.Copy), startJob)
	w.mount(0, "git switch -q main").commit(client.CommitOptions{Save: []string{".git"}})
	require.Equal(t, "main base", w.inspectHead("git branch --show-current; git status -suno; cat src/a"))
}

func TestMergesFollowThePrivateCheckoutRule(t *testing.T) {
	requireTools(t, "git")
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newAgentWorkspace(t, cluster, "")
		fork := &workspace{t: t, cluster: cluster, name: w.name + "-fork"}
		_, err := w.getClient(0).Fork(t.Context(), w.name, fork.name, client.ForkOptions{})
		require.NoError(t, err)
		fork.configure(client.ConfigurationUpdate{GitCheckout: "shared"})
		r := w.mount(0, startJob+"echo job > dist/out; echo proposal >> memory/log.md")
		checkpoint, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{})
		require.NoError(t, err)
		for _, script := range []string{"git switch -qc forked; echo 1 > src/a; git commit -qam 1", "git switch -q forked; echo 2 > src/a; git commit -qam 2"} {
			fork.change(script)
			_, err = w.getClient(1).Merge(t.Context(), w.name, client.MergeOptions{Fork: fork.name})
			requireCode(t, err, client.ErrInvalidArgument)
			fork.change("git switch -q main")
			_, err = w.getClient(1).Merge(t.Context(), w.name, client.MergeOptions{Fork: fork.name})
			require.NoError(t, err)
		}
		result, err := w.getClient(1).Merge(t.Context(), w.name, client.MergeOptions{Checkpoint: checkpoint.ID})
		require.NoError(t, err)
		require.Subset(t, listSkippedPaths(result.Skipped), []string{".git/HEAD", "src/a", "dist/out"})
		require.Equal(t, "main base base base proposal job 2",
			w.inspectHead("git branch --show-current; cat src/a dist/out memory/log.md; git show job:src/a forked:src/a"))
	})
}

func TestOnlyIgnoredAndUntrackedMatchesAreRegenerable(t *testing.T) {
	requireTools(t, "git")
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	for name, c := range map[string]struct {
		base, script, path string
		isRegenerable      bool
	}{
		"ignored":                   {"", ":", "dist/a.json", true},
		"ignored in a subdirectory": {"echo /build > src/.gitignore", ":", "src/build/a", true},
		"below a tracked match":     {"", ":", "build/node_modules/a.md", true},
		"shared":                    {"", ":", "memory/dist/a", false},
		"not ignored":               {"", ":", "target/a", false},
		"an exception":              {"echo '!dist' > src/.gitignore", ":", "src/dist/a", false},
		"ignored only by the run":   {"", "echo target >> .gitignore", "target/a", false},
		"ignored only by info":      {"echo target > .git/info/exclude", ":", "target/a", false},
		"tracked in the base":       {"git add -f dist/out", "git rm -q --cached dist/out", "dist/a", false},
		"tracked by the run":        {"", "git add -f dist/out", "dist/a", false},
		"another repository":        {"git init -q dist/pages", ":", "dist/a", false},
		"inside another repository": {"git init -q src/inner", ":", "src/inner/dist/a", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAgentWorkspace(t, cluster, c.base)
			write := fmt.Sprintf("mkdir -p $(dirname %[1]s); echo $side > %[1]s", c.path)
			runs := []*run{w.mount(0, c.script+";side=own;"+write), w.mount(0, c.script+";side=own;"+write)}
			w.change("side=upstream;" + write)
			for index, options := range []client.CommitOptions{plain, text} {
				if c.isRegenerable {
					require.Contains(t, listSkippedPaths(runs[index].commit(options).Skipped), c.path)
				} else {
					require.Contains(t, listConflictPaths(runs[index].failCommit(options, client.ErrConflict)), c.path)
				}
			}
			require.Equal(t, "upstream\n", w.readHead()[c.path])
		})
	}
}
