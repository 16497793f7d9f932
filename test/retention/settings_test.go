//go:build integration

package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestShortSettingsOfTheLeaderEraseNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 2, StorageFlags: []string{"--retention", "1s", "--lease-ttl", "1s"}})
	longNode := cluster.Storage[2]
	longNode.SetFlag("--retention", "1h")
	longNode.SetFlag("--lease-ttl", "1h")
	cluster.StartAll()
	executor, ctx := cluster.Executors[0].Client, t.Context()
	for _, name := range []string{"deleted", "mounted"} {
		_, err := executor.Create(ctx, name, client.CreateOptions{})
		require.NoError(t, err)
	}
	// Several polls and ticks pass, and so do the short settings.
	const settingsTimeout = 4 * time.Second
	time.Sleep(settingsTimeout / 2)
	cluster.Mount(cluster.Executors[1], "mounted", client.MountOptions{})
	cluster.Executors[1].Kill()
	_, err := executor.Delete(ctx, "deleted")
	require.NoError(t, err)

	longNode.Kill()
	require.NotEqual(t, longNode, cluster.WaitForLeader())
	time.Sleep(settingsTimeout)
	mounts, err := executor.ListOpenMounts(ctx)
	require.NoError(t, err)
	require.Len(t, mounts, 1, "a voter's lease TTL applies while it is down")
	_, err = executor.Undelete(ctx, "deleted")
	require.NoError(t, err)

	longNode.SetFlag("--lease-ttl", "1s")
	longNode.Restart()
	testcluster.WaitUntil(t, "the lease TTL falls once every voter has the short one", func() bool {
		mounts, err := executor.ListOpenMounts(ctx)
		return err == nil && len(mounts) == 0
	})
}
