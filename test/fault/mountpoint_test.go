package fault

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestMountPointDeniesAccessBeforeTheExecutorStarts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount for another owner")
	}
	const userID = 54321
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	parent := f.NewDirectory()
	f.runScript(parent, "chmod 755 .; mkdir -m 2750 rebased discarded abandoned; chown 54321 *")
	names := []string{"created", "rebased", "discarded", "abandoned"}
	options := client.MountOptions{Owner: &client.Owner{UID: userID, GID: userID}}
	for _, name := range names {
		_, err := f.executor.Client.Mount(t.Context(), "ws", filepath.Join(parent, name), options)
		require.NoError(t, err)
	}
	root, err := os.OpenRoot(parent)
	require.NoError(t, err)
	defer root.Close()
	listAsOwner := func(name string) error {
		return snapshot.RunAs(snapshot.Credentials{UID: userID, GID: userID}, func() error {
			_, err := fs.ReadDir(root.FS(), name)
			return err
		})
	}
	for range 2 {
		f.executor.Kill()
		require.NoError(t, testcluster.DetachMounts(parent))
		for _, name := range names {
			require.ErrorIs(t, listAsOwner(name), fs.ErrPermission, name)
		}
		f.executor.Restart()
		_, err = f.executor.Client.Rebase(t.Context(), parent+"/rebased", client.RebaseOptions{AcceptTornFiles: true})
		require.NoError(t, err)
		for _, name := range names {
			f.commitTornFiles(filepath.Join(parent, name))
			require.NoError(t, listAsOwner(name))
		}
	}
	for _, name := range names[:3] {
		require.NoError(t, f.executor.Client.Unmount(t.Context(), filepath.Join(parent, name), client.UnmountOptions{Discard: name == "discarded"}))
	}

	// Another executor takes a mount point whose record it lacks.
	f.executor.Kill()
	require.NoError(t, testcluster.DetachMounts(parent))
	_, err = f.Executors[1].Client.Mount(t.Context(), "ws", parent+"/abandoned", options)
	require.NoError(t, err)
	require.NoError(t, f.Executors[1].Client.Unmount(t.Context(), parent+"/abandoned", client.UnmountOptions{}))
	require.Equal(t, "abandoned 2750\ndiscarded 2750\nrebased 2750\n", f.runScript(parent, "stat --format='%n %a' *"))
}

func TestUnmountedCopyStaysRemovedAfterAPowerLoss(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newDiskFixture(t, testcluster.Copy, fileSystem)
			other, path := f.Executors[1].Client, f.disk.mountPoint+"/run" // Its data directory is not on f.disk.
			_, err := other.Mount(t.Context(), "ws", path, client.MountOptions{})
			require.NoError(t, err)
			f.disk.syncFiles()
			require.NoError(t, other.Unmount(t.Context(), path, client.UnmountOptions{}))
			f.Executors[1].Kill()
			f.cutPower()
			f.disk.restorePower()
			require.Empty(t, f.runScript(f.disk.mountPoint, "find . -maxdepth 1 -name run -o -name '.snapws-*'"))
		})
	}
}

// The second executor has no record of the first one's mount, and the caller may write the directory but not change its mode.
func TestMountRestoresTheModeOfAnotherUsersMountPoint(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act for another user")
	}
	f := newDiskFixture(t, testcluster.Overlay, "ext4")
	parent := f.NewDirectory()
	f.runScript(parent, "chmod 755 .; mkdir -m 775 shared; chown 54322:54321 shared")
	_, err := f.executor.Client.Mount(t.Context(), "ws", parent+"/shared", client.MountOptions{})
	require.NoError(t, err)
	f.executor.Kill()
	require.NoError(t, testcluster.DetachMounts(parent))
	require.Equal(t, "1000\n", f.runScript(parent, "stat --format=%a shared"))
	require.NoError(t, os.Chmod(f.Executors[1].Socket, 0o666))
	require.NoError(t, os.Chmod(filepath.Dir(f.Executors[1].Socket), 0o711))
	f.runScript(parent, "SNAPWS_SOCKET="+f.Executors[1].Socket+" setpriv --reuid 54323 --regid 54323 --clear-groups "+f.Binary+
		" --json mount ws shared | grep permission_denied")
	require.Equal(t, "1000\n", f.runScript(parent, "stat --format=%a shared"), "a refused mount must leave the directory inaccessible")
	for _, arguments := range []string{"mount ws shared", "unmount shared"} {
		f.runScript(parent, "SNAPWS_SOCKET="+f.Executors[1].Socket+" setpriv --reuid 54321 --regid 54321 --clear-groups "+f.Binary+" "+arguments)
	}
	require.Equal(t, "775\n", f.runScript(parent, "stat --format=%a shared"))
	length, err := unix.Listxattr(parent+"/shared", nil)
	require.NoError(t, err)
	require.Zero(t, length)
}

// Before Linux 6.5, a rebase unmounts the old overlay before it mounts the new one.
func TestMountPointDeniesWritesDuringARebaseOnAnOlderKernel(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount for another owner")
	}
	t.Parallel()
	const userID, unknownFlag = 54321, 1 << 30
	overrides := map[string]int64{"overlay.move-beneath-flag": unknownFlag}
	cluster := testcluster.Start(t, testcluster.Config{StorageCount: 1, ExecutorCount: 1, Backend: testcluster.Overlay, Overrides: overrides})
	executor, parent := cluster.Executors[0], cluster.NewDirectory()
	cluster.Create("ws", "")
	testcluster.RunTool(t, "sh", "-ec", `cd "$0"; chmod 755 .; mkdir run; chown 54321 run`, parent)
	_, err := executor.Client.Mount(t.Context(), "ws", parent+"/run", client.MountOptions{Owner: &client.Owner{UID: userID, GID: userID}})
	require.NoError(t, err)
	testcluster.RunTool(t, "touch", parent+"/run/own")
	root, err := os.OpenRoot(parent)
	require.NoError(t, err)
	defer root.Close()
	upstream := cluster.Mount(executor, "ws", client.MountOptions{})
	testcluster.RunTool(t, "touch", upstream.Path+"/upstream")
	requireCommit(t, executor, upstream)
	moves := executor.HandleAt("overlay.before-move", func(context.Context, string) error {
		assert.Error(t, snapshot.RunAs(snapshot.Credentials{UID: userID, GID: userID}, func() error { return root.Mkdir("run/lost", 0o755) }))
		return nil
	})
	_, err = executor.Client.Rebase(t.Context(), parent+"/run", client.RebaseOptions{})
	require.NoError(t, err)
	require.Equal(t, 2, moves.GetHitCount())
	require.Equal(t, "own\nupstream", strings.TrimSpace(testcluster.RunTool(t, "ls", parent+"/run")))
}
