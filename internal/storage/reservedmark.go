package storage

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// A new leader knows no reservation until its holder renews it. So that no other writer passes a rerun or a large merge meanwhile, the
// log marks each workspace in which one may hold a reservation, and a new leader holds back the writers of only those.

func (s *service) readReservedMark(workspaceID []byte) (state.ReservedMark, error) {
	return queryState(s.replica, func(view *state.View) (state.ReservedMark, error) { return view.GetReservedMark(workspaceID) })
}

// markReserved sets or renews the workspace's mark. A renewal of a reservation does not wait for that, because a slow log must not end it.
func (s *service) markReserved(ctx context.Context, workspaceID []byte, isRenewal bool) error {
	if mark, _ := s.readReservedMark(workspaceID); mark.IsFresh {
		return nil
	}
	results := s.reservedMarks.DoChan(string(workspaceID), func() (any, error) {
		operation := &pb.Command_MarkReserved{MarkReserved: &pb.MarkReserved{WorkspaceId: workspaceID}}
		defer failpoint.Reach("storage.reservation-marked")
		return s.appendOwnCommand(context.WithoutCancel(ctx), &pb.Command{Operation: operation})
	})
	if isRenewal {
		return nil
	}
	select {
	case <-results:
		return s.checkLeader() // After any other failure the reservation is still useful, and its renewals try again.
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForRenewals returns once every long-held reservation that an earlier leader granted in the workspace is renewed or has timed out.
func (s *service) waitForRenewals(ctx context.Context, workspaceID []byte) error {
	term := s.replica.Status().Term
	renewed := s.reservations.BeginTerm(term)
	select {
	case <-renewed:
		return nil
	default:
	}
	if s.appliedTerm.Load() != term { // The earlier leader's last mark may not be applied yet.
		if err := s.replica.waitForRead(ctx, 0); err != nil {
			return markUnavailable(err)
		}
	}
	if mark, err := s.readReservedMark(workspaceID); err != nil || !mark.IsSet {
		return markUnavailable(err)
	}
	select {
	case <-renewed:
		if err := s.checkTerm(term); err != nil {
			return err
		}
		return s.waitForRenewals(ctx, workspaceID) // The queue may have been cleared within the term.
	case <-ctx.Done():
		return apierror.New(apierror.Busy, "a new leader waits for the holders of reservations: %w", ctx.Err())
	}
}

// checkTerm fails unless this node leads in term.
func (s *service) checkTerm(term uint64) error {
	if status := s.replica.Status(); !status.IsLeader || status.Term != term {
		return s.newNotLeaderError()
	}
	return nil
}

// confirmGrant fails if another node may have led since term began. That node knows nothing of the grant, and renews the reservation of an earlier holder.
// A deposed leader can be unaware of that, which costs a merge an attempt. A rerun is worth a read barrier.
func (s *service) confirmGrant(ctx context.Context, reservationID id.Reservation, term uint64, kind pb.ReservationKind) error {
	if kind == pb.ReservationKind_RESERVATION_KIND_RERUN {
		if err := s.replica.waitForRead(ctx, 0); err != nil {
			return markUnavailable(err)
		} else if !s.reservations.IsHeld(reservationID) {
			return apierror.New(apierror.Busy, "reservation %s timed out while its grant was confirmed", reservationID)
		}
	}
	return s.checkTerm(term)
}
