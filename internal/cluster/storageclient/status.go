package storageclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

const statusTimeout = 2 * time.Second

// GetClusterStatus asks every node for its own state. It needs no quorum; the leader is
// empty unless a reachable node leads in the newest term.
func (c *Client) GetClusterStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	for {
		c.mutex.Lock()
		nodes := c.nodes
		c.mutex.Unlock()
		responses := make([]*pb.GetNodeStatusResponse, len(nodes))
		var group sync.WaitGroup
		for index, target := range nodes {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, statusTimeout)
				defer cancel()
				responses[index], _ = c.getNodeStatus(ctx, target.api, &pb.GetNodeStatusRequest{}) // A failure is reported as unreachable.
			})
		}
		group.Wait()
		c.mutex.Lock()
		isCurrent, members := slices.Equal(nodes, c.nodes), c.membership.GetMembers()
		c.mutex.Unlock()
		if !isCurrent {
			continue
		}
		status := summarizeStatus(members, responses)
		if status.GetLeader() == "" && c.self.Check() != nil { // The nodes only seem unreachable.
			return nil, apierror.New(apierror.Unavailable, "no leader accepts the identity %q", c.self.Name)
		}
		return status, nil
	}
}

func summarizeStatus(members []*pb.Member, responses []*pb.GetNodeStatusResponse) *pb.ClusterStatus {
	status := &pb.ClusterStatus{}
	var leaderTerm uint64
	for index, member := range members {
		response := responses[index]
		node := &pb.NodeStatus{Name: member.GetName(), Zone: member.GetZone(), Address: member.GetAddress(), MemberStatus: member.GetStatus(), State: "unreachable"}
		if response != nil {
			node.State, node.AppliedIndex = response.GetNode().GetState(), response.GetNode().GetAppliedIndex()
			node.SupportedFormatVersion = max(response.GetNode().GetSupportedFormatVersion(), format.StateVersion1)
			status.FormatVersion = max(status.FormatVersion, response.GetFormatVersion(), format.StateVersion1)
		}
		if response.GetLeaderId() == member.GetId() && response.GetTerm() >= leaderTerm {
			status.Leader, leaderTerm = member.GetName(), response.GetTerm()
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}
