package storage

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/internal/redundancy"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/membership"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/verify"
	"github.com/quillfern/snapws/internal/storageclient"
	"github.com/quillfern/snapws/proto/pb"
)

// service implements StorageService. This file has its reads.
type service struct {
	config       Config
	self         *identity.Identity
	replica      *replica
	packs        *packstore.Store
	verifier     *verify.Verifier
	members      *membership.Controller
	collector    *gc.Collector
	reservations *reservation.Queue
	contention   *contentionTable
	clock        clockSource
	// manifestSlots bounds the whole manifests being sent.
	manifestSlots *semaphore.Weighted
	// mountSlots bounds the OpenMount commands in progress, and mountQueueSlots those that wait.
	mountSlots, mountQueueSlots *semaphore.Weighted
	isDiskFull                  atomic.Bool
}

func newService(config Config, self *identity.Identity, local *replica, packs *packstore.Store) *service {
	return &service{
		config: config, self: self, replica: local, packs: packs,
		reservations: reservation.NewQueue(), contention: newContentionTable(), manifestSlots: semaphore.NewWeighted(maxManifestStreams),
		mountSlots: semaphore.NewWeighted(maxOpeningMounts), mountQueueSlots: semaphore.NewWeighted(maxWaitingMounts),
	}
}

func answerRead[Request, Response any](ctx context.Context, r *replica, minIndex uint64, request *Request, read func(*state.View, *Request) (*Response, error)) (*Response, error) {
	if err := r.waitForRead(ctx, minIndex); err != nil {
		return nil, err
	}
	return queryState(r, func(view *state.View) (*Response, error) { return read(view, request) })
}

func (s *service) GetWorkspace(ctx context.Context, request *pb.GetWorkspaceRequest) (*pb.WorkspaceInfo, error) {
	return answerRead(ctx, s.replica, request.GetMinIndex(), request, (*state.View).GetWorkspace)
}

func (s *service) ListWorkspaces(ctx context.Context, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ListWorkspaces)
}

func (s *service) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ReadLog)
}

func (s *service) LookupRequest(ctx context.Context, request *pb.LookupRequestRequest) (*pb.LookupRequestResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).LookupRequest)
}

func (s *service) ListOpenMounts(ctx context.Context, request *pb.ListOpenMountsRequest) (*pb.ListOpenMountsResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ListOpenMounts)
}

func (s *service) ReadEntries(ctx context.Context, request *pb.ReadEntriesRequest) (*pb.ReadEntriesResponse, error) {
	return answerRead(ctx, s.replica, request.GetMinIndex(), request, (*state.View).ReadEntries)
}

func (s *service) ReadManifest(ctx context.Context, request *pb.ReadManifestRequest, stream *connect.ServerStream[pb.ManifestPage]) error {
	if err := s.replica.waitForRead(ctx, request.GetMinIndex()); err != nil {
		return err
	}
	if request.GetFromGeneration() == 0 {
		if err := acquireCapacity(ctx, s.manifestSlots, 1); err != nil {
			return err
		}
		defer s.manifestSlots.Release(1)
	}
	// Encoding and encrypting a page takes about half as long as scanning it, so the two overlap.
	var sender errgroup.Group
	err := s.replica.ReadState(func(view *state.View) error {
		return view.ReadManifest(request, func(page *pb.ManifestPage) error {
			err := sender.Wait()
			if err == nil {
				sender.Go(func() error { return stream.Send(page) })
			}
			return err
		})
	})
	return cmp.Or(sender.Wait(), err)
}

func (s *service) Verify(ctx context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	return s.verifier.Verify(ctx, request)
}

func (s *service) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	if leaderID := request.GetKnownLeaderId(); leaderID != 0 {
		ctx, cancel := context.WithTimeout(ctx, storageclient.LongPollPeriod)
		defer cancel()
		_ = s.replica.WaitForOtherLeader(ctx, leaderID) // An unchanged status is an answer too.
	}
	status := s.replica.Status()
	configuration, membershipIndex := s.replica.GetNewestConfiguration()
	member := redundancy.FindMember(configuration.GetMembership(), s.replica.nodeID)
	node := &pb.NodeStatus{
		Name: s.self.Name, Zone: s.self.Zone, State: "ready",
		Address: member.GetAddress(), AppliedIndex: status.AppliedIndex, MemberStatus: member.GetStatus(),
	}
	if s.checkCaughtUp() != nil {
		node.State = "recovering"
	}
	return &pb.GetNodeStatusResponse{
		Node: node, Membership: configuration.GetMembership(), MembershipIndex: membershipIndex, LeaderId: status.LeaderID, Term: status.Term, Clock: s.replica.GetClock(),
	}, nil
}

func (s *service) checkCaughtUp() error {
	switch status := s.replica.Status(); {
	case status.IsRemoved:
		return errors.New("this node was removed from the cluster")
	case status.IsDiskFull:
		return consensus.ErrDiskFull
	case !status.IsRecovered:
		return errors.New("the log is catching up")
	case !s.packs.IsRepaired():
		return errors.New("packs are being repaired")
	}
	return nil
}

func (s *service) checkReady() error {
	if err := s.checkCaughtUp(); err != nil || s.replica.Status().LeaderID != 0 {
		return err
	}
	return errors.New("no leader is known")
}
