package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestBlockedLeaderHandsOverToANearlyFullMember(t *testing.T) {
	members := []*pb.Member{{Id: 1}, {Id: 2}, {Id: 3}}
	roomy := &pb.GetNodeStatusResponse{HasFreeSpace: true, Node: &pb.NodeStatus{State: "recovering"}}
	nearlyFull, blocked := &pb.GetNodeStatusResponse{Node: &pb.NodeStatus{State: "ready"}}, &pb.GetNodeStatusResponse{Node: &pb.NodeStatus{State: "recovering"}}
	for name, test := range map[string]struct {
		statuses    []*pb.GetNodeStatusResponse
		isBlocked   bool
		excludedIDs []uint64
	}{
		"a majority has space":     {[]*pb.GetNodeStatusResponse{nearlyFull, roomy, roomy}, false, []uint64{1}},
		"all are nearly full":      {[]*pb.GetNodeStatusResponse{nearlyFull, nearlyFull, nearlyFull}, false, nil},
		"only the leader waits":    {[]*pb.GetNodeStatusResponse{blocked, nearlyFull, nearlyFull}, true, []uint64{1}},
		"no majority writes a log": {[]*pb.GetNodeStatusResponse{blocked, nearlyFull, nil}, true, nil},
	} {
		excludedIDs, isUseful := planHandover(members, test.statuses, test.isBlocked)
		require.Equal(t, test.excludedIDs != nil, isUseful, name)
		require.Equal(t, test.excludedIDs, excludedIDs, name)
	}
}
