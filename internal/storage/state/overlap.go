package state

import (
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// This file holds the rules for two commits that write one path: creations of the same directory, and a direct commit over a staged row.
//
// A merged creation is a change like any other: it has a row, updates the summaries, and marks a stage that removes the directory.

// isBehindStage reports whether this is a direct commit while a stage is being published.
func (e *editor) isBehindStage() bool {
	return e.stageNumber == 0 && getPublishingStage(e.workspace) != nil
}

// isMergedCreation reports whether entry creates the directory head, which another commit has created after base.
func (r *rowReader) isMergedCreation(entry manifest.Entry, head row, base uint64) bool {
	return head.getContentGeneration() > base && entry.Kind == manifest.Directory && entry.HasSameContent(head.parseEntry(entry.Path)) &&
		r.findVersion(entry.Path, base).getKind() == manifest.Absent
}

// writeMergedCreation writes the creation of the directory old, which another commit has created after the base.
func (e *editor) writeMergedCreation(old, entry manifest.Entry, head, staged row) {
	e.checkReplacedDirectories(manifest.Entry{Path: entry.Path})
	entry.ModifiedNanos = max(entry.ModifiedNanos, old.ModifiedNanos)
	e.resolveOverlap(old, entry, head, staged, true)
	e.writeRow(old, entry, head, true)
}

// hasUnseenCreation reports whether base is a merged creation by this mount, which has not seen the other commit's creation.
func (e *editor) hasUnseenCreation(head row, base uint64) bool {
	return head.GetIsMergedCreation() && base == head.getContentGeneration() && head.getForeignGeneration(e.mount) > e.getMountBase()
}

// resolveOverlap handles a direct change of a path that has a staged row. If the stage creates the same directory,
// its creation becomes a merged one. Any other staged content makes the stage conflict.
func (e *editor) resolveOverlap(old, entry manifest.Entry, head, staged row, isMergedCreation bool) {
	if staged.RowRecord == nil || e.stageNumber != 0 {
		return
	}
	record := &pb.RowRecord{Writer: e.mount.Writer, OtherGeneration: head.getForeignGeneration(e.mount), IsMergedCreation: isMergedCreation}
	e.setCreation(record, entry, head)
	next := row{record, e.getNextGeneration()}
	if staged.isTimeOnly() {
		e.moveStagedRow(old, entry, next, staged)
		return
	}
	stagedEntry := staged.parseEntry(entry.Path)
	if isCreation := !old.Exists() || staged.IsMergedCreation; !isCreation || entry.Kind != manifest.Directory || !entry.HasSameContent(stagedEntry) {
		e.addStageConflict(entry.Path)
		return
	}
	e.getParentSummary(entry.Path).PendingChildCount -= 1 - countExisting(old)
	staged.OtherGeneration, staged.IsMergedCreation = e.getNextGeneration(), true
	staged.IsDirectoryCreation, staged.CreatedGeneration = false, next.getCreatedGeneration()
	e.moveStagedRow(old, entry, row{}, staged)
}

func (e *editor) getOverlappedStage() *pb.StageRecord {
	if e.overlappedStage == nil {
		e.overlappedStage = e.t.getStage(getPublishingStage(e.workspace).Id)
	}
	return e.overlappedStage
}

func (e *editor) addStageConflict(path string) {
	progress := e.getOverlappedStage().Progress
	if isConflictListFull(progress) {
		return
	}
	progress.Conflicts = append(progress.Conflicts, &pb.Conflict{Path: []byte(path), Generation: e.getNextGeneration()})
}
