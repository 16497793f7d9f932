package peer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeTargetIsInAnotherZoneIfPossible(t *testing.T) {
	called, sameZone, otherZone := &trackerState{zone: "a"}, &trackerState{zone: "a"}, &trackerState{zone: "b"}
	require.Same(t, otherZone, selectProbeTarget(called, []*trackerState{sameZone, otherZone}))
	require.Same(t, sameZone, selectProbeTarget(called, []*trackerState{sameZone}))
}
