package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledScanDelaysTheNextWithinABound(t *testing.T) {
	require.Equal(t, 50*time.Millisecond, getScanInterval(time.Millisecond, false))
	require.Equal(t, maxUnchangedInterval, getScanInterval(3*time.Second, false))
	require.Equal(t, 6*time.Second, getScanInterval(3*time.Second, true))
}
