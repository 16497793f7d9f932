//go:build integration

package purge

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestPurgeListsAnExecutorWhoseSessionWasLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{})
	executors := cluster.Executors
	cluster.Executors = executors[:1]
	cluster.StartAll()
	cluster.Executors = executors
	f := &fixture{Cluster: cluster, t: t, api: executors[0].Client, random: rand.NewChaCha8([32]byte{})}
	marker, content := f.newSecret()
	f.Create("ws", "")
	f.commitFiles(executors[0], "ws", "", map[string]string{"secret": content})
	f.stopSurvivor()
	executors[1].Start()
	executors[1].WaitReady()
	f.requireFiles(executors[1], "ws", map[string]string{"secret": content})
	executors[1].Stop()
	f.DeclareLost()
	f.runPurge("delete", "ws", "--purge")
	f.waitForRemaining(afterLoss, "delete", "ws", "--purge")
	f.finishRecovery()
	f.waitForRemaining([]string{"executor executor-1"}, "delete", "ws", "--purge")
	requireFound(t, findMarkers(t, executors[1:], marker)[marker], "/cache/")

	executors[1].Restart()
	f.waitForRemaining(nil, "delete", "ws", "--purge")
	require.Empty(t, findMarkers(t, executors, marker))
}
