//go:build integration

package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestRestoredCellYieldsANamespaceThatTheOverrideHadFreed(t *testing.T) {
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
	f.executor.Stop()
	require.NoError(t, os.RemoveAll(f.executor.DataDirectory)) // It has cached the later assignment.
	f.restoreFirstCell(location, name, f.executor)
	f.executor.WaitReady()
	mount := f.Mount(f.executor, "acme/notes", client.MountOptions{})
	commitFile := func(name string) error {
		require.NoError(t, os.WriteFile(filepath.Join(mount.Path, name), nil, 0o644))
		_, err := f.client.Commit(t.Context(), mount.Path, client.CommitOptions{})
		return err
	}
	require.NoError(t, commitFile("saved"))
	f.StartAll()

	var namespaces []client.Namespace
	testcluster.WaitUntil(t, "cell 0 has compared the namespaces", func() (isListed bool) {
		var err error
		namespaces, err = f.client.ListNamespaces(t.Context())
		return err == nil
	})
	require.Len(t, namespaces, 2)
	require.Equal(t, []int{1, 0}, []int{namespaces[0].Cell, namespaces[1].Cell})
	generations := map[string]uint64{}
	workspaces, err := f.client.ListWorkspaces(t.Context())
	require.NoError(t, err)
	require.Len(t, workspaces, 2)
	for _, workspace := range workspaces {
		log, err := f.client.ReadLog(t.Context(), workspace.Name, client.LogOptions{})
		require.NoError(t, err)
		generations[workspace.Name] = log[0].Generation
	}
	require.Equal(t, map[string]uint64{"acme/notes": 1, namespaces[1].Name + "/acme/notes": 2}, generations)
	require.ErrorIs(t, commitFile("refused"), client.ErrHistoryLost)
	_, err = f.client.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: "acme/rescue"})
	require.NoError(t, err)
	output, exitCode := f.RunCLI(f.executor, "verify")
	require.Zero(t, exitCode, output)
}
