//go:build integration

package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestVolumeThatTheReleaseUnmountedInOrderIsNotFenced(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{
		Binary: testcluster.BuildCommit(t, releaseCommit), StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay,
	})
	f, executor, directory := &fixture{Cluster: cluster, t: t}, cluster.Executors[0], cluster.NewPath()
	f.runRelease(executor, 0, "create", "ws")
	f.runRelease(executor, 0, "mount", "ws", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte("work"), 0o644))
	require.NoError(t, testcluster.DetachMounts(directory))
	f.UpgradeStopped()
	result, err := executor.Client.Commit(t.Context(), directory, client.CommitOptions{})
	require.NoError(t, err)
	require.True(t, result.Changed)
}
