package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func newEarlierExecutorFixture(t *testing.T) *lostCommitFixture {
	t.Helper()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	executorNode := cluster.Executors[0]
	executorNode.Argv[0] = testcluster.BuildCommit(t, "9f07e9e")
	cluster.StartAll()
	return initLostCommitFixture(t, cluster)
}

func TestUnmountDeletesALostCommitThatAnEarlierReleaseRebased(t *testing.T) {
	t.Parallel()
	f := newEarlierExecutorFixture(t)
	executorNode, directory := f.Executors[0], f.createMount()
	f.stopSurvivor()
	f.commitScript(directory, "echo lost >file")
	f.rebaseMount(directory, client.RebaseOptions{})
	executorNode.Stop()
	f.DeclareLost()
	executorNode.Argv[0] = f.Binary
	executorNode.Restart()
	f.commitScript(f.createMount(), "echo 1 >other")

	expectedfailure.Run(t, "rebased-lost-commit-is-reported-saved", `/file: no such file or directory$`, func() error {
		if err := f.executor.Unmount(t.Context(), directory, client.UnmountOptions{}); !errors.Is(err, client.ErrBaseExpired) {
			require.NoError(t, err)
		}
		_, err := os.Stat(filepath.Join(directory, "file"))
		return err
	})
}

func TestRebaseDeletesALostPathThatAnEarlierReleaseUpdated(t *testing.T) {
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
	executorNode.Argv[0] = f.Binary
	executorNode.Restart()
	for _, name := range []string{"first", "second", "third"} { // The head passes the lost generations.
		f.commitScript(f.createMount(), "echo 1 >"+name)
	}
	require.Equal(t, "lost\nother\n", f.runScript(directory, "cat log"))

	expectedfailure.Run(t, "rebase-deletes-a-lost-path-after-an-upgrade", `/log: no such file or directory$`, func() error {
		if _, err := f.executor.Rebase(t.Context(), directory, client.RebaseOptions{}); !errors.Is(err, client.ErrConflict) {
			require.NoError(t, err)
		}
		_, err := os.Stat(filepath.Join(directory, "log"))
		return err
	})
}

func TestUnmountDeletesALostCommitBeforeStorageResponds(t *testing.T) {
	t.Parallel()
	f := newLostCommitFixture(t, testcluster.Config{Backend: testcluster.Overlay})
	directory := f.createMount()
	f.stopSurvivor()
	f.commitScript(directory, "echo lost >file")
	f.Executors[0].Stop()
	f.DeclareLost()
	f.Storage[0].Kill()
	f.Executors[0].Start()
	testcluster.WaitUntil(t, "the executor has recovered the mount", func() bool {
		mounts, err := f.executor.ListMounts(t.Context())
		return err == nil && len(mounts) == 1 && !strings.Contains(mounts[0].Problem, "has not recovered this mount yet")
	})

	expectedfailure.Run(t, "unmount-deletes-a-lost-commit-in-an-outage", `/file: no such file or directory$`, func() error {
		if err := f.executor.Unmount(t.Context(), directory, client.UnmountOptions{}); !errors.Is(err, client.ErrUnavailable) {
			require.NoError(t, err)
		}
		_, err := os.Stat(filepath.Join(directory, "file"))
		return err
	})
}
