package writeback

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/test/testcluster"
)

// randomGitCommands use $unique, which no other command has, and $shared, one of a few branches. Any of them may fail.
var randomGitCommands = []string{
	"work $unique $unique", "work $unique $unique", "work d/$unique $unique", "branch $unique $unique", "git tag -am tag $unique",
	"branch $shared $unique", "git branch -D $shared", "git checkout -q $shared", "git checkout -q main", "git checkout -q --detach",
	"echo 1 > $unique; git add $unique; git commit -qm $unique", "echo 1 > $unique; git add $unique", "git commit -q --amend --allow-empty -m $unique",
	"git merge -q --no-ff --no-commit $shared", "git reset -q --hard", "echo $unique >> module.py; git stash -q", "git stash drop -q",
	"git update-ref refs/remotes/origin/$shared main", "git update-ref -d refs/remotes/origin/$shared",
	"git branch $unique $(git fsck --no-reflogs | awk '/dangling commit/ { print $3; exit }')",
	"git branch -D $(git for-each-ref refs/heads/d '--format=%(refname:short)')",
	"pack main", "gc", "git gc -q", "git pack-refs --all", "git commit-graph write --reachable",
	// Git leaves the commits that these two remove in its commit graph, and then fails its own fsck.
	"git prune; rm -f .git/objects/info/commit-graph", "git repack -adq; rm -f .git/objects/info/commit-graph",
}

// gitRefs maps each ref to its object. HEAD and the index count as refs.
type gitRefs map[string]string

// readGitRefs also requires that git fsck passes.
func readGitRefs(t *testing.T, directory string) gitRefs {
	t.Helper()
	refs := gitRefs{}
	for line := range strings.Lines(runShell(t, directory, `git fsck --full > /dev/null; echo :
		git for-each-ref '--format=%(refname) %(objectname)'; echo HEAD $(cat .git/HEAD); echo index $(git ls-files --stage | cksum)`)) {
		if name, value, ok := strings.Cut(line, " "); ok && (strings.HasPrefix(name, "refs/") || name == "HEAD" || name == "index") {
			refs[name] = strings.TrimSpace(value)
		}
	}
	return refs
}

func listRefNames(versions ...gitRefs) (names []string) {
	for _, refs := range versions {
		names = slices.AppendSeq(names, maps.Keys(refs))
	}
	return names
}

// A gitCommit is what a mount had last saved, and what it then committed.
type gitCommit struct{ before, after gitRefs }

type gitHistory struct {
	mutex         sync.Mutex
	commits       map[uint64]gitCommit
	outcomeCounts map[string]int
}

func (h *gitHistory) countOutcome(outcome string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.outcomeCounts[outcome]++
}

func (w *workspace) readGitGeneration(generation uint64) gitRefs {
	r := w.mountWith(1, client.MountOptions{Generation: generation, ReadOnly: true})
	defer r.unmount()
	return readGitRefs(w.t, r.Path)
}

var canCreateCgroups = sync.OnceValue(func() bool {
	child, err := cgroup.CreateChild(cgroup.AnyVersion)
	return err == nil && child.Remove() == nil
})

// executeRun commits up to three times from one mount. After a conflict it rebases with a random side, or gives up.
// Some runs rebase in place, and some move to another mount before a commit.
func (h *gitHistory) executeRun(w *workspace, random *rand.Rand, name string) {
	t, options := w.t, client.MountOptions{}
	isLive := random.IntN(2) == 0 && canCreateCgroups()
	if isLive {
		options.Cgroup = testcluster.NewCgroup(t, cgroup.AnyVersion).Path
	}
	r := w.mountWith(random.IntN(2), options)
	discard := func() {
		require.NoError(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{Discard: true}))
	}
	defer discard()
	saved := readGitRefs(t, r.Path)
	for step := range 1 + random.IntN(3) {
		script := gitFunctions
		for index := range 1 + random.IntN(2) {
			shared := []string{"s", "s/t", "u", "v"}[random.IntN(4)]
			script += fmt.Sprintf("unique=%s-%d-%d shared=%s; (%s) || :\n", name, step, index, shared, randomGitCommands[random.IntN(len(randomGitCommands))])
		}
		current := readGitRefs(t, r.execute(script).Path)
		if random.IntN(5) == 0 {
			checkpoint, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{})
			require.NoError(t, err)
			discard()
			options.Checkpoint = checkpoint.ID
			r = w.mountWith(random.IntN(2), options)
		}
		result, err := r.client.Commit(t.Context(), r.Path, plain)
		if errors.Is(err, client.ErrConflict) {
			h.countOutcome("conflict")
			isOurs := random.IntN(2) == 0
			choice := map[bool]client.RebaseOptions{true: chooseOurs("."), false: chooseTheirs(".")}[isOurs]
			choice.Live = isLive
			rebase, rebaseErr := r.client.Rebase(t.Context(), r.Path, choice)
			if errors.Is(rebaseErr, client.ErrConflict) {
				return
			}
			require.NoError(t, rebaseErr)
			h.countOutcome("rebased")
			upstream, rebased := w.readGitGeneration(rebase.Generation), readGitRefs(t, r.Path)
			requireRebasedRefs(t, saved, current, upstream, rebased, isOurs)
			saved, current = upstream, rebased
			if result, err = r.client.Commit(t.Context(), r.Path, plain); errors.Is(err, client.ErrConflict) {
				return
			}
		}
		require.NoError(t, err)
		if result.Changed {
			h.mutex.Lock()
			h.commits[result.Generation] = gitCommit{saved, current}
			h.mutex.Unlock()
			h.countOutcome(fmt.Sprint("saved at attempt ", result.Attempts))
		}
		saved = current
	}
}

// requireRebasedRefs requires that a choice decided only the refs that both sides changed. A deleted branch stays if it is checked out.
func requireRebasedRefs(t *testing.T, base, own, upstream, result gitRefs, isOurs bool) {
	for _, name := range listRefNames(base, own, upstream, result) {
		expected := upstream[name]
		if own[name] != base[name] && (isOurs || upstream[name] == base[name]) {
			expected = own[name]
		}
		isCheckedOut := own["HEAD"] == "ref: "+name || upstream["HEAD"] == "ref: "+name
		if strings.HasPrefix(name, "refs/") && (expected != "" || !isCheckedOut) {
			require.Equal(t, expected, result[name], "%s: base %q, own %q, upstream %q", name, base[name], own[name], upstream[name])
		}
	}
}

// TestRandomGitCommands requires that each generation passes git fsck, and has the refs of the one before with exactly its commit's changes.
func TestRandomGitCommands(t *testing.T) {
	testcluster.RequireIntegration(t)
	requireTools(t, "git")
	const workerCount, runsPerWorker = 5, 3
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorkspace(t, cluster, createRepository+gitFunctions+"work u 0; work v 1; git commit-tree -m dangling 'main^{tree}'")
				h := &gitHistory{commits: map[uint64]gitCommit{}, outcomeCounts: map[string]int{}}
				var workers sync.WaitGroup
				for worker := range uint64(workerCount) {
					workers.Go(func() {
						t.Run(fmt.Sprint("worker ", worker), func(t *testing.T) {
							for index := range uint64(runsPerWorker) {
								random := rand.New(rand.NewPCG(seed, worker*runsPerWorker+index))
								h.executeRun(&workspace{t, cluster, w.name}, random, fmt.Sprintf("w%d-%d", worker, index))
							}
						})
					})
				}
				workers.Wait()
				t.Log(h.outcomeCounts)
				require.NotEmpty(t, h.commits)
				require.Len(t, w.readLog(), len(h.commits)+1)
				previous := w.readGitGeneration(1)
				for generation := range uint64(len(h.commits)) {
					commit, actual := h.commits[generation+2], w.readGitGeneration(generation+2)
					for _, name := range listRefNames(previous, commit.before, commit.after, actual) {
						expected := previous[name]
						if commit.before[name] != commit.after[name] {
							isEqualUpdate := strings.HasPrefix(name, "refs/remotes/") && expected == commit.after[name]
							require.True(t, isEqualUpdate || expected == commit.before[name], "generation %d overwrote %s", generation+2, name)
							expected = commit.after[name]
						}
						require.Equal(t, expected, actual[name], "%s in generation %d", name, generation+2)
					}
					previous = actual
				}
			})
		}
	})
}
