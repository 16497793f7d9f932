package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestCollectionRetainsOnlyTheIDsOfGenerationsFromBeforeALoss(t *testing.T) {
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	readLog := func(generation uint64) *pb.ReadLogResponse {
		response, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w", BeforeGeneration: generation + 1, Limit: 1})
		require.NoError(t, err)
		return response
	}
	c.Create("w", "a=1")
	survivorID := readLog(1).Generations[0].GenerationId
	require.NotEmpty(t, survivorID)
	applyFence(t, c)
	c.Advance(time.Second)
	c.Commit("w", statetest.NewDelta("a=2"))
	c.Commit("w", statetest.NewDelta("a=3"))
	c.Advance(2 * time.Hour)
	_, err := gc.New(1, c, c, c).Collect(t.Context(), "w")
	require.NoError(t, err)
	require.Empty(t, readLog(2).Generations)
	require.Empty(t, readLog(2).CollectedGenerationId)
	require.Equal(t, survivorID, readLog(1).CollectedGenerationId)

	deleteWorkspace(c, "w")
	c.Advance(2 * time.Hour)
	require.Zero(t, c.CountRecords()["v"])
}
