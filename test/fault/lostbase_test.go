package fault

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestChangesOfAMountWhoseBaseIsLostAreReadable(t *testing.T) {
	testcluster.RequirePrivilege(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{
		StorageCount: 1, Backend: testcluster.Overlay, StorageFlags: []string{"--retention=0s", "--lease-ttl=2s"},
	})
	executor, other := cluster.Executors[0], cluster.Executors[1]
	source := cluster.NewDirectory()
	require.NoError(t, os.WriteFile(source+"/base", []byte("base"), 0o644))
	cluster.Create("ws", source)
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.WriteFile(mount.Path+"/work", []byte("work"), 0o644))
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
		expectedfailure.Run(t, "expired-lease-and-power-loss-strand-changes", `the changed files are under`, func() error { return err })
		require.ErrorIs(t, err, client.ErrBaseExpired)
		path = regexp.MustCompile(`the changed files are under "(.*?)"`).FindStringSubmatch(err.Error())[1]
		require.Equal(t, "work", testcluster.RunTool(t, "cat", path+"/work"))
		executor.Stop()
	}
	executor.Restart()
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
	require.NoDirExists(t, path)
}
