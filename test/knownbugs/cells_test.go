//go:build integration

package knownbugs

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestBackupOfAnAbandonedHistoryGivesANamespaceTwoCells(t *testing.T) {
	f := startFixture(t, testcluster.Config{CellCount: 2})
	runCLI := func(arguments ...string) string {
		output, exitCode := f.RunCLI(f.executor, arguments...)
		require.Zero(t, exitCode, output)
		return output
	}
	location := f.NewDirectory()
	createBackup := func() string {
		var summary struct{ Name string }
		require.NoError(t, json.Unmarshal([]byte(runCLI("backup", "create", location, "--identity-dir", f.ListCell(0)[0].IdentityDirectory, "--json")), &summary))
		return summary.Name
	}
	createWorkspace := func(cell int) {
		_, err := f.client.CreateNamespace(t.Context(), "acme", client.NamespaceOptions{Cell: &cell})
		require.NoError(t, err)
		f.Create("acme/notes", "")
	}
	restoreFirstCell := func(backupName string) {
		f.ListCell(0)[0].Stop()
		f.FoundCell(0, location, backupName)
		membership, err := identity.ReadMembership(f.Dev.GetAuthorityDirectory())
		require.NoError(t, err)
		f.executor.Stop()
		require.NoError(t, identity.WriteMembership(f.executor.IdentityDirectory, membership))
		f.executor.Start()
		f.executor.WaitReady()
	}
	olderName := createBackup()
	createWorkspace(0)
	newerName := createBackup()
	restoreFirstCell(olderName)
	createWorkspace(1)
	f.ListCell(1)[0].Stop() // The bootstrap would otherwise compare the namespaces.
	restoreFirstCell(newerName)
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
