package hedge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/health"
	"github.com/quillfern/snapws/proto/pb"
)

type healthOwner struct{ tracker *health.Tracker }

func (o healthOwner) GetHealth() *health.Tracker { return o.tracker }

// newRequest returns a request that only the last of three members answers.
func newRequest(attemptCounts []int) Request {
	return Request{
		Candidates: []*pb.Member{{Id: 1}, {Id: 2}, {Id: 3}}, RequiredCount: 1,
		GetDelay: func(time.Duration) time.Duration { return time.Millisecond },
		Attempt: func(ctx context.Context, index int) error {
			if attemptCounts[index]++; index < 2 {
				<-ctx.Done()
			}
			return ctx.Err()
		},
	}
}

func TestReportedNodesAreTriedLastByEveryService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := healthOwner{health.NewTracker(nil)}
		tracker, attemptCounts := health.NewTracker(owner), make([]int, 3)
		owner.tracker.RecordReport([]uint64{1, 2})
		_, err := RunRequest(t.Context(), tracker, newRequest(attemptCounts))
		require.NoError(t, err)
		require.Equal(t, []int{0, 0, 1}, attemptCounts)

		time.Sleep(time.Minute)
		for range 2 {
			_, err = RunRequest(t.Context(), tracker, newRequest(attemptCounts))
			require.NoError(t, err)
		}
		require.Equal(t, []int{1, 1, 3}, attemptCounts, "the report expires, and then a lost hedge makes a suspect")
		require.False(t, owner.tracker.IsSuspect(&pb.Member{Id: 1}), "a lost hedge concerns one service")
	})
}

func TestFinalTimeoutEndsARequestThatNoNodeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request := newRequest(make([]int, 3))
		request.Candidates, request.FinalTimeout = request.Candidates[:2], time.Second
		_, err := RunRequest(t.Context(), health.NewTracker(nil), request)
		require.ErrorContains(t, err, "no storage node answered")
	})
}

func TestNodeThatRefusesAfterTheLastHedgeIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCounts := make([]int, 2)
		request := newRequest(attemptCounts)
		request.Candidates, request.Attempt = request.Candidates[:2], func(ctx context.Context, index int) error {
			if attemptCounts[index]++; index == 0 {
				<-ctx.Done()
			} else if attemptCounts[index] == 1 {
				time.Sleep(time.Second)
				return apierror.New(apierror.Busy, "too many uploads")
			}
			return ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := RunRequest(ctx, health.NewTracker(nil), request)
		require.NoError(t, err)
		require.Equal(t, []int{1, 2}, attemptCounts)
	})
}

func TestBusyNodeDoesNotHideAnOutage(t *testing.T) {
	for expected, codes := range map[apierror.Code][]apierror.Code{
		apierror.Unavailable: {apierror.Busy, apierror.Unavailable, apierror.Unavailable},
		apierror.Busy:        {apierror.Busy, apierror.Busy, apierror.Unavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			request := newRequest(nil)
			request.RequiredCount, request.IsPartialUseful = 2, true
			request.Attempt = func(_ context.Context, index int) error { return apierror.New(codes[index], "node %d", index) }
			_, err := RunRequest(t.Context(), health.NewTracker(nil), request)
			require.Equal(t, expected, apierror.From(err).Code, err)
		})
	}
}
