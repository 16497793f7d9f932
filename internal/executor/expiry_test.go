package executor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServingClockCountsOnlyTheTimeWithTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock servingClock
		time.Sleep(time.Hour)
		require.Zero(t, clock.read(true), "the time before the socket opens")
		for range 8 {
			time.Sleep(expiryTick)
			clock.read(true)
		}
		time.Sleep(expiryTick / 2)
		require.Equal(t, 8*expiryTick+expiryTick/2, clock.read(false))
		time.Sleep(time.Hour)
		require.Equal(t, 10*expiryTick, clock.read(true), "a pause of the process")
	})
}
