package reservation

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

var workspace = id.Workspace{1}

const (
	kindMerge   = pb.ReservationKind_RESERVATION_KIND_UNSPECIFIED
	kindRerun   = pb.ReservationKind_RESERVATION_KIND_RERUN
	kindRestore = pb.ReservationKind_RESERVATION_KIND_RESTORE
)

type writer struct {
	id     id.Reservation
	result chan error
	cancel context.CancelFunc
}

func startWriter(t *testing.T, queue *Queue, session string, paths ...string) writer {
	return startReservation(t, queue, session, kindMerge, paths...)
}

func startReservation(t *testing.T, queue *Queue, session string, kind pb.ReservationKind, paths ...string) writer {
	ctx, cancel := context.WithCancel(t.Context())
	started := writer{id.New[id.Reservation](), make(chan error, 1), cancel}
	go func() { started.result <- queue.Reserve(ctx, started.id, session, workspace, paths, nil, kind) }()
	synctest.Wait()
	return started
}

func (w writer) isAnswered() bool {
	synctest.Wait()
	return len(w.result) == 1
}

func runWithQueue(t *testing.T, test func(*testing.T, *Queue)) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue()
		test(t, queue)
		queue.Clear()
		require.Empty(t, queue.locks)
		require.Empty(t, queue.arrivals)
		require.Zero(t, queue.claimCount)
		for _, pace := range queue.paces.Values() {
			require.Empty(t, pace.privateLocks)
		}
	})
}

func TestWritersAreGrantedInOrderAndDelayNoOtherPath(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		first := startWriter(t, queue, "a", "d/x")
		cancelled := startWriter(t, queue, "a", "d/x")
		both := startWriter(t, queue, "a", "d/x", "y")
		later := startWriter(t, queue, "a", "y")
		require.True(t, startWriter(t, queue, "a", "d-z").isAnswered())
		directory := startWriter(t, queue, "a", "d")
		cancelled.cancel()
		require.ErrorIs(t, <-cancelled.result, context.Canceled)

		require.True(t, first.isAnswered())
		require.False(t, both.isAnswered() || later.isAnswered() || directory.isAnswered())
		queue.Release(first.id)
		require.NoError(t, <-both.result)
		require.False(t, later.isAnswered() || directory.isAnswered())
		queue.Release(both.id)
		require.True(t, later.isAnswered() && directory.isAnswered())
	})
}

func TestPausedExecutorCostsOneTimeout(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		for range 10 {
			startWriter(t, queue, "paused", "x")
		}
		start := time.Now()
		require.NoError(t, <-startWriter(t, queue, "live", "x").result)
		require.Equal(t, Timeout, time.Since(start))
	})
}

func TestRenewalEndsAtMaxDuration(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		start := time.Now()
		holder, next := startWriter(t, queue, "a", "x"), startWriter(t, queue, "b", "x")
		for time.Since(start) < MaxDuration {
			require.False(t, next.isAnswered())
			require.NoError(t, queue.Reserve(t.Context(), holder.id, "a", workspace, []string{"x"}, nil, kindMerge))
			time.Sleep(Timeout / 4)
		}
		require.True(t, next.isAnswered())
		queue.Release(next.id)
		require.True(t, apierror.HasCode(queue.Reserve(t.Context(), holder.id, "a", workspace, []string{"x"}, nil, kindMerge), apierror.NotFound))
	})
}

func TestCommitsRespectReservations(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		var willConflict atomic.Bool
		admit := func(reservationID id.Reservation) (func(), error) {
			return queue.AdmitCommit(t.Context(), reservationID, workspace, []string{"x"}, willConflict.Load)
		}
		finish, err := admit(id.Reservation{})
		require.NoError(t, err)
		holder := startWriter(t, queue, "a", "x")
		require.False(t, holder.isAnswered(), "the holder must read the result of a commit in flight")
		finish()
		require.NoError(t, <-holder.result)

		_, err = admit(id.Reservation{})
		require.True(t, apierror.HasCode(err, apierror.Busy))
		willConflict.Store(true)
		_, err = admit(id.Reservation{})
		require.NoError(t, err)

		next := startWriter(t, queue, "b", "x")
		finish, err = admit(holder.id)
		require.NoError(t, err)
		time.Sleep(2 * Timeout)
		require.False(t, next.isAnswered())
		finish()
		require.NoError(t, <-next.result)
	})
}

func TestRenewalAfterTheReleaseReservesNothing(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		released, committed, withdrawn := startWriter(t, queue, "a", "x"), startWriter(t, queue, "a", "y"), startWriter(t, queue, "a", "z")
		queue.Release(released.id)
		finish, err := queue.AdmitCommit(t.Context(), committed.id, workspace, []string{"y"}, nil)
		require.NoError(t, err)
		finish()
		for _, ended := range []writer{released, committed} {
			require.True(t, apierror.HasCode(queue.Reserve(t.Context(), ended.id, "a", workspace, []string{"x", "y"}, nil, kindMerge), apierror.NotFound))
		}
		require.True(t, startWriter(t, queue, "b", "x", "y").isAnswered())
		queue.Withdraw(withdrawn.id)
		require.NoError(t, queue.Reserve(t.Context(), withdrawn.id, "a", workspace, []string{"z"}, nil, kindMerge))
	})
}
