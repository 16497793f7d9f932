package consensus

import (
	"slices"

	"github.com/quillfern/snapws/proto/pb"
)

// GetLostIDs returns the members that an operator declared lost. The set only grows, and the caller must not modify it.
func (n *Node) GetLostIDs() []uint64 { return n.known.Load().GetLostIds() }

// IsOverridePending reports whether the applied membership still has a member that was declared lost.
func (n *Node) IsOverridePending() bool {
	lostIDs := n.GetLostIDs()
	return len(lostIDs) > 0 && slices.ContainsFunc(n.applied.Load().GetConfiguration().GetMembership().GetMembers(), func(member *pb.Member) bool {
		return slices.Contains(lostIDs, member.GetId())
	})
}
