package redundancy

import (
	"slices"

	"github.com/quillfern/snapws/proto/pb"
)

// IsLeaving reports whether member, which may be nil, is being removed.
func IsLeaving(member *pb.Member) bool {
	return member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_LEAVING
}

// CountsOneLeavingMember reports whether one of a pack's k + f shards may be on a leaving member, because the first removal lowers f.
// The second of two removals never lowers it again. Without that shard, f failures during the removal would stop every upload.
func CountsOneLeavingMember(membership *pb.Membership) bool {
	members := membership.GetMembers()
	return slices.ContainsFunc(members, IsLeaving) && (len(members)-2)/2 < CountToleratedFailures(membership)
}

// IsDurableAfterRemovals reports whether pack satisfies I1 now, and after each removal of a leaving member in any order.
func IsDurableAfterRemovals(membership *pb.Membership, pack *pb.Pack) bool {
	countsLeaving := CountsOneLeavingMember(membership)
	return IsDurable(membership, pack, func(_ *pb.Shard, member *pb.Member) bool {
		isCounted := !IsLeaving(member) || countsLeaving
		countsLeaving = countsLeaving && !IsLeaving(member)
		return isCounted
	})
}
