package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestIdleStageDoesNotMakeOutputsStale(t *testing.T) {
	c := statetest.New(t)
	workspaceID := c.Create("w", "a=1")
	large := c.Open("w", 0).NewCommit(nil)
	commit := large.GetCommit()
	commit.Payload = &pb.Payload{StageId: statetest.NewID(), BatchCount: 3}
	for index, text := range []string{"b=1", "c=1", "d=1"} {
		c.Accept(statetest.NewCommand(&pb.StageDelta{
			StageId: commit.Payload.StageId, BatchIndex: uint32(index), MountId: commit.MountId, WorkspaceId: workspaceID, Delta: statetest.NewDelta(text),
		}))
	}
	require.True(t, c.Step(large).InProgress)
	isOutputOmitted := func() bool {
		delta := statetest.NewDelta("output=1")
		delta.Changes[0].Role = pb.ChangeRole_CHANGE_ROLE_REGENERABLE
		return c.Accept(c.Open("w", 0).NewCommit(delta)).GetOmissions().GetOmitsRegenerable()
	}
	require.True(t, isOutputOmitted(), "the stage is making progress")

	c.Advance(state.QueuedCommitIdleTimeout)
	c.Commit("w", statetest.NewDelta("a=2"))
	require.True(t, c.Step(large).InProgress, "a commit without outputs leaves the stage")

	c.Advance(state.QueuedCommitIdleTimeout)
	require.False(t, isOutputOmitted())
	requireCode(t, apierror.UploadExpired, c.Apply(large))
	texts, err := c.ReadTexts(workspaceID, 0, 3)
	require.NoError(t, err)
	require.Equal(t, []string{"a=2", "output=1"}, texts)
}
