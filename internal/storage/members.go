package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const memberProbeTimeout = 2 * time.Second

func (s *service) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.MembershipProgress, error) {
	if err := checkAdministrator(ctx); err != nil {
		return nil, err
	}
	if err := s.replica.client.GetDenylist().Check(identity.Subject{Name: request.GetMember().GetName(), NodeID: request.GetMember().GetId()}); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%s; issue an identity with a new name", apierror.From(err).Message)
	}
	return s.members.AddMember(ctx, request)
}

func (s *service) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.MembershipProgress, error) {
	if err := checkAdministrator(ctx); err != nil {
		return nil, err
	}
	hasName := func(member *pb.Member) bool { return member.GetName() == request.GetName() }
	// A tick records the members, and revokes those of the last record that have left.
	tick := &pb.Command{Operation: &pb.Command_Tick{Tick: &pb.Tick{KeepSettings: true}}}
	var progress *pb.MembershipProgress
	var err error
	sender := transport.GetPeer(ctx)
	switch refusal := s.replica.client.GetDenylist().Check(sender); {
	case refusal == nil:
		if slices.ContainsFunc(s.replica.GetMembership().GetMembers(), hasName) {
			_, _ = s.appendOwnCommand(ctx, tick) // The member may have joined since the last one. If the log takes no entry, the removal fails too.
		}
		progress, err = s.members.RemoveMember(ctx, request)
	case sender.Name != request.GetName():
		return nil, refusal
	default:
		// A removed node may ask whether its removal is complete, but not remove a later member of its name.
		// Only the leader's read tells them apart: another node can hear of the revocation before it applies the removal.
		progress, err = s.members.RemoveMember(ctx, &pb.RemoveMemberRequest{})
		if slices.ContainsFunc(progress.GetMembership().GetMembers(), hasName) {
			return nil, refusal
		}
	}
	if err == nil && progress.GetWaitingFor() == "" && request.GetName() != "" {
		_, err = s.enforceRevocations(ctx, tick) // A survivor of declare-lost that lacks this still lists the member, which must then be named.
	}
	return progress, err
}

func checkAdministrator(ctx context.Context) error {
	if peer := transport.GetPeer(ctx); peer.Role != identity.Storage {
		return apierror.New(apierror.PermissionDenied, "changing the members or revoking an identity requires a storage node's identity, and %q has role %q",
			peer.Name, peer.Role)
	}
	return nil
}

// raftGroup is the membership.Group of this node.
type raftGroup struct {
	*replica
	service *service
}

func (g raftGroup) CheckLeader() error { return g.service.checkLeader() }

// CheckRunning also requires this build's format version of a new member, because it may become active before that has joined.
func (g raftGroup) CheckRunning(ctx context.Context, member *pb.Member) error {
	supported, err := g.service.querySupportedVersion(ctx, member)
	if err == nil && supported < format.NewestStateVersion && redundancy.FindMember(g.GetMembership(), member.GetId()) == nil {
		return apierror.New(apierror.InvalidArgument, "storage node %q does not support format version %d; upgrade it", member.GetName(), format.NewestStateVersion)
	}
	return err
}

// pollMember asks a member for its own status.
func (s *service) pollMember(ctx context.Context, member *pb.Member) (*pb.GetNodeStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	status, err := pbconnect.NewStorageServiceClient(s.httpClient, "https://"+member.GetAddress()).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "storage node %q does not answer at %q; start it first: %w", member.GetName(), member.GetAddress(), err)
	}
	return status, nil
}

// querySupportedVersion returns the newest format version of member's build. It fails unless member answers at its address, under its name.
func (s *service) querySupportedVersion(ctx context.Context, member *pb.Member) (format.StateVersion, error) {
	status, err := s.pollMember(ctx, member)
	if err != nil {
		return 0, err
	}
	node := status.GetNode()
	if node.GetName() != member.GetName() || node.GetZone() != member.GetZone() {
		return 0, apierror.New(apierror.InvalidArgument, "the node at %q is %q in zone %q, expected %q in zone %q",
			member.GetAddress(), node.GetName(), node.GetZone(), member.GetName(), member.GetZone())
	}
	return node.GetSupportedFormatVersion(), nil
}

func (g raftGroup) AddMember(ctx context.Context, member *pb.Member) error {
	return g.classifyError(g.Node.AddMember(ctx, member))
}

func (g raftGroup) PromoteMember(ctx context.Context, nodeID uint64) error {
	return g.classifyError(g.Node.PromoteMember(ctx, nodeID))
}

func (g raftGroup) MarkLeaving(ctx context.Context, nodeID uint64) error {
	return g.proposeRemoval(ctx, pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_MARK_LEAVING, nodeID)
}

func (g raftGroup) RemoveMember(ctx context.Context, nodeID uint64) error {
	return g.proposeRemoval(ctx, pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE, nodeID)
}

// proposeRemoval exempts a member that is down from the zone rule.
func (g raftGroup) proposeRemoval(ctx context.Context, kind pb.MembershipChangeKind, nodeID uint64) error {
	change := &pb.MembershipChange{Kind: kind, Member: &pb.Member{Id: nodeID}}
	err := g.ProposeChange(ctx, change)
	member := redundancy.FindMember(g.GetMembership(), nodeID)
	if errors.Is(err, consensus.ErrInvalidMembership) && member != nil && g.getGlobal().GetFormatVersion() >= format.StateVersion4 {
		if change.IsMemberDown = apierror.HasCode(g.CheckRunning(ctx, member), apierror.Unavailable); change.IsMemberDown {
			err = g.ProposeChange(ctx, change)
		}
	}
	return g.classifyError(err)
}

func (g raftGroup) CancelRemoval(ctx context.Context, nodeID uint64) error {
	if g.getGlobal().GetFormatVersion() < format.StateVersion4 {
		return apierror.New(apierror.Unavailable, "a new member or format version %d, because every member is leaving", format.StateVersion4)
	}
	change := &pb.MembershipChange{Kind: pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_CANCEL_REMOVAL, Member: &pb.Member{Id: nodeID}}
	return g.classifyError(g.ProposeChange(ctx, change))
}

// classifyError makes an unknown outcome retryable, because every change is idempotent.
func (g raftGroup) classifyError(err error) error {
	switch {
	case errors.Is(err, consensus.ErrNotLeader):
		return g.service.newNotLeaderError()
	case errors.Is(err, consensus.ErrInvalidMembership):
		return apierror.New(apierror.InvalidArgument, "%w", err)
	}
	return markUnavailable(err)
}
