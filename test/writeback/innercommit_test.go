package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestNoRerunRepeatsACommitOfItsWork(t *testing.T) {
	runOnSharedClusters(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, c := range []struct {
			script, requestID string
			rebases, isRerun  bool
		}{
			{script: "echo refund >> ledger"},
			{script: "echo refund >> ledger", rebases: true},
			{script: "echo refund >> ledger", requestID: "refund", isRerun: true},
			{script: "touch ledger", isRerun: true},
			{script: "true", isRerun: true},
		} {
			w := newWorkspace(t, cluster, "echo 1 > state; touch -d 2020-01-01 ledger")
			executionCount, options := 0, client.RunOptions{Retries: 1, ScratchDirectory: cluster.NewDirectory()}
			result, err := w.getClient(0).Run(t.Context(), w.name, options, func(_ context.Context, mount client.Mount) error {
				r := &run{Mount: mount, t: t, client: w.getClient(0)}
				r.execute(c.script).commit(client.CommitOptions{RequestID: c.requestID})
				if c.rebases {
					r.rebase(client.RebaseOptions{})
				}
				r.execute("echo own > state")
				if executionCount++; executionCount == 1 {
					w.change("echo other > state")
				}
				return nil
			})
			if c.isRerun {
				require.NoError(t, err, c)
				require.Equal(t, 2, result.Executions, c)
			} else {
				requireCode(t, err, client.ErrConflict)
				require.ErrorContains(t, err, "committed generation 2 without a request ID")
				require.FileExists(t, result.KeptPath+"/state")
			}
			require.Contains(t, []string{"", "refund\n"}, w.readHead()["ledger"], c)
		}
	})
}
