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
	receiveStatus := func(leaderID, term, index, fenceIndex uint64, members []*pb.Member) {
		_, err := client.getNodeStatus(t.Context(), fixedStatusAPI{status: &pb.GetNodeStatusResponse{
			LeaderId: leaderID, Term: term, MembershipIndex: index, FenceIndex: fenceIndex, Membership: &pb.Membership{Members: members},
		}}, &pb.GetNodeStatusRequest{})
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

func TestStatusOfAVersion2BuildGivesNoFenceIndex(t *testing.T) {
	cluster := startFakeCluster(t, nil)
	cluster.supportedVersion.Store(format.StateVersion2)
	fenceIndex, err := cluster.client.QueryFenceIndex(t.Context())
	require.NoError(t, err)
	require.Nil(t, fenceIndex)

	cluster.supportedVersion.Store(format.StateVersion3)
	fenceIndex, err = cluster.client.QueryFenceIndex(t.Context())
	require.NoError(t, err)
	require.Equal(t, new(uint64(0)), fenceIndex)
}
