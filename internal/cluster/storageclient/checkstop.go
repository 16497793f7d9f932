package storageclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxLogWriteDuration is also the time after which a stuck leader hands over.
	maxLogWriteDuration = 2 * time.Second
	// maxApplyLag is on the log clock. It exceeds statusTimeout, within which the nodes answer at different times, and the interval of a tick.
	maxApplyLag = 10 * time.Second
)

// CheckStop fails as Unavailable unless a majority of the voters keeps serving while the named storage nodes are stopped.
// That majority then also lets them rejoin (I8). It returns the names of those voters.
func (c *Client) CheckStop(ctx context.Context, names []string) (remainingNames []string, _ error) {
	if len(names) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "names is empty, expected the names of storage nodes")
	}
	status, responses, err := c.pollAllNodes(ctx, true)
	if err != nil {
		return nil, err
	}
	return checkStop(status, responses, names)
}

// checkStop takes one response, or nil, for each node of status.
func checkStop(status *pb.ClusterStatus, responses []*pb.GetNodeStatusResponse, names []string) (remainingNames []string, _ error) {
	findNode := func(name string) int {
		return slices.IndexFunc(status.GetNodes(), func(node *pb.NodeStatus) bool { return node.GetName() == name })
	}
	if index := slices.IndexFunc(names, func(name string) bool { return findNode(name) < 0 }); index >= 0 {
		return nil, apierror.New(apierror.NotFound, "the cluster has no storage node %q", names[index])
	}
	if status.GetLeader() == "" {
		return nil, apierror.New(apierror.Unavailable, "storage is already unavailable: %s", cmp.Or(status.GetProblem(), "no node leads"))
	}
	leader := responses[findNode(status.GetLeader())]
	var reasons, awaitedNames []string
	voterCount := 0
	for index, node := range status.GetNodes() {
		if node.GetMemberStatus() == pb.MemberStatus_MEMBER_STATUS_JOINING {
			continue
		}
		voterCount++
		if slices.Contains(names, node.GetName()) {
			continue
		}
		if reason := describeUnfitVoter(node, responses[index], leader); reason != "" {
			reasons = append(reasons, fmt.Sprintf("; %s %s", node.GetName(), reason))
		} else {
			remainingNames = append(remainingNames, node.GetName())
		}
		if responses[index] == nil && !node.GetIsDemoted() {
			awaitedNames = append(awaitedNames, node.GetName())
		}
	}
	// The remaining voters elect a leader among themselves, and any of them can have the longest log.
	for slices.Contains(names, status.GetLeader()) {
		name, otherNames := findLeastConnected(remainingNames, leader.GetMembership(), func(name string) []uint64 {
			return responses[findNode(name)].GetDisconnectedMemberIds()
		})
		if len(otherNames) == 0 {
			break
		}
		reasons = append(reasons, fmt.Sprintf("; %s is not connected to %s", name, strings.Join(otherNames, " and ")))
		remainingNames = slices.DeleteFunc(remainingNames, func(other string) bool { return other == name })
	}
	requiredCount := voterCount/2 + 1
	if len(remainingNames) >= requiredCount {
		return remainingNames, nil
	}
	outcome := "Service would stop until the restart ends"
	if len(awaitedNames) > 0 {
		outcome = "Service would stop, and after the restart it would also wait for " + strings.Join(awaitedNames, " and ")
	}
	return nil, apierror.New(apierror.Unavailable, "without %s, %d of the %d voters would serve, and %d are required%s. %s",
		strings.Join(names, " and "), len(remainingNames), voterCount, requiredCount, strings.Join(reasons, ""), outcome)
}

// findLeastConnected returns the one of names that lacks a link, in either direction, to the most others of them, and those others.
func findLeastConnected(names []string, membership *pb.Membership, listDisconnectedIDs func(string) []uint64) (worstName string, worstOthers []string) {
	isCut := func(from, to string) bool {
		return slices.ContainsFunc(membership.GetMembers(), func(member *pb.Member) bool {
			return member.GetName() == to && slices.Contains(listDisconnectedIDs(from), member.GetId())
		})
	}
	for _, name := range names {
		others := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !isCut(name, other) && !isCut(other, name) })
		if len(others) > len(worstOthers) {
			worstName, worstOthers = name, others
		}
	}
	return worstName, worstOthers
}

// describeUnfitVoter returns "" if node can be part of a quorum that accepts commits.
func describeUnfitVoter(node *pb.NodeStatus, response, leader *pb.GetNodeStatusResponse) string {
	isDown := slices.ContainsFunc(leader.GetMembership().GetMembers(), func(member *pb.Member) bool {
		return member.GetName() == node.GetName() && slices.Contains(leader.GetDownMemberIds(), member.GetId())
	})
	switch {
	case node.GetState() != stateReady:
		return "is " + node.GetState()
	case node.GetIsDemoted():
		return "is demoted"
	case isDown || response.GetLeaderId() == 0:
		return "is not connected to the leader"
	case !response.GetHasFreeSpace() || response.GetLacksPackSpace():
		return "has a full disk"
	case time.Duration(response.GetLogWriteNs()) > maxLogWriteDuration:
		return "has a hung disk"
	case time.Duration(leader.GetClock()-response.GetClock()) > maxApplyLag:
		return "is behind the leader"
	}
	return ""
}
