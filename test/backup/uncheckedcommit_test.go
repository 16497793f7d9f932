package backup_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

func newEarlierExecutorFixture(t *testing.T) *lostCommitFixture {
	t.Helper()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy, Binary: testcluster.BuildCommit(t, format.IntermediateRelease)})
	executorNode := cluster.Executors[0]
	executorNode.Argv[0] = testcluster.BuildCommit(t, "9f07e9e")
	cluster.StartAll()
	return initLostCommitFixture(t, cluster)
}

func TestUnmountKeepsALostCommitThatAnEarlierReleaseRebased(t *testing.T) {
	t.Parallel()
	f := newEarlierExecutorFixture(t)
	executorNode, directory := f.Executors[0], f.createMount()
	f.stopSurvivor()
	f.commitScript(directory, "echo lost >file")
	f.rebaseMount(directory, client.RebaseOptions{})
	executorNode.Stop()
	f.DeclareLost()
	f.UpgradeStopped()
	f.commitScript(f.createMount(), "echo 1 >other")

	f.requireHistoryLost(directory)
}

func TestRebaseKeepsALostPathThatAnEarlierReleaseUpdated(t *testing.T) {
	t.Parallel()
	cgroup := testcluster.NewCgroup(t, 0)
	f := newEarlierExecutorFixture(t)
	executorNode := f.Executors[0]
	directory := f.Mount(executorNode, "ws", client.MountOptions{Cgroup: cgroup.Path}).Path
	f.stopSurvivor()
	f.commitScript(directory, "echo lost >log")
	f.commitScript(f.createMount(), "echo other >>log")
	_, err := f.executor.Rebase(t.Context(), directory, client.RebaseOptions{Live: true})
	require.NoError(t, err)
	executorNode.Stop()
	f.DeclareLost()
	f.UpgradeStopped()
	for _, name := range []string{"first", "second", "third"} { // The head passes the lost generations.
		f.commitScript(f.createMount(), "echo 1 >"+name)
	}
	require.Equal(t, "lost\nother\n", f.runScript(directory, "cat log"))

	f.requireHistoryLost(directory)
}

func TestUnmountKeepsALostCommitBeforeStorageResponds(t *testing.T) {
	t.Parallel()
	testcluster.RunOnEachBackend(t, func(t *testing.T, backend string) {
		t.Parallel()
		f := newLostCommitFixture(t, testcluster.Config{Backend: backend})
		countChangeFiles := func() int {
			paths, err := filepath.Glob(filepath.Join(f.Executors[0].DataDirectory, "unconfirmed-*"))
			require.NoError(t, err)
			return len(paths)
		}
		stored, lost := f.createMount(), f.createMount()
		f.commitScript(stored, "seq 200000 >moved; echo 1 >deleted")
		f.stopSurvivor()
		f.commitScript(lost, "echo rebased >rebased")
		f.rebaseMount(lost, client.RebaseOptions{})
		f.commitScript(lost, "mkdir new; seq 2 300000 >new/file; cp new/file copy; mv moved renamed; rm deleted")
		const listing = "find . -type f -exec sha256sum {} + | sort"
		expected := f.runScript(lost, listing)
		f.Storage[1].Kill()
		for _, directory := range []string{stored, lost} {
			require.NoError(t, f.executor.Unmount(t.Context(), directory, client.UnmountOptions{}))
			require.NoDirExists(t, directory)
		}
		require.Equal(t, 2, countChangeFiles())
		f.Executors[0].Kill()
		f.DeclareLost()
		f.Executors[0].Restart()

		testcluster.WaitUntil(t, "only the lost mount is left", func() bool {
			mounts, err := f.executor.ListMounts(t.Context())
			if err != nil || len(mounts) != 1 {
				return false
			}
			lost = mounts[0].Path
			return mounts[0].Problem == "history_lost" && countChangeFiles() == 0
		})
		f.Executors[0].Restart()
		require.Equal(t, expected, f.runScript(lost, listing))
		f.requireHistoryLost(lost)
	})
}
