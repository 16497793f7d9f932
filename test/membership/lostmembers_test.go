//go:build integration

package membership

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestRevokedLostMembersStopWhenTheyReachASurvivor(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	survivor, lost := f.Storage[0], f.Storage[1:]
	f.Create("workspace", "")
	survivor.Restart() // It has caught up.
	for _, n := range lost {
		n.Kill()
	}
	_, exitCode := f.declareLost()
	require.Zero(t, exitCode)
	survivor.Restart()
	testcluster.WaitUntil(t, "the lost members are revoked", func() bool {
		output, _ := f.RunCLI(f.Executors[0], "backup", "create", f.NewDirectory(), "--json", "--timeout=5s", "--identity-dir", lost[1].IdentityDirectory)
		return strings.Contains(output, "is revoked")
	})
	for _, n := range lost {
		n.Start()
		testcluster.WaitUntil(t, n.Name+" learns of its removal", func() bool {
			log, err := os.ReadFile(n.LogFile)
			require.NoError(t, err)
			return strings.Contains(string(log), "this node was removed")
		})
	}
}

func TestOverrideOnADiskFromBeforeAReplacement(t *testing.T) {
	f := startFixture(t, testcluster.Config{ExecutorCount: 1})
	replaced, survivor, other, oldDisk := f.Storage[0], f.Storage[1], f.Storage[2], f.NewPath()
	f.Create("workspace", "")
	survivor.Restart() // It has caught up.
	survivor.Stop()
	testcluster.RunTool(t, "cp", "-a", survivor.DataDirectory, oldDisk)
	f.StartAll()
	joiner, _ := f.addNode()
	f.changeMembership(survivor, "remove", replaced.Name)
	replaced.Kill()
	survivor.Restart() // It knows of the removal.
	for _, n := range f.Storage {
		n.Kill()
	}
	require.NoError(t, os.RemoveAll(survivor.DataDirectory))
	require.NoError(t, os.Rename(oldDisk, survivor.DataDirectory))
	testcluster.RunTool(t, f.Binary, "cluster", "declare-lost", "--accept-data-loss", "--identity-dir", survivor.IdentityDirectory, other.Name, joiner.Name)
	survivor.Restart()
	f.waitForMembers(f.Executors[0], []*node{survivor})
}

func TestStoppedFounderIdentityReachesTheCurrentMembers(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1})
	founder := f.Storage[0]
	f.addNode()
	f.addNode()
	founder.Stop()
	testcluster.WaitUntil(t, "a backup with the founder's identity succeeds", func() bool {
		_, exitCode := f.RunCLI(f.Executors[0], "backup", "create", f.NewDirectory(), "--identity-dir", founder.IdentityDirectory)
		require.Contains(t, []int{0, 75}, exitCode) // The two others may be electing a leader.
		return exitCode == 0
	})
}
