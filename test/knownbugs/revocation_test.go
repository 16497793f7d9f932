//go:build integration

package knownbugs

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestOverrideUndoesARevocation(t *testing.T) {
	f := startFixture(t, testcluster.Config{StorageCount: 3, ExecutorCount: 2, Backend: testcluster.Copy})
	f.Create("ws", "")
	survivor, revoked := f.Storage[0], f.Executors[1]
	const metric = "snapws_consensus_applied_index"
	appliedIndex := f.WaitForLeader().ReadMetric(metric)
	require.Positive(t, appliedIndex)
	testcluster.WaitUntil(t, "the survivor has applied the creation", func() bool { return survivor.ReadMetric(metric) >= appliedIndex })
	revoked.Stop()
	survivor.Stop()
	_, exitCode := f.RunCLI(f.executor, "cluster", "revoke", revoked.Name, "--identity-dir", f.Storage[1].IdentityDirectory)
	require.Zero(t, exitCode)
	f.DeclareLost()
	revoked.Start()
	expectedfailure.Run(t, "override-undoes-a-revocation", `^the revoked executor read`, func() error {
		var err error
		testcluster.WaitUntil(t, "storage serves or refuses the revoked executor", func() bool {
			_, err = revoked.Client.ReadLog(t.Context(), "ws", client.LogOptions{})
			return !errors.Is(err, client.ErrUnavailable)
		})
		if err == nil {
			return errors.New("the revoked executor read the log of a workspace")
		}
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		return nil
	})
}
