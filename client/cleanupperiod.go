package client

import (
	"context"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/platform/cleanuptime"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// cleanupTimeout bounds each clean-up call after a cancellation, and all of them together after a deadline.
	// It exceeds the time for which the executor locks a mount whose commit awaits an acknowledgement.
	cleanupTimeout = 5 * time.Second
	// stallTimeout is how long a probe stays unanswered before the executor counts as stalled.
	stallTimeout = 2 * time.Second
	// deadlineStallTimeout replaces stallTimeout after the caller's deadline. The executor completes a clean-up call whose caller has left.
	deadlineStallTimeout = time.Second
	// probeInterval separates probes. It is also the time in which a clean-up call is sent to a stalled executor, or after the grace period.
	probeInterval = 200 * time.Millisecond
)

// A stallDetector tells an executor that needs time for a clean-up from one that does not answer at all.
type stallDetector struct {
	// probeStart is that of the unanswered probe, or nil.
	probeStart atomic.Pointer[time.Time]
	// gracePeriod is shared by the clean-up calls of one operation.
	gracePeriod *gracePeriod
}

// A gracePeriod lasts for cleanupTimeout from the first call of hasExpired after a deadline.
type gracePeriod struct {
	// deadline is zero if there is none.
	deadline time.Time
	getStart func() time.Time
}

func (p *gracePeriod) hasDeadlinePassed() bool {
	return !p.deadline.IsZero() && time.Until(p.deadline) <= 0
}

func (p *gracePeriod) hasExpired() bool {
	return p.hasDeadlinePassed() && time.Since(p.getStart()) >= cleanupTimeout
}

type stallDetectorKey struct{}

// withStallDetector probes the executor from stallTimeout before the deadline of ctx, or from its cancellation, until stop is called.
// withGracePeriod then does not wait for a stalled executor.
func (c *Client) withStallDetector(ctx context.Context) (_ context.Context, stop func()) {
	// The deadline of ctx can be that of one call, and precede the operation's.
	deadline, hasDeadline := ctx.Deadline()
	outer, hasOuter := ctx.Value(stallDetectorKey{}).(*stallDetector)
	if ctx.Done() == nil || hasOuter && (!hasDeadline || deadline.Equal(outer.gracePeriod.deadline)) {
		return ctx, func() {}
	}
	detector := &stallDetector{gracePeriod: &gracePeriod{deadline: deadline, getStart: sync.OnceValue(time.Now)}}
	probeContext, stop := context.WithCancel(context.Background())
	go func() {
		var isDue <-chan time.Time
		if hasDeadline {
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

// shouldAbandonCleanup reports whether the executor is stalled or the grace period has expired. It is false for a nil detector.
func (d *stallDetector) shouldAbandonCleanup() bool {
	if d == nil {
		return false
	}
	start, timeout := d.probeStart.Load(), stallTimeout
	if d.gracePeriod.hasDeadlinePassed() {
		timeout = deadlineStallTimeout
	}
	return d.gracePeriod.hasExpired() || start != nil && time.Since(*start) >= timeout
}

// withGracePeriod returns a context that ends cleanupTimeout after ctx does, or after now if that is later.
// It ends sooner, but not before probeInterval, if the executor is stalled or the grace period after a deadline has expired.
// It also ends in time for the command line's --timeout, once its request has been sent.
func withGracePeriod(ctx context.Context) (context.Context, context.CancelFunc) {
	detector, _ := ctx.Value(stallDetectorKey{}).(*stallDetector)
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	isSent := make(chan struct{})
	markSent := sync.OnceFunc(func() { close(isSent) })
	extended = httptrace.WithClientTrace(extended, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { markSent() }})
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		detector.shouldAbandonCleanup() // It starts the grace period.
		for start := time.Now(); time.Since(start) < cleanupTimeout && extended.Err() == nil; {
			if time.Sleep(probeInterval); detector.shouldAbandonCleanup() {
				return
			}
		}
	})
	stopLimit := context.AfterFunc(ctx, func() {
		select {
		case <-isSent:
			time.AfterFunc(cleanuptime.LimitWait(ctx, cleanupTimeout), cancel)
		case <-extended.Done():
		}
	})
	return extended, func() { stop(); stopLimit(); cancel() }
}

// withCleanupTimeout is withGracePeriod for a call that cleanupTimeout bounds also while ctx has not ended.
func withCleanupTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, endGracePeriod := withGracePeriod(ctx)
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	return ctx, func() { cancel(); endGracePeriod() }
}
