package state

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// The lost part of a log may have had the only record of an executor, a workspace or a generation. So after a loss or a restore,
// a purge is complete only once an operator has named the executors, and has let them erase what storage lost. Since version 4.

// lostHistoryName is the name of the purge that discards lost generations. No workspace can have it, and its record is never pruned.
const lostHistoryName = "lost history"

// getLostHistoryPurge returns nil unless that purge was requested after the last loss.
func (s *store) getLostHistoryPurge(global *pb.GlobalRecord) *pb.PurgeRecord {
	if record := s.getPurge(hashName(lostHistoryName)); record.GetRequestedIndex() > global.FenceIndex {
		return record
	}
	return nil
}

// PlanLostHistoryPurge returns the operation that has executors erase every generation that storage does not retain, or nil for a repeat.
func (v *View) PlanLostHistoryPurge() (_ *pb.PurgeWorkspace, err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	if global.FenceIndex == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "there is nothing to discard: this cluster has had no declare-lost and no restore")
	}
	if err := requireVersion4(global); err != nil || v.getLostHistoryPurge(global) != nil {
		return nil, err
	}
	return &pb.PurgeWorkspace{WorkspaceId: hashName(lostHistoryName), Name: lostHistoryName, BeforeGeneration: allGenerations}, nil
}

func isRevokedOrRestored(session *pb.SessionRecord) bool { return session.RenewedClock < -maxDuration }

// confirmExecutors gives each named executor a session, so that purges list it until it reports or is revoked.
func (t *transaction) confirmExecutors(confirmation *pb.ConfirmExecutors) (*pb.Result, error) {
	if err := cmp.Or(requireVersion4(t.global), checkLimit("the number of executors", len(confirmation.Names), MaxListLength)); err != nil {
		return nil, err
	}
	for _, name := range confirmation.Names {
		if err := manifest.ValidateName("node", name); err != nil {
			return nil, err
		}
		if t.isRevoked(name) || slices.Contains(t.listMemberNames(), name) {
			return nil, apierror.New(apierror.InvalidArgument, "%q is revoked or is a storage node: omit it", name)
		}
		session := t.getSession(name)
		session.RenewedClock = max(session.RenewedClock, -maxDuration)
		t.setRecord(makeKey(tableSession, []byte(name)), session)
	}
	t.global.ExecutorsConfirmedIndex = t.global.Index
	return &pb.Result{}, nil
}
