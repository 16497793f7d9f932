package fault

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// ext4 makes a volume read-only after a lost write, and from then on fails every sync of it, also the one in a remount.
func TestMountOfAStoppedVolumeCanBeDiscarded(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	mounts := make([]client.Mount, 4)
	for index := range mounts {
		mounts[index] = cluster.Mount(executor, "ws", client.MountOptions{})
	}
	executor.Kill()
	heal := d.fillUp()
	for _, mount := range mounts {
		require.NoError(t, os.WriteFile(mount.Path+"/large", bytes.Repeat(fillBlock, 16<<20/len(fillBlock)), 0o644))
		require.Error(t, exec.Command("sync", mount.Path+"/large").Run())
		testcluster.WaitUntil(t, "the volume refuses writes", func() bool { return errors.Is(os.Chmod(mount.Path+"/large", 0o600), syscall.EROFS) })
	}
	heal()
	executor.Restart()
	for _, mount := range mounts {
		_, err := executor.Client.GetStatus(t.Context(), mount.Path)
		require.ErrorContains(t, err, "writes to the mount were lost")
		require.ErrorIs(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}), client.ErrUncommittedChanges)
		require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
		require.NoDirExists(t, mount.Path)
	}
}
