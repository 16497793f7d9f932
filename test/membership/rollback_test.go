//go:build integration

package membership

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The loss of the first commit is beyond the fault model. The commit that the recovered cluster acknowledges is not.
func TestMountOfARolledBackCommitIsFenced(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{ExecutorCount: 1, Backend: testcluster.Copy})
	executor := cluster.Executors[0]
	commitLedger := func(mount client.Mount, content string) (client.CommitResult, error) {
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "ledger"), []byte(content), 0o644))
		return executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	}
	cluster.Create("ws", "")
	previous := cluster.Mount(executor, "ws", client.MountOptions{Complete: true})
	backups := map[*testcluster.Node]string{}
	for _, n := range cluster.Storage {
		n.Stop()
		backups[n] = cluster.NewPath()
		n.SaveDisk(backups[n])
	}
	cluster.StartAll()
	lost, err := commitLedger(previous, "lost")
	require.NoError(t, err)
	for n, backup := range backups {
		n.Stop()
		n.RestoreDisk(backup)
	}
	cluster.StartAll()
	acknowledged, err := commitLedger(cluster.Mount(executor, "ws", client.MountOptions{}), "acknowledged")
	require.NoError(t, err)
	require.Equal(t, lost.Generation, acknowledged.Generation)

	_, err = commitLedger(previous, "overwritten")
	require.Equal(t, client.ErrHistoryLost, client.GetCode(err), err)
	_, err = executor.Client.Rebase(t.Context(), previous.Path, client.RebaseOptions{})
	require.Equal(t, client.ErrHistoryLost, client.GetCode(err), err)
	_, err = executor.Client.Commit(t.Context(), previous.Path, client.CommitOptions{ToFork: "rescue"})
	require.NoError(t, err)
	for workspace, expected := range map[string]string{"ws": "acknowledged", "rescue": "overwritten"} {
		content, err := os.ReadFile(filepath.Join(cluster.Mount(executor, workspace, client.MountOptions{}).Path, "ledger"))
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}
