package storageclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestMountsAreThrottledOnlyAfterASlowAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := mountThrottle{slots: semaphore.NewWeighted(maxThrottledMounts)}
		countConcurrentAttempts := func() (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; count < 100; count++ {
				finish, err := throttle.admitAttempt(ctx)
				if err != nil {
					break
				}
				defer finish(nil)
			}
			return count
		}
		require.Equal(t, 100, countConcurrentAttempts())
		finish, err := throttle.admitAttempt(t.Context())
		require.NoError(t, err)
		time.Sleep(overloadLatency)
		finish(nil)
		require.Equal(t, maxThrottledMounts, countConcurrentAttempts())
		time.Sleep(overloadPeriod)
		require.Equal(t, 100, countConcurrentAttempts())
	})
}
