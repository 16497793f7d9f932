package keyedsemaphore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBacklogOfOneKeyDelaysAnotherByItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, admitted := NewShared(1, 1), make(chan string)
		for _, key := range []string{"a", "a", "a", "a", "b"} {
			go func() {
				release, err := shared.Acquire(t.Context(), key, 1)
				assert.NoError(t, err)
				admitted <- key
				release()
			}()
			synctest.Wait()
		}
		require.Equal(t, "abaaa", <-admitted+<-admitted+<-admitted+<-admitted+<-admitted)
		synctest.Wait()
		require.Zero(t, shared.CountKeys())
	})
}

func TestFailedAcquisitionHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewShared(4, 2)
		release, isAcquired := shared.TryAcquire("a", 100)
		require.True(t, isAcquired)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, key := range []string{"b", "a", ""} {
			_, isAcquired = shared.TryAcquire(key, 1)
			_, err := shared.Acquire(ctx, key, 1)
			require.True(t, !isAcquired && err != nil, key)
		}
		release()
		require.Zero(t, shared.CountKeys())
		_, isAcquired = shared.TryAcquire("", 4)
		require.True(t, isAcquired)
	})
}
