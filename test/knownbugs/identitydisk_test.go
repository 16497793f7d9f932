//go:build integration

package knownbugs

import (
	"os"
	"path/filepath"
	"strings"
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

// Like a full copy-on-write file system, /dev/full refuses even to overwrite.
func TestNodeWaitsForSpaceInItsIdentityDirectory(t *testing.T) {
	testcluster.RequireIntegration(t)
	f := startFixture(t, testcluster.Config{Backend: testcluster.Copy, StorageCount: 3})
	full := f.Storage[2]
	copyPath := filepath.Join(full.IdentityDirectory, "consensus-copy")
	require.NoError(t, os.Symlink("/dev/full", copyPath+".new"))
	require.NoError(t, os.Rename(copyPath+".new", copyPath))
	process, err := f.Dev.CreateJoiningNode()
	require.NoError(t, err)
	joiner := f.AddNode(process)
	joiner.Start()
	testcluster.WaitUntil(t, "the node waits for space", func() bool {
		f.RunCLI(f.executor, "cluster", "add", "--identity-dir", joiner.IdentityDirectory, "--timeout=2s")
		log := f.readFile(full.LogFile)
		require.NotContains(t, log, "consensus stopped")
		return strings.Contains(log, "writes wait for free space")
	})
	require.NoError(t, os.Remove(copyPath))
	testcluster.WaitUntil(t, "cluster add succeeds", func() bool {
		_, exitCode := f.RunCLI(f.executor, "cluster", "add", "--identity-dir", joiner.IdentityDirectory)
		return exitCode == 0
	})
	full.WaitReady()
}
