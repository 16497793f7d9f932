package state

import (
	"bytes"
	"time"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// tickBudget bounds the timers of one kind that a Tick handles.
const tickBudget = 256

// A workBudget counts down the records that one log entry may still handle.
type workBudget int

// spend reports whether any budget was left, so the first item always fits.
func (b *workBudget) spend(recordCount int) bool {
	hadBudget := *b > 0
	*b -= workBudget(recordCount)
	return hadBudget
}

// spendBytes charges for one record of this size.
func (b *workBudget) spendBytes(size int) bool { return b.spend(1 + size/1024) }

// A timerKind is a queue of subjects, ordered by the clock at which their timers started.
// All its timers have one duration, so a new retention also applies to running ones.
type timerKind byte

const (
	timerResult           timerKind = 'r' // request -> the result's log index and session, if it needs an acknowledgement
	timerShortResult      timerKind = 'q' // like timerResult, for a result that only the request window needs
	timerInlineAge        timerKind = 'a' // workspace
	timerRequestKey       timerKind = 'k' // a key of tableRequestKey -> see chargeResult
	timerDroppedLayout    timerKind = 'l' // layout
	timerStage            timerKind = 's' // stage -> stage number
	timerFork             timerKind = 'f' // a fork's stage -> stage number
	timerDeletedWorkspace timerKind = 'd' // workspace
	timerPurge            timerKind = 'p' // workspace
	timerPurgeRecord      timerKind = 'x' // workspace -> finish index
	timerTombstone        timerKind = 'z' // workspace
	timerCopyLink         timerKind = 'i' // workspace
	timerReservedMark     timerKind = 'm' // workspace

	// These timers have the duration 0, and start at their deadline.
	timerCheckpoint timerKind = 'c' // checkpoint
	timerForkExpiry timerKind = 'e' // workspace
	timerAncestry   timerKind = 'o' // workspace
)

func (t *transaction) startTimer(kind timerKind, clock int64, subject, value []byte) {
	t.set(makeKey(tableTimer, []byte{byte(kind)}, encodeClock(clock), subject), value)
}

// getRetentionStart returns the newest clock that is no longer within the retention.
func (t *transaction) getRetentionStart() int64 { return t.global.Clock - t.global.RetentionNs }

func (t *transaction) applyTick(r request, tick *pb.Tick) *pb.Result {
	if !tick.KeepSettings {
		t.applySettings(tick)
	}
	t.revokeRemovedMembers()
	result := &pb.Result{InProgress: t.expireSessions()}
	result.InProgress = t.migrateAncestry() || result.InProgress
	result.InProgress = t.migrateForks() || result.InProgress
	fire := func(kind timerKind, duration int64, handle func(subject, value []byte, budget *workBudget)) {
		t.flush() // The scan must see the timers that earlier handlers started.
		result.InProgress = t.fireTimers(kind, duration, handle) || result.InProgress
	}
	// One more than the window, so that a request is refused from the moment when its result can be gone.
	resultDuration := max(t.global.RetentionNs, int64(RequestWindow)+1)
	fire(timerResult, resultDuration, func(requestID, owner []byte, _ *workBudget) { t.pruneResult(timerResult, requestID, owner) })
	if t.isActive(format.StateVersion4) {
		fire(timerShortResult, int64(RequestWindow)+1, func(requestID, owner []byte, _ *workBudget) { t.pruneResult(timerShortResult, requestID, owner) })
		fire(timerInlineAge, int64(MaxInlineAge), func(workspaceID, _ []byte, _ *workBudget) { t.ageInlineChunks(workspaceID) })
	}
	fire(timerRequestKey, resultDuration, func(key, value []byte, _ *workBudget) { t.pruneKeyedResult(key, value) })
	fire(timerDroppedLayout, 2*int64(UploadGrace)+1, func(layoutID, _ []byte, _ *workBudget) {
		// DropUploads may have dropped the layout again, with a later timer.
		if key := makeKey(tableDroppedLayout, layoutID); t.get(key) != nil && decodeClock(t.get(key))+2*int64(UploadGrace) < t.global.Clock {
			t.delete(key)
		}
	})
	fireStages := func(kind timerKind, timeout time.Duration) {
		fire(kind, int64(timeout), func(stageID, number []byte, _ *workBudget) {
			t.expireStage(kind, timeout, stageID, decodeNumber(number))
		})
	}
	fireStages(timerStage, StageTimeout)
	fireStages(timerFork, ForkTimeout)
	fire(timerCheckpoint, 0, func(checkpointID, _ []byte, budget *workBudget) {
		holder := t.getWorkspace(checkpointID)
		budget.spend(len(holder.GetCheckpoint().GetInherited()))
		t.removeCheckpoint(holder)
	})
	fire(timerForkExpiry, 0, func(workspaceID, _ []byte, _ *workBudget) { t.expireFork(r, workspaceID) })
	fire(timerDeletedWorkspace, t.global.RetentionNs, func(workspaceID, _ []byte, _ *workBudget) { t.expireDeletedWorkspace(workspaceID) })
	purgeRecordDuration := t.getPurgeRecordDuration()
	fire(timerTombstone, purgeRecordDuration, func(workspaceID, _ []byte, _ *workBudget) { t.expireTombstone(workspaceID) })
	fire(timerPurgeRecord, purgeRecordDuration, func(workspaceID, finishIndex []byte, _ *workBudget) {
		t.prunePurge(workspaceID, decodeNumber(finishIndex))
	})
	fire(timerCopyLink, purgeRecordDuration, func(workspaceID, _ []byte, budget *workBudget) { t.pruneCopyLink(workspaceID, budget) })
	fire(timerAncestry, 0, func(workspaceID, _ []byte, budget *workBudget) { t.pruneAncestry(workspaceID, budget) })
	fire(timerReservedMark, int64(reservedMarkDuration), func(workspaceID, _ []byte, _ *workBudget) { t.expireReservedMark(workspaceID) })
	fire(timerPurge, 0, func(workspaceID, _ []byte, budget *workBudget) { t.purgeWorkspace(workspaceID, budget) })
	return result
}

// fireTimers handles the timers that have run for duration, and reports whether the budget ran out.
// It resumes at a cursor, because the deleted keys before it are slow to skip until Pebble compacts them.
func (t *transaction) fireTimers(kind timerKind, duration int64, handle func(subject, value []byte, budget *workBudget)) bool {
	prefix, cursorKey := makeKey(tableTimer, []byte{byte(kind)}), makeKey(tableCursor, []byte{byte(tableTimer), byte(kind)})
	budget := workBudget(tickBudget)
	for suffix, value := range t.scan(prefix, t.get(cursorKey)) {
		if decodeClock(suffix)+duration > t.global.Clock || !budget.spend(1) {
			break
		}
		t.requireOldestVersion()
		t.delete(makeKey(tableTimer, prefix[2:], suffix))
		t.set(cursorKey, bytes.Clone(suffix[:8]))
		handle(suffix[8:], value, &budget)
	}
	return budget <= 0
}
