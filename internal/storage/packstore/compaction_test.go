package packstore_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
)

// An uploadInterceptor calls beforeUpload once a compaction has read its chunks.
type uploadInterceptor struct {
	*packclient.Client
	beforeUpload func()
}

func (i uploadInterceptor) Upload(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error) {
	i.beforeUpload()
	return i.Client.Upload(ctx, refs, read)
}

func TestCompactionStoresNoContentAfterItsErasure(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node, content := cluster.Nodes[0], packtest.GenerateContent(1, 100_000)
	workspace, err := cluster.Publish(content, len(content.Refs), nil)
	require.NoError(t, err)
	isErased := false
	chunks := uploadInterceptor{node.Client, func() {
		_, err := cluster.Submit(t.Context(), statetest.NewCommand(&pb.DeleteWorkspace{Workspace: workspace.Name}))
		require.NoError(t, err)
		cluster.AdvanceClock(time.Second)
		purges := &pb.ListPurgesResponse{Purges: []*pb.PurgeRecord{{WorkspaceId: workspace.ID.Bytes(), Name: workspace.Name}}}
		require.NoError(t, node.Store.EraseUnlistedShards(t.Context(), purges))
		isErased = len(node.Disk.ListFiles()) == 0
	}}
	_, _ = gc.New(node.ID, node, chunks, node.Store).CollectWorkspace(t.Context(), workspace.ID) // Storage refuses the compaction.
	require.True(t, isErased)
	require.Empty(t, node.Disk.ListFiles())
}

func TestOnlyAnInventoryFromBeforeAPurgeIsRefused(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	content := packtest.GenerateContent(1, 100_000)
	purged, err := cluster.Publish(content, len(content.Refs), nil)
	require.NoError(t, err)
	unrelated, err := cluster.Publish(content, len(content.Refs), nil)
	require.NoError(t, err)
	purge := &pb.PurgeWorkspace{WorkspaceId: purged.ID.Bytes(), Name: purged.Name, BeforeGeneration: math.MaxUint64, PlannedIndex: math.MaxUint64}
	result, err := cluster.Submit(t.Context(), statetest.NewCommand(purge))
	require.NoError(t, err)
	for _, size := range []int{1000, 2 * packclient.MaxSmallUploadSize} {
		uploadContent := func(workspaceID id.Workspace, logIndex uint64) error {
			ctx, cancel := packclient.WithInventory(t.Context(), workspaceID, logIndex)
			defer cancel(nil)
			_, err := packtest.GenerateContent(2, size).Upload(ctx, cluster.Nodes[0].Client)
			return err
		}
		err := uploadContent(purged.ID, result.GetIndex()-1)
		require.True(t, apierror.HasCode(err, apierror.BaseExpired), err)
		require.ErrorAs(t, err, new(*packclient.UploadError))
		require.NoError(t, uploadContent(purged.ID, result.GetIndex()))
		require.NoError(t, uploadContent(unrelated.ID, result.GetIndex()-1))
		require.NoError(t, uploadContent(id.New[id.Workspace](), math.MaxUint64), "the holders have not applied the workspace's creation")
	}
}
