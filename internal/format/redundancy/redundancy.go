// Package redundancy states invariant I1: how many shards of a pack, on which
// nodes, survive the failure of any minority.
package redundancy

import (
	"slices"

	"github.com/quillfern/snapws/proto/pb"
)

// FindMember returns the member with nodeID, or nil.
func FindMember(membership *pb.Membership, nodeID uint64) *pb.Member {
	members := membership.GetMembers()
	if index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.GetId() == nodeID }); index >= 0 {
		return members[index]
	}
	return nil
}

// CountToleratedFailures returns f. During a membership change it is the larger
// of the current and the target membership's.
func CountToleratedFailures(membership *pb.Membership) int {
	currentCount, targetCount := 0, 0
	for _, member := range membership.GetMembers() {
		if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING {
			currentCount++
		}
		if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_LEAVING {
			targetCount++
		}
	}
	return (max(currentCount, targetCount) - 1) / 2
}

// IsDurable reports whether pack has k + f distinct shards on distinct members,
// counting only the shards that isCounted accepts.
func IsDurable(membership *pb.Membership, pack *pb.Pack, isCounted func(*pb.Shard, *pb.Member) bool) bool {
	nodes, indexes := map[uint64]bool{}, map[uint32]bool{}
	for _, shard := range pack.GetShards() {
		member := FindMember(membership, shard.GetNodeId())
		isRepeated := nodes[shard.GetNodeId()] || pack.GetDataShards() > 1 && indexes[shard.GetIndex()]
		if member != nil && !isRepeated && isCounted(shard, member) {
			nodes[shard.GetNodeId()], indexes[shard.GetIndex()] = true, true
		}
	}
	return pack.GetDataShards() > 0 && len(nodes) >= int(pack.GetDataShards())+CountToleratedFailures(membership)
}
