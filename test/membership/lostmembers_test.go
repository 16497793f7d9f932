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
