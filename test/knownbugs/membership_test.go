//go:build integration

package knownbugs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestSecondMembershipChangeIsRefused(t *testing.T) {
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 5})
	f.createWorkspace("ws", map[string]string{"file": generateContent(0, 400_000)})
	var shardPaths []string
	testcluster.WaitUntil(t, "each node has one shard of one erasure-coded pack", func() bool {
		_, err := f.client.Collect(t.Context(), "")
		shardPaths, _ = filepath.Glob(filepath.Join(f.Directory, "storage-*", "*", "packs", "*")) // The pattern is valid.
		return err == nil && len(shardPaths) == 5 && slices.ContainsFunc(shardPaths, func(path string) bool { return filepath.Ext(path) == ".4" })
	})
	// No removal can finish without the shards.
	for _, path := range shardPaths {
		require.NoError(t, os.Remove(path))
	}
	// startRemoval reports whether node is leaving, and false if the removal is refused because of another change.
	startRemoval := func(node *testcluster.Node) (isLeaving bool) {
		testcluster.WaitUntil(t, "the removal of "+node.Name+" is accepted or refused", func() bool {
			output, _ := f.RunCLI(f.executor, "cluster", "remove", node.Name, "--identity-dir", f.Storage[0].IdentityDirectory, "--timeout=2s", "--json")
			status, _ := f.client.GetClusterStatus(t.Context()) // An error leaves Nodes empty.
			isLeaving = slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.Name == node.Name && n.Membership == "leaving" })
			return isLeaving || node != f.Storage[4] && strings.Contains(output, `"busy"`) && strings.Contains(output, f.Storage[4].Name)
		})
		return isLeaving
	}
	require.True(t, startRemoval(f.Storage[4]))
	require.False(t, startRemoval(f.Storage[3]), "two healthy nodes are leaving at once")
}
