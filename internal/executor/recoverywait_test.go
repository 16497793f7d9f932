package executor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartWaitsForRecoveryUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for recoveryTime, expected := range map[time.Duration]time.Duration{9 * time.Second: 9 * time.Second, time.Hour: 10 * time.Second} {
			recovered, start := make(chan struct{}), time.Now()
			timer := time.AfterFunc(recoveryTime, func() { close(recovered) })
			waitForRecovery(t.Context(), recovered)
			timer.Stop()
			require.Equal(t, expected, time.Since(start))
		}
	})
}
