package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// losePack leaves one member, which has one of the two required shards of the workspace's pack with two chunks.
func losePack(t *testing.T, c *statetest.Cluster, workspaceID id.Workspace) {
	packs, err := c.GetView().ListWorkspacePacks(workspaceID)
	require.NoError(t, err)
	coded := packs[slices.IndexFunc(packs, func(record *pb.Pack) bool { return record.ChunkCount == 2 })]
	coded.LayoutId, coded.DataShards, coded.ParityShards, coded.Shards = statetest.NewID(), 2, 1, nil
	for index, member := range c.Membership.Members {
		coded.Shards = append(coded.Shards, &pb.Shard{NodeId: member.Id, Index: uint32(index), BootId: member.BootId})
	}
	c.Accept(statetest.NewCommand(&pb.UpdatePack{Pack: coded}))
	c.Membership.Members = c.Membership.Members[:1]
}

func TestPurgeIsPendingWhileAShardOfALostPackStays(t *testing.T) {
	c := statetest.New(t)
	collector := gc.New(1, c, c, c)
	losePack(t, c, id.Workspace(c.Create("w", "kept=1", "secret=2")))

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

// purgeCommitToFork creates and purges a fork with the upload source sourceID, and returns the error of FinishPurges.
func purgeCommitToFork(t *testing.T, c *statetest.Cluster, sourceID id.Workspace, minUploadIndex uint64) error {
	payload := &pb.Payload{Delta: statetest.NewDelta("secret=3")}
	source := &pb.CreationSource{WorkspaceId: sourceID.Bytes(), Generation: 1, Name: "w", MinUploadIndex: minUploadIndex}
	c.Accept(statetest.NewCommand(&pb.CreateWorkspace{Name: "fork", WorkspaceId: statetest.NewID(), Payload: payload, Source: source}))
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "fork", Delete: true})
	require.NoError(t, err)
	require.Len(t, plan.Operation.Copies, 1)
	c.Accept(statetest.NewCommand(plan.Operation))
	return gc.New(1, c, c, c).FinishPurges(t.Context())
}

func TestForkPurgeFinishesIfALostSourcePackHasOnlyRetainedChunks(t *testing.T) {
	c := statetest.New(t)
	sourceID := id.Workspace(c.Create("w", "a=1", "b=2"))
	losePack(t, c, sourceID)
	require.NoError(t, purgeCommitToFork(t, c, sourceID, 0))
	pending, err := c.GetView().ListPendingPurges()
	require.NoError(t, err)
	require.Empty(t, pending)
	require.Equal(t, 1, c.CountRecords()["P"])
}

// The renamed file's chunk is in the base, so the number of unclaimed chunks equals the chunk count of the lost pack.
func TestPurgeIsPendingIfAChunkOfABaseIsUnclaimed(t *testing.T) {
	c := statetest.New(t)
	c.Create("base", "a=1")
	c.Fork("base", 1, "w")
	c.Commit("w", c.MoveToPack(statetest.NewDelta("kept=2", "secret=3")))
	delta := statetest.NewDelta("-a", "renamed=1", "-secret")
	delta.InlineChunks = nil
	head := c.Commit("w", delta)
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", BeforeGeneration: head})
	require.NoError(t, err)
	losePack(t, c, id.Workspace(plan.WorkspaceId))
	c.Accept(statetest.NewCommand(plan.Operation))
	require.ErrorContains(t, gc.New(1, c, c, c).FinishPurges(t.Context()), "lost pack")
}

// startWithDeadChunkInLostPack returns the ID of the workspace "w".
func startWithDeadChunkInLostPack(t *testing.T) (*statetest.Cluster, id.Workspace) {
	c := statetest.New(t)
	c.Configure(time.Hour, 24*time.Hour)
	sourceID := id.Workspace(c.Create("w", "a=1", "b=2"))
	losePack(t, c, sourceID)
	c.Commit("w", statetest.NewDelta("-b"))
	c.Advance(2 * time.Hour)
	return c, sourceID
}

func TestForkPurgeWaitsOnlyForALostSourcePackThatFollowedItsMount(t *testing.T) {
	c, sourceID := startWithDeadChunkInLostPack(t)
	require.NoError(t, purgeCommitToFork(t, c, sourceID, c.GetIndex()))
	pending, err := c.GetView().ListPendingPurges()
	require.NoError(t, err)
	require.Empty(t, pending)

	for _, minUploadIndex := range []uint64{0, 1} {
		c, sourceID = startWithDeadChunkInLostPack(t)
		require.ErrorContains(t, purgeCommitToFork(t, c, sourceID, minUploadIndex), "lost pack")
	}
}

func TestForkPurgeDoesNotFinishThePendingPurgeOfItsSource(t *testing.T) {
	c, sourceID := startWithDeadChunkInLostPack(t)
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "w", BeforeGeneration: 2})
	require.NoError(t, err)
	c.Accept(statetest.NewCommand(plan.Operation))
	require.ErrorContains(t, purgeCommitToFork(t, c, sourceID, c.GetIndex()), "lost pack")
}

func TestPurgeOfAMergedForkIgnoresAnOlderLostSourcePack(t *testing.T) {
	c, _ := startWithDeadChunkInLostPack(t)
	c.Fork("w", 2, "fork")
	fork, err := c.GetView().GetWorkspace(&pb.GetWorkspaceRequest{Workspace: "fork"})
	require.NoError(t, err)
	c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w", MergedForkId: fork.GetId(), KnowsTrackedReads: true}))
	plan, err := c.GetView().PlanPurge(&pb.PurgeRequest{Workspace: "fork", Delete: true})
	require.NoError(t, err)
	require.Len(t, plan.Operation.Copies, 1)
	c.Accept(statetest.NewCommand(plan.Operation))
	require.NoError(t, gc.New(1, c, c, c).FinishPurges(t.Context()))
}
