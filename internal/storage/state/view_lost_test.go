package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestLostPackIsNeitherSharedNorInherited(t *testing.T) {
	c := statetest.New(t)
	workspaceID := c.Create("w", "a=1")
	packs, err := c.GetView().ListWorkspacePacks(id.Workspace(workspaceID))
	require.NoError(t, err)
	survivors := &pb.Membership{Members: c.Membership.Members[2:]}
	for expected, batch := range map[apierror.Code]*pb.StageDelta{
		apierror.UploadExpired: {Delta: &pb.Delta{Packs: packs}},
		apierror.NotFound:      {ParentId: workspaceID},
	} {
		require.NoError(t, c.GetView().CheckNoLostPack(statetest.NewCommand(batch), c.Membership))
		err := c.GetView().CheckNoLostPack(statetest.NewCommand(batch), survivors)
		require.True(t, apierror.HasCode(err, expected), err)
	}
}

func TestForkWithLostPackReliesOnNoCopyInItsBase(t *testing.T) {
	c := statetest.New(t)
	c.Create("w", "a=1")
	forkID := id.Workspace(c.Fork("w", 0, "fork"))
	c.Commit("fork", c.MoveToPack(statetest.NewDelta("b=2", "c=3")))
	c.Commit("w", statetest.NewDelta("b=2"))
	delta, survivor := c.MoveToPack(statetest.NewDelta("c=3")), c.Membership.Members[2]
	delta.Packs[0].Shards[0].NodeId = survivor.Id
	c.Commit("w", delta)
	hashes := []chunk.Hash{chunk.ComputeHash([]byte("2")), chunk.ComputeHash([]byte("3"))}

	packed, packs, err := c.GetView().ListRetainedCopies(forkID, c.Membership, hashes)
	require.NoError(t, err)
	require.Equal(t, hashes[1:], packed)
	require.Len(t, packs, 3)

	packed, packs, err = c.GetView().ListRetainedCopies(forkID, &pb.Membership{Members: []*pb.Member{survivor}}, hashes)
	require.NoError(t, err)
	require.Equal(t, hashes, packed)
	require.Empty(t, packs)
}
