//go:build integration

package knownbugs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestFullIdentityDiskStopsNoNodeAtAMembershipChange(t *testing.T) {
	testcluster.RequirePrivilege(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 3})
	fullNodes := f.Storage[1:]
	for _, node := range fullNodes {
		node.Stop()
		saved := f.NewPath()
		testcluster.RunTool(t, "cp", "-a", node.IdentityDirectory, saved)
		require.NoError(t, unix.Mount("tmpfs", node.IdentityDirectory, "tmpfs", 0, "size=1m,mode=0700"))
		testcluster.RunTool(t, "cp", "-a", saved+"/.", node.IdentityDirectory)
		node.Restart()
	}
	for _, node := range fullNodes {
		require.ErrorIs(t, os.WriteFile(filepath.Join(node.IdentityDirectory, "filler"), make([]byte, 1<<20), 0o600), unix.ENOSPC)
	}
	process, err := f.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := f.AddNode(process)
	joiner.Start()
	testcluster.WaitUntil(t, "cluster add succeeds", func() bool {
		_, exitCode := f.RunCLI(f.executor, "cluster", "add", "--identity-dir", joiner.IdentityDirectory, "--timeout=2s")
		for _, node := range fullNodes {
			require.NotContains(t, f.readFile(node.LogFile), "consensus stopped")
		}
		return exitCode == 0
	})
}
