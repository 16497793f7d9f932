package fault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestPurgeKeepsALargePoolAllocatedOnXFS(t *testing.T) {
	f := newDiskFixture(t, unlimitedOverlay, "xfs")
	ended, live := f.mountOnDisk("ended"), f.mountOnDisk("live")
	f.runScript(ended, "head -c 20M /dev/zero >output; sync output")
	require.NoError(t, f.executor.Client.Unmount(t.Context(), ended, client.UnmountOptions{Discard: true}))
	images, err := filepath.Glob(f.executor.DataDirectory + "/mounts/overlay/pool/*")
	require.NoError(t, err)
	f.runScript(f.disk.mountPoint, fmt.Sprintf("fallocate --length=%d ballast", getFreeBytes(t, f.disk.mountPoint)-160<<20))
	f.Create("unrelated", "")
	testcluster.WaitUntil(t, "the purge has ended", func() bool {
		result, err := f.executor.Client.DeleteAndPurge(t.Context(), "unrelated")
		return err == nil && len(result.Remaining) == 0
	})
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(images[0], &stat))
	require.Greater(t, stat.Size, getFreeBytes(t, f.disk.mountPoint))
	require.GreaterOrEqual(t, stat.Blocks*512, stat.Size)
	f.runScript(live, "grep -q old kept/file")
	f.mountOnDisk("next")
}

func TestFullPoolRecoversItsMountsAfterAReboot(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	idle, filling := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{SizeLimit: 1 << 30})
	require.NoError(t, os.WriteFile(idle.Path+"/note", fillBlock, 0o644))
	executor.Stop() // It gives the pool all of the disk but the reserve.
	fillFile(t, filling.Path+"/large")
	var err error
	for index := 0; err == nil; index++ {
		err = os.Symlink(strings.Repeat("t", 4000), fmt.Sprint(filling.Path, "/link", index))
	}
	require.True(t, isSpaceError(err), err)
	require.NoError(t, errors.Join(unix.Unmount(idle.Path, unix.MNT_DETACH), unix.Unmount(filling.Path, unix.MNT_DETACH)))
	d.restorePower()
	executor.Restart()
	for _, mount := range []client.Mount{idle, filling} {
		_, err := executor.Client.GetStatus(t.Context(), mount.Path)
		require.NoError(t, err)
	}
	requireCommit(t, executor, idle)
}
