package conformance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/test/releasebuild"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestResultsWithThePreviousRelease(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	testResults(t, releasebuild.BuildCommand(t, format.PreviousRelease))
}

func TestOlderExecutorIgnoresNoOption(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	binary := releasebuild.BuildCommand(t, format.IntermediateRelease)
	cluster := testcluster.Start(t, testcluster.Config{Binary: binary, StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy})
	executor := cluster.Executors[0]
	d := startDriver(t, client.Options{Socket: executor.Socket})
	_, err := executor.Client.Create(t.Context(), "w", client.CreateOptions{})
	require.NoError(t, err)
	mount, err := executor.Client.Mount(t.Context(), "w", cluster.NewPath(), client.MountOptions{})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(mount.Path, "output"), nil, 0o644))
	calls := []call{
		{Operation: "commit", Directory: mount.Path, Save: []string{"output"}},
		{Operation: "list_workspaces", Labels: map[string]string{"plan": "pro"}},
		{Operation: "update_labels", Workspace: "w", Labels: map[string]string{"plan": "pro"}},
	}
	if hasRun() {
		calls = append(calls, call{
			Operation: "run", Workspace: "w", Directory: cluster.NewDirectory(), Scripts: []string{"touch a"}, RequireUnchanged: []string{"b"},
		})
	}
	for _, c := range calls {
		require.Contains(t, d.call(c).Message, "upgrade it", c.Operation)
	}
	require.EqualValues(t, 1, d.requireCode("", call{Operation: "list_files", Workspace: "w"}).Generation)
	require.EqualValues(t, 2, d.requireCode("", call{Operation: "commit", Directory: mount.Path}).Generation)
}
