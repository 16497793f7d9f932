package cache

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/chunk"
)

func TestPageReserveTakesNoDiskAndShrinksByTwiceTheAwaitedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, c := t.TempDir(), &Cache{}
		reserve := &c.pages
		reserve.requested = make(chan struct{}, 1)
		const size = 4 * reserveStepBytes
		for reserve.size < size {
			require.NoError(t, reserve.grow(directory))
		}
		file := reserve.file
		var status unix.Stat_t
		require.NoError(t, unix.Fstat(int(file.Fd()), &status))
		require.Zero(t, status.Blocks)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var busyCount atomic.Int32
		go reserve.run(ctx, directory, func() bool { return busyCount.Add(1) > 0 })
		getSettledSize := func() int64 {
			time.Sleep(3 * reserveRefillDelay)
			synctest.Wait()
			return makeStamp(file.Stat()).size
		}
		reserve.renew(minReservedDownload - 1)
		require.EqualValues(t, size, getSettledSize())
		require.Zero(t, busyCount.Load(), "a small download starts no refill")
		reserve.renew(minReservedDownload)
		require.EqualValues(t, size, getSettledSize(), "a download that nobody waits for takes nothing, and a busy executor adds nothing")
		require.Positive(t, busyCount.Load())

		chunks := []chunk.Content{{Data: make([]byte, reserveStepBytes/4)}}
		for _, expectedSize := range []int64{size, size - reserveStepBytes, size - reserveStepBytes, size - 2*reserveStepBytes} {
			c.FreeReservedPages(chunks)
			require.Equal(t, expectedSize, getSettledSize())
		}
		time.Sleep(reserveIdleTimeout)
		require.Zero(t, getSettledSize())
	})
}
