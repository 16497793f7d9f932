package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// The model tests compare every difference with that of a cache: see statetest.Cluster.ReadChanges.

func TestCachedDifferenceReadsOnlyNewGenerations(t *testing.T) {
	t.Parallel()
	c, cache := statetest.New(t), state.NewDeltaCache()
	workspaceID := c.Create("w", "reverted=1", "removed=1")
	countReads := func(from uint64) int {
		request := &pb.ReadManifestRequest{WorkspaceId: workspaceID, FromGeneration: from, MaxInlineBytes: 1 << 20}
		expected, err := c.GetView().ReadSmallDifference(request, 1000)
		require.NoError(t, err)
		view := c.GetView().UseDeltaCache(cache)
		actual, err := view.ReadSmallDifference(request, 1000)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
		return view.GetReadCount()
	}
	for _, text := range []string{"reverted=2", "temporary=1", "-removed", "-temporary", "reverted=1"} {
		c.Commit("w", statetest.NewDelta(text))
	}
	for index := range 100 {
		c.Commit("w", statetest.NewDelta(fmt.Sprintf("file%d=%d", index%70, index)))
	}
	require.Greater(t, countReads(1), 300)
	warmCount := countReads(1)
	require.Less(t, warmCount, 10)
	require.Equal(t, warmCount, countReads(50))
	c.Commit("w", statetest.NewDelta("new=1"))
	require.Less(t, countReads(1), warmCount+10)
}
