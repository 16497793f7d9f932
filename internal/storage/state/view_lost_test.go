package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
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
