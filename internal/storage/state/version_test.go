package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestFormatVersionRisesOnlyIfEveryMemberWasPolled(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	raise := func(version uint32, polledIDs ...uint64) *pb.Result {
		return c.Apply(statetest.NewCommand(&pb.RaiseFormatVersion{Version: version, PolledMemberIds: polledIDs}))
	}
	result := raise(format.StateVersion2, 1, 2)
	require.EqualValues(t, apierror.Conflict, result.GetError().GetCode())
	require.Equal(t, format.StateVersion1, result.GetFormatVersion())

	require.Equal(t, format.StateVersion2, raise(format.StateVersion2, 1, 2, 3).GetFormatVersion())
	c.Restart()
	require.Equal(t, format.StateVersion2, raise(format.StateVersion1, 1, 2, 3).GetFormatVersion(), "the version never falls")
	require.Equal(t, format.StateVersion3, raise(format.StateVersion3, 1, 2, 3).GetFormatVersion())
}
