package packstore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func TestSweepKeepsTheShardsOnSwappedDisks(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	cluster.Maintain()
	swapDisks := func() {
		first, second := cluster.Nodes[0].Disk, cluster.Nodes[1].Disk
		cluster.Nodes[0].Boot(second)
		cluster.Nodes[1].Boot(first)
	}
	swapDisks()
	for range 2 {
		require.Error(t, cluster.Nodes[0].Store.MaintainCluster(t.Context(), id.Workspace{}))
		cluster.AdvanceClock(state.UploadGrace + 1)
	}
	swapDisks()
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

// The first release's leader proposed such a record, and apply accepts it.
func TestInvalidRecordStopsNoScan(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	records, err := packtest.GenerateContent(1, 1000).Upload(t.Context(), cluster.Client)
	require.NoError(t, err)
	records[0].Id, records[0].ChunkCount = id.Pack{id.Size - 1: 1}.Bytes(), 0 // Each scan reads it first.
	content := packtest.GenerateContent(2, 1000)
	_, err = cluster.Publish(content, len(content.Refs), records)
	require.NoError(t, err)
	invalidFileCount, _ := countFiles(cluster)
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(3, 1<<20))
	cluster.AdvanceClock(state.UploadGrace + 1)
	cluster.Maintain()
	sealed := cluster.ListPacks()[1]
	require.EqualValues(t, 2, sealed.GetDataShards())
	fileCount, _ := countFiles(cluster)
	require.Equal(t, invalidFileCount+3, fileCount, "the sweep deletes the replaced replicas only")

	cluster.Nodes[1].Boot(packtest.NewDisk())
	cluster.Maintain()
	require.True(t, cluster.Nodes[1].Store.IsRepaired())
	cluster.Nodes[2].Intercept(packtest.Drop)
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}

func TestFailedReencodingLeavesNoShards(t *testing.T) {
	cluster := packtest.Start(t, 3, packstore.Config{})
	cluster.BeforeApply = func(command *pb.Command) error {
		if command.GetUpdatePack() != nil {
			return errors.New("no quorum")
		}
		return nil
	}
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 1<<20))
	require.Error(t, cluster.Nodes[0].Store.MaintainCluster(t.Context(), workspace.ID))
	layoutID := id.Layout(cluster.ListPacks()[0].GetLayoutId())
	for _, node := range cluster.Nodes {
		_, err := cluster.Nodes[0].Client.GetService(node.GetMember()).MaintainStore(t.Context(), &pb.MaintainStoreRequest{Sweep: true})
		require.NoError(t, err)
		for name := range node.Disk.ListFiles() {
			require.Contains(t, name, layoutID.String())
		}
	}
	require.NoError(t, workspace.Read(t.Context(), cluster.Client))
}
