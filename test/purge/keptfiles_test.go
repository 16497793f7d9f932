//go:build integration

package purge

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestExecutorIsNamedWhileAnUnmountKeptFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount for another owner")
	}
	f := startFixture(t, testcluster.Config{StorageCount: 1})
	executor := f.Executors[1]
	foreign := filepath.Join(f.NewDirectory(), "foreign")
	require.NoError(t, os.Mkdir(foreign, 0o755))
	f.writeFiles(foreign, map[string]string{"file": "secret"})
	f.Create("ws", "")
	f.Create("unrelated", "")
	mount := f.Mount(executor, "ws", client.MountOptions{Owner: &client.Owner{UID: 54321, GID: 54321}})
	require.NoError(t, os.Rename(foreign, mount.Path+"/foreign"))
	_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
	require.NoError(t, err)
	require.NoError(t, os.Chmod(mount.Path+"/foreign", 0o700))
	f.unmount(executor, mount)
	require.FileExists(t, mount.Path+"/foreign/file")
	executor.Kill()
	executor.Restart()

	// An executor erases purges in their order, so the end of the second shows that it has examined the first.
	for _, workspace := range []string{"ws", "unrelated"} {
		f.runPurge("delete", workspace, "--purge")
	}
	f.waitForRemaining(nil, "delete", "unrelated", "--purge")
	f.waitForRemaining([]string{"executor " + executor.Name}, "delete", "ws", "--purge")
	require.NoError(t, os.RemoveAll(mount.Path+"/foreign"))
	f.waitForRemaining(nil, "delete", "ws", "--purge")
}
