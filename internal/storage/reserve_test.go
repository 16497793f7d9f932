package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/storage/reservation"
	"github.com/quillfern/snapws/proto/pb"
)

func TestMergeOfASlowExecutorDoesNotWaitForItsOwnRerun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, workspaceID := newService(Config{}, nil, nil, nil, nil), id.New[id.Workspace]()
		defer s.reservations.Clear()
		reserve := func(kind pb.ReservationKind, paths ...string) id.Reservation {
			reservationID := id.New[id.Reservation]()
			require.NoError(t, s.reservations.Reserve(t.Context(), reservationID, "slow", workspaceID, paths, nil, kind))
			return reservationID
		}
		lateID := reserve(pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE, "other")
		time.Sleep(reservation.Timeout * 3 / 4)
		require.False(t, s.reservations.IsHeld(lateID))

		rerunID, mergeID := reserve(pb.ReservationKind_RESERVATION_KIND_RERUN, "file"), reserve(pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE)
		finish, err := s.admitCommit(t.Context(), &pb.Commit{
			WorkspaceId: workspaceID.Bytes(), ReservationId: mergeID.Bytes(), HeldReservationId: rerunID.Bytes(),
			Payload: &pb.Payload{Delta: &pb.Delta{Changes: []*pb.Change{{Entry: &pb.Entry{Path: []byte("file")}}}}},
		})
		require.NoError(t, err)
		finish()
		require.Equal(t, []bool{true, false}, []bool{s.reservations.IsHeld(rerunID), s.reservations.IsHeld(mergeID)})
	})
}
