package storage

import (
	"context"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// A new leader knows no reservation until its holder renews it. So that no other writer passes a rerun meanwhile, the
// log marks each workspace in which one may hold a reservation, and a new leader holds back the writers of only those.

func (s *service) readReservedMark(workspaceID []byte) (state.ReservedMark, error) {
	return queryState(s.replica, func(view *state.View) (state.ReservedMark, error) { return view.GetReservedMark(workspaceID) })
}

// markReserved sets or renews the workspace's mark. A renewal of a reservation does not wait for that, because a slow log must not end it.
func (s *service) markReserved(ctx context.Context, workspaceID []byte, isRenewal bool) error {
	if mark, _ := s.readReservedMark(workspaceID); mark.IsFresh || !s.replica.isActive(format.StateVersion3) {
		return nil
	}
	results := s.reservedMarks.DoChan(string(workspaceID), func() (any, error) {
		operation := &pb.Command_MarkReserved{MarkReserved: &pb.MarkReserved{WorkspaceId: workspaceID}}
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

// waitForRenewals returns once every reservation that an earlier leader granted to a rerun in the workspace is renewed or has timed out.
func (s *service) waitForRenewals(ctx context.Context, workspaceID []byte) error {
	deadline := s.reservations.GetRenewalDeadline()
	if time.Now().After(deadline) || !s.replica.isActive(format.StateVersion3) && s.replica.Status().IsRecovered {
		return nil
	}
	if s.appliedTerm.Load() != s.replica.Status().Term { // The earlier leader's last mark may not be applied yet.
		if err := s.replica.waitForRead(ctx, 0); err != nil {
			return err
		}
	}
	if mark, err := s.readReservedMark(workspaceID); err != nil || !mark.IsSet {
		return markUnavailable(err)
	}
	select {
	case <-time.After(time.Until(deadline)):
		return s.checkLeader()
	case <-ctx.Done():
		return apierror.New(apierror.Busy, "a new leader waits for the holders of reservations: %w", ctx.Err())
	}
}
