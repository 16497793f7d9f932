//go:build integration

package purge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPurgeErasesALostWorkspaceThatAnEarlierReleaseCached(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Init(t, testcluster.Config{Binary: testcluster.BuildCommit(t, format.IntermediateRelease)})
	upgraded := cluster.Executors[1]
	upgraded.Argv[0] = testcluster.BuildCommit(t, "9f07e9e")
	f := startInitializedFixture(t, cluster)
	testcluster.WaitUntil(t, "format version 2 is active", func() bool { _, err := f.api.ListUsage(t.Context(), ""); return err == nil })
	marker, content := f.newSecret()
	files := map[string]string{"secret": content}
	f.Create("retained", "")
	for _, executor := range f.Executors { // Each executor's session precedes the lost entries.
		f.commitFiles(executor, "retained", "", map[string]string{executor.Name: "1"})
	}
	f.stopSurvivor()
	f.Create("lost", "")
	f.commitFiles(f.Executors[0], "lost", "", files)
	for _, executor := range f.Executors {
		f.requireFiles(executor, "lost", files)
	}
	upgraded.Stop()
	f.DeclareLost()
	f.UpgradeStopped()

	f.Create("lost", "")
	f.runPurge("delete", "lost", "--purge")
	f.runAsOperator("declare-origins", "--confirm")
	f.waitForRemaining(afterLoss, "delete", "lost", "--purge")
	require.Empty(t, findMarkers(t, f.Executors[:1], marker))
	f.finishRecovery()
	f.waitForRemaining(nil, "delete", "lost", "--purge")
	require.Empty(t, findMarkers(t, f.Executors, marker))
}

func TestUpgradedExecutorErasesAPurgeBetweenTwoOverrides(t *testing.T) {
	t.Parallel()
	paths := purgeBetweenTwoOverrides(t, testcluster.BuildCommit(t, "9f07e9e"))
	require.Empty(t, paths)
}
