package writeback

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func (r *run) createCheckpoint(options client.CheckpointOptions) string {
	r.t.Helper()
	checkpoint, err := r.client.Checkpoint(r.t.Context(), r.Path, options)
	require.NoError(r.t, err)
	return checkpoint.ID
}

func (w *workspace) mergeCheckpoint(checkpoint string, options client.CommitOptions) (client.CommitResult, error) {
	return w.getClient(1).Merge(w.t.Context(), w.name, client.MergeOptions{Checkpoint: checkpoint, Commit: options})
}

func (w *workspace) createFork() *workspace {
	w.t.Helper()
	fork := &workspace{t: w.t, cluster: w.cluster, name: fmt.Sprint(w.name, "-fork", workspaceCount.Add(1))}
	_, err := w.getClient(0).Fork(w.t.Context(), w.name, fork.name, client.ForkOptions{})
	require.NoError(w.t, err)
	return fork
}

func (w *workspace) mergeFork(fork *workspace, options client.CommitOptions) (client.CommitResult, error) {
	return w.getClient(1).Merge(w.t.Context(), w.name, client.MergeOptions{Fork: fork.name, Commit: options})
}

func TestCommitAfterAnInterruptedEmptyCommitSavesItsChanges(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	for index := int64(0); ; index++ {
		w := newWorkspace(t, cluster, "echo 1 > input")
		r := w.mount(0, "")
		point, _, _ := r.commitWithCrash(cluster.Executors[0], client.CommitOptions{RequestID: "step"}, index)
		result := r.execute("echo 1 > work").commit(plain)
		require.Equal(t, []bool{true, false}, []bool{result.Changed, result.Replayed}, "crash point %d, %s", index, point)
		require.Equal(t, "1\n", w.readHead()["work"], "crash point %d, %s", index, point)
		if r.unmount(); point == "" {
			require.GreaterOrEqual(t, index, int64(12))
			return
		}
	}
}

// Each kind of keyed request succeeds once. Its repeat must return that result, whatever would reject a new request by then.
func TestRepeatReturnsTheFirstResultInAnyState(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	// Each script makes the executor reject a commit that has it. Forks have no record of renames.
	rejectedScripts := []string{"mkdir -p tmp; mv b tmp/", "echo own > a", "echo own > a; echo 1 > new", "true"}
	upstreamScripts := []string{"echo other > a", "echo other > input", "rm a", "echo 1 > unrelated"}
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 6))
		w := newWorkspace(t, cluster, "echo 1 | tee a b input").setRules(client.PathRules{Exclude: []string{"tmp/"}})
		options := client.CommitOptions{RequestID: "job", Merge: []client.MergeMode{client.MergeNone, client.MergeText}[random.IntN(2)]}
		options.RequireUnchanged = []string{"input"}[:random.IntN(2)]
		work, later := []string{"echo 1 > work", "true"}[seed/9], rejectedScripts[random.IntN(len(rejectedScripts))]
		var first client.CommitResult
		var repeatRequest func() (client.CommitResult, error)
		var err error
		switch r := w.mount(0, work); seed % 3 {
		case 0:
			other := w.mount(1, work)
			first = r.commit(options)
			repeatRequest = func() (client.CommitResult, error) {
				return other.client.Commit(t.Context(), other.execute(later).Path, options)
			}
		case 1:
			checkpoint := r.createCheckpoint(client.CheckpointOptions{})
			first, err = w.mergeCheckpoint(checkpoint, options)
			repeatRequest = func() (client.CommitResult, error) { return w.mergeCheckpoint(checkpoint, options) }
		case 2:
			fork := w.createFork()
			fork.change(work)
			first, err = w.mergeFork(fork, options)
			repeatRequest = func() (client.CommitResult, error) {
				fork.mount(0, later).commit(client.CommitOptions{Save: []string{"tmp"}})
				return w.mergeFork(fork, options)
			}
		}
		require.NoError(t, err)
		head := w.change(upstreamScripts[random.IntN(len(upstreamScripts))])
		repeat, err := repeatRequest()
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, []any{true, first.Generation, first.Changed, first.GenerationID},
			[]any{repeat.Replayed, repeat.Generation, repeat.Changed, repeat.GenerationID}, "seed %d", seed)
		require.Equal(t, head, w.readLog()[0].Generation, "seed %d", seed)
	}
}

func TestResultsWithoutAnAttempt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	job := client.CommitOptions{RequestID: "job", Merge: client.MergeUnion}
	// mountWithOpenRequest returns a mount whose keyed commit has not been applied.
	mountWithOpenRequest := func(w *workspace) *run {
		return w.mount(0, "echo refund >> log").commitWithoutReply(newClientWithoutExecutor(w.t, cluster), job)
	}
	for name, test := range map[string]func(w *workspace){
		"precondition of a merge that writes nothing": func(w *workspace) {
			r := w.mount(0, "echo own >> log")
			w.change("echo other >> log")
			r.commit(union)
			w.change("echo 2 > input; rm -r .pytest_cache")
			r.execute("rm .pytest_cache/a; echo 2 > .pytest_cache/b")
			for _, options := range []client.CommitOptions{{RequireUnchanged: []string{"input"}}, {RequireHead: true}} {
				options.Merge = client.MergeText
				r.failCommit(options, client.ErrConflict)
			}
			require.False(w.t, r.commit(text).Changed)
			r.execute("echo 3 > .pytest_cache/b").failCommit(client.CommitOptions{RequireHead: true, Merge: client.MergeText}, client.ErrConflict)
		},
		"replayed rejection marks the changes": func(w *workspace) {
			r := w.setRules(client.PathRules{Exclude: []string{"tmp/"}}).mount(0, "echo refund >> log; mkdir tmp; mv input tmp/")
			w.mount(1, "echo refund >> log").commit(job)
			require.True(w.t, r.commit(job).Replayed)
			r.execute("mv tmp/input .").failCommit(union, client.ErrAlreadyExists)
		},
		"merge of a checkpoint after a rerun with its key": func(w *workspace) {
			proposal := mountWithOpenRequest(w).createCheckpoint(client.CheckpointOptions{Propose: true})
			rerun := w.mount(1, "echo refund >> log").commit(job)
			for range 2 { // The proposal stays.
				result, err := w.mergeCheckpoint(proposal, plain)
				require.NoError(w.t, err)
				require.Equal(w.t, []any{true, rerun.Generation}, []any{result.Replayed, result.Generation})
			}
			require.Equal(w.t, "start\nrefund\n", w.readHead()["log"])
		},
		"rerun after the merge of a checkpoint with its key": func(w *workspace) {
			proposal := mountWithOpenRequest(w).createCheckpoint(client.CheckpointOptions{Propose: true})
			_, err := w.mergeCheckpoint(proposal, client.CommitOptions{RequestID: "review"})
			require.Contains(w.t, requireCode(w.t, err, client.ErrInvalidArgument).Message, `"job"`)
			for _, isRepeat := range []bool{false, true} {
				result, err := w.mergeCheckpoint(proposal, client.CommitOptions{RequestID: "job"})
				require.NoError(w.t, err)
				require.Equal(w.t, isRepeat, result.Replayed)
			}
			require.True(w.t, w.mount(1, "echo refund >> log").commit(job).Replayed)
			require.Equal(w.t, "start\nrefund\n", w.readHead()["log"])
		},
		"key with other paths": func(w *workspace) {
			selectPaths := func(key string, paths ...string) client.CommitOptions {
				return client.CommitOptions{RequestID: key, Paths: paths}
			}
			r := w.mount(0, "touch a b c")
			r.commit(selectPaths("part", "a", "c"))
			r.failCommit(selectPaths("part", "b"), client.ErrInvalidArgument)
			w.mount(1, "touch b").failCommit(selectPaths("part", "b"), client.ErrInvalidArgument)
			require.True(w.t, r.commit(selectPaths("part", "c", "a")).Replayed)
			r.commit(selectPaths("whole"))
			require.True(w.t, r.commit(selectPaths("whole", "b")).Replayed)
			require.True(w.t, w.mount(1, "echo 1 > b").commit(selectPaths("whole", "b")).Replayed)
		},
		"repeats of a put": func(w *workspace) {
			w.setRules(client.PathRules{Exclude: []string{"*.tmp"}})
			options := testcluster.GetPutOptions(w.t, w.getClient(0), w.name, 1)
			putFile := func(key, path string) (client.CommitResult, error) {
				options.RequestID = key
				return w.getClient(0).Put(w.t.Context(), w.name, path, strings.NewReader("1\n"), options)
			}
			for key, path := range map[string]string{"unchanged": "input", "excluded": "a.tmp"} {
				first, err := putFile(key, path)
				require.NoError(w.t, err)
				repeat, err := putFile(key, path)
				require.NoError(w.t, err)
				require.Equal(w.t, []any{true, first.GenerationID, first.Skipped}, []any{repeat.Replayed, repeat.GenerationID, repeat.Skipped})
				_, err = putFile(key, "other")
				requireCode(w.t, err, client.ErrInvalidArgument)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			test(newWorkspace(t, cluster, "echo 1 > input; echo start > log; mkdir .pytest_cache; touch .pytest_cache/a"))
		})
	}
}

func TestRebaseInsideARunKeepsItsPreconditions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, testcluster.Copy)
	w := newWorkspace(t, cluster, "echo 100 > limit")
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), CreatesSockets: true, Commit: client.CommitOptions{RequireUnchanged: []string{"limit"}}}
	_, err := w.getClient(0).Run(t.Context(), w.name, options, func(ctx context.Context, mount client.Mount) error {
		inner := client.New(mount.Socket)
		defer inner.Close()
		runShell(t, mount.Path, "cp limit approved")
		w.change("touch unrelated")
		_, err := inner.Rebase(ctx, mount.Path, client.RebaseOptions{})
		require.NoError(t, err)
		w.change("echo 5 > limit")
		_, err = inner.Rebase(ctx, mount.Path, client.RebaseOptions{})
		require.Equal(t, []string{"limit"}, listConflictPaths(requireCode(t, err, client.ErrConflict)))
		return nil
	})
	requireCode(t, err, client.ErrConflict)
	require.NotContains(t, w.readHead(), "approved")
}

func TestPathsToSaveAreUnsavedWorkAfterAFailure(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const build = "mkdir dist; echo 1 | tee dist/model dist/scratch"
		w := newWorkspace(t, cluster, "echo 1 > input").setRules(client.PathRules{Exclude: []string{"dist"}})
		options := client.CommitOptions{Save: []string{"dist"}, Omit: []string{"dist/scratch"}, RequireUnchanged: []string{"input"}}
		r := w.mount(0, build)
		w.change("echo 2 > input")
		r.failCommit(options, client.ErrConflict)
		r.rebase(client.RebaseOptions{})
		requireCode(t, r.client.Unmount(t.Context(), r.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
		require.Len(t, r.listChanges(), 2)
		require.Equal(t, []string{"dist"}, listSkippedPaths(r.commit(plain).Skipped), "only a run's paths are inherited")
		r.unmount()

		result, err := r.client.Run(t.Context(), w.name, client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: options},
			func(_ context.Context, mount client.Mount) error {
				runShell(t, mount.Path, build)
				return os.ErrInvalid
			})
		require.ErrorIs(t, err, os.ErrInvalid)
		require.FileExists(t, filepath.Join(result.KeptPath, "dist/model"))
		kept := &run{Mount: client.Mount{Path: result.KeptPath}, t: t, client: r.client}
		w.mountWith(1, client.MountOptions{Checkpoint: kept.createCheckpoint(client.CheckpointOptions{})}).commit(plain)
		require.Equal(t, files{"input": "2\n", "dist/model": "1\n"}, w.readHead())
	})
}

func TestEveryYieldedTimeIsListed(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	w := newWorkspace(t, testcluster.GetShared(t, testcluster.Copy), "seq 1100 | xargs touch")
	r := w.mount(0, "touch -d @5 *")
	w.change("seq 1050 | xargs truncate -s 1")
	require.Len(t, r.commit(plain).Skipped, 1050)
}

func TestLosingCopyIsSupersededAlsoIfItsMergeConflicts(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Copy})
	w := newWorkspace(t, cluster, "echo start > log")
	loser := w.mount(0, "echo own >> log")
	winner := w.mountWith(1, client.MountOptions{Checkpoint: loser.createCheckpoint(client.CheckpointOptions{})})
	w.change("echo other >> log")
	cluster.Executors[0].HandleAt("commit.before-reservation", func(context.Context, string) error {
		_, err := winner.client.Commit(t.Context(), winner.Path, union)
		assert.NoError(t, err)
		return nil
	})
	loser.failCommit(text, client.ErrSuperseded)
}

func TestRepeatOfAStagedCommitIsReplayedAtTheQuota(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy})
	api := cluster.Executors[0].Client
	cluster.Create("tenant/notes", "")
	options := client.CommitFilesOptions{BaseGeneration: 1, GenerationID: testcluster.GetGenerationID(t, api, "tenant/notes", 1)}
	commitFiles := func(key string) (client.CommitResult, error) {
		changes := make([]client.FileChange, 1100)
		for index := range changes {
			changes[index] = client.FileChange{Path: fmt.Sprint(key, index), Content: strings.NewReader(fmt.Sprint(key, index))}
		}
		options.RequestID = key
		return api.CommitFiles(t.Context(), "tenant/notes", changes, options)
	}
	first, err := commitFiles("first")
	require.NoError(t, err)
	_, err = api.SetQuota(t.Context(), "tenant/", client.QuotaLimits{StoredBytes: new(int64(1))})
	require.NoError(t, err)
	_, err = commitFiles("second")
	requireCode(t, err, client.ErrLimitExceeded)
	repeat, err := commitFiles("first")
	require.NoError(t, err)
	require.Equal(t, []any{true, first.Generation}, []any{repeat.Replayed, repeat.Generation})
}
