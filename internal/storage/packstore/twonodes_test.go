package packstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// Two nodes remain when three of five are declared lost.
func TestTwoNodesKeepSealedPacksReadable(t *testing.T) {
	cluster := packtest.Start(t, 2, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 2<<20))
	checkSealed := func() {
		cluster.Maintain()
		require.EqualValues(t, 1, cluster.ListPacks()[0].GetDataShards())
		require.NoError(t, workspace.Read(t.Context(), cluster.Client))
	}
	checkSealed()

	// The first release split such a pack over both nodes, without parity.
	record := cluster.ListPacks()[0]
	layout, data, err := cluster.Client.ReadPack(t.Context(), record)
	require.NoError(t, err)
	layout = layout.Derive(2, 0)
	shards, err := layout.EncodeShards(data)
	require.NoError(t, err)
	split := layout.ToProto(nil)
	split.Version = record.GetVersion()
	for index, node := range cluster.Nodes {
		response, err := node.Client.PutShard(t.Context(), node.GetMember(), layout.GetShardHeader(uint32(index)), shards[index])
		require.NoError(t, err)
		split.Shards = append(split.Shards, response.GetReceipt())
	}
	_, err = cluster.Submit(t.Context(), &pb.Command{Operation: &pb.Command_UpdatePack{UpdatePack: &pb.UpdatePack{Pack: split}}})
	require.NoError(t, err)
	_, err = pack.ParseLayout(split)
	require.NoError(t, err)
	checkSealed()
}
