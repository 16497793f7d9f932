package writeback

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCheckPredictsTheNextCommit(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		edits := []string{
			"echo %s > a", "echo %s > b", "rm -f a", "mkdir -p d; echo %s > d/a", "mkdir -p d; echo %s > d/%s", "mkdir -p d/e; echo %s > d/e/%s", "rm -rf d/e",
			"rm -rf d", "rm -rf d; mkdir d; echo %s > d/a", "mkdir -p n; echo %s > n/%s", "echo %s > index/%s", "echo %s > %s",
		}
		counts := map[client.Code]int{}
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 9))
			w := newWorkspace(t, cluster, "mkdir -p d/e index; echo 0 | tee a b d/a d/e/a index/a").setRules(client.PathRules{Atomic: []string{"index/"}})
			own, upstream := pickEdits(random, edits, 1+random.IntN(2), "own"), pickEdits(random, edits, 1, "upstream")
			r := w.mount(0, own)
			if w.change(upstream); random.IntN(4) == 0 {
				w.change("echo 0 | tee a b") // This can undo the change.
			}
			_, checkErr := r.client.Check(t.Context(), r.Path)
			_, commitErr := r.client.Commit(t.Context(), r.Path, plain)
			require.Equal(t, client.GetCode(commitErr), client.GetCode(checkErr), "seed %d: %q beside %q: %v, %v", seed, own, upstream, checkErr, commitErr)
			counts[client.GetCode(commitErr)]++
		}
		require.Greater(t, min(counts[client.ErrConflict], counts[client.GetCode(nil)]), 7)
	})
}

func TestPreconditionsAndReadsFollowTheLinksOfTheRun(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const script = "ln -sfn v2 current; cat current/limit > approved"
		w := newWorkspace(t, cluster, "mkdir v1 v2; echo 100 > v1/limit; echo 500 > v2/limit; ln -s v1 current")
		r, tracked, rebased := w.mount(0, script), w.mountTracked(script, "current"), w.mountTracked(script, "current")
		w.change("echo 50 > v2/limit")
		for _, paths := range [][]string{{"approved"}, nil} {
			r.failCommit(client.CommitOptions{RequireUnchanged: []string{"current/limit"}, Paths: paths}, client.ErrConflict)
			tracked.failCommit(client.CommitOptions{Paths: paths}, client.ErrConflict)
		}
		_, err := r.client.Check(t.Context(), r.Path, "current/limit")
		requireCode(t, err, client.ErrConflict)
		rebased.rebase(client.RebaseOptions{})
		rebased.requireStale("v2/limit")
	})
}

func TestIndirectReadsAreTracked(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir -p policy/__pycache__; echo 1 | tee new policy/limit policy/rules.py policy/__pycache__/rules.cpython-311.pyc")
		importer, mover := w.mountTracked("cat policy/__pycache__/*", "policy/*.py"), w.mountTracked("mv new policy/limit", "policy/limit")
		mover.commit(plain)
		w.change("echo 2 | tee policy/limit policy/rules.py")
		importer.requireStale("policy/rules.py")
		mover.execute("cat policy/limit > decision").requireStale("policy/limit")
	})
}

func TestDiffOfAProposalIsRelativeToWhatItsMountSaved(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, testcluster.Copy), "seq 9 > rules; touch stamp")
	r := w.mount(0, "echo approve >> rules")
	w.change("sed -i s/1/one/ rules")
	r.commit(text)
	checkpoint := r.execute("seq 9 > rules; touch -d @5 stamp").createCheckpoint(client.CheckpointOptions{Propose: true})
	output, exitCode := w.cluster.RunCLI(w.cluster.Executors[1], "diff", w.name, "--checkpoint", checkpoint, "--json")
	require.Zero(t, exitCode, output)
	require.Regexp(t, `"rules".*modified.*"stamp".*touched|modified.*"rules".*touched.*"stamp"`, output)
	output, exitCode = w.cluster.RunCLI(w.cluster.Executors[1], "diff", w.name, "--checkpoint", checkpoint, "--patch")
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "\n 9\n-approve\n")
}

func TestPutOfAMergeableFileReportsWhatBecameOfIt(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, testcluster.Copy), `echo 1 | tee deleted.md rewritten.md same.md; echo '{"a": NaN}' > state.json`)
	w.setRules(client.PathRules{Merge: []client.MergeRule{{Glob: "*.md", Mode: "union"}, {Glob: "*.json", Mode: "json"}}})
	options := testcluster.GetPutOptions(t, w.getClient(0), w.name, 1)
	w.change(`rm deleted.md; echo 2 > rewritten.md; echo '{"a": NaN, "b": 1}' > state.json`)
	_, err := w.getClient(0).Put(t.Context(), w.name, "deleted.md", strings.NewReader("1\n"), options)
	requireCode(t, err, client.ErrConflict)
	for path, expected := range map[string][]string{"rewritten.md": {"rewritten.md"}, "same.md": nil} {
		result, err := w.getClient(0).Put(t.Context(), w.name, path, strings.NewReader("1\n"), options)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, result.MergedPaths, path)
	}
	_, err = w.getClient(0).Put(t.Context(), w.name, "state.json", strings.NewReader(`{"a": NaN, "c": 1}`), options)
	require.Contains(t, requireCode(t, err, client.ErrConflict).Message, "JSON")
}

func TestCheckMergesGitDirectoriesAsACommitDoes(t *testing.T) {
	requireTools(t, "git")
	t.Parallel()
	w := newAgentWorkspace(t, testcluster.GetShared(t, testcluster.Copy), "")
	const job = "git switch -qc %s; echo %s > src/a; git commit -qam %[2]s"
	independent, contending := w.mount(0, fmt.Sprintf(job, "second", "own")), w.mount(0, fmt.Sprintf(job, "first", "own"))
	w.change(fmt.Sprintf(job, "first", "upstream"))
	_, err := independent.client.Check(t.Context(), independent.Path)
	require.NoError(t, err)
	independent.commit(plain)
	_, err = contending.client.Check(t.Context(), contending.Path)
	require.Equal(t, listConflictPaths(contending.failCommit(plain, client.ErrConflict)), listConflictPaths(requireCode(t, err, client.ErrConflict)))
}

func TestCheckHasThePreconditionsOfMoves(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, testcluster.Copy), "mkdir dist; echo 1 | tee a dist/a")
	w.setRules(client.PathRules{Regenerable: []string{"dist/"}})
	r := w.mount(0, "mv a dist/a")
	w.change("echo upstream > dist/a")
	r.requireStale("dist/a")
}

func TestCheckNamesTheCommitThatChangedAReplacedDirectory(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "mkdir d; echo 1 > d/a")
		r := w.mount(0, "rm -r d; mkdir d; echo 2 > d/a")
		generation := w.change("echo 3 > d/a")
		w.change("echo 1 > other")
		_, err := r.client.Check(t.Context(), r.Path)
		failure := requireCode(t, err, client.ErrConflict)
		require.Equal(t, []string{"d", "d/a"}, listConflictPaths(failure))
		require.Equal(t, generation, failure.Conflicts[0].Generation)
	})
}
