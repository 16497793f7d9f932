package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestProbeTargetIsInAnotherZoneIfPossible(t *testing.T) {
	newTracker := func(zone string) *trackerState { return &trackerState{member: &pb.Member{Zone: zone}} }
	called, sameZone, otherZone := newTracker("a"), newTracker("a"), newTracker("b")
	require.Same(t, otherZone, selectProbeTarget(called, []*trackerState{sameZone, otherZone}))
	require.Same(t, sameZone, selectProbeTarget(called, []*trackerState{sameZone}))
}
