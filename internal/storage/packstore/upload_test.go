package packstore_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

func buildPack(content string) (pack.Layout, []byte) {
	builder := pack.NewBuilder(nil)
	builder.AddFrame([]chunk.Ref{{Hash: chunk.ComputeHash([]byte(content)), Size: len(content)}}, chunk.Encode(nil, []byte(content)))
	return builder.Finish()
}

func TestExecutorCannotReplaceOrPlantAListedShard(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{KeepReplicas: true})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 1000))
	cluster.Maintain()
	record := cluster.ListPacks()[0]
	listed, listedData, err := cluster.Client.ReadPack(t.Context(), record)
	require.NoError(t, err)
	holders := cluster.ListHolders(record)
	holders[1].Boot(packtest.NewDisk())

	other, otherData := buildPack("other")
	other.ID = listed.ID
	for _, node := range cluster.Nodes {
		_, err := cluster.Client.PutShard(t.Context(), node.GetMember(), other.GetShardHeader(0), otherData)
		require.True(t, apierror.HasCode(err, apierror.AlreadyExists), err)
	}
	_, err = holders[1].Client.PutShard(t.Context(), holders[0].GetMember(), other.GetShardHeader(0), otherData)
	require.True(t, apierror.HasCode(err, apierror.AlreadyExists), "the repair of a pack that names the same layout: %v", err)
	_, err = cluster.Client.PutShard(t.Context(), holders[0].GetMember(), listed.GetShardHeader(0), listedData)
	require.NoError(t, err, "a repeated upload gets its receipt")
	cluster.Maintain()
	require.NoError(t, checkShards(t.Context(), cluster))
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestHolderRefusesAnUploadThatIsNoValidReplica(t *testing.T) {
	cluster := packtest.Start(t, 1, packstore.Config{})
	node := cluster.Nodes[0]
	layout, data := buildPack("content")
	for offset := range data {
		damaged := bytes.Clone(data)
		damaged[offset] ^= 1
		_, err := cluster.Client.PutShard(t.Context(), node.GetMember(), layout.GetShardHeader(0), damaged)
		require.True(t, apierror.HasCode(err, apierror.InvalidArgument), "offset %d: %v", offset, err)
	}
	_, err := cluster.Client.PutShard(t.Context(), node.GetMember(), layout.GetShardHeader(1), data)
	require.True(t, apierror.HasCode(err, apierror.PermissionDenied), err)
	require.Empty(t, node.Disk.ListFiles())
}

func TestCheckUploadedPacksRefusesARecordThatDiffersFromItsUpload(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	store := cluster.Nodes[0].Store
	for name, edit := range map[string]func(*pb.Pack){
		"no chunks":      func(record *pb.Pack) { record.ChunkCount = 0 },
		"other size":     func(record *pb.Pack) { record.Size-- },
		"coded":          func(record *pb.Pack) { record.DataShards = 2 },
		"never uploaded": func(record *pb.Pack) { record.LayoutId = id.New[id.Layout]().Bytes() },
	} {
		records, err := packtest.GenerateContent(1, 1000).Upload(t.Context(), cluster.Client)
		require.NoError(t, err)
		require.NoError(t, store.CheckUploadedPacks(t.Context(), records))
		edit(records[0])
		require.Error(t, store.CheckUploadedPacks(t.Context(), records), name)
	}
}
