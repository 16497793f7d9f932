package backup_test

import (
	"os/exec"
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

func (f *lostCommitFixture) listRebaseConflicts(directory string) (paths []string) {
	_, err := f.executor.Rebase(f.t.Context(), directory, client.RebaseOptions{})
	var failure *client.Error
	require.ErrorAs(f.t, err, &failure)
	require.ErrorContains(f.t, err, "compare both versions before choosing")
	for _, conflict := range failure.Conflicts {
		paths = append(paths, conflict.Path)
	}
	return paths
}

func TestMountKeepsTheFilesOfALostCommit(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f := newLostCommitFixture(t, testcluster.Config{Backend: backend})
		ctx, executor := t.Context(), f.executor
		stored := f.createMount()
		f.commitScript(stored, "mkdir deleted; echo 0 >deleted/file; echo 0 >log; echo 0 >reverted")
		lost, merged := f.createMount(), f.createMount()
		f.commitScript(lost, "echo 1 >reverted; echo 1 >stored")
		f.stopSurvivor()
		f.commitScript(lost, "rm -r deleted; mkdir new empty; echo 2 >new/kept; echo 2 >new/dropped; echo 0 >reverted; echo lost >>log")
		f.commitScript(merged, "echo merged >>log")
		f.DeclareLost()
		f.commitScript(f.createMount(), "echo 3 >stored")

		for _, directory := range []string{lost, merged} {
			for _, requestID := range []string{"", "key", "key"} {
				_, err := executor.Commit(ctx, directory, client.CommitOptions{RequestID: requestID})
				require.ErrorIs(t, err, client.ErrBaseExpired)
			}
			require.ErrorIs(t, executor.Unmount(ctx, directory, client.UnmountOptions{}), client.ErrBaseExpired)
			_, err := executor.Rebase(ctx, directory, client.RebaseOptions{Merge: client.MergeUnion})
			require.ErrorIs(t, err, client.ErrConflict)
		}
		require.NoError(t, executor.Unmount(ctx, stored, client.UnmountOptions{}))

		_, err := executor.Rebase(ctx, lost, client.RebaseOptions{Ours: []string{"."}, Theirs: []string{"log", "new/dropped"}})
		require.NoError(t, err)
		f.commitScript(lost, "true")
		_, err = executor.Rebase(ctx, merged, client.RebaseOptions{Ours: []string{"log"}})
		require.NoError(t, err)
		f.commitScript(merged, "true")
		require.Equal(t, "log:0\nlog:merged\nnew/kept:2\nreverted:0\nstored:3\n", f.runScript(f.createMount(), "test -d empty; test ! -e deleted; grep -r . | sort"))
		require.NoError(t, executor.Unmount(ctx, lost, client.UnmountOptions{}))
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

	assert.Equal(t, []string{"new"}, f.listRebaseConflicts(merged))
	assert.Equal(t, []string{"resumed"}, f.listRebaseConflicts(resumed))
	assert.Equal(t, []string{"directory", "directory/old", "directory/upstream"}, f.listRebaseConflicts(deleting))
	_, err := f.executor.Rebase(ctx, resumedTwice, client.RebaseOptions{})
	result, drainErr := f.executor.DrainWithCheckpoints(ctx, client.CheckpointOptions{})
	var failedPaths []string
	for _, mount := range result.Failed {
		failedPaths = append(failedPaths, mount.Path)
	}
	assert.ElementsMatch(t, []string{merged, resumed, deleting}, failedPaths)
	require.NoError(t, err)
	require.ErrorIs(t, drainErr, client.ErrBaseExpired)
	require.Equal(t, "other\n", f.runScript(resumedTwice, "cat inherited"))
}

func TestLostCommitConflictsAfterALiveRebase(t *testing.T) {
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

	require.Equal(t, []string{"log"}, f.listRebaseConflicts(directory))
	_, err = f.executor.Rebase(t.Context(), directory, client.RebaseOptions{Ours: []string{"log"}})
	require.NoError(t, err)
	f.commitScript(directory, "true")
	require.Equal(t, "0\nother\nlost\n", f.runScript(f.createMount(), "cat log"))
}

func TestMountKeepsTheFilesOfALostCommitAfterARebase(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f, ctx := newLostCommitFixture(t, testcluster.Config{Backend: backend}), t.Context()
		stored, lost := f.createMount(), f.createMount()
		f.commitScript(stored, "echo 0 >stored")
		f.stopSurvivor()
		f.commitScript(lost, "mkdir new; echo 1 >new/file")
		for _, directory := range []string{stored, lost, lost} {
			f.rebaseMount(directory, client.RebaseOptions{})
		}
		f.DeclareLost()
		f.commitScript(f.createMount(), "echo 2 >other; echo 3 >stored")

		_, err := f.executor.Commit(ctx, lost, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrBaseExpired)
		require.ErrorIs(t, f.executor.Unmount(ctx, lost, client.UnmountOptions{}), client.ErrBaseExpired)
		require.NoError(t, f.executor.Unmount(ctx, stored, client.UnmountOptions{}))
		require.Equal(t, []string{"new", "new/file"}, f.listRebaseConflicts(lost))
		f.rebaseMount(lost, client.RebaseOptions{Ours: []string{"."}})
		f.commitScript(lost, "true")
		require.Equal(t, "new/file:1\nother:2\nstored:3\n", f.runScript(f.createMount(), "grep -r . | sort"))
		require.NoError(t, f.executor.Unmount(ctx, lost, client.UnmountOptions{}))
	})
}

func TestResumedMountKeepsOnlyItsOwnLostPathsFromBeforeARebase(t *testing.T) {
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

	f.rebaseMount(resumed, client.RebaseOptions{Ours: []string{"."}})
	f.commitScript(resumed, "true")
	require.Equal(t, "last:2\nother:3\nparent/rebased:1\n", f.runScript(f.createMount(), "grep -r . | sort"))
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
