package state

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A full pass scans all rows of a workspace. It waits until garbage has been collectable for
// an eighth of the retention, and at least MinCollectionDelay, so that one scan frees a lot.
const (
	MinCollectionDelay     = 15 * time.Second
	collectionDelayDivisor = 8
)

// maxGarbageCount bounds the generations or keys that one scan lists.
const maxGarbageCount = 1 << 20

// maxGarbageBytes bounds the size of those keys.
const maxGarbageBytes = 256 << 20

func getFullPassClock(global *pb.GlobalRecord, garbageClock int64) int64 {
	return garbageClock + global.RetentionNs + max(global.RetentionNs/collectionDelayDivisor, int64(MinCollectionDelay))
}

// DueWorkspace is a workspace that needs collection or compaction.
type DueWorkspace struct {
	ID id.Workspace
	// Waited is how long it has been due without progress.
	Waited time.Duration
	// IsSmall means that a pass reads few rows and pack indexes.
	IsSmall bool
	// Only ListCollectableWorkspaces sets Name.
	Name string
}

func isSmall(workspace *pb.WorkspaceRecord) bool {
	const maxRowCount, maxStoredBytes = 1 << 14, 16 << 20
	return workspace.GetHasKeyedSum() && workspace.Totals.GetChangeCount() <= maxRowCount && workspace.StoredBytes <= maxStoredBytes &&
		workspace.Debt.GetAbortedStageCount() == 0
}

// ListCollectableWorkspaces returns the workspaces that a forced pass can change, the hidden ones last. It reads one record of each other one.
func (v *View) ListCollectableWorkspaces(ctx context.Context) (collectable []DueWorkspace, err error) {
	defer catchFailure(&err)
	purges, err := v.ListPendingPurges()
	if err != nil {
		return nil, err
	}
	isPurging := map[string]bool{}
	for _, purge := range purges {
		isPurging[string(purge.WorkspaceId)] = true
	}
	var hidden []DueWorkspace
	global := v.getGlobal()
	for workspaceID, value := range v.scan(makeKey(tableWorkspace), nil) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		workspace := decodeRecord[pb.WorkspaceRecord](value)
		debt, garbageClock := workspace.Debt, workspace.GarbageClock
		hasDebt := debt.GetInlineCount()+debt.GetPackCount()+debt.GetAbortedStageCount() > 0
		hasGarbage := garbageClock != nil && (workspace.GarbageIndex > workspace.CollectedIndex || *garbageClock+global.RetentionNs <= global.Clock)
		if !hasDebt && !hasGarbage && !isPurging[string(workspaceID)] {
			continue
		}
		switch due := (DueWorkspace{ID: id.Workspace(workspaceID), IsSmall: isSmall(workspace), Name: workspace.Name}); workspace.Status {
		case statusLive:
			collectable = append(collectable, due)
		case statusHidden:
			hidden = append(hidden, due)
		}
	}
	return append(collectable, hidden...), nil
}

// ListDueWorkspaces reads nothing about the workspaces that are not due.
func (v *View) ListDueWorkspaces(limit int) (due []DueWorkspace, err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	for suffix, touchedClock := range v.scan(makeKey(tableCollectionQueue), nil) {
		dueClock := max(getFullPassClock(global, decodeClock(suffix)), decodeClock(touchedClock))
		if dueClock > global.Clock || len(due) == limit {
			break
		}
		due = append(due, DueWorkspace{ID: id.Workspace(suffix[8:]), Waited: time.Duration(global.Clock - dueClock), IsSmall: isSmall(v.getWorkspace(suffix[8:]))})
	}
	return due, nil
}

// Expiry is the first step of a pass.
type Expiry struct {
	// Generations can be expired.
	Generations []uint64
	// IsTruncated means that there may be more.
	IsTruncated bool
	// Finish ends the pass, and says whether it is a full one.
	Finish *pb.FinishCollection
	// IsIdle means that Finish would change nothing.
	IsIdle bool
	// PurgeIndex is the start_index of the workspace's pending purge, or 0.
	PurgeIndex uint64
}

// PlanExpiry plans a full pass if one is due or isForced, and otherwise a pass that only compacts.
func (v *View) PlanExpiry(workspaceID id.Workspace, isForced bool) (_ Expiry, err error) {
	defer catchFailure(&err)
	workspace, err := v.findStoredWorkspace(workspaceID.Bytes())
	if err != nil {
		return Expiry{}, err
	}
	global, debt, purgeIndex := v.getGlobal(), getDebt(workspace), v.getPendingPurgeIndex(workspace.Id)
	finish := &pb.FinishCollection{
		WorkspaceId: workspace.Id, SnapshotIndex: global.Index, SnapshotClock: global.Clock, PaidDebt: debt,
		IsFull: isForced || purgeIndex != 0 || debt.AbortedStageCount >= maxAbortedStageDebt ||
			workspace.GarbageClock != nil && getFullPassClock(global, *workspace.GarbageClock) <= global.Clock,
	}
	expiry := Expiry{Finish: finish, IsIdle: workspace.QueuedClock == nil && debt.InlineCount+debt.PackCount == 0, PurgeIndex: purgeIndex}
	if !finish.IsFull {
		return expiry, nil
	}
	for _, value := range v.scan(makeKey(tableGeneration, workspace.Id), nil) {
		record := decodeRecord[pb.GenerationRecord](value)
		if v.isRoot(workspace, record) {
			continue
		}
		clock := v.getLatestSupersededClock(workspace, record)
		if clock+global.RetentionNs > global.Clock || len(expiry.Generations) == maxGarbageCount {
			finish.GarbageClock, expiry.IsIdle, expiry.IsTruncated = &clock, false, len(expiry.Generations) == maxGarbageCount
			break
		}
		expiry.Generations = append(expiry.Generations, record.Info.Generation)
	}
	return expiry, nil
}

// getLatestSupersededClock is getSupersededClock for a plan. If version 1 has expired the next generation, it returns the clock of a later one.
// That had passed the retention then, so the two differ in effect only after the retention was raised.
func (v *View) getLatestSupersededClock(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord) int64 {
	clock := v.getSupersededClock(workspace, record)
	if clock == -maxDuration && record.Info.Generation >= workspace.PurgedBefore {
		for _, value := range v.scan(makeKey(tableGeneration, workspace.Id), encodeNumber(record.Info.Generation+1)) {
			return decodeRecord[pb.GenerationRecord](value).Clock
		}
	}
	return clock
}

// Inventory lists the packs and inline chunks that a compaction may replace:
// those written before SweepIndex, and so before every open stage.
type Inventory struct {
	Index           uint64
	SweepIndex      uint64
	CompactionEpoch uint64
	// PurgeIndex is as in Expiry. Unless it is 0, no unmarked chunk may stay.
	PurgeIndex   uint64
	Packs        []*pb.PackRecord
	InlineChunks []InlineChunk
	// PredatesPurgedContent has the IDs of the Packs that the workspace referenced before it could get the content of the pending purge.
	PredatesPurgedContent map[id.Pack]bool
	// IsSelfContained says that each chunk of the workspace's own rows is in Packs or InlineChunks, because it has no base and no open stage.
	IsSelfContained bool
}

// InlineChunk describes a chunk that is stored in the replicated state.
type InlineChunk struct {
	chunk.Ref
	EncodedSize int
}

// IsPurgedSince reports whether a workspace that existed at logIndex has been removed, or has started a purge, after that index.
func (v *View) IsPurgedSince(workspaceID id.Workspace, logIndex uint64) (_ bool, err error) {
	defer catchFailure(&err)
	isRemoved := v.getGlobal().Index > logIndex && v.getWorkspace(workspaceID.Bytes()) == nil
	return isRemoved || v.getPurge(workspaceID.Bytes()).GetStartIndex() > logIndex, nil
}

// ReadInventory returns what a CompactWorkspace that is based on this view may remove.
func (v *View) ReadInventory(workspaceID id.Workspace) (_ *Inventory, err error) {
	defer catchFailure(&err)
	workspace, err := v.findStoredWorkspace(workspaceID.Bytes())
	if err != nil {
		return nil, err
	}
	index := v.getGlobal().Index
	inventory := &Inventory{Index: index, SweepIndex: index + 1, CompactionEpoch: workspace.CompactionEpoch, PurgeIndex: v.getPendingPurgeIndex(workspace.Id)}
	inventory.IsSelfContained = len(workspace.Stages) == 0 && len(v.listChunkOwners(workspaceID)) == 1
	if len(workspace.Stages) > 0 {
		inventory.SweepIndex = workspace.Stages[0].Number
	}
	inventory.PredatesPurgedContent = map[id.Pack]bool{}
	minReferenceIndex := v.getPurge(workspace.Id).GetMinReferenceIndex()
	for packID, writtenIndex := range v.scan(makeKey(tablePackReference, workspace.Id), nil) {
		if decodeNumber(writtenIndex) < inventory.SweepIndex {
			inventory.Packs = append(inventory.Packs, v.getPack(packID))
		}
		if inventory.PurgeIndex != 0 && decodeNumber(writtenIndex) < minReferenceIndex {
			inventory.PredatesPurgedContent[id.Pack(packID)] = true
		}
	}
	buffer := make([]byte, chunk.MaxSize)
	for hash, value := range v.scan(makeKey(tableInlineChunk, workspace.Id), nil) {
		if decodeNumber(value) < inventory.SweepIndex {
			data, err := chunk.Decode(buffer, value[8:])
			abortOnError(err)
			inventory.InlineChunks = append(inventory.InlineChunks, InlineChunk{chunk.Ref{Hash: chunk.Hash(hash), Size: len(data)}, len(value) - 8})
		}
	}
	return inventory, nil
}

// A MarkFunc receives a chunk that a retained generation references. The head's chunks arrive in path order.
type MarkFunc = func(hash chunk.Hash, isInHead bool)

func markRow(record *pb.RowRecord, isInHead bool, mark MarkFunc) {
	for hash := range slices.Chunk(record.GetEntry().GetChunks(), chunk.HashSize) {
		mark(chunk.Hash(hash), isInHead)
	}
}

// MarkHead marks the chunks of the head's own rows. Its cost does not depend on the history.
func (v *View) MarkHead(ctx context.Context, workspaceID id.Workspace, mark MarkFunc) (err error) {
	defer catchFailure(&err)
	workspace, err := v.findStoredWorkspace(workspaceID.Bytes())
	if err != nil {
		return err
	}
	rows := v.openRows(workspace)
	defer rows.close()
	for path := range rows.scanUpperPaths(nil, 1) {
		if err := ctx.Err(); err != nil {
			return err
		}
		version, _ := rows.layerReader.advance(path, workspace.Head)
		markRow(version.RowRecord, true, mark)
	}
	return nil
}

// Garbage lists the records that no retained generation needs.
type Garbage struct {
	// Keys are for PruneRecords, and must be pruned in this order: a tombstone after the
	// rows that it hides, and a publication after the records that depend on it.
	Keys             [][]byte
	OldestGeneration uint64
	// IsTruncated means that Keys is only a prefix of the garbage.
	IsTruncated bool
	keyBytes    int
}

func (g *Garbage) add(t table, suffix []byte) {
	if g.IsTruncated = len(g.Keys) == maxGarbageCount || g.keyBytes >= maxGarbageBytes; !g.IsTruncated {
		g.Keys, g.keyBytes = append(g.Keys, slices.Concat([]byte{byte(t)}, suffix)), g.keyBytes+len(suffix)
	}
}

// A marker scans all records of one workspace. The chunks of an inherited row are marked in its base, whose generation is a root there.
type marker struct {
	*rowReader
	Garbage
	mark MarkFunc
	// retained is sorted.
	retained []uint64
	// usedStages holds the stages that have a row that stays.
	usedStages map[uint64]bool
}

// MarkRetained marks the chunks of all retained generations, and returns the records that they do not need.
func (v *View) MarkRetained(ctx context.Context, workspaceID id.Workspace, mark MarkFunc) (_ *Garbage, err error) {
	defer catchFailure(&err)
	workspace, err := v.findStoredWorkspace(workspaceID.Bytes())
	if err != nil {
		return nil, err
	}
	m := &marker{rowReader: v.openRows(workspace), mark: mark, usedStages: map[uint64]bool{}}
	defer m.close()
	for generation := range v.scan(makeKey(tableGeneration, workspace.Id), nil) {
		m.retained = append(m.retained, decodeNumber(generation))
	}
	m.OldestGeneration = m.retained[0]
	for path := range m.scanUpperPaths(nil, 1) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		m.sweepVersions(path, m.markVersions(path))
	}
	for directory, value := range v.scan(makeKey(tableSummary, workspace.Id), nil) {
		summary := decodeRecord[pb.SummaryRecord](value)
		if summary.PendingStage != 0 && !m.isPublishing(summary.PendingStage) || isSummaryObsolete(summary, m.OldestGeneration) {
			m.add(tableSummary, directory)
		}
	}
	for suffix := range v.scan(makeKey(tableChangeList, workspace.Id), nil) {
		if stageNumber := decodeNumber(suffix); !m.isPublishing(stageNumber) && !m.isRetained(m.getPublishedGeneration(stageNumber)) {
			m.add(tableChangeList, suffix)
		}
	}
	for suffix := range v.scan(makeKey(tablePublication, workspace.Id), nil) {
		if stageNumber := decodeNumber(suffix); !m.usedStages[stageNumber] && !m.isRetained(m.getPublishedGeneration(stageNumber)) {
			m.add(tablePublication, suffix)
		}
	}
	m.markChangeSets()
	return &m.Garbage, nil
}

func (m *marker) isPublishing(stageNumber uint64) bool {
	return stageNumber == getPublishingStage(m.workspace).GetNumber()
}

func (m *marker) isRetained(generation uint64) bool {
	return m.hasRetainedBetween(generation, generation+1)
}

// hasRetainedBetween reports whether a retained generation is at least first and below end.
func (m *marker) hasRetainedBetween(first, end uint64) bool {
	index, _ := slices.BinarySearch(m.retained, first)
	return index < len(m.retained) && m.retained[index] < end
}

type markedVersion struct {
	keySuffix   []byte
	stageNumber uint64
	// isVisible means that a retained generation has this version.
	isVisible bool
	// isOptional marks a visible tombstone whose only purpose is to hide older rows.
	isOptional bool
}

// markVersions reads the rows of the path at the iterator, newest first, except those of the stage that is being published.
func (m *marker) markVersions(path string) (versions []markedVersion) {
	for end := uint64(newestGeneration); m.isAtPath(path); m.step() {
		suffix := m.iterator.Key()[rowPathOffset:]
		_, generation, stageNumber := parseRowKey(suffix)
		if stageNumber != 0 {
			if m.isPublishing(stageNumber) {
				continue
			}
			generation = m.getPublishedGeneration(stageNumber)
		}
		version := markedVersion{keySuffix: bytes.Clone(suffix), stageNumber: stageNumber}
		if record := decodeRecord[pb.RowRecord](getValue(m.iterator)); generation != 0 && !record.IsGuard {
			isNewest := end == newestGeneration
			if version.isVisible = m.hasRetainedBetween(generation, end); version.isVisible {
				markRow(record, isNewest, m.mark)
			}
			// A mount of a generation before the newest tombstone must still conflict with it.
			version.isOptional = row{RowRecord: record}.getKind() == manifest.Absent && !m.isRetained(generation) &&
				(!isNewest || generation < m.OldestGeneration)
			end = generation
		}
		versions = append(versions, version)
	}
	return versions
}

// sweepVersions keeps an optional tombstone above a row that stays or is inherited.
func (m *marker) sweepVersions(path string, versions []markedVersion) {
	hasOlderRow := false
	for _, version := range slices.Backward(versions) {
		if version.isVisible && (hasOlderRow || !version.isOptional || m.findInherited(path).RowRecord != nil) {
			hasOlderRow, m.usedStages[version.stageNumber] = true, true
		} else {
			m.add(tableRow, version.keySuffix)
		}
	}
}
