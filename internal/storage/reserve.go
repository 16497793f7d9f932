package storage

import (
	"context"
	"errors"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) Reserve(ctx context.Context, request *pb.ReserveRequest) (*pb.ReadEntriesResponse, error) {
	read := request.GetRead()
	reservationID, reservationErr := id.FromBytes[id.Reservation](request.GetReservationId())
	workspaceID, workspaceErr := id.FromBytes[id.Workspace](read.GetWorkspaceId())
	if err := errors.Join(reservationErr, workspaceErr); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	if count := max(len(read.GetPaths()), len(request.GetGlobs())); count > state.MaxListLength {
		return nil, apierror.New(apierror.LimitExceeded, "the reservation has %d paths or globs, and the limit is %d", count, state.MaxListLength)
	}
	term := s.replica.Status().Term
	if err := s.checkTerm(term); err != nil {
		return nil, err
	}
	s.reservations.BeginTerm(term)
	if !request.GetIsRenewal() && !s.reservations.IsHeld(reservationID) {
		if err := s.waitForRenewals(ctx, read.GetWorkspaceId()); err != nil {
			return nil, err
		}
	}
	if isLongHeld(request) {
		if err := s.markReserved(ctx, read.GetWorkspaceId(), request.GetIsRenewal() || s.reservations.IsHeld(reservationID)); err != nil {
			return nil, err
		}
	}
	paths := make([]string, len(read.GetPaths()))
	for index, path := range read.GetPaths() {
		paths[index] = string(path)
	}
	for _, glob := range request.GetGlobs() {
		paths = append(paths, reservation.GetGlobPath(string(glob.GetPath()), glob.GetGlob()))
	}
	if s.isReservationHeld(request.GetHeldReservationId()) {
		paths = nil // The writer would wait for itself.
	}
	var appended *reservation.Append
	announced := request.GetAppend()
	if !request.GetIsRenewal() && announced != nil && len(paths) > 0 &&
		string(announced.GetPath()) == paths[0] && len(announced.GetData()) <= reservation.MaxAppendBytes {
		appended = &reservation.Append{Path: paths[0], Data: announced.GetData()}
	}
	if err := s.reservations.Reserve(ctx, reservationID, transport.GetPeer(ctx).Name, workspaceID, paths, appended, request.GetKind()); err != nil {
		return nil, err
	} else if request.GetIsRenewal() {
		failpoint.Reach("storage.reservation-renewed")
		return &pb.ReadEntriesResponse{}, nil
	}
	if err := s.confirmGrant(ctx, reservationID, term, request.GetKind()); err != nil {
		s.reservations.Withdraw(reservationID)
		return nil, err
	}
	// The leader has applied every commit that it acknowledged.
	response, err := answerRead(ctx, s.replica, max(read.GetMinIndex(), 1), read, (*state.View).ReadEntries)
	if err == nil && appended != nil {
		response.PendingAppends, err = s.reservations.GetPendingAppends(ctx, reservationID, response.GetEntries()[0].GetEntry().GetSize())
	}
	if err != nil {
		s.reservations.Withdraw(reservationID)
	}
	return response, err
}

// isLongHeld selects the reservations that are costly to lose in a change of leader:
// a rerun's, and that of a large merge or a restore that has needed a renewal.
func isLongHeld(request *pb.ReserveRequest) bool {
	kind := request.GetKind()
	return kind == pb.ReservationKind_RESERVATION_KIND_RERUN || request.GetIsRenewal() && kind != pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE
}

func (s *service) ReleaseReservation(_ context.Context, request *pb.ReleaseReservationRequest) (*pb.ReleaseReservationResponse, error) {
	reservationID, err := id.FromBytes[id.Reservation](request.GetReservationId())
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	s.reservations.Release(reservationID)
	return &pb.ReleaseReservationResponse{}, s.checkLeader()
}

func (s *service) isReservationHeld(encodedID []byte) bool {
	reservationID, err := id.FromBytes[id.Reservation](encodedID)
	return err == nil && s.reservations.IsHeld(reservationID)
}

// admitCommit holds a commit back while it could invalidate a reservation. commit may be nil.
// A staged commit has no changes here and waits only for a restore, so a storm cannot starve it.
func (s *service) admitCommit(ctx context.Context, commit *pb.Commit) (finish func(), err error) {
	workspaceID, err := id.FromBytes[id.Workspace](commit.GetWorkspaceId())
	if err != nil {
		return func() {}, nil //nolint:nilerr // Not a commit, or one that apply refuses.
	}
	reservationID, _ := id.FromBytes[id.Reservation](commit.GetReservationId())
	if !s.isReservationHeld(commit.GetReservationId()) {
		if s.isReservationHeld(commit.GetHeldReservationId()) {
			return func() {}, nil
		} else if len(commit.GetPayload().GetStageId()) > 0 {
			return s.reservations.AdmitStage(ctx, workspaceID)
		}
	}
	if s.isReservationHeld(commit.GetHeldReservationId()) {
		// A slow executor's merge locks its paths only now, and would wait for its own run.
		return s.reservations.AdmitCommit(ctx, reservationID, workspaceID, nil, func() bool { return false })
	}
	var paths []string
	var bases []uint64
	read := &pb.ReadEntriesRequest{WorkspaceId: commit.GetWorkspaceId()}
	for _, change := range commit.GetPayload().GetDelta().GetChanges() {
		// Writers that create the same directory do not conflict, so they need no lock.
		if entry := change.GetEntry(); manifest.Kind(entry.GetKind()) != manifest.Directory {
			paths, read.Paths, bases = append(paths, string(entry.GetPath())), append(read.Paths, entry.GetPath()), append(bases, change.GetBaseGeneration())
		}
	}
	return s.reservations.AdmitCommit(ctx, reservationID, workspaceID, paths, func() bool {
		head, err := queryState(s.replica, func(view *state.View) (*pb.ReadEntriesResponse, error) { return view.ReadEntries(read) })
		if err != nil {
			return true
		}
		for index, base := range bases {
			if base > 0 && head.GetEntries()[index].GetChangedGeneration() > base {
				return true
			}
		}
		return false
	})
}
