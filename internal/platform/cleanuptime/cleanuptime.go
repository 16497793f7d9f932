// Package cleanuptime reserves the end of a command's timeout for the clean-up that follows its deadline.
package cleanuptime

import (
	"context"
	"time"
)

const (
	// reserveDivisor makes the reserve a tenth of the timeout.
	reserveDivisor = 10
	// minWait lets a request leave its buffer although the timeout has ended.
	minWait = 5 * time.Millisecond
)

type endKey struct{}

// WithTimeout returns a context whose deadline precedes the end of timeout by a tenth of it, and by at most maxReserve.
func WithTimeout(ctx context.Context, timeout, maxReserve time.Duration) (context.Context, context.CancelFunc) {
	end := time.Now().Add(timeout)
	return context.WithDeadline(context.WithValue(ctx, endKey{}, end), end.Add(-min(timeout/reserveDivisor, maxReserve)))
}

// LimitWait returns how long a step of the clean-up may wait: maxWait, or half of what remains of the timeout of ctx, so that later steps have time too.
func LimitWait(ctx context.Context, maxWait time.Duration) time.Duration {
	end, hasEnd := ctx.Value(endKey{}).(time.Time)
	if !hasEnd {
		return maxWait
	}
	return min(maxWait, max(time.Until(end)/2, minWait))
}
