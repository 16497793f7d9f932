package writeback

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/testcluster"
)

var guardedJob = client.CommitOptions{RequireUnchanged: []string{"input"}, RequestID: "job", Message: "Run the job"}

// commitWithoutReply has the executor answer a commit, and loses that answer.
func (r *run) commitWithoutReply(lossyClient *client.Client, options client.CommitOptions) *run {
	r.t.Helper()
	_, err := lossyClient.Commit(r.t.Context(), r.Path, options)
	requireCode(r.t, err, client.ErrOutcomeUnknown)
	return r
}

// interruptCommit leaves a request that the executor has received, and has not sent to storage.
func (r *run) interruptCommit(lossyClient *client.Client, options client.CommitOptions) *run {
	r.t.Helper()
	file, err := os.OpenFile(filepath.Join(r.Path, "output"), os.O_WRONLY, 0)
	require.NoError(r.t, err)
	defer file.Close()
	return r.commitWithoutReply(lossyClient, options)
}

func (r *run) unmountWithResult(options client.UnmountOptions) *client.UnreportedCommit {
	r.t.Helper()
	result, err := r.client.UnmountWithResult(r.t.Context(), r.Path, options)
	require.NoError(r.t, err)
	return result.UnreportedCommit
}

func TestPlainCommitAfterALostReply(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient := newClientWithoutReplies(t, cluster)
	const script = "cp input output"
	// Each case prepares a mount, and returns the check of its next commits.
	cases := map[string]func(w *workspace) (*run, func()){
		"accepted": func(w *workspace) (*run, func()) {
			r := w.mount(0, script).commitWithoutReply(lossyClient, guardedJob)
			w.change("echo 1 > other")
			return r, func() {
				result := r.commit(plain)
				require.Equal(w.t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
				require.False(w.t, r.commit(plain).Changed, "the result was acknowledged")
			}
		},
		"refused": func(w *workspace) (*run, func()) {
			r := w.mount(0, script)
			w.change("echo 2 > input")
			return r.commitWithoutReply(lossyClient, guardedJob), func() {
				require.Equal(w.t, []string{"input"}, listConflictPaths(r.failCommit(plain, client.ErrConflict)))
				require.True(w.t, r.commit(plain).Changed, "the refusal was acknowledged")
			}
		},
		"unsent with a broken precondition": func(w *workspace) (*run, func()) {
			r := w.mount(0, script)
			w.change("echo 2 > input")
			return r.interruptCommit(lossyClient, guardedJob), func() {
				r.failCommit(plain, client.ErrConflict)
				require.Len(w.t, w.readLog(), 2)
			}
		},
		"unsent": func(w *workspace) (*run, func()) {
			r := w.mount(0, script).interruptCommit(lossyClient, guardedJob)
			return r, func() {
				r.commit(plain)
				newest := w.readLog()[0]
				require.Equal(w.t, []string{guardedJob.RequestID, guardedJob.Message}, []string{newest.RequestID, newest.Message})
			}
		},
		"unsent to a fork": func(w *workspace) (*run, func()) {
			r := w.mount(0, script).interruptCommit(lossyClient, client.CommitOptions{ToFork: w.name + "-fork"})
			return r, func() {
				require.Equal(w.t, w.name+"-fork", r.commit(plain).Workspace)
				require.Len(w.t, w.readLog(), 1)
			}
		},
		"replayed": func(w *workspace) (*run, func()) {
			r := w.mount(0, script)
			w.mount(1, "cp input rerun-output").commit(guardedJob)
			return r.commitWithoutReply(lossyClient, guardedJob), func() {
				result := r.commit(plain)
				require.Equal(w.t, []any{uint64(2), true}, []any{result.Generation, result.Replayed})
				r.failCommit(plain, client.ErrAlreadyExists)
				require.Len(w.t, w.readLog(), 2)
				require.False(w.t, r.commit(saveReplayed).Replayed)
				require.True(w.t, r.execute("echo 1 > later").commit(plain).Changed)
			}
		},
	}
	var checks []func()
	for name, prepare := range cases {
		for _, isRebased := range []bool{false, true} {
			w := newWorkspace(t, cluster, "echo 1 > input")
			r, check := prepare(w)
			if isRebased && slices.Contains([]string{"refused", "unsent", "unsent with a broken precondition"}, name) {
				r.failRebaseOfRequest(client.RebaseOptions{})
			} else if isRebased {
				r.rebase(client.RebaseOptions{})
			}
			checks = append(checks, func() { t.Logf("%s, rebased: %t", name, isRebased); check() })
		}
	}
	cluster.Executors[0].Restart()
	for _, check := range checks {
		check()
	}
}

func TestAnotherRequestAfterALostReply(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient, other := newClientWithoutReplies(t, cluster), client.CommitOptions{RequestID: "other"}

	w := newWorkspace(t, cluster, "echo 1 > input")
	r := w.mount(0, "cp input output").interruptCommit(lossyClient, guardedJob)
	require.Contains(t, r.failCommit(other, client.ErrUnavailable).Message, `"job"`)
	r.commit(other)
	require.Equal(t, "other", w.readLog()[0].RequestID)

	// The error of later changes names the applied commit, and is not retryable while it can be taken for that commit's.
	r.execute("echo 2 > output").commitWithoutReply(lossyClient, plain)
	w.change("echo theirs > input")
	file, err := os.Create(filepath.Join(r.Path, "input"))
	require.NoError(t, err)
	require.EqualValues(t, 3, r.failCommit(plain, client.ErrOutcomeUnknown).CommittedGeneration)
	require.NoError(t, file.Close())
	require.EqualValues(t, 3, r.failCommit(plain, client.ErrConflict).CommittedGeneration)
	require.Zero(t, r.failCommit(plain, client.ErrConflict).CommittedGeneration)
}

func TestEndOfAMountReportsItsLastCommit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient, w := newClientWithoutReplies(t, cluster), newWorkspace(t, cluster, "echo 1 > input")
	r := w.mount(0, "cp input output").commitWithoutReply(lossyClient, guardedJob)
	cleaned, err := r.client.Cleanup(t.Context(), client.CleanupOptions{})
	require.NoError(t, err)
	require.Empty(t, cleaned.Unmounted)
	require.Equal(t, client.ErrOutcomeUnknown, cleaned.Kept[0].Code)
	expected := client.UnreportedCommit{Applied: true, RequestID: "job", Workspace: w.name, Generation: 2}
	require.Equal(t, &expected, r.unmountWithResult(client.UnmountOptions{}))

	r = w.mount(0, "echo 2 > output")
	r.commit(plain)
	require.Nil(t, r.unmountWithResult(client.UnmountOptions{}))

	// An expiry leaves the result in a checkpoint.
	r = w.mount(0, "echo 3 > output").commitWithoutReply(lossyClient, plain)
	_, err = r.client.SetTTL(t.Context(), r.Path, time.Millisecond)
	require.NoError(t, err)
	w.waitUntilUnmounted()
	checkpoints, err := r.client.ListCheckpoints(t.Context(), w.name)
	require.NoError(t, err)
	require.Len(t, checkpoints, 1)
	result := w.mountWith(1, client.MountOptions{Checkpoint: checkpoints[0].ID}).commit(plain)
	require.Equal(t, []any{uint64(4), true}, []any{result.Generation, result.Changed})
}

// mountWithPendingCommit returns a mount of a new workspace whose pending commit the cluster's only storage node never read.
func mountWithPendingCommit(t *testing.T, cluster *testcluster.Cluster) (w *workspace, r *run) {
	testcluster.WaitUntil(t, "a commit is sent to the paused storage node", func() bool {
		w = newWorkspace(t, cluster, "echo 1 > input")
		r = w.mount(0, "cp input output")
		cluster.Storage[0].Pause()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := r.client.Commit(ctx, r.Path, guardedJob)
		require.Error(t, err)
		cluster.Executors[0].Kill()
		cluster.Storage[0].Kill()
		cluster.StartAll()
		mounts, err := r.client.ListMounts(t.Context())
		require.NoError(t, err)
		return slices.ContainsFunc(mounts, func(mount client.Mount) bool { return mount.ID == r.ID && strings.Contains(mount.Problem, "unknown") })
	})
	return w, r
}

func TestOnlyACommitAppliesAPendingCommit(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]func(w *workspace, r *run){
		"unmount": func(w *workspace, r *run) {
			require.Equal(w.t, &client.UnreportedCommit{RequestID: "job", Workspace: w.name}, r.unmountWithResult(client.UnmountOptions{Discard: true}))
		},
		"status": func(w *workspace, r *run) {
			require.Len(w.t, r.listChanges(), 1)
			w.change("echo 2 > input")
			r.failCommit(plain, client.ErrConflict)
		},
		"rebase": func(_ *workspace, r *run) { r.failRebaseOfRequest(client.RebaseOptions{}) },
		"checkpoint": func(w *workspace, r *run) {
			_, err := r.client.Checkpoint(w.t.Context(), r.Path, client.CheckpointOptions{})
			require.NoError(w.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, r := mountWithPendingCommit(t, testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1}))
			step(w, r)
			require.Empty(t, w.readLog()[0].RequestID)
			if name == "rebase" || name == "checkpoint" {
				r.commit(plain)
				require.Equal(t, "job", w.readLog()[0].RequestID)
			}
		})
	}
}

func TestRepeatDoesNotDenyTheCommitThatItWaitsFor(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	r, first := newWorkspace(t, cluster, "").mount(0, "echo 1 > output"), make(chan error, 1)
	cluster.Storage[0].Pause()
	go func() { _, err := r.client.Commit(t.Context(), r.Path, guardedJob); first <- err }()
	testcluster.WaitUntil(t, "the commit has begun", func() bool {
		return len(first) > 0 || cluster.Executors[0].ReadMetric("snapws_executor_running_requests") > 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := r.client.Commit(ctx, r.Path, guardedJob)
	cluster.Storage[0].Resume()
	t.Logf("the first call ended with: %v", <-first)
	require.NotErrorIs(t, err, client.ErrBusy)
}

func TestResultOutlivesTheSnapshot(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy})
	lossyClient := newClientWithoutReplies(t, cluster)
	keyed := newWorkspace(t, cluster, "echo 1 > input").mount(0, "cp input output").commitWithoutReply(lossyClient, guardedJob)
	unkeyed := newWorkspace(t, cluster, "").mount(0, "echo 1 > output").commitWithoutReply(lossyClient, plain)
	cluster.Executors[0].Stop()
	require.NoError(t, os.RemoveAll(keyed.Path))
	require.NoError(t, os.RemoveAll(unkeyed.Path))
	cluster.Executors[0].Restart()
	require.EqualValues(t, 2, keyed.commit(guardedJob).Generation)
	result := unkeyed.commit(plain)
	require.Equal(t, []any{uint64(2), []string{"."}}, []any{result.Generation, listSkippedPaths(result.Skipped)})
}

func TestRequestKeyOnItsOwnMount(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w, keyed := newWorkspace(t, cluster, ""), client.CommitOptions{RequestID: "first"}
	r := w.mount(0, "echo 1 > a")
	r.commit(keyed)
	r.execute("echo 2 > a").rebase(client.RebaseOptions{})
	result := r.commit(keyed)
	require.Equal(t, []any{uint64(2), true}, []any{result.Generation, result.Replayed})
	require.EqualValues(t, 3, r.commit(plain).Generation, "the key does not cover the later change")

	// A response whose key storage lacks is what an expiry of that key leaves.
	executor := cluster.Executors[0]
	executor.Stop()
	store, err := mountstore.Open(vfs.Default, filepath.Join(executor.DataDirectory, "state"))
	require.NoError(t, err)
	mounts, err := store.Load()
	require.NoError(t, err)
	update := mountstore.Update{RequestKey: "expired", Response: &pb.CommitResponse{Workspace: w.name, Generation: 2, Changed: true}}
	require.NoError(t, store.Apply(mounts[0].ID, update, mountstore.Synced))
	require.NoError(t, store.Close())
	executor.Restart()
	result = r.execute("echo 3 > a").commit(client.CommitOptions{RequestID: "expired"})
	require.Equal(t, []any{uint64(4), false}, []any{result.Generation, result.Replayed})

	toFork := client.CommitOptions{ToFork: w.name + "-fork", RequestID: "save"}
	r.commit(toFork)
	require.True(t, r.commit(toFork).Replayed)
	_, err = r.client.Delete(t.Context(), toFork.ToFork)
	require.NoError(t, err)
	r.failCommit(toFork, client.ErrNotFound)
}

func TestRepeatedKeySupersedesOnlyAnEarlierUnreportedResult(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient, keyed := newClientWithoutReplies(t, cluster), client.CommitOptions{RequestID: "empty"}
	requireResult := func(r *run, options client.CommitOptions, generation uint64, isChanged bool) {
		t.Helper()
		result := r.commit(options)
		require.Equal(t, []any{generation, isChanged}, []any{result.Generation, result.Changed})
	}
	for _, isRebased := range []bool{false, true} {
		w, generation := newWorkspace(t, cluster, ""), uint64(2)
		r := w.mount(0, "echo 1 > output").commitWithoutReply(lossyClient, client.CommitOptions{RequestID: "first"})
		if isRebased {
			w.change("echo 1 > other")
			r.rebase(client.RebaseOptions{})
			generation++
		}
		requireResult(r.commitWithoutReply(lossyClient, keyed), keyed, generation, false)
		requireResult(r, plain, generation, false)

		r.execute("echo 2 > output").commitWithoutReply(lossyClient, plain)
		requireResult(r, keyed, generation, false)
		requireResult(r, plain, generation+1, true)
	}
}

func TestKeyedMountWaitsForItsRecovery(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, executor, options := newWorkspace(t, cluster, "echo 1 > a"), cluster.Executors[0], client.MountOptions{RequestID: "run"}
	r := w.mountWith(0, options)
	executor.Stop()
	cluster.Storage[0].Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(executor.DataDirectory, "cache")))
	executor.Start()
	testcluster.WaitUntil(t, "the executor answers", func() bool { _, err := r.client.ListMounts(t.Context()); return err == nil })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := r.client.Mount(ctx, w.name, r.Path, options)
	require.Error(t, err)

	cluster.StartAll()
	mount, err := r.client.Mount(t.Context(), w.name, r.Path, options)
	require.NoError(t, err)
	require.Equal(t, []any{true, ""}, []any{mount.Replayed, mount.Problem})
	require.Equal(t, files{"a": "1\n"}, r.readFiles())
}

func TestPlainCommitInheritsConditionsAndNoPermissions(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient := newClientWithoutReplies(t, cluster)

	w := newWorkspace(t, cluster, "echo 1 > input")
	r := w.mount(0, "cp input output; echo ours >> input")
	w.change("echo theirs >> input")
	r.interruptCommit(lossyClient, client.CommitOptions{Paths: []string{"output"}, Merge: client.MergeUnion}).failCommit(plain, client.ErrConflict)

	// A retryable failure of a plain commit keeps the request for its retry.
	w = newWorkspace(t, cluster, "echo 1 > input")
	r = w.mount(0, "cp input output")
	w.change("echo 2 > input")
	file, err := os.OpenFile(filepath.Join(r.Path, "output"), os.O_WRONLY, 0)
	require.NoError(t, err)
	r.commitWithoutReply(lossyClient, guardedJob).failCommit(plain, client.ErrOutcomeUnknown)
	require.NoError(t, file.Close())
	r.failCommit(plain, client.ErrConflict)

	// The result of a commit to a fork does not answer one of paths.
	selection := client.CommitOptions{Paths: []string{"output"}}
	r.commitWithoutReply(lossyClient, client.CommitOptions{ToFork: w.name + "-fork"}).failCommit(selection, client.ErrUnavailable)
	require.Equal(t, w.name, r.commit(selection).Workspace)
}

func TestRequestStaysUntilItsRefusalIsAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "echo 1 > input")
	r := w.mount(0, "cp input output")
	w.change("echo 2 > input")
	r.failCommitOf(client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")), guardedJob, client.ErrConflict).failCommit(plain, client.ErrConflict)
}

func newClientWithoutAcknowledgementReplies(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	return newProxiedClient(t, cluster, func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/AcknowledgeCommit") {
			return http.ErrAbortHandler
		}
		return nil
	})
}

func TestUnmountReportsACommitAfterALostAcknowledgement(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		w := newWorkspace(t, cluster, "echo 1 > input")
		r := w.mount(0, "cp input output").commitWithoutReply(newClientWithoutReplies(t, cluster), plain)
		w.change("echo 2 > input")
		r.execute("echo 3 > input").failCommitOf(client.New(startProxy(t, cluster, nil, "AcknowledgeCommit")), plain, client.ErrConflict)
		expected := client.UnreportedCommit{Applied: true, Workspace: w.name, Generation: 2}
		require.Equal(t, &expected, r.unmountWithResult(client.UnmountOptions{Discard: true}))
	})
}

func TestAppliedCommitOfPathsIsReportedAfterAnInterruptedRepeatAndARebase(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		lossyClient, w := newClientWithoutReplies(t, cluster), newWorkspace(t, cluster, "echo 1 > input")
		options := client.CommitOptions{RequireUnchanged: []string{"input"}, Paths: []string{"output"}}
		r := w.mount(0, "cp input output; echo 1 > unselected").commitWithoutReply(lossyClient, options)
		r.execute("echo 2 >> output").interruptCommit(lossyClient, options).execute("cp input output")
		w.change("echo 2 > input")
		result := r.failRebaseOfRequest(client.RebaseOptions{}).commit(options)
		require.Equal(t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
		require.EqualValues(t, 4, r.commit(plain).Generation, "the unselected change is still unsaved")
	})
}

func TestRefusalIsReportedAlthoughTheReplyToItsAcknowledgementIsLost(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, cluster *testcluster.Cluster) {
		lossyClient, unacknowledgedClient := newClientWithoutReplies(t, cluster), newClientWithoutAcknowledgementReplies(t, cluster)
		w := newWorkspace(t, cluster, "echo 1 > input")
		inheriting, rebased, applied := w.mount(0, "cp input output"), w.mount(0, "cp input second"), w.mount(0, "echo 1 > third")
		applied.commitWithoutReply(lossyClient, plain).execute("echo 3 > input")
		w.change("echo 2 > input")
		guarded := client.CommitOptions{RequireUnchanged: []string{"input"}}
		inheriting.commitWithoutReply(lossyClient, guardedJob).failCommitOf(unacknowledgedClient, plain, client.ErrConflict)
		rebased.commitWithoutReply(lossyClient, guarded).failRebaseOfRequest(client.RebaseOptions{})
		rebased.failCommitOf(unacknowledgedClient, guarded, client.ErrConflict)
		_, err := unacknowledgedClient.Commit(t.Context(), applied.Path, plain)
		require.EqualValues(t, 2, requireCode(t, err, client.ErrConflict).CommittedGeneration)
		cluster.Executors[0].Restart()

		require.True(t, inheriting.commit(plain).Changed, "the caller has the refusal")
		rebased.failCommit(guarded, client.ErrConflict)
		require.Zero(t, applied.failCommit(plain, client.ErrConflict).CommittedGeneration)
	})
}

func TestAppliedCommitIsReportedAfterAnInterruptedRepeatAndARebase(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1})
	lossyClient, guarded := newClientWithoutReplies(t, cluster), client.CommitOptions{RequireUnchanged: []string{"input"}}
	for _, hasLaterChange := range []bool{false, true} {
		w := newWorkspace(t, cluster, "echo 1 > input")
		r := w.mount(0, "cp input output").commitWithoutReply(lossyClient, guarded)
		r.execute("echo 2 >> output").interruptCommit(lossyClient, guarded)
		if !hasLaterChange {
			r.execute("cp input output")
		}
		w.change("echo 2 > input")
		if r.failRebaseOfRequest(client.RebaseOptions{}); hasLaterChange {
			require.EqualValues(t, 2, r.failCommit(guarded, client.ErrConflict).CommittedGeneration)
		} else {
			result := r.commit(guarded)
			require.Equal(t, []any{uint64(2), true}, []any{result.Generation, result.Changed})
			require.Nil(t, r.unmountWithResult(client.UnmountOptions{}))
		}
	}
}

func TestResumedRunDoesNotTakeAnEarlierAnswerForItsOwn(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient := newClientWithoutReplies(t, cluster)
	resume := func(w *workspace, checkpoint client.CheckpointResult, commit client.CommitOptions) error {
		options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Mount: client.MountOptions{Checkpoint: checkpoint.ID}, Commit: commit}
		_, err := w.getClient(1).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
			return os.WriteFile(filepath.Join(mount.Path, "later"), nil, 0o644)
		})
		return err
	}
	for _, commit := range []client.CommitOptions{plain, {RequestID: "resumed"}} {
		w := newWorkspace(t, cluster, "")
		r := w.mount(0, "echo 1 > output").commitWithoutReply(lossyClient, client.CommitOptions{ToFork: w.name + "-fork"})
		checkpoint, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{})
		require.NoError(t, err)
		require.NoError(t, resume(w, checkpoint, commit))
		require.Contains(t, w.readHead(), "later")
	}

	w := newWorkspace(t, cluster, "echo 1 > input")
	r := w.mount(0, "cp input output").interruptCommit(lossyClient, guardedJob)
	checkpoint, err := r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	r.commit(guardedJob)
	requireCode(t, resume(w, checkpoint, plain), client.ErrAlreadyExists)
}

func TestReplayCoversOnlyItsOwnChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.GetShared(t, "")
	w, step := newWorkspace(t, cluster, ""), client.CommitOptions{RequestID: "step", Paths: []string{"progress"}}
	r := w.mount(0, "echo ours > progress; echo 1 > other")
	w.mount(1, "echo theirs > progress").commit(step)
	require.True(t, r.commit(step).Replayed)
	require.Contains(t, r.failCommit(plain, client.ErrAlreadyExists).Message, `"progress"`)
	require.True(t, r.commit(client.CommitOptions{Paths: []string{"other"}}).Changed)
	r.execute("echo 2 > other").rebase(client.RebaseOptions{Theirs: []string{"progress"}})
	require.True(t, r.execute("echo later >> progress").commit(plain).Changed)

	// A commit that saves the covered paths ends the refusal.
	r = w.mount(0, "echo again >> progress")
	require.True(t, r.commit(step).Replayed)
	r.commit(client.CommitOptions{ReplayedChanges: client.ReplayedSave, Paths: step.Paths})
	require.True(t, r.execute("echo last >> progress").commit(plain).Changed)

	// A commit without changes takes the key of a job that its supervisor gives up.
	abandoned := client.CommitOptions{RequestID: "abandoned"}
	r = w.mount(0, "echo 1 > output")
	w.mount(1, "").commit(abandoned)
	require.True(t, r.commit(abandoned).Replayed)
	r.failCommit(plain, client.ErrAlreadyExists)
}

func TestRunCommitsAfterAnInterruptedCommitOfItsWork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient, w := newClientWithoutReplies(t, cluster), newWorkspace(t, cluster, "")
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: client.CommitOptions{RequestID: "run"}}
	_, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
		(&run{Mount: mount, t: t}).execute("echo 1 > output").interruptCommit(lossyClient, client.CommitOptions{RequestID: "step"})
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "run", w.readLog()[0].RequestID)
}

func TestFailedRunKeepsTheUnreportedCommitOfItsWork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	lossyClient, w := newClientWithoutReplies(t, cluster), newWorkspace(t, cluster, "")
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory()}
	result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
		(&run{Mount: mount, t: t}).execute("echo 1 > output").commitWithoutReply(lossyClient, plain)
		return context.DeadlineExceeded
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotEmpty(t, result.KeptPath)
	commit, err := w.getClient(0).Commit(t.Context(), result.KeptPath, plain)
	require.NoError(t, err)
	require.True(t, commit.Changed)
}
