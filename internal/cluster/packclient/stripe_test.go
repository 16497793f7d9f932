package packclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

func uploadStriped(t *testing.T, cluster *packtest.Cluster, content packtest.Content) []*pb.Pack {
	t.Helper()
	records, err := cluster.Client.UploadStriped(t.Context(), content.Refs, func(index int, _ []byte) ([]byte, error) { return content.Data[index], nil })
	require.NoError(t, err)
	workspace, err := cluster.Publish(content, 0, records)
	require.NoError(t, err)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
	return records
}

func TestStripedUploadUsesEveryNode(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	// This upload precedes every read, because a node that loses a hedged read is a suspect and gets no stripe.
	records := uploadStriped(t, cluster, packtest.GenerateContent(2, 10<<20))
	require.Len(t, records, 5)
	replicaCounts := map[uint64]int{}
	for _, record := range records {
		for _, shard := range record.GetShards() {
			replicaCounts[shard.GetNodeId()]++
		}
	}
	require.Len(t, replicaCounts, 5) // Each has three, unless a hedge moved one.

	require.Len(t, uploadStriped(t, cluster, packtest.GenerateContent(1, 500<<10)), 1)
}

func TestStripedUploadSurvivesTwoFailedNodes(t *testing.T) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	cluster.Nodes[0].Intercept(packtest.Drop)
	cluster.Nodes[1].Intercept(packtest.Hang)
	for seed := range uint64(2) {
		for _, record := range uploadStriped(t, cluster, packtest.GenerateContent(seed, 4<<20)) {
			require.ElementsMatch(t, cluster.Nodes[2:], cluster.ListHolders(record))
		}
	}
}

func TestSmallImportIsCutIntoSeveralPacks(t *testing.T) {
	cluster, content := packtest.Start(t, 3, packstore.Config{}), packtest.GenerateContent(1, 26<<20)
	records, err := cluster.Client.UploadPipelined(t.Context(), content.Refs, func(index int, _ []byte) ([]byte, error) { return content.Data[index], nil })
	require.NoError(t, err)
	require.Len(t, records, 2)
	workspace, err := cluster.Publish(content, 0, records)
	require.NoError(t, err)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}
