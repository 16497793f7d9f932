package fault

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// startFullCluster stores 96 MB in three storage nodes and deletes every deletionStep-th file. It then fills
// their disks to just above the 3% at which the leader refuses small commits, which is inside the headroom.
func startFullCluster(t *testing.T, deletionStep int) *testcluster.Cluster {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{ExecutorCount: 1, StorageFlags: []string{"--retention=0s"}})
	for _, n := range cluster.Storage {
		attachDisk(t, n)
	}
	cluster.StartAll()
	executor, source, random := cluster.Executors[0], cluster.NewDirectory(), rand.NewChaCha8([32]byte{})
	content := make([]byte, 1_000_000)
	for index := range 96 {
		_, _ = random.Read(content)
		require.NoError(t, os.WriteFile(filepath.Join(source, fmt.Sprintf("%02d", index)), content, 0o644))
	}
	cluster.Create("ws", source)
	_, err := executor.Client.Collect(t.Context(), "")
	require.NoError(t, err)
	mount := cluster.Mount(executor, "ws", client.MountOptions{}) // Its pin postpones collection.
	for index := 0; index < 96; index += deletionStep {
		require.NoError(t, os.Remove(filepath.Join(mount.Path, fmt.Sprintf("%02d", index))))
	}
	_, err = executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
	for _, n := range cluster.Storage {
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(n.DataDirectory, &usage))
		size := (int64(usage.Bavail) - int64(usage.Blocks)*35/1000) * usage.Bsize
		testcluster.RunTool(t, "fallocate", "--length", fmt.Sprint(size), filepath.Join(filepath.Dir(n.DataDirectory), "ballast"))
	}
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}))
	return cluster
}

// waitForStoredBytes collects until the catalog lists at most maxBytes for each founding node.
func waitForStoredBytes(t *testing.T, cluster *testcluster.Cluster, maxBytes float64) {
	executor := cluster.Executors[0].Client
	testcluster.WaitUntil(t, "the full nodes have freed space", func() bool {
		_, err := executor.Collect(t.Context(), "")
		require.NoError(t, err)
		isFreed := true
		for _, n := range cluster.Storage[:3] {
			isFreed = isFreed && n.ReadMetric("snapws_pack_stored_bytes") <= maxBytes
		}
		return isFreed
	})
	problems, err := executor.Verify(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestCollectionFreesFullDisksWhosePacksAreHalfLive(t *testing.T) {
	waitForStoredBytes(t, startFullCluster(t, 2), 25e6)
}

func TestNodesJoinAFullClusterAndTakeTheirShare(t *testing.T) {
	cluster := startFullCluster(t, 96)
	for range 2 {
		process, err := cluster.Dev.CreateJoiningNode()
		require.NoError(t, err)
		joiner := cluster.AddNode(process)
		joiner.Start()
		testcluster.RunTool(t, cluster.Binary, "cluster", "--identity-dir", joiner.IdentityDirectory, "add")
	}
	waitForStoredBytes(t, cluster, 33e6)
}
