package storage

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const memberProbeTimeout = 2 * time.Second

func (s *service) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.MembershipProgress, error) {
	if err := checkAdministrator(ctx); err != nil {
		return nil, err
	}
	return s.members.AddMember(ctx, request)
}

func (s *service) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.MembershipProgress, error) {
	if err := checkAdministrator(ctx); err != nil {
		return nil, err
	}
	return s.members.RemoveMember(ctx, request)
}

func checkAdministrator(ctx context.Context) error {
	if peer := transport.GetPeer(ctx); peer.Role != identity.Storage {
		return apierror.New(apierror.PermissionDenied, "a membership change requires a storage node's identity, and %q has role %q", peer.Name, peer.Role)
	}
	return nil
}

// raftGroup is the membership.Group of this node.
type raftGroup struct {
	*replica
	service    *service
	httpClient *http.Client
}

func (g raftGroup) CheckLeader() error { return g.service.checkLeader() }

func (g raftGroup) CheckRunning(ctx context.Context, member *pb.Member) error {
	ctx, cancel := context.WithTimeout(ctx, memberProbeTimeout)
	defer cancel()
	status, err := pbconnect.NewStorageServiceClient(g.httpClient, "https://"+member.GetAddress()).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	if err != nil {
		return apierror.New(apierror.Unavailable, "storage node %q does not answer at %q; start it first: %w", member.GetName(), member.GetAddress(), err)
	}
	if node := status.GetNode(); node.GetName() != member.GetName() || node.GetZone() != member.GetZone() {
		return apierror.New(apierror.InvalidArgument, "the node at %q is %q in zone %q, expected %q in zone %q",
			member.GetAddress(), node.GetName(), node.GetZone(), member.GetName(), member.GetZone())
	}
	return nil
}

func (g raftGroup) AddMember(ctx context.Context, member *pb.Member) error {
	return g.classifyError(g.Node.AddMember(ctx, member))
}

func (g raftGroup) PromoteMember(ctx context.Context, nodeID uint64) error {
	return g.classifyError(g.Node.PromoteMember(ctx, nodeID))
}

func (g raftGroup) MarkLeaving(ctx context.Context, nodeID uint64) error {
	return g.classifyError(g.Node.MarkLeaving(ctx, nodeID))
}

func (g raftGroup) RemoveMember(ctx context.Context, nodeID uint64) error {
	return g.classifyError(g.Node.RemoveMember(ctx, nodeID))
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
