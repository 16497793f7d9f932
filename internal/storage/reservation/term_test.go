package reservation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestEndOfATermGrantsNoWaiter(t *testing.T) {
	for _, endTerm := range []func(*Queue){(*Queue).Clear, func(queue *Queue) { queue.BeginTerm(2) }} {
		runWithQueue(t, func(t *testing.T, queue *Queue) {
			queue.BeginTerm(1)
			var writers []writer
			for range 200 {
				writers = append(writers, startReservation(t, queue, "a", kindRerun, "x"))
			}
			endTerm(queue)
			require.NoError(t, <-writers[0].result)
			for _, waiter := range writers[1:] {
				require.True(t, apierror.HasCode(<-waiter.result, apierror.Busy))
			}
		})
	}
}

func TestEachTermWaitsForRenewals(t *testing.T) {
	runWithQueue(t, func(t *testing.T, queue *Queue) {
		for term := uint64(1); term < 3; term++ {
			start, renewed := time.Now(), queue.BeginTerm(term)
			holder := startWriter(t, queue, "a", "x")
			require.Equal(t, renewed, queue.BeginTerm(term))
			require.True(t, queue.IsHeld(holder.id))
			<-renewed
			require.Equal(t, Timeout, time.Since(start))
		}
	})
}
