//go:build integration

package knownbugs

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/test/testcluster"
)

// readLogOnceServed returns the first result of executor that is not unavailable.
func (f *fixture) readLogOnceServed(executor *testcluster.Node) (err error) {
	testcluster.WaitUntil(f.t, "storage serves or refuses the executor", func() bool {
		_, err = executor.Client.ReadLog(f.t.Context(), "ws", client.LogOptions{})
		return !errors.Is(err, client.ErrUnavailable)
	})
	return err
}

// createBackup returns the name of a new backup in location.
func (f *fixture) createBackup(location string, administrator *testcluster.Node) string {
	output, exitCode := f.RunCLI(f.executor, "backup", "create", location, "--identity-dir", administrator.IdentityDirectory, "--json")
	require.Zero(f.t, exitCode, output)
	var summary struct{ Name string }
	require.NoError(f.t, json.Unmarshal([]byte(output), &summary))
	return summary.Name
}

// restoreFirstCell replaces the running nodes of cell 0, and restarts executor with the new addresses.
func (f *fixture) restoreFirstCell(location, backupName string, executor *testcluster.Node) {
	for _, node := range f.ListCell(0) {
		node.Stop()
	}
	f.FoundCell(0, location, backupName)
	membership, err := identity.ReadMembership(f.Dev.GetAuthorityDirectory())
	require.NoError(f.t, err)
	executor.Stop()
	require.NoError(f.t, identity.WriteMembership(executor.IdentityDirectory, membership))
	executor.Start()
}

func TestConfirmedRevocationSurvivesTheOverride(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 3, ExecutorCount: 2, Backend: testcluster.Copy})
	f.Create("ws", "")
	survivor, revoked := f.Storage[0], f.Executors[1]
	revoked.Stop()
	survivor.Stop()
	arguments := []string{"cluster", "revoke", revoked.Name, "--json", "--identity-dir", f.Storage[1].IdentityDirectory}
	testcluster.WaitUntil(t, "the command names the node that lacks the revocation", func() bool {
		output, exitCode := f.RunCLI(f.executor, append(arguments, "--timeout=4s")...)
		require.Contains(t, []int{75, 76}, exitCode, output)
		return strings.Contains(output, "start or remove "+survivor.Name)
	})
	revoked.Start()
	require.ErrorIs(t, f.readLogOnceServed(revoked), client.ErrPermissionDenied)
	revoked.Stop()

	survivor.Start()
	output, exitCode := f.RunCLI(f.executor, arguments...)
	require.Zero(t, exitCode, output)
	f.DeclareLost()
	revoked.Start()
	require.ErrorIs(t, f.readLogOnceServed(revoked), client.ErrPermissionDenied)
}
