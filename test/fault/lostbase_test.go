package fault

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestChangesOfAMountWhoseBaseIsLostAreSaved(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	testcluster.RunOnEachBackend(t, checkChangesAreSavedWithoutTheBase)
}

func checkChangesAreSavedWithoutTheBase(t *testing.T, backend string) {
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, Backend: backend, StorageFlags: []string{"--retention=0s", "--lease-ttl=2s"}})
	executor, other := cluster.Executors[0], cluster.Executors[1]
	source := cluster.NewDirectory()
	testcluster.RunTool(t, "sh", "-c", `cd "$0" && mkdir old && echo base | tee base moved deleted old/inner`, source)
	cluster.Create("ws", source)
	_, exitCode := cluster.RunCLI(executor, "config", "ws", "--exclude", ".env")
	require.Zero(t, exitCode)
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	testcluster.RunTool(t, "sh", "-c", `cd "$0" && mv moved target && rm deleted && mv old new && printf work | tee work new/work .env`, mount.Path)
	executor.Stop()
	require.NoError(t, testcluster.DetachMounts(mount.Path))
	require.NoError(t, os.RemoveAll(executor.DataDirectory+"/cache"))
	next := cluster.Mount(other, "ws", client.MountOptions{})
	require.NoError(t, os.Remove(next.Path+"/base"))
	requireCommit(t, other, next)
	require.NoError(t, other.Client.Unmount(t.Context(), next.Path, client.UnmountOptions{}))
	testcluster.WaitUntil(t, "the base is collected", func() bool {
		cluster.RunCLI(other, "gc", "ws")
		_, exitCode := cluster.RunCLI(other, "cat", "ws", "base", "--generation", "1")
		return exitCode == 1
	})
	var path string
	for range 2 {
		executor.Restart()
		_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: "rescued"})
		require.ErrorIs(t, err, client.ErrBaseExpired)
		path = regexp.MustCompile(`the changed files are under "(.*?)"`).FindStringSubmatch(err.Error())[1]
		require.Equal(t, "work", testcluster.RunTool(t, "cat", path+"/work"))
		executor.Stop()
	}
	executor.Restart()
	result, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{ToFork: "rescued", AcceptTornFiles: true})
	require.NoError(t, err)
	expectedFiles, expectedSkipped := "./new/work:work ./work:work", []string{".", ".env", "target"}
	if backend == testcluster.Copy {
		expectedFiles, expectedSkipped = "./base:base ./new/inner:base ./new/work:work ./target:base ./work:work", []string{".env"}
	}
	var skippedPaths []string
	for _, skipped := range result.Skipped {
		skippedPaths = append(skippedPaths, skipped.Path)
	}
	require.ElementsMatch(t, expectedSkipped, skippedPaths)
	rescued := cluster.Mount(other, "rescued", client.MountOptions{})
	require.Equal(t, expectedFiles, strings.TrimSpace(testcluster.RunTool(t, "sh", "-c", `cd "$0" && grep -ra "" . | sort | xargs`, rescued.Path)))
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
	require.NoFileExists(t, path+"/work")
}
