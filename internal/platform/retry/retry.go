// Package retry has the one loop that repeats a failed operation after a delay.
package retry

import (
	"cmp"
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Policy is an exponential backoff, in which each delay varies by half.
type Policy struct {
	InitialDelay, MaxDelay time.Duration
	// Multiplier is 2 unless it is set.
	Multiplier float64
	// No attempt starts later than Timeout after the first, or after MaxAttemptCount others. 0 is no bound.
	Timeout         time.Duration
	MaxAttemptCount int
}

// NewConstantPolicy returns a policy whose delay does not grow.
func NewConstantPolicy(delay, timeout time.Duration) Policy {
	return Policy{InitialDelay: delay, MaxDelay: delay, Timeout: timeout}
}

// A DelayFunc returns the delay after the next failure of one operation, or false if that failure is final.
type DelayFunc func() (delay time.Duration, isRetried bool)

// NewDelayFunc starts the policy's timeout.
func (p Policy) NewDelayFunc() DelayFunc {
	delays := backoff.ExponentialBackOff{InitialInterval: p.InitialDelay, MaxInterval: p.MaxDelay, Multiplier: cmp.Or(p.Multiplier, 2), RandomizationFactor: 0.5}
	start, attemptCount := time.Now(), 0
	return func() (time.Duration, bool) {
		attemptCount++
		delay := delays.NextBackOff()
		return delay, attemptCount != p.MaxAttemptCount && (p.Timeout == 0 || time.Since(start)+delay <= p.Timeout)
	}
}

// RunAttempts is the function of that name with the policy's delays.
func (p Policy) RunAttempts(ctx context.Context, attempt func() error) error {
	return RunAttempts(ctx, p.NewDelayFunc(), attempt)
}

// RunAttempts calls attempt until it succeeds or its failure is final, and returns its last error. If ctx ends first, it returns the cause.
func RunAttempts(ctx context.Context, getDelay DelayFunc, attempt func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, attempt() },
		backoff.WithBackOff(delayAdapter{getDelay}), backoff.WithMaxElapsedTime(0))
	return err
}

// MarkPermanent makes err, which may be nil, the result of RunAttempts.
func MarkPermanent(err error) error { return backoff.Permanent(err) }

// delayAdapter implements backoff.BackOff.
type delayAdapter struct{ getDelay DelayFunc }

func (a delayAdapter) NextBackOff() time.Duration {
	if delay, isRetried := a.getDelay(); isRetried {
		return delay
	}
	return backoff.Stop
}

func (delayAdapter) Reset() {}
