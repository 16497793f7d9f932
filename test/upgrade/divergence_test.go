//go:build integration

package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The node that misses a row stands for a build whose apply differs.
func TestDivergedNodeReportsItAndRecoversByTheDocumentedSteps(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Config{ExecutorCount: 1}), t: t}
	executor, diverged := f.Executors[0], f.Storage[0]
	f.Create("workspace", "")
	f.waitForEqualStates()
	diverged.Stop()
	state, err := pebble.Open(filepath.Join(diverged.DataDirectory, "raft", "state"), &pebble.Options{DisableWAL: true})
	require.NoError(t, err)
	require.NoError(t, errors.Join(state.Delete([]byte("sNworkspace"), pebble.NoSync), state.Flush(), state.Close()))
	diverged.Start()
	testcluster.WaitUntil(t, "the node reports its divergence", func() bool {
		status, err := executor.Client.GetClusterStatus(t.Context())
		return err == nil && status.Nodes[0].State == "diverged"
	})
	require.ErrorContains(t, diverged.CheckReady(t.Context()), "differs from that of a majority")
	require.Contains(t, readLog(t, diverged), "the state checksums differ")
	// The executor is in the zone of the diverged node, and would read from it first.
	_, err = executor.Client.ReadLog(t.Context(), "workspace", client.LogOptions{})
	require.NoError(t, err)
	f.Mount(executor, "workspace", client.MountOptions{})

	diverged.Stop()
	require.NoError(t, os.Remove(diverged.LogFile)) // The cluster's clean-up fails a test at any divergence.
	require.NoError(t, os.Rename(filepath.Join(diverged.DataDirectory, "raft"), f.NewPath()))
	f.StartAll()
	f.waitForEqualStates()
}
