package diskmonitor

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConditionsFollowAHangingProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		start, response, probeCount := time.Now(), make(chan struct{}), 0
		go monitor.Run(t.Context(), func() {
			if probeCount++; probeCount == 2 {
				<-response
			}
		})
		require.NoError(t, monitor.Stalled.WaitFor(t.Context(), true))
		require.Equal(t, probeInterval+StallTimeout, time.Since(start))
		require.NoError(t, monitor.Hung.WaitFor(t.Context(), true))
		require.Equal(t, probeInterval+HangTimeout, time.Since(start))
		close(response)
		require.NoError(t, monitor.Stalled.WaitFor(t.Context(), false))
		require.NoError(t, monitor.Hung.WaitFor(t.Context(), false))
		require.Equal(t, probeInterval+HangTimeout, time.Since(start))
	})
}

func TestProbeWritesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "probe")
	WriteProbe(path)
	require.FileExists(t, path)
}
