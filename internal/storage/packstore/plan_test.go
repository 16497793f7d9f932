package packstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

func TestDataShardsOfConsecutivePacksAreSpreadEvenly(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6, 9} {
		view := clusterView{failureCount: (nodeCount - 1) / 2}
		for nodeID := range nodeCount {
			view.writable = append(view.writable, &pb.Member{Id: uint64(nodeID + 1)})
		}
		dataShards, counts := view.chooseDataShards(true), map[uint64]int{}
		layout, _ := pack.NewBuilder(nil).Finish()
		for sequence := range nodeCount {
			layout.PackID[len(layout.PackID)-2], layout.PackID[len(layout.PackID)-1] = byte(sequence), 0
			require.Equal(t, sequence, layout.GetSequence())
			for _, write := range view.planWrites(layout.Derive(dataShards, view.failureCount), nil, nil).writes[:dataShards] {
				counts[write.member.GetId()]++
			}
		}
		for _, member := range view.writable {
			require.Equal(t, dataShards, counts[member.GetId()], "node %d of %d", member.GetId(), nodeCount)
		}
	}
}
