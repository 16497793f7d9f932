package cellclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestRerouteTimeoutStartsAtTheFirstRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusalTime time.Time
		err := retryWrongCell(t.Context(), func() error {
			if refusalTime.IsZero() {
				time.Sleep(2 * rerouteTimeout)
				refusalTime = time.Now()
			}
			return apierror.NewWrongCell("cell 1 does not store the namespace")
		})
		require.True(t, apierror.IsWrongCell(err))
		require.InDelta(t, rerouteTimeout, time.Since(refusalTime), float64(rerouteDelay))
	})
}
