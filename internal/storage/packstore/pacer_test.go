package packstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The model is a link with an unbounded queue, which the pacer's whole rate enters.
func TestPacerUsesALinkWithoutFillingItsQueue(t *testing.T) {
	for _, linkRate := range []float64{5e6, 25e6, 80e6, 1e9} {
		pacer := newBackgroundPacer(DefaultReencodeRate)
		queuedBytes, sentBytes, roundCount := 0.0, 0.0, 1000.0
		for range int(roundCount) {
			require.NoError(t, pacer.waitForBytes(t.Context(), 1))
			offeredRate := float64(pacer.limiter.Limit())
			queuedBytes, sentBytes = max(0, queuedBytes+(offeredRate-linkRate)*probeInterval.Seconds()), sentBytes+offeredRate*probeInterval.Seconds()
			queueDelay := time.Duration(queuedBytes / linkRate * float64(time.Second))
			require.Less(t, queueDelay, 150*time.Millisecond)
			pacer.adjustRate(queueDelay)
		}
		meanRate := sentBytes / roundCount / probeInterval.Seconds()
		require.Greater(t, meanRate, 0.6*min(linkRate, DefaultReencodeRate))
		require.LessOrEqual(t, meanRate, float64(DefaultReencodeRate))
	}
}

func TestIdlePacerKeepsItsRate(t *testing.T) {
	pacer := newBackgroundPacer(DefaultReencodeRate)
	initialRate := pacer.limiter.Limit()
	pacer.adjustRate(0)
	require.Equal(t, initialRate, pacer.limiter.Limit())
}
