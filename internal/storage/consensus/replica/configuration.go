package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// ErrInvalidMembership reports a membership, or a change of it, that is refused as it stands.
var ErrInvalidMembership = errors.New("invalid membership")

func findMember(configuration *pb.Configuration, id uint64) *pb.Member {
	for _, member := range configuration.GetMembership().GetMembers() {
		if member.GetId() == id {
			return member
		}
	}
	return nil
}

func isVoter(member *pb.Member) bool {
	return member != nil && member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING
}

func isStaying(member *pb.Member) bool {
	return member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_LEAVING
}

// NewGenesis returns the state from which every founding member of a cluster starts.
func NewGenesis(membership *pb.Membership) (*pb.AppliedState, error) {
	position := &pb.LogPosition{Term: 1, Index: 1}
	configuration := &pb.Configuration{Position: position, Membership: &pb.Membership{ClusterId: membership.GetClusterId()}}
	for _, member := range membership.GetMembers() {
		if err := addMember(configuration, member, pb.MemberStatus_MEMBER_STATUS_VOTER); err != nil {
			return nil, err
		}
	}
	if err := checkLayout(nil, configuration, isVoter); err != nil {
		return nil, err
	}
	return &pb.AppliedState{Version: FormatVersion, Position: position, Configuration: configuration}, nil
}

func addMember(configuration *pb.Configuration, member *pb.Member, status pb.MemberStatus) error {
	id := member.GetId()
	if id == 0 || id >= math.MaxUint64-1 || member.GetAddress() == "" { // Raft reserves those IDs
		return fmt.Errorf("%w: member %q needs an address and an ID from 1 to 2^64-3", ErrInvalidMembership, member.GetName())
	}
	if slices.Contains(configuration.GetRemovedIds(), id) {
		return fmt.Errorf("%w: ID %d belonged to a removed member and cannot be reused", ErrInvalidMembership, id)
	}
	membership := configuration.GetMembership()
	for _, other := range membership.GetMembers() {
		if other.GetId() == id || other.GetName() == member.GetName() || other.GetAddress() == member.GetAddress() {
			return fmt.Errorf("%w: member %q shares its ID, name or address with member %q", ErrInvalidMembership, member.GetName(), other.GetName())
		}
	}
	added := proto.CloneOf(member)
	added.Status, added.BootId = status, 0
	membership.Members = append(membership.Members, added)
	return nil
}

// measureLargestZone returns the zone with the most selected members, their count, and the total.
func measureLargestZone(configuration *pb.Configuration, isSelected func(*pb.Member) bool) (zone string, zoneCount, totalCount int) {
	counts := map[string]int{}
	for _, member := range configuration.GetMembership().GetMembers() {
		if isSelected(member) {
			totalCount++
			if counts[member.GetZone()]++; counts[member.GetZone()] > zoneCount {
				zone, zoneCount = member.GetZone(), counts[member.GetZone()]
			}
		}
	}
	return zone, zoneCount, totalCount
}

// checkLayout refuses a multi-zone layout in which one zone holds a majority, unless the change
// lowers that zone's share: no other path leads out of a single zone.
func checkLayout(before, after *pb.Configuration, isSelected func(*pb.Member) bool) error {
	zone, zoneCount, totalCount := measureLargestZone(after, isSelected)
	_, previousZoneCount, previousTotalCount := measureLargestZone(before, isSelected)
	switch {
	case totalCount == 0:
		return fmt.Errorf("%w: the cluster needs at least one voter", ErrInvalidMembership)
	case 2*zoneCount <= totalCount, zoneCount*previousTotalCount < previousZoneCount*totalCount:
	case zoneCount == totalCount && previousZoneCount == previousTotalCount:
	default:
		return fmt.Errorf("%w: zone %q would hold %d of %d members, so losing it would stop the cluster", ErrInvalidMembership, zone, zoneCount, totalCount)
	}
	return nil
}

// checkRemoval is checkLayout for a removal. A member that is down protects no zone, so only the last voter's removal is then refused.
func checkRemoval(before, after *pb.Configuration, change *pb.MembershipChange, isSelected func(*pb.Member) bool) error {
	if _, _, totalCount := measureLargestZone(after, isSelected); change.GetIsMemberDown() && totalCount > 0 {
		return nil
	}
	return checkLayout(before, after, isSelected)
}

// applyChange returns the configuration after change, which is before itself if change has no
// effect or is refused. Repeating a change that has taken effect is not an error.
func applyChange(before *pb.Configuration, change *pb.MembershipChange, position *pb.LogPosition) (*pb.Configuration, error) {
	after := proto.CloneOf(before)
	requested, kind := change.GetMember(), change.GetKind()
	id := requested.GetId()
	member := findMember(after, id)
	var err error
	switch {
	case kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_ADD:
		if member != nil && member.GetName() == requested.GetName() && member.GetAddress() == requested.GetAddress() && member.GetZone() == requested.GetZone() {
			return before, nil
		}
		if err = addMember(after, requested, pb.MemberStatus_MEMBER_STATUS_JOINING); err == nil {
			err = checkLayout(before, after, isStaying)
		}
	case member == nil && isRemoval(change) && slices.Contains(before.GetRemovedIds(), id):
		return before, nil
	case member == nil:
		err = fmt.Errorf("%w: there is no member with ID %d", ErrInvalidMembership, id)
	case kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REJOIN:
		if member.GetBootId() != change.GetPreviousBootId() {
			return before, nil
		}
		member.BootId = requested.GetBootId()
		return after, nil
	case kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_PROMOTE:
		if isVoter(member) {
			return before, nil
		}
		member.Status = pb.MemberStatus_MEMBER_STATUS_VOTER
		err = checkLayout(before, after, isVoter)
	case kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING && isVoter(member):
		if !isStaying(member) {
			return before, nil
		}
		member.Status = pb.MemberStatus_MEMBER_STATUS_LEAVING
		err = checkRemoval(before, after, change, isStaying)
	case kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_CANCEL_REMOVAL:
		if isStaying(member) {
			return before, nil
		}
		member.Status = pb.MemberStatus_MEMBER_STATUS_VOTER
	case kind == demoteKind:
		if !isVoter(member) || before.GetDemotedId() != 0 {
			err = fmt.Errorf("%w: member %q does not vote, or a member is already demoted", ErrInvalidMembership, member.GetName())
		}
		after.DemotedId = id
	case kind == reinstateKind:
		if before.GetDemotedId() != id {
			return before, nil
		}
		after.DemotedId = 0
	case isRemoval(change), kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING:
		// A joining member has nothing to hand over, and as a leaving one it would gain a vote.
		after.Membership.Members = slices.DeleteFunc(after.Membership.Members, func(other *pb.Member) bool { return other == member })
		after.RemovedIds = append(after.RemovedIds, id)
		if id == before.GetDemotedId() || kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE_LOST {
			after.DemotedId = 0
		}
		if isVoter(member) && kind != pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE_LOST {
			err = checkRemoval(before, after, change, isVoter)
		}
	default:
		err = fmt.Errorf("%w: unknown kind of change %d", ErrInvalidMembership, kind)
	}
	if err != nil {
		return before, err
	}
	after.Position = position
	return after, nil
}

func isRemoval(change *pb.MembershipChange) bool {
	kind := change.GetKind()
	return kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE || kind == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE_LOST
}
