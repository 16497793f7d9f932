//go:build integration

package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// The release counted omitted outputs as saved, in place of the versions that the mount had committed before.
func TestOutputsThatTheReleaseOmittedCanBeSavedOrDeleted(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, commit string) {
		config := testcluster.Config{Binary: testcluster.BuildCommit(t, commit), StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Copy}
		cluster := testcluster.Start(t, config)
		executor := cluster.Executors[0]
		commitScript := func(directory, script string, options client.CommitOptions) {
			testcluster.RunTool(t, "env", "--chdir", directory, "sh", "-ec", script)
			_, err := executor.Client.Commit(t.Context(), directory, options)
			require.NoError(t, err, script)
		}
		cluster.Create("ws", "")
		directory := cluster.Mount(executor, "ws", client.MountOptions{}).Path
		commitScript(directory, "mkdir -p a/__pycache__ b/__pycache__; echo 1 | tee a/__pycache__/m b/__pycache__/m", client.CommitOptions{})
		commitScript(cluster.Mount(executor, "ws", client.MountOptions{}).Path, "touch other", client.CommitOptions{})
		commitScript(directory, "echo 2 | tee source a/__pycache__/m a/__pycache__/new b/__pycache__/m", client.CommitOptions{})
		cluster.Upgrade(cluster.Storage[0])
		cluster.Upgrade(executor)
		commitScript(directory, "rm -r b/__pycache__", client.CommitOptions{})
		commitScript(directory, "true", client.CommitOptions{Save: []string{"a"}})
		head := cluster.Mount(executor, "ws", client.MountOptions{}).Path
		require.Equal(t, "2\n2\n", testcluster.RunTool(t, "env", "--chdir", head, "sh", "-ec", "cat a/__pycache__/*; ls b"))
	})
}
