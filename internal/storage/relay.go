package storage

import (
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/redundancy"
)

// findRelayTarget returns the address of a member to which this node passes on a client's calls.
func (s *service) findRelayTarget(memberID uint64) (string, error) {
	member := redundancy.FindMember(s.replica.GetMembership(), memberID)
	if member == nil {
		return "", apierror.New(apierror.Unavailable, "storage node %q knows no member with ID %d", s.self.Name, memberID)
	}
	return member.GetAddress(), nil
}
