//go:build integration

package membership

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestNewNodeTakesTheNameOfARemovedOne(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 5, ExecutorCount: 1})
	f.Create("workspace", "")
	administrator, replaced, authority := f.Storage[0], f.Storage[4], f.Dev.GetAuthorityDirectory()
	requireRevoked := func(identityDirectory string, arguments ...string) {
		t.Helper()
		output, err := exec.CommandContext(t.Context(), f.Binary, append(arguments, "--identity-dir", identityDirectory)...).CombinedOutput()
		require.Error(t, err, "%q", arguments)
		require.Contains(t, string(output), "is revoked")
	}
	// The first certificate is a founder's, and has no node ID. The second has one.
	for range 2 {
		f.changeMembership(administrator, "remove", replaced.Name)
		replaced.Wipe()
		removedIdentity, issuedIdentity := f.NewPath(), filepath.Join(authority, "nodes", replaced.Name)
		require.NoError(t, os.Rename(replaced.IdentityDirectory, removedIdentity))
		testcluster.RunTool(t, f.Binary, "cluster", "issue", "--dir", authority, "--role", "storage", "--zone", replaced.Zone,
			"--address", replaced.Address, replaced.Name)
		testcluster.RunTool(t, f.Binary, "cluster", "renew", "--dir", authority, replaced.Name)
		require.NoError(t, os.Rename(issuedIdentity, replaced.IdentityDirectory))
		replaced.Start()
		f.changeMembership(replaced, "add")
		replaced.WaitReady()

		requireRevoked(removedIdentity, "backup", "create", f.NewDirectory())
		requireRevoked(removedIdentity, "cluster", "remove", replaced.Name)
	}
}
