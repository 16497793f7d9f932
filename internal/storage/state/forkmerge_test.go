package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestMarkOfAForkMovesWithItsMergeAndIsRetained(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Minute, time.Hour)
	c.Create("source", "a=1")
	forkID := statetest.NewID()
	c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: "source", Name: "fork", WorkspaceId: forkID}))
	for _, change := range []string{"a=2", "a=3", "a=4"} {
		c.Commit("fork", statetest.NewDelta(change))
	}
	mergeChange := func(change string, previous, generation uint64) *pb.Result {
		command := c.Open("source", 1).NewCommit(statetest.NewDelta(change))
		command.GetCommit().ForkMerge = &pb.ForkMerge{ForkId: forkID, PreviousGeneration: previous, Generation: generation}
		return c.Apply(command)
	}
	requireCode(t, "", mergeChange("a=2", 0, 2))
	requireCode(t, apierror.Superseded, mergeChange("b=1", 0, 2))
	requireCode(t, apierror.Conflict, mergeChange("a=3", 2, 3))

	c.Advance(10 * time.Minute)
	_, err := gc.New(1, c, c, c).CollectWorkspace(t.Context(), id.Workspace(forkID))
	require.NoError(t, err)
	log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "fork"})
	require.NoError(t, err)
	require.Len(t, log.GetGenerations(), 2)
	require.Equal(t, uint64(2), log.GetGenerations()[1].GetGeneration())
}

func TestSourceGenerationOfAForkIsRetained(t *testing.T) {
	for _, isFromVersion4 := range []bool{false, true} {
		c := statetest.NewAtVersion4(t)
		if !isFromVersion4 {
			c.RaiseFormatVersion()
		}
		c.Configure(time.Minute, time.Hour)
		c.Create("template", "a=1")
		c.Fork("template", 0, "project") // It has no rows, so its fork inherits only from template.
		c.Fork("project", 0, "experiment")
		c.RaiseFormatVersion()
		c.Commit("project", statetest.NewDelta("b=1"))
		countGenerations := func() int {
			c.Advance(10 * time.Minute)
			_, err := gc.New(1, c, c, c).Collect(t.Context(), "")
			require.NoError(t, err)
			log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "project"})
			require.NoError(t, err)
			return len(log.GetGenerations())
		}
		require.Equal(t, 2, countGenerations())
		deleteWorkspace(c, "experiment")
		require.Equal(t, 1, countGenerations())
	}
}
