package executor

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestFreeMountQueueHoldsNoSlotDuringPinning(t *testing.T) {
	queue := newMountQueue(1)
	for range 3 {
		_, err := queue.admit(t.Context())
		require.NoError(t, err)
	}
	require.NoError(t, queue.acquire(t.Context()))
}

func TestExpiredTimeoutDoesNotBlameTheMountQueue(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	queue := newMountQueue(1)
	_, err := queue.admit(ctx)
	for _, err := range []error{err, queue.acquire(ctx)} {
		require.True(t, apierror.HasCode(err, apierror.Unavailable), err)
		require.ErrorContains(t, err, "deadline exceeded")
	}
}

func TestFullMountQueueAdmitsOneMountForEachFreedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newMountQueue(1)
		require.NoError(t, queue.acquire(t.Context()))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		admitted := make(chan func(), 10)
		for range cap(admitted) {
			go func() {
				if finishPinning, err := queue.admit(ctx); err == nil {
					admitted <- finishPinning
				} else {
					assert.True(t, apierror.HasCode(err, apierror.Busy), err)
				}
			}()
		}
		synctest.Wait()
		require.Empty(t, admitted)

		queue.release()
		synctest.Wait()
		require.Len(t, admitted, 1)

		// The pinned mount waits behind one unpinned mount, and not behind all nine.
		pinned := make(chan error, 1)
		go func() { pinned <- queue.acquire(ctx) }()
		synctest.Wait()
		for range 2 {
			(<-admitted)()
			synctest.Wait()
		}
		require.Len(t, pinned, 1)
		require.NoError(t, <-pinned)
		require.Empty(t, admitted)

		cancel()
		synctest.Wait()
		queue.release()
		require.NoError(t, queue.acquire(t.Context()), "a canceled mount holds no slot")
	})
}
