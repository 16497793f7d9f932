package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	// cleanupTimeout bounds each call that cleans up after the caller's context has ended.
	cleanupTimeout = 5 * time.Second
	// stallTimeout is how long a probe stays unanswered before the executor counts as stalled.
	stallTimeout = 2 * time.Second
	// probeInterval separates probes. It is also the time in which a clean-up call is sent to a stalled executor, which executes it later.
	probeInterval = 200 * time.Millisecond
)

// A stallDetector tells an executor that needs time for a clean-up from one that does not answer at all.
type stallDetector struct {
	// probeStart is that of the unanswered probe, or nil.
	probeStart atomic.Pointer[time.Time]
}

type stallDetectorKey struct{}

// withStallDetector probes the executor from stallTimeout before the deadline of ctx, or from its cancellation, until stop is called.
// withGracePeriod then does not wait for a stalled executor.
func (c *Client) withStallDetector(ctx context.Context) (_ context.Context, stop func()) {
	if ctx.Done() == nil || ctx.Value(stallDetectorKey{}) != nil {
		return ctx, func() {}
	}
	detector := &stallDetector{}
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

// withGracePeriod returns a context that ends cleanupTimeout after ctx does, or after now if that is later. It ends sooner if the executor is stalled.
func withGracePeriod(ctx context.Context) (context.Context, context.CancelFunc) {
	detector, _ := ctx.Value(stallDetectorKey{}).(*stallDetector)
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		for start := time.Now(); time.Since(start) < cleanupTimeout && extended.Err() == nil; {
			if time.Sleep(probeInterval); detector.isStalled() {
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
