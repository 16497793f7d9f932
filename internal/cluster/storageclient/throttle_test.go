package storageclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestOnlyARejectionThrottlesTheMountsOfItsNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unlimited = 5000
		throttle := newMountThrottle()
		countConcurrentAttempts := func(namespace string) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; count < unlimited; count++ {
				finish, err := throttle.admitAttempt(ctx, namespace)
				if err != nil {
					break
				}
				defer finish(nil)
			}
			return count
		}
		runAttempt := func(duration time.Duration, result error) {
			finish, err := throttle.admitAttempt(t.Context(), "a")
			require.NoError(t, err)
			time.Sleep(duration)
			finish(apierror.ToConnect(result))
		}
		runAttempt(time.Minute, nil)
		require.Equal(t, unlimited, countConcurrentAttempts("a"))

		for range 2 {
			runAttempt(0, apierror.New(apierror.Busy, "the leader is overloaded"))
			require.Equal(t, minThrottledMounts, countConcurrentAttempts("a"))
			require.Equal(t, unlimited, countConcurrentAttempts("b"))
			time.Sleep(2 * doublingInterval)
			require.Equal(t, 4*minThrottledMounts, countConcurrentAttempts("a"))
		}
		time.Sleep(overloadPeriod)
		require.Equal(t, unlimited, countConcurrentAttempts("a"))
	})
}
