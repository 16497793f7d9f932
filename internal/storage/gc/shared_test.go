package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestSparsePackIsCollectedOnceItIsNoLongerShared(t *testing.T) {
	c := statetest.NewAtVersion1(t) // Its forks share the packs of their source.
	c.Configure(time.Hour, 24*time.Hour)
	c.Create("template", "deleted=1", "kept=2")
	forkID := id.Workspace(c.Fork("template", 0, "fork"))
	c.RaiseFormatVersion()
	c.Commit("fork", statetest.NewDelta("-deleted"))
	collectDue := func() (dueCount int) {
		c.Advance(2 * time.Hour)
		c.Advance(time.Second)
		due, err := c.GetView().ListDueWorkspaces(10)
		require.NoError(t, err)
		for _, workspace := range due {
			_, err := gc.New(1, c, c, c).CollectWorkspace(t.Context(), workspace.ID)
			require.NoError(t, err)
		}
		return len(due)
	}
	countChunks := func() int {
		packs, err := c.GetView().ListWorkspacePacks(forkID)
		require.NoError(t, err)
		require.Len(t, packs, 1)
		return int(packs[0].ChunkCount)
	}
	collectDue()
	require.Equal(t, 2, countChunks())
	c.Accept(statetest.NewCommand(&pb.DeleteWorkspace{Workspace: "template"}))
	collectDue()
	require.Equal(t, 1, countChunks())
	require.Zero(t, collectDue())
}
