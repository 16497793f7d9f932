package storageclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestCheckStopCountsOnlyVotersThatCanServe(t *testing.T) {
	type responses = []*pb.GetNodeStatusResponse
	for expected, change := range map[string]func(responses){
		"": func(responses) {},
		"n3 is unreachable. Service would stop, and after the restart it would also wait for n3": func(r responses) { r[2] = nil },
		"n3 is unreachable. Service would stop until the restart ends":                           func(r responses) { r[2], r[0].DemotedMemberId = nil, 3 },
		"n3 is recovering":                  func(r responses) { r[2].Node.State = "recovering" },
		"n3 is demoted":                     func(r responses) { r[0].DemotedMemberId = 3 },
		"n3 is not connected to the leader": func(r responses) { r[0].DownMemberIds = []uint64{3} },
		"n2 is not connected to the leader": func(r responses) { r[1].LeaderId = 0 },
		"n3 has a full disk":                func(r responses) { r[2].HasFreeSpace = false },
		"n2 has a full disk":                func(r responses) { r[1].LacksPackSpace = true },
		"n3 has a hung disk":                func(r responses) { r[2].LogWriteNs = int64(3 * time.Second) },
		"n2 is behind the leader":           func(r responses) { r[0].Clock, r[2].Clock = int64(time.Minute), int64(time.Minute) },
		"2 of the 4 voters would serve, and 3 are required": func(r responses) {
			r[0].Membership.Members[2].Status = pb.MemberStatus_MEMBER_STATUS_JOINING
		},
		"already unavailable: the cause": func(r responses) { r[0], r[1].OutageCause = nil, "the cause" },
	} {
		membership := &pb.Membership{}
		var nodes responses
		for id := uint64(1); id <= 5; id++ {
			membership.Members = append(membership.Members, &pb.Member{Id: id, Name: fmt.Sprint("n", id)})
			nodes = append(nodes, &pb.GetNodeStatusResponse{
				Node: &pb.NodeStatus{State: stateReady}, Membership: membership, MembershipIndex: 1, LeaderId: 1, HasFreeSpace: true,
			})
		}
		change(nodes)
		remainingNames, err := checkStop(summarizeStatus(membership.GetMembers(), nodes), nodes, []string{"n4", "n5", "n4"})
		if expected == "" {
			require.NoError(t, err)
			require.Equal(t, []string{"n1", "n2", "n3"}, remainingNames)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestCheckStopOfTheLeaderRequiresLinksAmongTheOthers(t *testing.T) {
	membership := &pb.Membership{}
	var nodes []*pb.GetNodeStatusResponse
	for id := uint64(1); id <= 5; id++ {
		membership.Members = append(membership.Members, &pb.Member{Id: id, Name: fmt.Sprint("n", id)})
		nodes = append(nodes, &pb.GetNodeStatusResponse{
			Node: &pb.NodeStatus{State: stateReady}, Membership: membership, MembershipIndex: 1, LeaderId: 1, HasFreeSpace: true,
		})
	}
	nodes[1].DisconnectedMemberIds, nodes[3].DisconnectedMemberIds = []uint64{3}, []uint64{3}
	status := summarizeStatus(membership.GetMembers(), nodes)
	remainingNames, err := checkStop(status, nodes, []string{"n1"})
	require.NoError(t, err)
	require.Equal(t, []string{"n2", "n4", "n5"}, remainingNames)
	_, err = checkStop(status, nodes, []string{"n1", "n5"})
	require.ErrorContains(t, err, "n3 is not connected to n2 and n4")
	_, err = checkStop(status, nodes, []string{"n4", "n5"})
	require.NoError(t, err, "the leader stays, and reaches both")
}
