package fault

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// On a disk of 2 GB, a leader refuses commits below about 58 MiB of free space, and a node refuses shards below about 130 MiB.
func TestFullLeaderHandsOverToANodeWithRoomOnlyForTheLog(t *testing.T) {
	const followerFreeBytes = 110 << 20
	cluster, disks, mount := startOnOwnDisks(t)
	leader := cluster.WaitForLeader()
	for _, n := range cluster.Storage {
		if n == leader {
			continue
		}
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(n.DataDirectory, &usage))
		ballast, err := os.Create(filepath.Join(disks[n].mountPoint, "ballast"))
		require.NoError(t, err)
		require.NoError(t, unix.Fallocate(int(ballast.Fd()), 0, 0, int64(usage.Bavail)*usage.Bsize-followerFreeBytes))
		require.NoError(t, ballast.Close())
	}
	disks[leader].fillUp()
	testcluster.WaitUntil(t, "another node leads", func() bool { return cluster.WaitForLeader() != leader })
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "file"), []byte("small"), 0o644))
	testcluster.WaitUntil(t, "a small commit succeeds", func() bool {
		_, err := cluster.Executors[0].Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
		return err == nil
	})
}
