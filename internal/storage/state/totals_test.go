package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func requireKeyedDigest(c *statetest.Cluster, result *pb.Result) {
	c.T.Helper()
	entries, _, err := c.ReadChanges(result.Workspace.Id, 0, result.Generation.Generation)
	require.NoError(c.T, err)
	expected := manifest.Tree{}.Apply(entries).ComputeKeyedDigest(statetest.DigestKey)
	require.Equal(c.T, expected[:], result.Generation.KeyedDigest)
}

func TestWorkspaceOfVersion1GetsAKeyedDigest(t *testing.T) {
	c := statetest.NewAtVersion1(t)
	workspaceID := id.Workspace(c.Create("w", "a=1", "b=1"))
	openHead := func() *pb.Result {
		return c.Accept(statetest.NewCommand(&pb.OpenMount{MountId: statetest.NewID(), Workspace: "w"}))
	}
	plan := func() *pb.CompleteKeyedSum {
		completion, err := c.GetView().PlanKeyedSum(t.Context(), workspaceID)
		require.NoError(t, err)
		return completion
	}
	// A large commit has one batch before the key is set, and one after.
	mount, stageID := c.Open("w", 0), statetest.NewID()
	for index, text := range []string{"c=1", "d=1"} {
		c.Accept(statetest.NewCommand(&pb.StageDelta{
			StageId: stageID, BatchIndex: uint32(index), MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Delta: statetest.NewDelta(text),
		}))
	}
	staged := statetest.NewCommand(&pb.Commit{MountId: mount.ID, WorkspaceId: mount.WorkspaceID, Payload: &pb.Payload{StageId: stageID, BatchCount: 2}})
	require.True(t, c.Step(staged).InProgress)
	require.Empty(t, openHead().DigestKey)
	c.RaiseFormatVersion()
	require.Nil(t, plan())
	require.Empty(t, c.Accept(staged).Generation.KeyedDigest)
	requireKeyedDigest(c, c.Accept(statetest.NewCommand(&pb.ForkWorkspace{Source: "w", Name: "fork", WorkspaceId: statetest.NewID()})))

	incomplete, err := c.GetView().ListIncompleteKeyedSums()
	require.NoError(t, err)
	require.Equal(t, []id.Workspace{workspaceID}, incomplete)
	completion := plan()
	c.Commit("w", statetest.NewDelta("-a", "b=2"))
	for range 2 {
		c.Accept(statetest.NewCommand(completion))
		requireKeyedDigest(c, openHead())
	}
	log, err := c.GetView().ReadLog(&pb.ReadLogRequest{Workspace: "w"})
	require.NoError(t, err)
	require.Empty(t, log.Generations[0].KeyedDigest, "the log's digest of a generation never changes")
	requireKeyedDigest(c, c.Accept(c.Open("w", 0).NewCommit(statetest.NewDelta("-c", "e=1"))))
	incomplete, err = c.GetView().ListIncompleteKeyedSums()
	require.NoError(t, err)
	require.Empty(t, incomplete)
}
