package storageclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogCongestionOutlastsAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var congestion logCongestion
		congestion.record(false)
		require.False(t, congestion.isActive())
		congestion.record(true)
		time.Sleep(time.Minute)
		for range 2 {
			congestion.record(false)
			require.True(t, congestion.isActive())
			time.Sleep(congestionGracePeriod / 2)
		}
		require.False(t, congestion.isActive())
	})
}
