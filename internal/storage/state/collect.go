package state

import (
	"cmp"
	"math"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// Package gc decides what to remove, on a snapshot. The commands in this file apply
// its decisions, and check again whatever can have changed since that snapshot (I7).

// The debt at which a workspace is compacted without waiting for the retention.
const (
	maxInlineCountDebt = 1024
	maxInlineBytesDebt = 8 << 20
	maxPackCountDebt   = 16
	// maxAbortedStageDebt makes the pass a full one. A lookup steps over each aborted row of its path.
	maxAbortedStageDebt = 16
)

// Since version 4, a workspace is also compacted MaxInlineAge after its inline chunks reach MinAgedInlineBytes.
// Fewer would gain little: their pack takes a catalog record on every node, and a file on a majority.
const (
	MaxInlineAge       = time.Hour
	MinAgedInlineBytes = 32 << 10
)

// The first positions in the collection queue: of a workspace that has too much debt, and of one with old inline chunks.
const (
	urgentClock = math.MinInt64 + iota
	agedClock
)

// noteGarbage records that something may be collectable once the retention has passed since clock.
func (t *transaction) noteGarbage(workspace *pb.WorkspaceRecord, clock int64) {
	workspace.GarbageIndex = t.global.Index
	if workspace.GarbageClock == nil || clock < *workspace.GarbageClock {
		workspace.GarbageClock = &clock
	}
}

// updateCollectionQueue keeps exactly the workspaces with work in the queue, so that idle ones cost nothing.
func (t *transaction) updateCollectionQueue(workspace *pb.WorkspaceRecord) {
	debt, clock := workspace.Debt, workspace.GarbageClock
	if workspace.Status != statusLive && workspace.Status != statusHidden {
		clock = nil
	} else if debt.GetInlineCount() >= maxInlineCountDebt || debt.GetInlineBytes() >= maxInlineBytesDebt || debt.GetPackCount() >= maxPackCountDebt ||
		debt.GetAbortedStageCount() >= maxAbortedStageDebt {
		clock = new(int64(urgentClock))
	} else if workspace.InlineAge == pb.InlineAge_INLINE_AGE_OLD {
		clock = new(int64(agedClock))
	} else if workspace.InlineAge == pb.InlineAge_INLINE_AGE_NONE && debt.GetInlineBytes() >= MinAgedInlineBytes && t.isActive(format.StateVersion4) {
		workspace.InlineAge = pb.InlineAge_INLINE_AGE_YOUNG
		t.startTimer(timerInlineAge, t.global.Clock, workspace.Id, nil)
	}
	old := workspace.QueuedClock
	if old != nil && clock != nil && *old == *clock {
		return
	}
	if old != nil {
		t.delete(makeKey(tableCollectionQueue, encodeClock(*old), workspace.Id))
	}
	workspace.QueuedClock = clock
	t.touchCollectionQueue(workspace)
}

// ageInlineChunks handles timerInlineAge. A compaction does not stop that timer, so the chunks may be younger.
func (t *transaction) ageInlineChunks(workspaceID []byte) {
	if workspace := t.getWorkspace(workspaceID); workspace.GetInlineAge() == pb.InlineAge_INLINE_AGE_YOUNG {
		if workspace.InlineAge = pb.InlineAge_INLINE_AGE_NONE; workspace.Debt.GetInlineBytes() >= MinAgedInlineBytes {
			workspace.InlineAge = pb.InlineAge_INLINE_AGE_OLD
		}
		t.saveWorkspace(workspace)
	}
}

// touchCollectionQueue restarts the time after which other nodes take over the workspace's collection.
func (t *transaction) touchCollectionQueue(workspace *pb.WorkspaceRecord) {
	if workspace.QueuedClock != nil {
		t.set(makeKey(tableCollectionQueue, encodeClock(*workspace.QueuedClock), workspace.Id), encodeClock(t.global.Clock))
	}
}

// isRoot reports whether the generation is a base, the head, tagged, pinned, or a fork's source or mark. A hidden workspace keeps only the first kind.
func (s *store) isRoot(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord) bool {
	generation := record.Info.Generation
	if isBase := workspace.BasePinCount > 0 && s.get(makeBasePinKey(workspace, generation)) != nil; isBase || workspace.Status == statusHidden {
		return isBase
	}
	// A purge may drop what a mount committed before its rebase.
	return generation == workspace.Head || len(record.Info.Tags) > 0 || s.get(makePinKey(workspace, generation)) != nil ||
		generation >= workspace.PurgedBefore && (generation == workspace.ForkSource.GetMergedGeneration() || s.isForkSource(workspace, generation) ||
			s.isMountPinned(workspace, record.MountId) || s.isMountPinned(workspace, record.OriginId))
}

// getSupersededClock returns the clock of the next generation. If version 1 has expired that one, or this one was purged, it is long past the retention.
func (s *store) getSupersededClock(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord) int64 {
	if record.Info.Generation < workspace.PurgedBefore {
		return -maxDuration
	}
	if next := s.getGeneration(workspace, record.Info.Generation+1); next != nil {
		return next.Clock
	}
	return *cmp.Or(record.SupersededClock, new(int64(-maxDuration)))
}

func (t *transaction) expireGenerations(expiry *pb.ExpireGenerations) (*pb.Result, error) {
	workspace, err := t.findStoredWorkspace(expiry.WorkspaceId)
	if err := cmp.Or(err, checkLimit("the number of generations", len(expiry.Generations), MaxListLength)); err != nil {
		return nil, err
	}
	for _, generation := range expiry.Generations {
		record := t.getGeneration(workspace, generation)
		if record != nil && !t.isRoot(workspace, record) && t.getSupersededClock(workspace, record) <= t.getRetentionStart() {
			t.recordSurvivor(workspace, record)
			t.delete(makeGenerationKey(workspace, generation))
			workspace.MetadataBytes -= record.MetadataBytes
			if previous := t.getGeneration(workspace, generation-1); previous != nil {
				previous.SupersededClock = &record.Clock // The retention may be raised.
				t.saveGeneration(workspace, previous)
			}
		}
	}
	t.saveMetadataBytes(workspace)
	return &pb.Result{}, nil
}

func (t *transaction) pruneRecords(pruning *pb.PruneRecords) (*pb.Result, error) {
	workspace, err := t.findStoredWorkspace(pruning.WorkspaceId)
	if err := cmp.Or(err, checkLimit("the number of keys", len(pruning.Keys), MaxListLength)); err != nil {
		return nil, err
	}
	isRowDeleted := map[string]bool{} // A read does not see this entry's deletions of rows.
	for _, shortKey := range pruning.Keys {
		if len(shortKey) == 0 {
			return nil, apierror.New(apierror.InvalidArgument, "a key to prune is empty")
		}
		key := makeKey(table(shortKey[0]), workspace.Id, shortKey[1:])
		switch table(shortKey[0]) {
		case tableRow:
			if !isRowDeleted[string(shortKey)] {
				isRowDeleted[string(shortKey)] = true
				t.deleteRow(workspace, key)
			}
		case tableChangeList, tablePublication, tableChangeSet:
			t.delete(key)
		case tableSummary:
			// Writing the resolved summary ends its dependence on a publication record.
			if summary := t.getSummary(workspace, string(shortKey[1:])); isSummaryObsolete(summary, pruning.OldestGeneration) {
				t.delete(key)
			} else {
				t.setRecord(key, summary)
			}
		default:
			return nil, apierror.New(apierror.InvalidArgument, "table %q cannot be pruned", shortKey[0])
		}
	}
	t.saveMetadataBytes(workspace)
	return &pb.Result{}, nil
}

func isSummaryObsolete(summary *pb.SummaryRecord, oldestGeneration uint64) bool {
	return summary.ChildCount == 0 && summary.PendingStage == 0 && max(summary.Generation, summary.ReplacedGeneration) <= oldestGeneration
}

// compactWorkspace depends on the epoch and not on the head, so commits cannot starve it. The epoch
// keeps two collectors from each removing one of two copies of a chunk in reliance on the other.
func (t *transaction) compactWorkspace(compaction *pb.CompactWorkspace) (*pb.Result, error) {
	workspace, err := t.findStoredWorkspace(compaction.WorkspaceId)
	itemCount := len(compaction.AddedPacks) + len(compaction.RemovedPackIds) + len(compaction.RemovedInlineHashes)
	if err := cmp.Or(err, checkLimit("the number of packs and inline chunks", itemCount, MaxListLength)); err != nil {
		return nil, err
	}
	if workspace.CompactionEpoch != compaction.CompactionEpoch {
		return nil, apierror.New(apierror.Busy, "workspace %q is at compaction epoch %d, not %d: another collection is running",
			workspace.Name, workspace.CompactionEpoch, compaction.CompactionEpoch)
	}
	workspace.CompactionEpoch++
	t.touchCollectionQueue(workspace)
	for _, pack := range compaction.AddedPacks {
		if err := t.addPack(workspace, pack); err != nil {
			return nil, err
		}
	}
	isSweepable := func(key []byte) bool {
		value := t.get(key)
		return value != nil && decodeNumber(value) < min(compaction.SweepIndex, t.global.Index)
	}
	for _, packID := range compaction.RemovedPackIds {
		if isSweepable(makeKey(tablePackReference, workspace.Id, packID)) {
			t.releasePack(workspace, packID)
		}
	}
	for _, hash := range compaction.RemovedInlineHashes {
		if key := makeKey(tableInlineChunk, workspace.Id, hash); isSweepable(key) {
			workspace.StoredBytes -= int64(len(t.get(key)[8:]))
			t.delete(key)
		}
	}
	t.saveWorkspace(workspace)
	return &pb.Result{}, nil
}

func (t *transaction) finishCollection(finish *pb.FinishCollection) (*pb.Result, error) {
	workspace, err := t.findStoredWorkspace(finish.WorkspaceId)
	if err != nil {
		return nil, err
	}
	t.touchCollectionQueue(workspace)
	debt, paid := getDebt(workspace), finish.PaidDebt
	debt.InlineCount = max(debt.InlineCount-paid.GetInlineCount(), 0)
	debt.InlineBytes = max(debt.InlineBytes-paid.GetInlineBytes(), 0)
	debt.PackCount = max(debt.PackCount-paid.GetPackCount(), 0)
	if workspace.InlineAge == pb.InlineAge_INLINE_AGE_OLD {
		workspace.InlineAge = pb.InlineAge_INLINE_AGE_NONE
	}
	if finish.IsFull {
		if workspace.CollectedIndex = 0; finish.IsSettled && t.isActive(format.StateVersion4) {
			workspace.CollectedIndex = finish.SnapshotIndex
		}
		debt.AbortedStageCount = max(debt.AbortedStageCount-paid.GetAbortedStageCount(), 0)
		workspace.GarbageClock = finish.GarbageClock
		if workspace.GarbageIndex > finish.SnapshotIndex {
			t.noteGarbage(workspace, finish.SnapshotClock-t.global.RetentionNs)
		}
	}
	t.saveWorkspace(workspace)
	return &pb.Result{}, nil
}
