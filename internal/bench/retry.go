package bench

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/quillfern/snapws/client"
)

// retryCall repeats call after retryable errors, for up to timeout. It adds each of them to errorCount, unless that is nil.
func retryCall[T any](ctx context.Context, timeout time.Duration, errorCount *int, call func() (T, error)) (T, error) {
	policy := backoff.NewExponentialBackOff()
	policy.InitialInterval, policy.MaxInterval = 20*time.Millisecond, time.Second
	return backoff.Retry(ctx, func() (T, error) {
		result, err := call()
		if err == nil || !client.GetCode(err).IsRetryable() {
			return result, backoff.Permanent(err)
		}
		if errorCount != nil {
			*errorCount++
		}
		return result, err
	}, backoff.WithBackOff(policy), backoff.WithMaxElapsedTime(timeout))
}
