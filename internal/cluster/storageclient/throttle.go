package storageclient

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
)

const (
	// An attempt that is refused as busy or lasts overloadLatency shows an overload, for overloadPeriod.
	overloadLatency = time.Second
	overloadPeriod  = 5 * time.Second
	// maxThrottledMounts is small enough for the leader's queue to hold those of 2,000 executors.
	maxThrottledMounts = 2
)

// mountThrottle keeps the backlog of an overloaded leader in the executors. There it costs
// nothing, while each refusal or timeout takes processor time from the leader.
type mountThrottle struct {
	slots       *semaphore.Weighted
	overloadEnd atomic.Pointer[time.Time]
}

// admitAttempt returns the function to call with the attempt's error.
func (t *mountThrottle) admitAttempt(ctx context.Context) (finish func(error), err error) {
	var weight int64
	if end := t.overloadEnd.Load(); end != nil && time.Now().Before(*end) {
		weight = 1
		if err := t.slots.Acquire(ctx, weight); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	return func(err error) {
		if answer, ok := apierror.FromConnect(err); ok && answer.Code == apierror.Busy || time.Since(start) >= overloadLatency {
			t.overloadEnd.Store(new(time.Now().Add(overloadPeriod)))
		}
		t.slots.Release(weight)
	}, nil
}
