package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	// cleanupTimeout bounds each call that cleans up after the caller's context was canceled.
	cleanupTimeout = 5 * time.Second
	// deadlineGracePeriod bounds all clean-up calls together after the caller's deadline. The executor completes a call whose caller has left.
	deadlineGracePeriod = time.Second
	// stallTimeout is how long a probe stays unanswered before the executor counts as stalled.
	stallTimeout = 2 * time.Second
	// probeInterval separates probes. It is also the time in which a clean-up call is sent to a stalled executor, or after deadlineGracePeriod.
	probeInterval = 200 * time.Millisecond
)

// A stallDetector tells an executor that needs time for a clean-up from one that does not answer at all.
type stallDetector struct {
	// probeStart is that of the unanswered probe, or nil.
	probeStart atomic.Pointer[time.Time]
	// gracePeriod is shared by the clean-up calls of one operation.
	gracePeriod *gracePeriod
}

// A gracePeriod lasts for deadlineGracePeriod from the first call of hasExpired after a deadline.
type gracePeriod struct {
	// deadline is zero if there is none.
	deadline time.Time
	getStart func() time.Time
}

func newGracePeriod(ctx context.Context) *gracePeriod {
	deadline, _ := ctx.Deadline()
	return &gracePeriod{deadline: deadline, getStart: sync.OnceValue(time.Now)}
}

func (p *gracePeriod) hasExpired() bool {
	return !p.deadline.IsZero() && time.Until(p.deadline) <= 0 && time.Since(p.getStart()) >= deadlineGracePeriod
}

type stallDetectorKey struct{}

// withStallDetector probes the executor from stallTimeout before the deadline of ctx, or from its cancellation, until stop is called.
// withGracePeriod then does not wait for a stalled executor.
func (c *Client) withStallDetector(ctx context.Context) (_ context.Context, stop func()) {
	if ctx.Done() == nil || ctx.Value(stallDetectorKey{}) != nil {
		return ctx, func() {}
	}
	detector := &stallDetector{gracePeriod: newGracePeriod(ctx)}
	probeContext, stop := context.WithCancel(context.Background())
	go func() {
		var isDue <-chan time.Time
		if deadline, ok := ctx.Deadline(); ok {
			isDue = time.After(max(time.Until(deadline)-stallTimeout, probeInterval))
		}
		select {
		case <-isDue:
		case <-ctx.Done():
		case <-probeContext.Done():
		}
		for probeContext.Err() == nil {
			detector.probeStart.Store(new(time.Now()))
			_, _ = c.service.GetProgress(probeContext, &pb.GetProgressRequest{}) // An error is an answer too.
			detector.probeStart.Store(nil)
			time.Sleep(probeInterval)
		}
	}()
	return context.WithValue(ctx, stallDetectorKey{}, detector), stop
}

// isStalled is false for a nil detector.
func (d *stallDetector) isStalled() bool {
	if d == nil {
		return false
	}
	start := d.probeStart.Load()
	return start != nil && time.Since(*start) > stallTimeout
}

// withGracePeriod returns a context that ends cleanupTimeout after ctx does, or after now if that is later.
// It ends sooner, but not before probeInterval, if the executor is stalled or the grace period after a deadline has expired.
func withGracePeriod(ctx context.Context) (context.Context, context.CancelFunc) {
	detector, _ := ctx.Value(stallDetectorKey{}).(*stallDetector)
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		// The deadline of ctx can be that of one call, and precede the operation's.
		callPeriod := newGracePeriod(ctx)
		hasExpired := func() bool { return detector != nil && detector.gracePeriod.hasExpired() || callPeriod.hasExpired() }
		hasExpired() // It starts the periods.
		for start := time.Now(); time.Since(start) < cleanupTimeout && extended.Err() == nil; {
			if time.Sleep(probeInterval); detector.isStalled() || hasExpired() {
				return
			}
		}
	})
	return extended, func() { stop(); cancel() }
}

// withCleanupTimeout is withGracePeriod for a call that cleanupTimeout bounds also while ctx has not ended.
func withCleanupTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, endGracePeriod := withGracePeriod(ctx)
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	return ctx, func() { cancel(); endGracePeriod() }
}
