package storageclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// fixedStatusAPI answers GetNodeStatus with status.
type fixedStatusAPI struct {
	pbconnect.StorageServiceClient
	status *pb.GetNodeStatusResponse
}

func (a fixedStatusAPI) GetNodeStatus(context.Context, *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	return a.status, nil
}

func TestStatusAfterAFenceReplacesOneOfTheLostHistory(t *testing.T) {
	client := startFakeCluster(t, nil).client
	members := client.GetMembership().GetMembers()
	var current *pb.GetNodeStatusResponse
	receiveStatus := func(leaderID, term, index, fenceIndex uint64, members []*pb.Member) {
		status := &pb.GetNodeStatusResponse{
			LeaderId: leaderID, Term: term, MembershipIndex: index, FenceIndex: fenceIndex, Membership: &pb.Membership{Members: members},
		}
		if current == nil || fenceIndex > current.GetFenceIndex() {
			current = status
		}
		_, err := client.getNodeStatus(t.Context(), staleStatusAPI{fixedStatusAPI{status: status}, current}, &pb.GetNodeStatusRequest{})
		require.NoError(t, err)
	}
	receiveStatus(3, 9, 500, 0, members)
	client.observedIndex = 500
	receiveStatus(1, 4, 100, 90, members[:2])
	require.Zero(t, client.GetObservedIndex())
	receiveStatus(2, 3, 95, 90, members[:1])
	require.Len(t, client.GetMembership().GetMembers(), 2)
	guess, _ := client.getLeaderGuess()
	require.EqualValues(t, 1, guess.nodeID)
}

// staleStatusAPI answers a linearizable GetNodeStatus with currentStatus.
type staleStatusAPI struct {
	fixedStatusAPI
	currentStatus *pb.GetNodeStatusResponse
}

func (a staleStatusAPI) GetNodeStatus(_ context.Context, request *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	if request.GetIsLinearizable() {
		return a.currentStatus, nil
	}
	return a.status, nil
}

func TestLowerFenceIndexOrTermIsAdoptedOnlyFromALinearizableStatus(t *testing.T) {
	for name, restoredFenceIndex := range map[string]uint64{"lower fence index": 10, "equal fence index": 400} {
		t.Run(name, func(t *testing.T) {
			client := startFakeCluster(t, nil).client
			members, node := client.GetMembership().GetMembers(), &pb.NodeStatus{SupportedFormatVersion: format.StateVersion3}
			original := &pb.GetNodeStatusResponse{
				Node: node, LeaderId: 3, Term: 9, Clock: 900, MembershipIndex: 500, FenceIndex: 400, Membership: &pb.Membership{Members: members},
			}
			lower := &pb.GetNodeStatusResponse{
				Node: node, LeaderId: 1, Term: 2, Clock: 200, MembershipIndex: 410, FenceIndex: restoredFenceIndex, Membership: &pb.Membership{Members: members[:2]},
			}
			for _, step := range []struct{ received, expected *pb.GetNodeStatusResponse }{{original, original}, {lower, original}, {lower, lower}} {
				_, err := client.getNodeStatus(t.Context(), staleStatusAPI{fixedStatusAPI{status: step.received}, step.expected}, &pb.GetNodeStatusRequest{})
				require.NoError(t, err)
				guess, _ := client.getLeaderGuess()
				require.Equal(t, step.expected.GetLeaderId(), guess.nodeID)
				require.Equal(t, step.expected.GetClock(), client.clock)
				require.Len(t, client.GetMembership().GetMembers(), len(step.expected.GetMembership().GetMembers()))
			}
		})
	}
}
