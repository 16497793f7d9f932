package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestReservedMarkLastsWhileItIsRenewed(t *testing.T) {
	c := statetest.New(t)
	workspaceID, otherID := c.Create("w"), c.Create("other")
	requireMark := func(workspaceID []byte, expected state.ReservedMark) {
		t.Helper()
		mark, err := c.GetView().GetReservedMark(workspaceID)
		require.NoError(t, err)
		require.Equal(t, expected, mark)
	}
	for range 3 {
		c.Accept(statetest.NewCommand(&pb.MarkReserved{WorkspaceId: workspaceID}))
		requireMark(workspaceID, state.ReservedMark{IsSet: true, IsFresh: true})
		c.Advance(20 * time.Second)
		requireMark(workspaceID, state.ReservedMark{IsSet: true})
	}
	requireMark(otherID, state.ReservedMark{})
	c.Advance(20 * time.Second)
	requireMark(workspaceID, state.ReservedMark{})

	old := statetest.NewAtVersion1(t)
	requireCode(t, apierror.InvalidArgument, old.Apply(statetest.NewCommand(&pb.MarkReserved{WorkspaceId: old.Create("w")})))
}
