package packstore_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state/statetest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/test/expectedfailure"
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

func TestCompactionStoresContentAfterItsErasure(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node, content := cluster.Nodes[0], packtest.GenerateContent(1, 100_000)
	_, err := cluster.Submit(t.Context(), statetest.NewCommand(&pb.RaiseFormatVersion{Version: format.StateVersion3, PolledMemberIds: []uint64{node.ID}}))
	require.NoError(t, err)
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
	expectedfailure.Run(t, "compaction-stores-purged-content", `^the node has 1 shard files after the erasure`, func() error {
		if fileCount := len(node.Disk.ListFiles()); fileCount > 0 {
			return fmt.Errorf("the node has %d shard files after the erasure", fileCount)
		}
		return nil
	})
}
