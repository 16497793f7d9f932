package bulkwork

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksLeaveOneProcessorIdleOnlyWhileForegroundRequestsCompete(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		// countConcurrentTasks cancels the tasks that wait for a slot.
		countConcurrentTasks := func(taskCount int) int {
			ctx, cancel := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer cancel()
			var runningCount atomic.Int32
			for range taskCount {
				go limiter.RunTask(ctx, func() error { runningCount.Add(1); <-ctx.Done(); return nil }) //nolint:errcheck // Only the count matters.
			}
			synctest.Wait()
			return int(runningCount.Load())
		}
		end := limiter.BeginForeground()
		countConcurrentTasks(minTaskCount - 1)
		end()
		require.Equal(t, 10, countConcurrentTasks(10))
		require.Equal(t, 2, runtime.GOMAXPROCS(0))

		for range 2 {
			end = limiter.BeginForeground()
			require.Equal(t, 10, countConcurrentTasks(10))
			end()
			end = limiter.BeginForeground()
			time.Sleep(10 * limitPeriod)
			require.Equal(t, 2, countConcurrentTasks(10))
			end()
			require.Equal(t, 3, runtime.GOMAXPROCS(0))

			time.Sleep(3 * limitPeriod)
			require.Equal(t, 10, countConcurrentTasks(10))
			require.Equal(t, 2, runtime.GOMAXPROCS(0))
		}
	})
}
