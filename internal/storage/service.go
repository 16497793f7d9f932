package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/storage/admission"
	"github.com/quillfern/snapws/internal/storage/consensus"
	"github.com/quillfern/snapws/internal/storage/gc"
	"github.com/quillfern/snapws/internal/storage/linkpacer"
	"github.com/quillfern/snapws/internal/storage/membership"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/internal/storage/slowleader"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/internal/storage/verify"
	"github.com/quillfern/snapws/proto/pb"
)

// service implements StorageService. This file has its reads.
type service struct {
	config  Config
	self    *identity.Identity
	replica *replica
	// cells is nil outside of cell 0.
	cells        *cellclient.Set
	packs        *packstore.Store
	verifier     *verify.Verifier
	members      *membership.Controller
	collector    *gc.Collector
	reservations *reservation.Queue
	contention   *contentionTable
	instances    *instanceTable
	// reservedMarks has the MarkReserved commands in progress, by workspace ID.
	reservedMarks singleflight.Group
	// appliedTerm is the last term in which this node has applied a command that it proposed, and so every earlier entry.
	appliedTerm atomic.Uint64
	// hasInvalidCertificate is the last result of monitorHandshakes.
	hasInvalidCertificate atomic.Bool
	changes               changeNotifier
	clock                 clockSource
	revocations           atomic.Pointer[revocationList]
	// revocationMutex serializes the writers of revocations.
	revocationMutex sync.Mutex
	// manifestStreamSlots bounds the whole manifests being sent, and manifestScanSlots those whose readers keep up.
	manifestStreamSlots *streamSlots
	manifestScanSlots   *semaphore.Weighted
	manifestParts       *partCache
	requestBudgets      requestBudgets
	cellScanSlots       *keyedsemaphore.Shared
	changePageSlots     *keyedsemaphore.Shared
	commitsInLog        commitsInLog
	deltaCache          *state.DeltaCache
	admission           *admission.Controller
	largeCommitSlots    *largeCommitSlots
	applyBudget         applyBudget
	isDiskFull          atomic.Bool
	// erasedIndex is the finish_index up to which this node has erased every purge.
	erasedIndex atomic.Uint64
	// hasPolledVersions delays a leader's readiness, so that a new cluster is ready only at the newest format version.
	hasPolledVersions atomic.Bool
	httpClient        *http.Client
	// unpacedClient is httpClient without the link pacer, for measurements of the link.
	unpacedClient *http.Client
	slowLeader    *slowleader.Monitor
	pacer         *linkpacer.Pacer
}

func newService(config Config, self *identity.Identity, local *replica, packs *packstore.Store, httpClient *http.Client) *service {
	return &service{
		config: config, self: self, httpClient: httpClient, replica: local, packs: packs, slowLeader: slowleader.NewMonitor(),
		reservations: reservation.NewQueue(), contention: newContentionTable(), instances: newInstanceTable(), manifestParts: newPartCache(),
		manifestStreamSlots: newStreamSlots(maxManifestStreams), manifestScanSlots: semaphore.NewWeighted(maxManifestScans),
		requestBudgets: newRequestBudgets(), cellScanSlots: keyedsemaphore.NewShared(2, 1), deltaCache: state.NewDeltaCache(),
		admission: admission.NewController(transport.HasReadBacklog), largeCommitSlots: newLargeCommitSlots(), changePageSlots: keyedsemaphore.NewShared(2, 1),
	}
}

func answerRead[Request, Response any](
	ctx context.Context, r *replica, minIndex uint64, request *Request, read func(*state.View, *Request) (*Response, error),
) (*Response, error) {
	if err := r.waitForRead(ctx, minIndex); err != nil {
		return nil, err
	}
	return scanState(ctx, r, func(view *state.View) (*Response, error) { return read(view, request) })
}

func (s *service) GetWorkspace(ctx context.Context, request *pb.GetWorkspaceRequest) (*pb.WorkspaceInfo, error) {
	return answerRead(ctx, s.replica, request.GetMinIndex(), request, (*state.View).GetWorkspace)
}

func (s *service) ListQuotas(ctx context.Context, request *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	return answerListing(ctx, s.replica, request, (*state.View).ListQuotas)
}

func (s *service) ListWorkspaces(ctx context.Context, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
	if request.GetDeleted() { // It scans every workspace of the cell.
		release, err := s.cellScanSlots.Acquire(ctx, manifest.GetNamespace(request.GetPrefix()), 1)
		if err != nil {
			return nil, apierror.New(apierror.Busy, "other listings of deleted workspaces are in progress: %w", err)
		}
		defer release()
	}
	return answerListing(ctx, s.replica, request, func(view *state.View, request *pb.ListWorkspacesRequest) (*pb.ListWorkspacesResponse, error) {
		if request.GetDeleted() {
			return view.ListDeletedWorkspaces(request.GetPrefix(), request.GetAfterId(), time.Now())
		}
		return view.ListWorkspaces(request)
	})
}

func (s *service) ReadLog(ctx context.Context, request *pb.ReadLogRequest) (*pb.ReadLogResponse, error) {
	if err := s.waitForQueuedCommits(ctx, request.GetWorkspace()); err != nil {
		return nil, err
	}
	return scanState(ctx, s.replica, func(view *state.View) (*pb.ReadLogResponse, error) { return view.ReadLog(request) })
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

func (s *service) Verify(ctx context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	failpoint.Reach("storage.verify")
	return s.verifier.Verify(ctx, request)
}

func (s *service) GetNodeStatus(ctx context.Context, request *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	isSoleInstance := s.isSoleInstance(ctx, request.GetInstance())
	if request.GetIsLinearizable() {
		if err := s.replica.waitForRead(ctx, 0); err != nil {
			return nil, err
		} else if request.KnownRevocationIndex != nil && s.loadRevocations() != nil {
			return nil, apierror.New(apierror.Unavailable, "storage node %q cannot read the revocations", s.self.Name)
		}
	} else if leaderID := request.GetKnownLeaderId(); leaderID != 0 {
		ctx, cancel := context.WithTimeout(ctx, storageclient.LongPollPeriod)
		defer cancel()
		_ = s.replica.WaitForOtherLeader(ctx, leaderID) // An unchanged status is an answer too.
	} else if index := request.GetKnownMembershipIndex(); index != 0 && s.replica.Status().LeaderID != 0 {
		if s.replica.getGlobal().GetFenceIndex() == request.GetKnownFenceIndex() && (isSoleInstance || request.GetInstance() == "") {
			ctx, cancel := context.WithTimeout(ctx, storageclient.MembershipPollPeriod)
			defer cancel()
			_ = s.replica.WaitForConfiguration(ctx, index) // So is an unchanged membership.
		}
	}
	status := s.replica.Status()
	configuration, membershipIndex := s.replica.GetNewestConfiguration()
	member := redundancy.FindMember(configuration.GetMembership(), s.replica.nodeID)
	node := &pb.NodeStatus{
		Name: s.self.Name, Zone: s.self.Zone, State: "ready", SupportedFormatVersion: format.NewestStateVersion,
		Address: member.GetAddress(), AppliedIndex: status.AppliedIndex, MemberStatus: member.GetStatus(),
	}
	if status.IsDiverged {
		node.State = "diverged"
	} else if s.hasInvalidCertificate.Load() {
		node.State = invalidCertificateState
	} else if s.checkCaughtUp() != nil {
		node.State = "recovering"
	}
	global := s.replica.getGlobal()
	response := &pb.GetNodeStatusResponse{
		Node: node, Membership: configuration.GetMembership(), MembershipIndex: membershipIndex, LeaderId: status.LeaderID, Term: status.Term,
		TimeNs: time.Now().UnixNano(), OtherCells: s.listOtherCells(),
		Clock: global.GetClock(), FormatVersion: global.GetFormatVersion(), Settings: s.getSettings(), Padding: request.GetPadding(),
		ErasedIndex: s.erasedIndex.Load(), HasFreeSpace: status.IsRecovered && !s.isDiskFull.Load(), FenceIndex: global.GetFenceIndex(),
		MayHaveLostChunks: s.mayHaveLostChunks(), ClusterEpoch: global.GetClusterEpoch(),
		DemotedMemberId: configuration.GetDemotedId(), DownMemberIds: s.replica.ListDownMembers(), OutageCause: s.describeOutage(),
		LacksPackSpace: s.packs.LacksSpace(), LogWriteNs: int64(s.replica.GetLogWriteDuration()),
	}
	if response.IsSoleInstance = isSoleInstance; request.GetKnownMembershipIndex() != 0 && status.IsRecovered {
		response.PurgeCounter = state.NewPurgeCounter(global)
	}
	if request.GetPollsMembers() {
		response.DisconnectedMemberIds = s.listDisconnectedMembers(ctx)
	}
	revocations := s.revocations.Load()
	response.RevocationIndex, response.RevocationHorizon = revocations.index, revocations.horizon
	if request.KnownRevocationIndex != nil && request.GetKnownRevocationIndex() < revocations.index {
		response.RevokedNames = revocations.names
	}
	return response, nil
}

func (s *service) checkCaughtUp() error {
	switch status := s.replica.Status(); {
	case status.IsRemoved:
		return errors.New("this node was removed from the cluster")
	case status.IsDiverged:
		return consensus.ErrDiverged
	case status.IsDiskFull:
		return consensus.ErrDiskFull
	case !status.IsRecovered:
		return errors.New("the log is catching up")
	case s.replica.GetLogWriteDuration() > packstore.DiskTimeout:
		return fmt.Errorf("the disk has not completed a write of the log within %s", packstore.DiskTimeout)
	case !s.packs.IsRepaired():
		return errors.New("packs are being repaired")
	}
	return s.packs.CheckDisk()
}

func (s *service) checkReady() error {
	if cause := s.describeOutage(); cause != "" {
		return errors.New(cause)
	}
	switch status, err := s.replica.Status(), cmp.Or(s.self.Check(), s.checkCaughtUp()); {
	case err != nil:
		return err
	case status.LeaderID == 0:
		return errors.New("no leader is known")
	case status.IsLeader && !s.hasPolledVersions.Load():
		return errors.New("the members' format versions are being polled")
	}
	return s.replica.checkOldestVersion()
}
