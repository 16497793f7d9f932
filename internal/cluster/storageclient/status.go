package storageclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	statusTimeout = 2 * time.Second
	stateReady    = "ready"
)

// GetClusterStatus asks every node for its own state. It needs no quorum; the leader is
// empty unless a reachable node leads in the newest term.
func (c *Client) GetClusterStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	status, _, err := c.pollAllNodes(ctx, false)
	return status, err
}

// pollAllNodes also returns the response of each of the status's nodes, or nil if it is unreachable. pollsMembers is as in the request.
func (c *Client) pollAllNodes(ctx context.Context, pollsMembers bool) (*pb.ClusterStatus, []*pb.GetNodeStatusResponse, error) {
	timeout := statusTimeout
	if pollsMembers {
		timeout *= 2
	}
	for {
		c.mutex.Lock()
		nodes := c.nodes
		c.mutex.Unlock()
		responses := make([]*pb.GetNodeStatusResponse, len(nodes))
		var group sync.WaitGroup
		for index, target := range nodes {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				responses[index], _ = c.getNodeStatus(ctx, target.api, &pb.GetNodeStatusRequest{PollsMembers: pollsMembers}) // A failure is reported as unreachable.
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
			return nil, nil, apierror.New(apierror.Unavailable, "no leader accepts the identity %q", c.self.Name)
		}
		return status, responses[:len(members)], nil
	}
}

func summarizeStatus(members []*pb.Member, responses []*pb.GetNodeStatusResponse) *pb.ClusterStatus {
	status := &pb.ClusterStatus{}
	var leaderTerm uint64
	var newest *pb.GetNodeStatusResponse
	for _, response := range responses {
		if response.GetMembershipIndex() > newest.GetMembershipIndex() {
			newest = response
		}
	}
	for index, member := range members {
		response := responses[index]
		node := &pb.NodeStatus{Name: member.GetName(), Zone: member.GetZone(), Address: member.GetAddress(), MemberStatus: member.GetStatus(), State: "unreachable"}
		node.IsDemoted = member.GetId() == newest.GetDemotedMemberId()
		status.Problem = cmp.Or(status.Problem, response.GetOutageCause())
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
	if status.GetLeader() != "" {
		status.Problem = ""
	}
	for _, node := range status.GetNodes() {
		if status.GetProblem() != "" && node.GetState() == stateReady {
			node.State = "waiting"
		}
	}
	return status
}

// annotateOutage adds the last reported cause of an outage to an Unavailable error, which may be only that of the last node tried.
func (c *Client) annotateOutage(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.outageCause == "" || apierror.IsWrongCell(err) || !apierror.HasCode(err, apierror.Unavailable) {
		return err
	}
	return apierror.New(apierror.Unavailable, "storage is unavailable: %s", c.outageCause)
}
