package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/storage/consensus"
	consensusreplica "github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// firstInternalOperation is the lowest field number of the operations that only storage nodes propose.
	firstInternalOperation = 100
	// A log entry with minCompressedChanges is compressed, because the leader's link carries it once for each follower. Its paths repeat.
	minCompressedChanges = 64
)

// Propose returns OutcomeUnknown if the command may be in the log. Any other error means that this call did not propose it.
func (s *service) Propose(ctx context.Context, request *pb.ProposeRequest) (*pb.ProposeResponse, error) {
	command, sender := request.GetCommand(), transport.GetPeer(ctx)
	operation := command.ProtoReflect().WhichOneof(command.ProtoReflect().Descriptor().Oneofs().ByName("operation"))
	switch {
	case operation == nil:
		return nil, apierror.New(apierror.InvalidArgument, "the command has no operation that this version of snapws knows")
	case operation.Number() >= firstInternalOperation && sender.Role != identity.Storage:
		return nil, apierror.New(apierror.PermissionDenied, "%s %q may not propose %s", sender.Role, sender.Name, operation.Name())
	}
	if err := s.checkLeader(); err != nil {
		return nil, err
	}
	if s.replica.IsOverridePending() { // Their removal fences the earlier mounts, so it must come first in the log.
		return nil, apierror.New(apierror.Unavailable, "the members that were declared lost are being removed")
	}
	if request.GetIsWithdrawal() {
		return s.withdrawCommand(ctx, command, sender)
	}
	command.Session, command.Rejection = sender.Name, nil
	if result, err := s.commitsInLog.waitForEarlierAttempt(ctx, command); err != nil {
		return nil, err
	} else if result != nil {
		return s.newProposeResponse(result, nil), nil
	}
	if err := s.checkContent(ctx, command); err != nil {
		if code := apierror.From(err).Code; code.IsRetryable() {
			return nil, err
		} else if code == apierror.Internal {
			// It is a failure of this node, and no verdict on the command.
			return nil, markUnavailable(err)
		}
		// An earlier attempt may have been applied, so only the log can refuse for good (I5).
		command.Rejection = apierror.ToProto(err)
	}
	if commit := command.GetCommit(); commit != nil && !s.isReservationHeld(commit.GetReservationId()) && !s.isReservationHeld(commit.GetHeldReservationId()) {
		if err := s.waitForRenewals(ctx, commit.GetWorkspaceId()); err != nil {
			return nil, err
		}
	}
	finish, err := s.admitCommand(ctx, command)
	if errors.Is(err, reservation.ErrRevoked) {
		finish, command.Rejection = func() {}, cmp.Or(command.Rejection, apierror.ToProto(err))
	} else if err != nil {
		return nil, err
	}
	// A sender that gives up does not take its entry out of the log, so its locks are held until the entry is applied.
	result, err := s.commitsInLog.recordAttempt(command, func() (*pb.Result, error) { return s.appendCommand(context.WithoutCancel(ctx), command) })
	var catchUp *pb.ManifestPage
	if err == nil && command.GetOpenMount() != nil && result.GetError() == nil && ctx.Err() == nil {
		catchUp = s.readCatchUp(request, result) // It is most of a mount's cost, so admission covers it.
	}
	finish()
	if err != nil {
		return nil, err
	}
	if command.GetCommit() != nil {
		_ = failpoint.Inject(context.WithoutCancel(ctx), "storage.commit-applied", command.GetRequestId()) // An applied command cannot fail.
	} else if command.GetOpenMount() != nil {
		_ = failpoint.Inject(ctx, "storage.mount-applied")
	}
	countResult(string(operation.Name()), result)
	s.contention.addConflicts(command.GetCommit().GetWorkspaceId(), result.GetError().GetConflicts())
	return s.newProposeResponse(result, catchUp), nil
}

func (s *service) newProposeResponse(result *pb.Result, catchUp *pb.ManifestPage) *pb.ProposeResponse {
	configuration, _ := s.replica.GetNewestConfiguration()
	return &pb.ProposeResponse{
		Result: result, CatchUp: catchUp, MembershipChangeIndex: configuration.GetPosition().GetIndex(),
		DownMemberIds: s.replica.ListDownMembers(), MayHaveLostChunks: s.mayHaveLostChunks(), IsLogCongested: s.pacer.IsLogCongested(),
	}
}

func (s *service) checkLeader() error {
	if s.replica.Status().IsLeader {
		return nil
	}
	return s.newNotLeaderError()
}

func (s *service) newNotLeaderError() error {
	err := apierror.New(apierror.NotLeader, "%s does not lead; %s", s.self.Name, cmp.Or(s.describeOutage(), "a leader needs a majority of the storage nodes"))
	if leaderID := s.replica.Status().LeaderID; leaderID != s.replica.nodeID {
		err.LeaderID = leaderID
	}
	return err
}

// checkContent does the checks of a delta that are too costly for apply, or need pack indexes.
func (s *service) checkContent(ctx context.Context, command *pb.Command) error {
	delta := state.GetDelta(command)
	records := slices.Concat(delta.GetPacks(), command.GetCompactWorkspace().GetAddedPacks())
	if update := command.GetUpdatePack(); update != nil {
		records = append(records, update.GetPack())
	}
	for _, record := range records { // Apply accepts more records than readers do.
		if _, err := pack.ParseLayout(record); err != nil {
			return err
		}
	}
	if len(delta.GetPacks()) > 0 || len(command.GetStageDelta().GetParentId()) > 0 {
		if err := s.replica.ReadState(func(view *state.View) error { return view.CheckNoLostPack(command, s.replica.GetMembership()) }); err != nil {
			return err
		}
	}
	if delta == nil {
		return nil
	}
	if err := state.CheckAncestors(delta); err != nil {
		return err
	}
	if s.isDiskFull.Load() {
		return s.newDiskFullError()
	}
	if err := verifyInlineChunks(delta.GetInlineChunks()); err != nil {
		return apierror.New(apierror.InvalidArgument, "inline chunk: %w", err)
	}
	if len(delta.GetPacks()) == 0 && command.GetStageDelta() == nil {
		return nil
	}
	err := s.checkPackedChunks(ctx, command)
	if err != nil && command.GetStageDelta().GetBatchIndex() > 0 && !apierror.From(err).Code.IsRetryable() {
		// A new leader may not have applied the earlier batch that has the packs.
		if err = s.replica.waitForRead(ctx, 0); err == nil {
			err = s.checkPackedChunks(ctx, command)
		}
	}
	return err
}

var decodeBuffers = sync.Pool{New: func() any { return new([chunk.MaxSize]byte) }}

func verifyInlineChunks(chunks []*pb.InlineChunk) error {
	buffer := decodeBuffers.Get().(*[chunk.MaxSize]byte)
	defer decodeBuffers.Put(buffer)
	for _, inline := range chunks {
		if _, _, err := chunk.DecodeVerifiedInto(buffer[:], inline.GetHash(), inline.GetData()); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) checkPackedChunks(ctx context.Context, command *pb.Command) error {
	var hashes []chunk.Hash
	var packs []*pb.Pack
	if err := s.replica.ReadState(func(view *state.View) (err error) {
		hashes, packs, err = view.ListPackedChunks(command)
		return err
	}); err != nil {
		return err
	}
	// For a pack that is in the catalog, packs has the catalog's record in place of the command's.
	listed := state.GetDelta(command).GetPacks()
	uploaded := slices.DeleteFunc(slices.Clone(packs), func(record *pb.Pack) bool { return !slices.Contains(listed, record) })
	if err := s.packs.CheckUploadedPacks(ctx, uploaded); err != nil || len(hashes) == 0 {
		return err
	}
	return s.packs.CheckPacksContain(ctx, packs, hashes)
}

// appendOwnCommand is appendCommand for an operation of this node, as the leader.
func (s *service) appendOwnCommand(ctx context.Context, operation *pb.Command) (*pb.Result, error) {
	command := s.replica.client.NewCommand()
	command.Session, command.Operation = s.self.Name, operation.Operation
	return s.appendCommand(ctx, command)
}

// appendCommand stamps a command with the time, and returns its result.
func (s *service) appendCommand(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	if command.GetRaiseFormatVersion() == nil {
		if err := s.replica.checkOldestVersion(); err != nil {
			return nil, err
		}
	}
	term, start := s.replica.Status().Term, time.Now()
	command.WallTimeNs, command.ElapsedNs = start.UnixNano(), int64(s.clock.takeElapsed(term))
	entry, err := consensusreplica.EncodeCommandEntry(command)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "encode the command: %w", err)
	}
	if len(state.GetDelta(command).GetChanges()) >= minCompressedChanges && s.replica.isActive(format.StateVersion4) {
		consensusreplica.CompressCommandEntry(entry)
	}
	reservationID, idErr := id.FromBytes[id.Reservation](command.GetCommit().GetReservationId())
	result, err := s.replica.ProposeAndNotify(ctx, entry, func() {
		if idErr == nil {
			s.reservations.MarkProposed(reservationID)
		}
	})
	if verdict, _ := result.(*pb.Result); idErr == nil && (err != nil || verdict.GetError() != nil || verdict.GetReplayed()) {
		s.reservations.MarkRefused(reservationID)
	}
	switch {
	case err == nil:
		s.appliedTerm.Store(term)
		s.slowLeader.RecordProposal(time.Since(start))
		s.changes.notify(command, result.(*pb.Result))
		return result.(*pb.Result), nil
	case errors.Is(err, consensus.ErrNotLeader):
		return nil, s.newNotLeaderError()
	case errors.Is(err, consensus.ErrOverloaded):
		return nil, apierror.New(apierror.Busy, "%w", err)
	case errors.Is(err, consensus.ErrDiskFull):
		return nil, s.newDiskFullError()
	case errors.Is(err, consensus.ErrTooLarge):
		return nil, apierror.New(apierror.LimitExceeded, "%w", err)
	default:
		return nil, apierror.New(apierror.OutcomeUnknown, "%w", err)
	}
}
