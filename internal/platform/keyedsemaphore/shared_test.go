package keyedsemaphore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOverdraftDoesNotWaitAndDelaysLaterCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewShared(2, 2)
		releaseFirst := budget.Overdraw("first", 2)
		budget.Overdraw("abandoned", 2)()
		releaseSecond := budget.Overdraw("second", 2)
		releaseFirst()
		synctest.Wait()
		_, isAcquired := budget.TryAcquire("third", 1)
		require.False(t, isAcquired)
		releaseSecond()
		require.Zero(t, budget.CountKeys())
		_, isAcquired = budget.TryAcquire("third", 2)
		require.True(t, isAcquired)
	})
}
