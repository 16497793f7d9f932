package storage

import (
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/redundancy"
)

// findRelayTarget returns the address of a member to which this node passes on a client's calls.
func (s *service) findRelayTarget(memberID uint64) (string, error) {
	member := redundancy.FindMember(s.replica.GetMembership(), memberID)
	switch {
	case member == nil:
		return "", apierror.New(apierror.Unavailable, "storage node %q knows no member with ID %d", s.self.Name, memberID)
	case !s.replica.isActive(format.StateVersion2):
		return "", apierror.New(apierror.Unavailable, "storage node %q relays calls only once format version %d is active", s.self.Name, format.StateVersion2)
	}
	return member.GetAddress(), nil
}
