//go:build integration

package membership

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestDeadVoterIsRemovedDespiteTheZoneRule(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 4, ExecutorCount: 1})
	removed := f.Storage[1] // Without it, two of three nodes are in one zone.
	testcluster.WaitUntil(t, "the zone rule refuses the removal of a running node", func() bool {
		output, exitCode := f.RunCLI(f.Executors[0], "cluster", "--identity-dir", f.Storage[0].IdentityDirectory, "remove", removed.Name)
		require.Contains(t, []int{1, 75}, exitCode, output)
		return exitCode == 1
	})
	removed.Kill()
	f.changeMembership(f.Storage[0], "remove", removed.Name)
	f.waitForMembers(f.Executors[0], []*node{f.Storage[0], f.Storage[2], f.Storage[3]})
}

func TestOverrideCancelsTheRemovalOfItsOnlySurvivor(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	survivor, source := f.Storage[0], f.NewDirectory()
	for _, n := range f.Storage {
		n.FailAt("storage.complete-membership-change", errors.New("the test delays the removal"))
	}
	testcluster.WaitUntil(t, "the node is leaving", func() bool {
		f.RunCLI(f.Executors[0], "cluster", "--identity-dir", f.Storage[1].IdentityDirectory, "remove", survivor.Name, "--timeout=1s")
		status, err := f.Executors[0].Client.GetClusterStatus(t.Context())
		return err == nil && status.Nodes[0].Membership == "leaving"
	})
	survivor.Restart() // It has caught up.
	f.DeclareLost()
	f.waitForStatus("the survivor is the only voter", func(status client.ClusterStatus) bool {
		return len(status.Nodes) == 1 && status.Nodes[0].Membership == "voter"
	})
	require.NoError(t, tree.Generate(filepath.Join(source, "packed"), tree.NewSpec(1, 10, 2_000_000)))
	f.Create("ws", source)
}
