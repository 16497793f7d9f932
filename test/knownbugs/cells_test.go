//go:build integration

package knownbugs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestBackupOfAHistoryThatTheOverrideAbandonedGivesANamespaceTwoCells(t *testing.T) {
	f := startFixture(t, testcluster.Config{CellCount: 2, StorageCount: 3, Backend: testcluster.Copy})
	createWorkspace := func(cell int) {
		testcluster.WaitUntil(t, "cell 0 assigns the namespace", func() bool {
			_, err := f.client.CreateNamespace(t.Context(), "acme", client.NamespaceOptions{Cell: &cell})
			return err == nil
		})
		f.Create("acme/notes", "")
	}
	location, survivor := f.NewDirectory(), f.ListCell(0)[0]
	const metric = "snapws_consensus_applied_index"
	var appliedIndex float64
	for _, node := range f.ListCell(0) {
		appliedIndex = max(appliedIndex, node.ReadMetric(metric))
	}
	testcluster.WaitUntil(t, "the survivor knows both cells", func() bool { return survivor.ReadMetric(metric) >= appliedIndex })
	survivor.Stop()
	createWorkspace(0)
	name := f.createBackup(location, f.ListCell(0)[1])
	f.DeclareLost()
	createWorkspace(1)
	for _, node := range f.ListCell(1) {
		node.Stop() // The bootstrap would otherwise compare the namespaces.
	}
	f.restoreFirstCell(location, name, f.executor)
	f.StartAll()

	workspaces, err := f.client.ListWorkspaces(t.Context())
	require.NoError(t, err)
	expectedfailure.Run(t, "abandoned-backup-gives-a-namespace-two-cells", `^2 workspaces have the name`, func() error {
		if len(workspaces) != 1 {
			return fmt.Errorf("%d workspaces have the name %q", len(workspaces), "acme/notes")
		}
		return nil
	})
	output, exitCode := f.RunCLI(f.executor, "verify")
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, `cell 1 stores namespace "acme", which cell 0 does not assign to it`)
}
