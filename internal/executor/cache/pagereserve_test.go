package cache

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPageReserveTakesNoDiskAndShrinksByTwiceADownload(t *testing.T) {
	directory, reserve := t.TempDir(), &pageReserve{requested: make(chan struct{}, 1)}
	defer reserve.close()
	for reserve.size < 3*minReservedDownload {
		require.NoError(t, reserve.grow(directory))
	}
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(int(reserve.file.Fd()), &status))
	require.Zero(t, status.Blocks)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	reserve.request(minReservedDownload - 1)
	require.Empty(t, reserve.requested)
	for _, expectedSize := range []int64{minReservedDownload, 0} {
		reserve.request(minReservedDownload)
		reserve.shrink(reserve.requestedBytes.Swap(0))
		require.Equal(t, expectedSize, makeStamp(reserve.file.Stat()).size)
	}
}
