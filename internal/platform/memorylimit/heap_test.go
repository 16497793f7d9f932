package memorylimit

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

// percentBytes is one percent of the memory of a test's Heap.
const percentBytes = 10 << 20

// newTestHeap returns a Heap whose collections measure livePercent.
func newTestHeap() (_ *Heap, livePercent *atomic.Int64) {
	var measuredBytes atomic.Int64
	livePercent = new(atomic.Int64)
	measure := func() (liveBytes, allocatedBytes int64) {
		return measuredBytes.Load(), livePercent.Load() * percentBytes
	}
	return newHeap(100*percentBytes, measure, func() { measuredBytes.Store(livePercent.Load() * percentBytes) }), livePercent
}

func TestReservationsWaitForTheHeapAndForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heap, livePercent := newTestHeap()
		_, err := heap.Reserve(t.Context(), NewWork, 71*percentBytes, "work")
		require.True(t, apierror.HasCode(err, apierror.LimitExceeded), err)
		release, err := heap.Reserve(t.Context(), Committing, 70*percentBytes, "work")
		require.NoError(t, err)
		_, err = heap.TryReserve(NewWork, maxUnreservedBytes, "small work")
		require.NoError(t, err)
		_, err = heap.Reserve(t.Context(), NewWork, percentBytes, "work")
		require.True(t, apierror.HasCode(err, apierror.Busy), err)
		release()

		heap.Announce(70 * percentBytes)
		_, err = heap.TryReserve(NewWork, percentBytes, "work")
		require.ErrorIs(t, err, ErrExhausted)
		time.Sleep(2 * announcementPeriod)

		livePercent.Store(72)
		require.ErrorIs(t, heap.Check(NewWork, percentBytes, "work"), ErrExhausted)
		require.NoError(t, heap.Check(Capturing, 0, "work"))
		time.AfterFunc(maxWait/2, func() { livePercent.Store(10) }) // Only a collection shows it.
		release, err = heap.Reserve(t.Context(), NewWork, 60*percentBytes, "work")
		require.NoError(t, err)
		release()
		require.Zero(t, heap.reservedBytes)
	})
}

func TestWorkThatOutgrowsItsEstimateIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heap, livePercent := newTestHeap()
		ctx, finish, err := heap.BeginNewWork(t.Context(), percentBytes, "work")
		require.NoError(t, err)
		livePercent.Store(76)
		heap.collect()
		<-ctx.Done()
		require.ErrorIs(t, finish(ctx.Err()), ErrExhausted)
		require.Zero(t, heap.reservedBytes)
	})
}

func TestRetriesTakeTurnsAndEndWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heap, _ := newTestHeap()
		var callers sync.WaitGroup
		var runningCount atomic.Int32
		for range 100 { // Together they take longer than maxWait.
			callers.Go(func() {
				errs := []error{ErrExhausted, nil}
				assert.NoError(t, heap.RetryInTurn(t.Context(), func() (err error) {
					if err, errs = errs[0], errs[1:]; err == nil {
						assert.EqualValues(t, 1, runningCount.Add(1))
						time.Sleep(time.Second)
						runningCount.Add(-1)
					}
					return err
				}))
			})
		}
		require.ErrorIs(t, heap.RetryInTurn(t.Context(), func() error { return ErrExhausted }), ErrExhausted)
		callers.Wait()
		require.ErrorIs(t, heap.RetryInTurn(t.Context(), func() error { return errors.ErrUnsupported }), errors.ErrUnsupported)
	})
}

func TestLiveBytesIncludeWhatIsReachable(t *testing.T) {
	retained := make([]byte, 64<<20)
	runtime.GC()
	liveBytes, allocatedBytes := measureHeap()
	require.Greater(t, min(liveBytes, allocatedBytes), int64(len(retained)))
	runtime.KeepAlive(retained)
}
