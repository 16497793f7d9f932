package writeback

import (
	"context"
	"crypto/rand"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestInterruptedUnmountReleasesAMountWithAPendingCommit(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	executor := cluster.Executors[0]
	w, r := mountWithPendingCommit(t, cluster)
	cluster.Storage[0].Pause()
	waitForCallCount := func(count float64) {
		testcluster.WaitUntil(t, "the executor has the expected number of calls", func() bool {
			return executor.ReadMetric("snapws_executor_running_requests") == count
		})
	}
	waitForCallCount(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- r.client.Unmount(ctx, r.Path, client.UnmountOptions{}) }()
	waitForCallCount(1)
	cancel()
	requireCode(t, <-result, client.ErrOutcomeUnknown)
	// An unmount that goes on without its caller would hold the mount for a minute.
	statusContext, cancelStatus := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancelStatus()
	_, err := r.client.GetStatus(statusContext, r.Path)
	require.NoError(t, err)
	waitForCallCount(0)

	cluster.Storage[0].Resume()
	_, err = r.client.Checkpoint(t.Context(), r.Path, client.CheckpointOptions{})
	require.NoError(t, err)
	r.failRebaseOfRequest(client.RebaseOptions{})
	require.EqualValues(t, 2, r.commit(plain).Generation)
	require.Len(t, w.readLog(), 2)
}

// Whether the entry survives depends on the next election, so both outcomes are right. Every call must give the same one.
func TestCommitThatOnlyTheLeaderAppendedHasOneResult(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	for name, stopLeader := range map[string]func(*testcluster.Node){
		"the leader stays":          func(*testcluster.Node) {},
		"the leader restarts":       (*testcluster.Node).Kill,
		"the leader loses its disk": func(leader *testcluster.Node) { leader.Kill(); leader.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 3, ExecutorCount: 1})
			w, r, leader := appendCommitOnLeader(t, cluster)
			stopLeader(leader)
			cluster.StartAll()
			isApplied := len(r.listChangesOnceResolved()) == 0
			t.Logf("applied: %t", isApplied)
			require.Equal(t, isApplied, w.readLog()[0].RequestID == guardedJob.RequestID)
			result := r.commit(guardedJob)
			require.Equal(t, []any{uint64(2), true, isApplied}, []any{result.Generation, result.Changed, result.Replayed})
			require.Len(t, w.readLog(), 2)
			require.Equal(t, r.readFiles(), w.readHead())
		})
	}
}

// appendCommitOnLeader returns a mount whose pending commit is in the log of leader alone. Its followers are then dead.
func appendCommitOnLeader(t *testing.T, cluster *testcluster.Cluster) (w *workspace, r *run, leader *testcluster.Node) {
	testcluster.WaitUntil(t, "the leader appends a commit before it steps down", func() bool {
		cluster.StartAll()
		w = newWorkspace(t, cluster, "echo 1 > input")
		r, leader = w.mount(0, "cp input output"), cluster.WaitForLeader()
		for _, node := range cluster.Storage {
			if node != leader {
				node.Kill()
			}
		}
		options := guardedJob
		options.Author = rand.Text()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := r.client.Commit(ctx, r.Path, options)
		require.Error(t, err)
		return exec.Command("grep", "-rqF", options.Author, leader.DataDirectory).Run() == nil
	})
	return w, r, leader
}

// listChangesOnceResolved returns the changes after status has ended the pending commit.
func (r *run) listChangesOnceResolved() []client.Change {
	var status client.Status
	testcluster.WaitUntil(r.t, "the outcome of the commit is known", func() bool {
		var err error
		status, err = r.client.GetStatus(r.t.Context(), r.Path)
		require.NoError(r.t, err)
		return !strings.Contains(status.Problem, "unknown")
	})
	return status.Changes
}

func TestRunWithTheKeyOfAPendingCommitGivesAFinalAnswer(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	w, r := mountWithPendingCommit(t, cluster)
	options := client.RunOptions{ScratchDirectory: cluster.NewDirectory(), Commit: client.CommitOptions{RequestID: guardedJob.RequestID}}
	answer, err := r.client.Run(t.Context(), w.name, options, func(context.Context, client.Mount) error { return nil })
	require.NoError(t, err)
	require.False(t, answer.Changed)
	// The repeat sends the command that was sent before the answer, as a slow network would deliver it.
	result := r.commit(guardedJob)
	require.Equal(t, []bool{true, false}, []bool{result.Replayed, result.Changed})
	r.failCommit(plain, client.ErrAlreadyExists)
	require.Len(t, w.readLog(), 1)
}
