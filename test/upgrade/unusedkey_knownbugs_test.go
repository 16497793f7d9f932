package upgrade

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExecutorConflictLeavesItsKeyUnusedAtVersion1(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	f, executor, oldNode := &fixture{Cluster: cluster, t: t}, cluster.Executors[0], cluster.Storage[0]
	oldNode.Argv[0] = testcluster.BuildCommit(t, releaseCommit)
	f.StartAll()
	oldNode.Stop() // A node of the current build leads from here on.
	f.Create("ws", "")
	original, rerun := f.Mount(executor, "ws", client.MountOptions{}).Path, f.Mount(executor, "ws", client.MountOptions{}).Path
	commitScript := func(path, requestID, script string) error {
		testcluster.RunTool(t, "sh", "-ec", `cd "$0"; `+script, path)
		_, err := executor.Client.Commit(t.Context(), path, client.CommitOptions{RequestID: requestID})
		return err
	}
	require.NoError(t, commitScript(original, "first", "echo 1 >marker"))
	require.NoError(t, commitScript(rerun, "first", "echo 1 >marker"))
	require.ErrorIs(t, commitScript(rerun, "second", "rm marker; echo 1 >result"), client.ErrConflict)
	require.Equal(t, format.StateVersion1, f.readFormatVersion())
	expectedfailure.Run(t, "release-bugs-during-an-upgrade", `^the commit was accepted`, func() error {
		err := commitScript(original, "second", "echo 2 >result")
		if err == nil {
			return errors.New("the commit was accepted, although a conflict had used its request ID")
		}
		require.ErrorIs(t, err, client.ErrConflict)
		return nil
	})
}
