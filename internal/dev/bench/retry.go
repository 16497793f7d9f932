package bench

import (
	"context"
	"errors"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/platform/retry"
)

// retryCall repeats call after retryable errors and unknown outcomes, for up to timeout. It adds each of them to errorCount, unless that is nil.
func retryCall[T any](ctx context.Context, timeout time.Duration, errorCount *int, call func() (T, error)) (result T, _ error) {
	policy := retry.Policy{InitialDelay: 20 * time.Millisecond, MaxDelay: time.Second, Multiplier: 1.5, Timeout: timeout}
	err := policy.RunAttempts(ctx, func() (err error) {
		if result, err = call(); err == nil || !client.GetCode(err).IsRetryable() && !errors.Is(err, client.ErrOutcomeUnknown) {
			return retry.MarkPermanent(err)
		}
		if errorCount != nil {
			*errorCount++
		}
		return err
	})
	return result, err
}
