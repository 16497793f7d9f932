package packstore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

func TestErasureDeletesTheUploadsThatNoCommitNamesInTime(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node := cluster.Nodes[0]
	raise := &pb.RaiseFormatVersion{Version: format.StateVersion2, PolledMemberIds: []uint64{node.ID}}
	_, err := cluster.Submit(t.Context(), &pb.Command{Operation: &pb.Command_RaiseFormatVersion{RaiseFormatVersion: raise}})
	require.NoError(t, err)
	cluster.AdvanceClock(time.Hour)
	slow, abandoned := packtest.GenerateContent(1, 1000), packtest.GenerateContent(2, 1000)
	slowRecords, err := slow.Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	abandonedRecords, err := abandoned.Upload(packclient.WithOwner(t.Context(), []byte("purged")), cluster.Client)
	require.NoError(t, err)
	_, err = packtest.GenerateContent(3, 1000).Upload(t.Context(), cluster.Client) // Its owner is unknown.
	require.NoError(t, err)
	unrelated := packtest.GenerateContent(4, 1000)
	unrelatedRecords, err := unrelated.Upload(packclient.WithOwner(t.Context(), []byte("unrelated")), cluster.Client)
	require.NoError(t, err)
	purges := &pb.ListPurgesResponse{Purges: []*pb.PurgeRecord{{Name: "purged"}}}

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, node.Store.EraseUnlistedShards(ctx, purges), context.DeadlineExceeded)
	committed, err := cluster.Publish(slow, 0, slowRecords)
	require.NoError(t, err)

	cluster.AdvanceClock(30 * time.Second)
	require.NoError(t, node.Store.EraseUnlistedShards(t.Context(), purges))
	require.Len(t, node.Disk.ListFiles(), 2)
	_, err = cluster.Publish(unrelated, 0, unrelatedRecords)
	require.NoError(t, err)
	require.NoError(t, committed.Read(t.Context(), cluster.Client))
	_, err = cluster.Publish(abandoned, 0, abandonedRecords)
	require.Equal(t, apierror.UploadExpired, apierror.From(err).Code)
}
