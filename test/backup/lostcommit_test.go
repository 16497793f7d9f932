package backup_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

type lostCommitFixture struct {
	*testcluster.Cluster
	t        *testing.T
	executor *client.Client
}

func newLostCommitFixture(t *testing.T, config testcluster.Config) *lostCommitFixture {
	t.Helper()
	config.ExecutorCount = 1
	return initLostCommitFixture(t, testcluster.Start(t, config))
}

func initLostCommitFixture(t *testing.T, cluster *testcluster.Cluster) *lostCommitFixture {
	t.Helper()
	testcluster.WaitUntil(t, "format version 2 is active", func() bool { _, err := cluster.Executors[0].Client.ListUsage(t.Context(), ""); return err == nil })
	cluster.Create("ws", "")
	return &lostCommitFixture{cluster, t, cluster.Executors[0].Client}
}

func (f *lostCommitFixture) createMount() string {
	return f.Mount(f.Executors[0], "ws", client.MountOptions{}).Path
}

func (f *lostCommitFixture) resumeMount(directory string) string {
	result, err := f.executor.Checkpoint(f.t.Context(), directory, client.CheckpointOptions{})
	require.NoError(f.t, err)
	return f.Mount(f.Executors[0], "ws", client.MountOptions{Checkpoint: result.ID}).Path
}

func (f *lostCommitFixture) runScript(directory, script string) string {
	command := exec.Command("sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

func (f *lostCommitFixture) commitScript(directory, script string) {
	f.runScript(directory, script)
	_, err := f.executor.Commit(f.t.Context(), directory, client.CommitOptions{Merge: client.MergeUnion})
	require.NoError(f.t, err)
}

func (f *lostCommitFixture) rebaseMount(directory string, options client.RebaseOptions) {
	_, err := f.executor.Rebase(f.t.Context(), directory, options)
	require.NoError(f.t, err)
}

// stopSurvivor kills the node that DeclareLost keeps, so that only the later commits are lost.
func (f *lostCommitFixture) stopSurvivor() {
	f.Storage[0].Restart() // It has caught up, so its log has the earlier commits.
	f.Storage[0].Kill()
}

// requireHistoryLost checks that only a fork can save the mount at directory, and that the fork has its files.
func (f *lostCommitFixture) requireHistoryLost(directory string) {
	f.t.Helper()
	const listing = "find . | sort; grep -r . | sort"
	ctx, expected, fork := f.t.Context(), f.runScript(directory, listing), "fork"+filepath.Base(directory)
	for _, requestID := range []string{"", "key", "key"} {
		_, err := f.executor.Commit(ctx, directory, client.CommitOptions{RequestID: requestID})
		require.ErrorIs(f.t, err, client.ErrHistoryLost)
	}
	require.ErrorIs(f.t, f.executor.Unmount(ctx, directory, client.UnmountOptions{}), client.ErrHistoryLost)
	_, err := f.executor.Rebase(ctx, directory, client.RebaseOptions{Ours: []string{"."}})
	require.ErrorIs(f.t, err, client.ErrHistoryLost)
	_, err = f.executor.Commit(ctx, directory, client.CommitOptions{ToFork: fork})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, f.runScript(f.Mount(f.Executors[0], fork, client.MountOptions{}).Path, listing))
}

func TestMountKeepsTheFilesOfALostCommit(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f := newLostCommitFixture(t, testcluster.Config{Backend: backend})
		ctx, executor := t.Context(), f.executor
		stored := f.createMount()
		f.commitScript(stored, "mkdir deleted; echo 0 >deleted/file; echo 0 >log; echo 0 >reverted")
		lost, merged, unaffected, conflicting := f.createMount(), f.createMount(), f.createMount(), f.createMount()
		f.commitScript(lost, "echo 1 >reverted; echo 1 >stored")
		f.stopSurvivor()
		f.commitScript(lost, "rm -r deleted; mkdir new empty; echo 2 >new/kept; echo 2 >new/dropped; echo 0 >reverted; echo lost >>log")
		f.commitScript(merged, "echo merged >>log")
		reader := f.createMount()
		f.DeclareLost()
		f.commitScript(f.createMount(), "echo 3 >stored")

		f.requireHistoryLost(lost)
		f.requireHistoryLost(merged)
		require.NoError(t, executor.Unmount(ctx, stored, client.UnmountOptions{}))
		require.NoError(t, executor.Unmount(ctx, lost, client.UnmountOptions{Discard: true}))
		require.NoError(t, executor.Unmount(ctx, reader, client.UnmountOptions{}))
		f.commitScript(unaffected, "echo unaffected >>log")
		f.runScript(conflicting, "echo 4 >stored")
		_, err := executor.Commit(ctx, conflicting, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrConflict)
		require.Equal(t, "deleted/file:0\nlog:0\nlog:unaffected\nreverted:1\nstored:3\n", f.runScript(f.createMount(), "grep -r . | sort"))
	})
}

func TestLostCommitsAreDistinguishedFromSurvivingOnes(t *testing.T) {
	t.Parallel()
	f, ctx := newLostCommitFixture(t, testcluster.Config{}), t.Context()
	original := f.createMount()
	f.commitScript(original, "mkdir directory; echo 0 >directory/old; echo 0 >log; echo 0 >inherited")
	resumed := f.resumeMount(original)
	resumedTwice, merged, deleting := f.resumeMount(resumed), f.createMount(), f.createMount()
	f.commitScript(f.createMount(), "echo other >>log; echo other >inherited")
	f.commitScript(merged, "echo merged >>log")
	f.stopSurvivor()
	f.commitScript(merged, "echo 1 >new")
	f.commitScript(resumed, "echo 1 >resumed")
	f.commitScript(deleting, "rm -r directory")
	f.DeclareLost()
	f.commitScript(f.createMount(), "echo 2 >directory/upstream")

	for _, directory := range []string{merged, resumed, deleting} {
		f.requireHistoryLost(directory)
	}
	_, err := f.executor.Rebase(ctx, resumedTwice, client.RebaseOptions{})
	result, drainErr := f.executor.DrainWithCheckpoints(ctx, client.CheckpointOptions{})
	var failedPaths []string
	for _, mount := range result.Failed {
		failedPaths = append(failedPaths, mount.Path)
	}
	assert.ElementsMatch(t, []string{merged, resumed, deleting}, failedPaths)
	require.NoError(t, err)
	require.ErrorIs(t, drainErr, client.ErrHistoryLost)
	require.Equal(t, "other\n", f.runScript(resumedTwice, "cat inherited"))
}

func TestLostCommitFencesAMountAfterALiveRebase(t *testing.T) {
	t.Parallel()
	cgroup := testcluster.NewCgroup(t, 0)
	f := newLostCommitFixture(t, testcluster.Config{})
	f.commitScript(f.createMount(), "echo 0 >log")
	directory := f.Mount(f.Executors[0], "ws", client.MountOptions{Cgroup: cgroup.Path}).Path
	f.commitScript(f.createMount(), "echo other >>log")
	f.stopSurvivor()
	f.commitScript(directory, "echo lost >>log")
	_, err := f.executor.Rebase(t.Context(), directory, client.RebaseOptions{Live: true})
	require.NoError(t, err)
	f.DeclareLost()
	f.Executors[0].Restart()
	f.commitScript(f.createMount(), "echo 1 >unrelated")

	f.requireHistoryLost(directory)
}

func TestMountKeepsTheFilesOfALostCommitAfterARebase(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f, ctx := newLostCommitFixture(t, testcluster.Config{Backend: backend}), t.Context()
		stored, lost := f.createMount(), f.createMount()
		f.commitScript(stored, "echo 0 >stored")
		f.rebaseMount(stored, client.RebaseOptions{})
		f.stopSurvivor()
		f.commitScript(lost, "mkdir new; echo 1 >new/file")
		for _, directory := range []string{lost, lost} {
			f.rebaseMount(directory, client.RebaseOptions{})
		}
		f.DeclareLost()
		f.commitScript(f.createMount(), "echo 2 >other; echo 3 >stored")

		f.requireHistoryLost(lost)
		require.NoError(t, f.executor.Unmount(ctx, stored, client.UnmountOptions{}))
	})
}

func TestResumedMountKeepsItsLostFilesFromBeforeARebase(t *testing.T) {
	t.Parallel()
	f := newLostCommitFixture(t, testcluster.Config{})
	original := f.createMount()
	f.stopSurvivor()
	f.commitScript(f.createMount(), "mkdir parent")
	f.rebaseMount(original, client.RebaseOptions{})
	f.commitScript(original, "echo 1 >parent/rebased")
	f.rebaseMount(original, client.RebaseOptions{})
	resumed := f.resumeMount(original)
	f.commitScript(resumed, "echo 2 >last")
	f.DeclareLost()
	f.commitScript(f.createMount(), "echo 3 >other")

	f.requireHistoryLost(resumed)
}

func TestCollectedCommitsAfterAnEarlierLossAreNotLost(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{ExecutorCount: 2, StorageFlags: []string{"--retention", "1s", "--lease-ttl", "1h"}}
	f, ctx := initLostCommitFixture(t, testcluster.Start(t, config)), t.Context()
	f.stopSurvivor()
	f.DeclareLost()
	other, committed, rebased := f.createMount(), f.createMount(), f.createMount()
	f.commitScript(committed, "echo 1 >committed")
	f.commitScript(rebased, "echo 2 >rebased")
	f.rebaseMount(rebased, client.RebaseOptions{})
	f.commitScript(other, "echo 3 >other")

	// No later call needs a lease.
	f.Storage[0].SetFlag("--lease-ttl", "1s")
	f.Storage[0].Restart()
	f.Executors[0].Restart() // Otherwise storage extends its lease by the renewal interval of the earlier TTL.
	f.Executors[0].Pause()
	collector := f.Executors[1].Client
	testcluster.WaitUntil(t, "only the head is retained", func() bool {
		if _, err := collector.Collect(ctx, "ws"); err != nil {
			return false
		}
		generations, err := collector.ReadLog(ctx, "ws", client.LogOptions{})
		return err == nil && len(generations) == 1
	})
	f.Executors[0].Resume()

	for _, directory := range []string{committed, rebased} {
		assert.NoError(t, f.executor.Unmount(ctx, directory, client.UnmountOptions{}))
	}
}

func TestReadmittedMountRebasesAfterItsCommitIsCollected(t *testing.T) {
	t.Parallel()
	f, ctx := newLostCommitFixture(t, testcluster.Config{StorageFlags: []string{"--retention=1s"}}), t.Context()
	directory := f.createMount()
	f.commitScript(directory, "echo 1 >file")
	f.stopSurvivor()
	f.DeclareLost()
	f.Executors[0].Restart() // Its first renewal releases the fenced pin.
	other := f.createMount()
	f.commitScript(directory, "true") // It has been readmitted now at the latest.
	f.commitScript(other, "echo 2 >file")
	require.NoError(t, f.executor.Unmount(ctx, other, client.UnmountOptions{}))
	f.waitForCollection(f.Executors[0], "2")
	f.rebaseMount(directory, client.RebaseOptions{})
}

func (f *lostCommitFixture) waitForCollection(executor *testcluster.Node, generation string) {
	testcluster.WaitUntil(f.t, "the mount's commit is collected", func() bool {
		_, err := executor.Client.Collect(f.t.Context(), "ws")
		require.NoError(f.t, err)
		_, exitCode := f.RunCLI(executor, "cat", "ws", "file", "--generation", generation)
		return exitCode != 0
	})
}
