package mount

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newReservedLock(t *testing.T) *Lock {
	lock := NewLock()
	require.True(t, lock.TryAcquire())
	lock.Reserve("ticket")
	lock.Release()
	return lock
}

func TestReservationAdmitsItsTicketFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock, start, other := newReservedLock(t), time.Now(), make(chan error, 1)
		go func() { other <- lock.Acquire(t.Context(), "other") }()
		synctest.Wait()
		require.False(t, lock.TryAcquire())
		require.NoError(t, lock.Acquire(t.Context(), "ticket"))
		synctest.Wait()
		require.Empty(t, other)
		lock.Release()
		require.NoError(t, <-other)
		require.Zero(t, time.Since(start))
	})
}

func TestReservationEndsAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock, start := newReservedLock(t), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), ReservationTimeout/2)
		defer cancel()
		require.ErrorIs(t, lock.Acquire(ctx, ""), context.DeadlineExceeded)
		require.NoError(t, lock.Acquire(t.Context(), ""))
		require.Equal(t, ReservationTimeout, time.Since(start))
	})
}
