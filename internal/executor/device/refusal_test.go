package device

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A signal restarts a page fault, which therefore ends only if a repeat fails before the next signal.
func TestRepeatOfARefusedReadDoesNotWaitForTheExecutor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, v := &server{readTimeout: time.Hour}, &segment{size: 1 << 20, presence: make(Presence, 32)}
		results := make(chan error, 1)
		startRead := func() {
			s.mutex.Lock()
			w := s.addWaiter(v, 4096, 4096)
			s.mutex.Unlock()
			go func() { results <- s.waitForRange(v, w) }()
			synctest.Wait()
		}
		for range 2 {
			startRead()
			require.Empty(t, results, "the read must ask the executor")
			s.mutex.Lock()
			s.refuseRange(v, 4096, 4096)
			s.mutex.Unlock()
			require.ErrorIs(t, <-results, errNoSource)
			start := time.Now()
			require.Error(t, s.waitForRange(v, s.addWaiter(v, 4096, 4096)))
			require.Zero(t, time.Since(start))
			require.False(t, v.hasTimedOut, "other ranges must still wait")
			time.Sleep(2 * refusalPeriod)
		}
	})
}
