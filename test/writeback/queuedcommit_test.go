package writeback

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
	"github.com/quillfern/snapws/test/testcluster"
)

func TestLogIsFinalForTheQueuedCommitOfALostExecutor(t *testing.T) {
	testcluster.RequireIntegration(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	w := newWorkspace(t, cluster, "")
	// The test takes the place of the first executor, and stops after the first step of a staged commit.
	cluster.Executors[0].Kill()
	self, err := identity.Load(cluster.Executors[0].IdentityDirectory)
	require.NoError(t, err)
	storage, err := storageclient.New(self, transport.NewClient(self, identity.Storage))
	require.NoError(t, err)
	mountID, stageID := statetest.NewID(), statetest.NewID()
	opened, err := storage.Submit(t.Context(), statetest.NewCommand(&pb.OpenMount{MountId: mountID, Workspace: w.name}))
	require.NoError(t, err)
	workspaceID, paths := opened.GetWorkspace().GetId(), []string{"a=1", "b=1", "c=1", "d=1", "e=1", "f=1", "g=1", "h=1"}
	for index, path := range paths {
		_, err := storage.Submit(t.Context(), statetest.NewCommand(&pb.StageDelta{
			StageId: stageID, BatchIndex: uint32(index), MountId: mountID, WorkspaceId: workspaceID, Delta: statetest.NewDelta(path),
		}))
		require.NoError(t, err)
	}
	command := storage.NewCommand()
	command.RequestKey, command.Operation = "lost", &pb.Command_Commit{Commit: &pb.Commit{
		MountId: mountID, WorkspaceId: workspaceID, Payload: &pb.Payload{StageId: stageID, BatchCount: uint32(len(paths))},
	}}
	step, err := storageclient.CallLeader(t.Context(), storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.ProposeResponse, error) {
		return api.Propose(ctx, &pb.ProposeRequest{Command: command})
	})
	require.NoError(t, err)
	require.True(t, step.GetResult().GetInProgress())

	require.Len(t, w.readLog(), 1)
	require.EqualValues(t, 2, w.change("mkdir large; cd large; seq 1100 | xargs touch"), "another staged commit must not publish the lost one")
	rerun := w.mount(1, "echo 1 > a").commit(client.CommitOptions{RequestID: "lost"})
	require.Equal(t, []any{uint64(3), false}, []any{rerun.Generation, rerun.Replayed})
}
