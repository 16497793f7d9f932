//go:build integration

package purge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/test/testcluster"
)

func TestPurgeOfALostWorkspaceThatWasRenamed(t *testing.T) {
	f := startFixture(t, testcluster.Config{})
	marker, content := f.newSecret()
	files := map[string]string{"secret": content}
	f.stopSurvivor()
	f.Create("former", "")
	f.commitFiles(f.Executors[0], "former", "", files)
	for _, executor := range f.Executors {
		f.requireFiles(executor, "former", files)
	}
	testcluster.WaitUntil(t, "the workspace is unpinned and deleted", func() bool {
		_, exitCode := f.RunCLI(f.Executors[0], "delete", "former")
		return exitCode == 0
	})
	output, exitCode := f.RunCLI(f.Executors[0], "undelete", "former", "--as", "renamed")
	require.Zero(t, exitCode, output)
	f.DeclareLost()
	requireFound(t, findMarkers(t, f.Executors[:1], marker)[marker], "/cache/")

	f.Create("renamed", "")
	f.runPurge("delete", "renamed", "--purge")
	f.waitForRemaining(afterLoss, "delete", "renamed", "--purge")
	require.Empty(t, findMarkers(t, f.Executors[:1], marker))
	// The other executor knows only the former name, and may have the only copy.
	requireFound(t, findMarkers(t, f.Executors[1:], marker)[marker], "/cache/")

	f.finishRecovery()
	f.waitForRemaining(nil, "delete", "renamed", "--purge")
	require.Empty(t, findMarkers(t, f.Executors, marker))
}
