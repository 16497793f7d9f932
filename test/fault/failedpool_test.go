package fault

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/testcluster"
)

// failPoolWrites makes the disk fail the pool's writes to its unused blocks, as a thin volume does.
func failPoolWrites(t *testing.T, executor *node, d *disk) (heal func()) {
	images, err := filepath.Glob(executor.DataDirectory + "/mounts/overlay/pool/*")
	require.NoError(t, err)
	image, err := os.OpenFile(images[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer image.Close()
	content, err := io.ReadAll(image)
	require.NoError(t, err)
	zeros := make([]byte, 4096)
	for start, end := 0, 0; end <= len(content); end += len(zeros) {
		if bytes.HasPrefix(content[end:], zeros) {
			continue
		} else if end > start {
			require.NoError(t, unix.Fallocate(int(image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(start), int64(end-start)))
		}
		start = end + len(zeros)
	}
	d.syncFiles() // ext4 reuses the blocks only after a journal commit.
	return d.fillUp()
}

// Btrfs makes the pool read-only after a lost write of metadata, and from then on fails every sync of it, also the one in a remount.
func TestMountsOfAFailedPoolCanBeDiscarded(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	mounts := make([]client.Mount, 4)
	for index := range mounts {
		mounts[index] = cluster.Mount(executor, "ws", client.MountOptions{})
	}
	executor.Kill()
	for _, mount := range mounts { // Once the disk fails, the pool's periodic commit can make it refuse writes at any time.
		require.NoError(t, os.WriteFile(mount.Path+"/large", fillBlock, 0o644))
	}
	heal := failPoolWrites(t, executor, d)
	writeErrs := make([]error, len(mounts))
	for index, mount := range mounts {
		writeErrs[index] = os.WriteFile(mount.Path+"/large", bytes.Repeat(fillBlock, 16<<20/len(fillBlock)), 0o644)
	}
	for index, mount := range mounts {
		require.Error(t, errors.Join(writeErrs[index], exec.Command("sync", mount.Path+"/large").Run()))
		_ = exec.Command("sync", "--file-system", mount.Path).Run() // It starts the commit that fails.
		testcluster.WaitUntil(t, "the pool refuses writes", func() bool { return errors.Is(os.Chmod(mount.Path+"/large", 0o600), syscall.EROFS) })
	}
	heal()
	executor.Restart()
	next := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.WriteFile(next.Path+"/note", fillBlock, 0o644))
	requireCommit(t, executor, next)
	for _, mount := range mounts {
		_, err := executor.Client.GetStatus(t.Context(), mount.Path)
		require.ErrorContains(t, err, "writes to the mount were lost")
		require.ErrorContains(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}), "writes to the mount were lost")
		require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
		require.NoDirExists(t, mount.Path)
	}
}

// The run's own fsync has seen the error, and the executor has outlived it.
func TestFailedWritebackOfThePoolIsNeverCommitted(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	mount := cluster.Mount(executor, "ws", client.MountOptions{})
	executor.Pause()
	heal := failPoolWrites(t, executor, d)
	writeErr := os.WriteFile(mount.Path+"/large", bytes.Repeat(fillBlock, 8<<20/len(fillBlock)), 0o644)
	require.Error(t, errors.Join(writeErr, exec.Command("sync", mount.Path+"/large").Run()))
	heal()
	// The executor does not know of the holes, and would count their space as free.
	const allocateImages = `for image in "$0"/*; do fallocate --length="$(stat --format=%s "$image")" "$image"; done`
	testcluster.RunTool(t, "sh", "-c", allocateImages, executor.DataDirectory+"/mounts/overlay/pool")
	executor.Resume()
	for range 2 {
		_, err := executor.Client.Commit(t.Context(), mount.Path, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrBaseDamaged)
		executor.Stop()
		executor.Restart()
	}
	require.ErrorIs(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{}), client.ErrBaseDamaged)
	require.NoError(t, executor.Client.Unmount(t.Context(), mount.Path, client.UnmountOptions{Discard: true}))
}

// loseOverwrite creates a file at path, and makes the disk fail the writeback of its next content, and no other write of the pool. No syncfs sees the error.
func loseOverwrite(t *testing.T, executor *node, d *disk, path string) {
	block := make([]byte, 4096)
	rand.Read(block)
	require.NoError(t, os.WriteFile(path, block, 0o644))
	testcluster.RunTool(t, "sync", "--file-system", path)
	executor.Pause()
	defer executor.Resume()
	images, err := filepath.Glob(executor.DataDirectory + "/mounts/overlay/pool/*")
	require.NoError(t, err)
	content, err := os.ReadFile(images[0])
	require.NoError(t, err)
	blockRange := []string{"--offset", fmt.Sprint(bytes.Index(content, block)), "--length", "4096", images[0]}
	testcluster.RunTool(t, "fallocate", append(blockRange, "--punch-hole")...)
	d.syncFiles() // ext4 reuses the blocks only after a journal commit.
	heal := d.fillUp()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(make([]byte, len(block)))
	require.NoError(t, err)
	require.Error(t, file.Sync())
	heal()
	testcluster.RunTool(t, "fallocate", blockRange...)
}

// The kill keeps the executor from syncing the pool, and makes it forget its last sync, as 10 s do.
func TestWritebackErrorOfThePoolBelongsToTheMountsThatWereOpen(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	earlier := cluster.Mount(executor, "ws", client.MountOptions{})
	loseOverwrite(t, executor, d, earlier.Path+"/lost")
	executor.Kill()
	executor.Restart()
	later := cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.Symlink("target", later.Path+"/link")) // A link takes a syncfs.
	requireCommit(t, executor, later)
	_, err := executor.Client.Commit(t.Context(), earlier.Path, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
}

func TestSyncedWorkIsSavedToAForkAfterAnotherMountsFailedWrite(t *testing.T) {
	cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
	idle, failing := cluster.Mount(executor, "ws", client.MountOptions{}), cluster.Mount(executor, "ws", client.MountOptions{})
	require.NoError(t, os.WriteFile(idle.Path+"/note", fillBlock, 0o644))
	loseOverwrite(t, executor, d, failing.Path+"/lost")
	executor.Stop()
	executor.Restart()
	for _, options := range []client.CommitOptions{{ToFork: "rescued"}, {AcceptTornFiles: true}} {
		_, err := executor.Client.Commit(t.Context(), idle.Path, options)
		require.ErrorIs(t, err, client.ErrBaseDamaged)
	}
	_, err := executor.Client.Commit(t.Context(), idle.Path, client.CommitOptions{ToFork: "rescued", AcceptTornFiles: true})
	require.NoError(t, err)
	requireFilled(t, cluster.Mount(executor, "rescued", client.MountOptions{}).Path+"/note", int64(len(fillBlock)))
	_, err = executor.Client.Commit(t.Context(), idle.Path, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
}

// The recovery fails after it has opened the mount, or with isReplaced before that.
func TestNewMountHidesNoWritebackErrorFromAnUnrecoveredMount(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", isReplaced), func(t *testing.T) {
			cluster, executor, d := startOnSmallDisk(t, testcluster.Overlay)
			parent := cluster.NewDirectory()
			earlier, err := executor.Client.Mount(t.Context(), "ws", parent+"/run", client.MountOptions{})
			require.NoError(t, err)
			loseOverwrite(t, executor, d, earlier.Path+"/lost")
			executor.Kill()
			require.NoError(t, os.Rename(parent, parent+".moved"))
			if isReplaced {
				require.NoError(t, os.WriteFile(parent, nil, 0o644))
			}
			executor.Restart()
			cluster.Mount(executor, "ws", client.MountOptions{})
			testcluster.WaitUntil(t, "the parent is back", func() bool { // A recovery creates it again.
				return os.RemoveAll(parent) == nil && os.Rename(parent+".moved", parent) == nil
			})
			_, err = executor.Client.Commit(t.Context(), earlier.Path, client.CommitOptions{})
			require.ErrorIs(t, err, client.ErrBaseDamaged)
		})
	}
}
