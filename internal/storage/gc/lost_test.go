package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestPurgeIsPendingWhileAShardOfALostPackStays(t *testing.T) {
	c := statetest.New(t)
	collector := gc.New(1, c, c, c)
	packs, err := c.GetView().ListWorkspacePacks(id.Workspace(c.Create("w", "kept=1", "secret=2")))
	require.NoError(t, err)
	coded := packs[0]
	coded.LayoutId, coded.DataShards, coded.ParityShards, coded.Shards = statetest.NewID(), 2, 1, nil
	for index, member := range c.Membership.Members {
		coded.Shards = append(coded.Shards, &pb.Shard{NodeId: member.Id, Index: uint32(index), BootId: member.BootId})
	}
	c.Accept(statetest.NewCommand(&pb.UpdatePack{Pack: coded}))
	c.Membership.Members = c.Membership.Members[:1]

	deleteAndPurge := func(path string) (pendingCount int, _ error) {
		head := c.Commit("w", statetest.NewDelta("-"+path))
		plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", BeforeGeneration: head})
		require.NoError(t, err)
		c.Accept(statetest.NewCommand(plan.Operation))
		finishErr := collector.FinishPurges(t.Context())
		pending, err := c.GetView().ListPendingPurges()
		require.NoError(t, err)
		return len(pending), finishErr
	}
	pendingCount, err := deleteAndPurge("secret")
	require.ErrorContains(t, err, "lost pack")
	require.Equal(t, 1, pendingCount)
	_, err = collector.Collect(t.Context(), "w")
	require.NoError(t, err)

	pendingCount, err = deleteAndPurge("kept")
	require.NoError(t, err)
	require.Zero(t, pendingCount)
	require.Zero(t, c.CountRecords()["P"])
}
