//go:build integration

package coldpath

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/test/expectedfailure"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestCommitFollowsAFailedReadOfAnExt4Cache(t *testing.T) {
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
	executor, source := cluster.Executors[0], cluster.NewDirectory()
	cacheDirectory, imagePath := filepath.Join(executor.DataDirectory, "cache"), cluster.NewPath()
	require.NoError(t, os.MkdirAll(cacheDirectory, 0o700))
	testcluster.RunTool(t, "mkfs.ext4", "-q", "-b4096", imagePath, "32M")
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer image.Close()
	device, err := loopdevice.Attach(image, 0, 4096, 0)
	require.NoError(t, err)
	defer device.Close()
	require.NoError(t, unix.Mount(device.Name(), cacheDirectory, "ext4", unix.MS_NOATIME, "noinit_itable"))
	cluster.StartAll()
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), []byte(strings.Repeat("content", 10_000)), 0o644))
	cluster.Create("ws", source)
	directory := cluster.Mount(executor, "ws", client.MountOptions{}).Path
	segmentPaths, _ := filepath.Glob(filepath.Join(cacheDirectory, "*", "*.segment")) // The pattern is valid.
	require.Len(t, segmentPaths, 1)
	setSizeLimit := func(byteCount uint64) {
		status, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
		require.NoError(t, err)
		status.Sizelimit = byteCount
		require.NoError(t, unix.IoctlLoopSetStatus64(int(device.Fd()), status))
	}

	executor.Pause()
	testcluster.RunTool(t, "sync", "--file-system", cacheDirectory) // The file system then has nothing to write while the device fails.
	evictPages(t, segmentPaths[0])
	setSizeLimit(4096)
	_, err = os.ReadFile(filepath.Join(directory, "file"))
	setSizeLimit(0)
	executor.Resume()
	require.ErrorIs(t, err, unix.EIO)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "output"), []byte("partial"), 0o644))
	expectedfailure.Run(t, "failed-disk-read-leaves-no-record", "^the commit succeeded$", func() error {
		_, err := executor.Client.Commit(t.Context(), directory, client.CommitOptions{})
		if err == nil {
			return errors.New("the commit succeeded")
		}
		require.ErrorIs(t, err, client.ErrBaseDamaged)
		return nil
	})
}
