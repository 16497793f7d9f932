//go:build integration

package coldpath

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/btrfs"
	"github.com/quillfern/snapws/internal/platform/loopdevice"
	"github.com/quillfern/snapws/test/testcluster"
)

// mountBtrfsCache puts the cache of executor, which is stopped, on a Btrfs with data checksums in a sparse image of imageBytes.
func mountBtrfsCache(t testing.TB, executor *testcluster.Node, imageBytes int64) (imagePath string) {
	directory := filepath.Join(executor.DataDirectory, "cache")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	image, err := os.Create(directory + ".image")
	require.NoError(t, err)
	defer image.Close()
	require.NoError(t, image.Truncate(imageBytes))
	require.NoError(t, btrfs.Format(image))
	device, err := loopdevice.Attach(image, 0, 4096, unix.LO_FLAGS_DIRECT_IO)
	require.NoError(t, err)
	defer device.Close()
	require.NoError(t, unix.Mount(device.Name(), directory, "btrfs", 0, "nodiscard"))
	return image.Name()
}

// overwriteContent changes some bytes in the middle of content's copy in the file at path.
func overwriteContent(t *testing.T, path string, content []byte) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	offset := bytes.Index(data, content[len(content)/2:][:64])
	require.GreaterOrEqual(t, offset, 0)
	_, err = file.WriteAt([]byte("corruption"), int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func evictPages(t testing.TB, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
}

func TestCorruptionBelowABtrfsCacheFailsTheReadsOfARunningMount(t *testing.T) {
	cluster := testcluster.Init(t, testcluster.Config{StorageCount: 1, Backend: testcluster.Overlay})
	executor, source, content := cluster.Executors[0], cluster.NewDirectory(), make([]byte, 100_000)
	imagePath := mountBtrfsCache(t, executor, 256<<20)
	cluster.StartAll()
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(filepath.Join(source, "file"), content, 0o644))
	cluster.Create("ws", source)
	directory := cluster.Mount(executor, "ws", client.MountOptions{}).Path
	segmentPaths, _ := filepath.Glob(filepath.Join(executor.DataDirectory, "cache", "*", "*.segment")) // The pattern is valid.
	require.Len(t, segmentPaths, 1)
	executor.Pause() // It would read the segment again, for its scrub.
	defer executor.Resume()
	evictPages(t, segmentPaths[0])
	overwriteContent(t, imagePath, content)
	_, err := os.ReadFile(filepath.Join(directory, "file"))
	require.ErrorIs(t, err, unix.EIO)

	executor.Resume()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "output"), []byte("partial"), 0o644))
	_, err = executor.Client.Commit(t.Context(), directory, client.CommitOptions{})
	require.ErrorIs(t, err, client.ErrBaseDamaged)
	actual, err := os.ReadFile(filepath.Join(cluster.Mount(executor, "ws", client.MountOptions{}).Path, "file"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
}
