package testcluster

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/admin/adminclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
)

// Upgrade restarts the node cleanly with the build of this checkout, as one step of a rolling upgrade.
func (c *Cluster) Upgrade(n *Node) {
	n.Stop()
	n.Argv[0] = c.installCurrentBinary()
	n.Start()
	n.WaitReady()
}

// UpgradeStopped stops all nodes that are not lost cleanly, executors first, and starts them and the command line with the build of this checkout.
func (c *Cluster) UpgradeStopped() {
	c.Binary = c.installCurrentBinary()
	for _, n := range c.Executors {
		n.Stop()
	}
	c.waitUntilLogIsApplied()
	for _, n := range slices.Concat(c.Executors, c.Storage) {
		n.Stop()
		n.Argv[0] = c.Binary
	}
	allStorage := c.Storage
	c.Storage = slices.DeleteFunc(slices.Clone(allStorage), func(n *Node) bool { return n.isLost })
	c.StartAll()
	c.Storage = allStorage
}

// waitUntilLogIsApplied waits until each reachable storage node has applied what any had applied at the call. A follower learns of a commit at the next tick.
func (c *Cluster) waitUntilLogIsApplied() {
	self, err := identity.Load(c.Storage[0].IdentityDirectory)
	require.NoError(c.t, err)
	httpClient := transport.NewClient(self, identity.Storage)
	defer httpClient.CloseIdleConnections()
	admin, err := adminclient.New(self, httpClient)
	require.NoError(c.t, err)
	var expectedIndex uint64
	WaitUntil(c.t, "every storage node has applied the log", func() bool {
		status, err := admin.GetClusterStatus(context.Background())
		require.NoError(c.t, err)
		var indexes []uint64
		for _, node := range status.GetNodes() {
			if node.GetAppliedIndex() > 0 {
				indexes = append(indexes, node.GetAppliedIndex())
			}
		}
		if len(indexes) == 0 {
			return !slices.ContainsFunc(c.Storage, (*Node).IsRunning)
		}
		expectedIndex = cmp.Or(expectedIndex, slices.Max(indexes))
		return slices.Min(indexes) >= expectedIndex
	})
}

func (c *Cluster) installCurrentBinary() string {
	path := filepath.Join(c.Directory, "snapws-current")
	if _, err := os.Stat(path); err != nil {
		installBinary(c.t, GetBinary(c.t), path)
	}
	return path
}
