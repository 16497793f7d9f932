package pool

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/btrfs"
	"github.com/quillfern/snapws/test/testcluster"
)

// preallocateFiles gives l fileCount files of 32 MiB.
func (f *fixture) preallocateFiles(l *Layer, fileCount int) {
	for index := range fileCount {
		f.adjustSize(l.image)
		file, err := os.Create(getFilePath(l, fmt.Sprint(index)))
		require.NoError(f, errors.Join(err, unix.Fallocate(int(file.Fd()), 0, 0, 32<<20), file.Close()))
	}
}

func (f *fixture) getAllocatedBytes() int64 {
	var stat unix.Stat_t
	require.NoError(f, unix.Stat(f.current.path, &stat))
	return stat.Blocks * 512
}

func TestSpaceBeforeALiveFileIsReturned(t *testing.T) {
	testcluster.RequireIntegration(t)
	const maxIdleBytes = 1000 << 20
	f := newFixture(t, 64<<20)
	ended, live, block := f.createLayer("ended", 0), f.createLayer("live", 0), bytes.Repeat([]byte("live"), 1<<18)
	f.preallocateFiles(ended, 28)
	f.preallocateFiles(live, 4) // They exceed the free space of any block group.
	_, err := f.appendBlocks(getFilePath(live, "before"), block, 16<<20)
	require.NoError(t, err)
	f.deleteLayer(ended)
	require.Greater(t, f.getAllocatedBytes(), int64(1<<30))
	// The kernel's cleaner frees the empty block groups after a sync.
	for deadline := time.Now().Add(2 * time.Minute); f.getAllocatedBytes() > maxIdleBytes; {
		require.True(t, time.Now().Before(deadline), "the file keeps %d bytes", f.getAllocatedBytes())
		require.NoError(t, errors.Join(unix.Syncfs(live.image.root), wakeCleaner(live.image.root)))
		f.adjustSize(live.image)
	}
	require.Positive(t, live.image.ballastBytes.Load())

	// Every block that the layer can reach is allocated, also after an erasure and a restart.
	f.eraseAll()
	live = f.remount("live")[0]
	f.requireAllocated()
	f.preallocateFiles(live, 16)
	_, err = f.appendBlocks(getFilePath(live, "after"), block, 16<<20)
	require.NoError(t, err)
	f.requireAllocated()
	live = f.remount("live")[0]
	for _, name := range []string{"before", "after"} {
		content, err := os.ReadFile(getFilePath(live, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(bytes.Repeat(block, 16), content), name)
	}
	usage, err := btrfs.GetDeviceUsage(live.image.root)
	require.NoError(t, err)
	require.Less(t, f.getAllocatedBytes(), usage.TotalBytes-minHeadroomBytes)

	f.deleteLayer(live)
	f.adjustSize(live.image)
	require.Zero(t, f.createLayer("next", 0).image.ballastBytes.Load(), "an image without layers is replaced")
}

func wakeCleaner(root int) error {
	const syncRequest = 0x9408 // BTRFS_IOC_SYNC
	return unix.IoctlSetInt(root, syncRequest, 0)
}
