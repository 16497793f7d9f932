package state

import (
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Reservations are only in the leader's memory. A mark tells the next leader in which workspaces to wait for their renewals. Since version 3.
const (
	reservedMarkDuration = 30 * time.Second
	// reservedMarkRenewalAge leaves a mark enough time for a slow log.
	reservedMarkRenewalAge = reservedMarkDuration / 3
)

func (t *transaction) markReserved(mark *pb.MarkReserved) (*pb.Result, error) {
	if _, err := t.findWorkspaceByID(mark.WorkspaceId); err != nil {
		return nil, err
	}
	t.set(makeKey(tableReservedMark, mark.WorkspaceId), encodeClock(t.global.Clock))
	t.startTimer(timerReservedMark, t.global.Clock, mark.WorkspaceId, nil)
	return &pb.Result{}, nil
}

// expireReservedMark keeps a mark that was renewed, which has a later timer.
func (t *transaction) expireReservedMark(workspaceID []byte) {
	key := makeKey(tableReservedMark, workspaceID)
	if value := t.get(key); value != nil && decodeClock(value)+int64(reservedMarkDuration) <= t.global.Clock {
		t.delete(key)
	}
}

// ReservedMark is what the log says about the reservations of a workspace's reruns.
type ReservedMark struct {
	// IsSet means that a rerun may hold a reservation. IsFresh means that the mark needs no renewal yet.
	IsSet, IsFresh bool
}

// GetReservedMark returns the zero value for an unknown workspace.
func (v *View) GetReservedMark(workspaceID []byte) (_ ReservedMark, err error) {
	defer catchFailure(&err)
	value := v.get(makeKey(tableReservedMark, workspaceID))
	return ReservedMark{IsSet: value != nil, IsFresh: value != nil && v.getGlobal().Clock < decodeClock(value)+int64(reservedMarkRenewalAge)}, nil
}
