package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An editor judges one batch of a delta against the head, and writes its rows and summaries.
// The delta is accepted exactly when:
//
//  0. the mount is open, and every base lies between the mount's generation and the head;
//  1. none of its paths has a row newer than its base, and no other mount has changed
//     anything under a precondition after its base;
//  2. every entry of the result has a directory as its parent;
//  3. every chunk has an origin that collection cannot remove (see chunkOrigins).
//
// A change costs one seek and one summary per ancestor, whatever the age of its base and
// the size of the workspace. After a conflict the editor goes on, to list the others.
type editor struct {
	t         *transaction
	workspace *pb.WorkspaceRecord
	rows      *rowReader
	// mount is nil while an import or fork writes generation 1.
	mount *pb.MountRecord
	// stageNumber is set if the rows are staged.
	stageNumber uint64
	progress    *pb.DeltaProgress
	// entries are the changes of the batch, and parentKinds holds the parents that were looked up.
	entries     []manifest.Entry
	parentKinds map[string]manifest.Kind
	summaries   map[string]*linkedSummary
	// The buffers of setRow and writeRow.
	key, value []byte
	record     pb.RowRecord
	entry      pb.Entry
	// changedPaths holds each changed path, followed by NUL.
	changedPaths []byte
	// rival is the stage that is being published, once a direct commit has overlapped with it.
	rival *pb.StageRecord
	// conflictBytes is the size of the paths in progress.Conflicts.
	conflictBytes int
}

// linkedSummary lets a change visit its ancestors without hashing each one's path.
type linkedSummary struct {
	*pb.SummaryRecord
	// parent is nil for the root, and until it is first needed.
	parent *linkedSummary
}

// maxRivalConflicts bounds the conflicts that direct commits add to a stage.
const maxRivalConflicts = 16

func newProgress() *pb.DeltaProgress { return &pb.DeltaProgress{Totals: &pb.Totals{}} }

// openEditor returns an editor that the caller closes.
func (t *transaction) openEditor(workspace *pb.WorkspaceRecord, mount *pb.MountRecord, progress *pb.DeltaProgress) *editor {
	e := &editor{
		t: t, workspace: workspace, rows: t.openRows(workspace), mount: mount, progress: progress,
		parentKinds: map[string]manifest.Kind{}, summaries: map[string]*linkedSummary{},
	}
	for _, conflict := range progress.Conflicts {
		e.conflictBytes += len(conflict.Path)
	}
	return e
}

func (e *editor) close() { e.rows.close() }

func (e *editor) getNextGeneration() uint64 { return e.workspace.Head + 1 }

func (e *editor) getSummary(directory string) *linkedSummary {
	summary, ok := e.summaries[directory]
	if !ok {
		summary = &linkedSummary{SummaryRecord: e.t.getSummary(e.workspace, directory)}
		e.summaries[directory] = summary
	}
	return summary
}

// getParentSummary returns the summary of the parent of path, linked to those of all other ancestors.
func (e *editor) getParentSummary(path string) *linkedSummary {
	directory, _ := manifest.SplitPath(path)
	summary := e.getSummary(directory)
	if summary.parent == nil && directory != "" {
		summary.parent = e.getParentSummary(directory)
	}
	return summary
}

// setRow writes the row of path that this commit or stageNumber has in generation.
func (e *editor) setRow(path string, generation, stageNumber uint64, record *pb.RowRecord) {
	e.key, e.value = appendRowKey(e.key[:0], e.workspace.Id, path, generation, stageNumber), appendRecord(e.value[:0], record)
	abortOnError(e.t.rowWrites.Set(e.key, e.value, nil))
}

// resolveBase checks rule 0. The mount's pin keeps every tombstone that is newer than its generation.
func (e *editor) resolveBase(path string, base uint64) (uint64, error) {
	base = cmp.Or(base, e.mount.GetGeneration())
	if base < e.mount.GetGeneration() {
		return 0, apierror.New(apierror.BaseExpired, "the base of %q is generation %d, but the mount pins generation %d", path, base, e.mount.Generation)
	}
	if base > e.workspace.Head {
		return 0, apierror.New(apierror.InvalidArgument, "the base of %q is generation %d, but the head is generation %d", path, base, e.workspace.Head)
	}
	return base, nil
}

func (e *editor) hasConflicts() bool { return len(e.progress.Conflicts) > 0 }

func (e *editor) isConflictListFull() bool {
	return len(e.progress.Conflicts) >= MaxConflicts || e.conflictBytes >= manifest.MaxBatchBytes
}

func (e *editor) addConflict(path string, generation uint64) {
	if !e.isConflictListFull() {
		e.progress.Conflicts = append(e.progress.Conflicts, &pb.Conflict{Path: []byte(path), Generation: generation})
		e.conflictBytes += len(path)
	}
}

// buildConflictError sorts the conflicts, keeps the newest for each path, and adds their authors.
func (e *editor) buildConflictError() error {
	conflicts := e.progress.Conflicts
	slices.SortFunc(conflicts, func(a, b *pb.Conflict) int {
		return cmp.Or(bytes.Compare(a.Path, b.Path), cmp.Compare(b.Generation, a.Generation))
	})
	conflicts = slices.CompactFunc(conflicts, func(a, b *pb.Conflict) bool { return bytes.Equal(a.Path, b.Path) })
	authors := e.t.newAuthorCache(e.workspace)
	for _, conflict := range conflicts {
		conflict.Author = authors.getAuthor(conflict.Generation)
	}
	first := conflicts[0]
	err := apierror.New(apierror.Conflict, "%d conflict(s) in workspace %q, the first at %q, which generation %d changed",
		len(conflicts), e.workspace.Name, cmp.Or(string(first.Path), "."), first.Generation)
	err.Conflicts = conflicts
	return err
}

func (e *editor) checkPreconditions(preconditions []*pb.Precondition) error {
	for _, precondition := range preconditions {
		if err := validatePathOrRoot(precondition.Path); err != nil {
			return err
		}
		path := string(precondition.Path)
		base, err := e.resolveBase(path, precondition.BaseGeneration)
		if err != nil {
			return err
		}
		changed := max(
			e.rows.findVersion(path, newestGeneration).getForeignGeneration(e.mount.Writer),
			getForeignSubtreeGeneration(e.t.getSummary(e.workspace, path), e.mount.Writer),
		)
		if changed > base {
			e.addConflict(path, changed)
		}
	}
	return nil
}

// applyBatch applies the changes of delta, whose entries come from parseDelta. stage is nil for a direct delta.
func (e *editor) applyBatch(delta *pb.Delta, entries []manifest.Entry, stage *pb.StageRecord) error {
	origins := e.t.openChunkOrigins(e.workspace, e.mount, stage, delta)
	defer origins.close()
	e.entries = entries
	for i, entry := range entries {
		change := delta.Changes[i]
		base, err := e.resolveBase(entry.Path, change.BaseGeneration)
		if err != nil {
			return err
		}
		replaced, err := e.applyChange(entry, base)
		if err == nil && !e.hasConflicts() {
			err = origins.addChange(entry, replaced, change.Sources)
		}
		if err != nil {
			return err
		}
	}
	if e.hasConflicts() {
		return nil
	}
	return origins.checkPackCapacity()
}

// applyChange checks rules 1 and 2 for one entry and writes it. It returns the row that the entry replaces.
func (e *editor) applyChange(entry manifest.Entry, base uint64) (row, error) {
	if err := e.checkRemovedDirectories(entry.Path); err != nil {
		return row{}, err
	}
	var head, staged row
	if e.mount != nil {
		head, staged = e.rows.findVersionAndStaged(entry.Path, newestGeneration)
	}
	old := head.parseEntry(entry.Path)

	isMergedCreation := head.generation > base && entry.Kind == manifest.Directory && entry.HasSameContent(old) &&
		e.rows.findVersion(entry.Path, base).getKind() == manifest.Absent
	if isMergedCreation || head.generation <= base && !entry.Exists() && !old.Exists() {
		if e.stageNumber != 0 {
			e.setRow(entry.Path, e.getNextGeneration(), e.stageNumber, &pb.RowRecord{IsGuard: true})
		}
		return head, nil
	}
	if head.generation > base {
		e.addConflict(entry.Path, head.generation)
	} else if !old.Exists() {
		if err := e.checkParent(entry.Path); err != nil {
			return head, err
		}
	}
	if old.Kind == manifest.Directory && entry.Kind != manifest.Directory {
		e.progress.RemovedDirectories = append(e.progress.RemovedDirectories, []byte(entry.Path))
	}
	if staged.RowRecord != nil && e.stageNumber == 0 {
		e.resolveOverlap(old, entry, staged)
	}
	e.writeRow(old, entry, head)
	return head, nil
}

// checkParent checks rule 2 for a new path.
func (e *editor) checkParent(path string) error {
	parent, _ := manifest.SplitPath(path)
	if parent == "" {
		return nil
	}
	kind, isKnown := e.parentKinds[parent]
	if !isKnown {
		kind = e.findParentKind(parent)
		e.parentKinds[parent] = kind
	}
	if kind != manifest.Directory && !e.hasConflicts() {
		return apierror.New(apierror.InvalidArgument, "the parent of %q is not a directory", path)
	}
	return nil
}

// findParentKind returns what the parent of a change is once the earlier changes are applied.
func (e *editor) findParentKind(parent string) manifest.Kind {
	if index, isChanged := slices.BinarySearchFunc(e.entries, parent, func(entry manifest.Entry, path string) int { return strings.Compare(entry.Path, path) }); isChanged {
		return e.entries[index].Kind
	}
	head, staged := e.rows.findVersionAndStaged(parent, newestGeneration)
	isStaged := staged.RowRecord != nil && !staged.IsGuard
	if isStaged && e.stageNumber != 0 {
		return staged.getKind()
	}
	if head.getKind() != manifest.Directory && e.mount != nil && head.generation > e.mount.Generation {
		e.addConflict(parent, head.generation)
	}
	if isStaged && staged.getKind() != manifest.Directory {
		e.markRival(parent)
	}
	return head.getKind()
}

// checkRemovedDirectories checks rule 2 for the removed directories whose descendants
// all sort before nextPath. The empty nextPath is the end of the delta.
func (e *editor) checkRemovedDirectories(nextPath string) error {
	for count := len(e.progress.RemovedDirectories); count > 0; count-- {
		directory := string(e.progress.RemovedDirectories[count-1])
		if nextPath != "" && nextPath < directory+"0" { // "0" follows "/".
			return nil
		}
		e.progress.RemovedDirectories = e.progress.RemovedDirectories[:count-1]
		summary := e.getSummary(directory)
		childCount := summary.ChildCount
		if e.stageNumber != 0 {
			childCount += summary.PendingChildCount
		} else if summary.PendingChangeCount > 0 {
			e.markRival(directory)
		}
		if childCount == 0 {
			continue
		}
		if changed := getForeignSubtreeGeneration(summary.SummaryRecord, e.mount.Writer); changed > e.mount.Generation {
			e.addConflict(directory, changed)
		} else if !e.hasConflicts() {
			return apierror.New(apierror.InvalidArgument, "the delta removes directory %q but leaves %d of its children", directory, childCount)
		}
	}
	return nil
}

func (e *editor) writeRow(old, entry manifest.Entry, head row) {
	writer := e.mount.GetWriter()
	e.record.Writer, e.record.OtherGeneration, e.record.Entry = writer, head.getForeignGeneration(writer), nil
	if entry.Exists() {
		entry.FillProto(&e.entry)
		e.record.Entry, e.entry.Path = &e.entry, e.entry.Path[:0]
	}
	e.setRow(entry.Path, e.getNextGeneration(), e.stageNumber, &e.record)
	e.changedPaths = append(append(e.changedPaths, entry.Path...), 0)
	replaceInTotals(e.progress.Totals, old, entry)
	e.progress.Totals.ChangeCount++

	childDelta := countExisting(entry) - countExisting(old)
	for summary := e.getParentSummary(entry.Path); summary != nil; summary = summary.parent {
		if e.stageNumber != 0 {
			summary.PendingStage = e.stageNumber
			summary.PendingChildCount += childDelta
			summary.PendingChangeCount++
		} else {
			summary.ChildCount += childDelta
			recordChange(summary.SummaryRecord, e.getNextGeneration(), writer)
		}
		childDelta = 0
	}
}

// resolveOverlap handles a direct change of a path that has a staged row. If both create the same
// directory, the creation moves from the stage to this commit. Anything else makes the stage conflict.
func (e *editor) resolveOverlap(old, entry manifest.Entry, staged row) {
	if old.Exists() || entry.Kind != manifest.Directory || !entry.HasSameContent(staged.parseEntry(entry.Path)) {
		e.markRival(entry.Path)
		return
	}
	rival := e.getRival()
	replaceInTotals(rival.Progress.Totals, entry, old)
	e.t.delete(appendRowKey(nil, e.workspace.Id, entry.Path, staged.generation, rival.Number))
	e.setRow(entry.Path, e.getNextGeneration()+1, rival.Number, &pb.RowRecord{IsGuard: true})
	childDelta := int64(1)
	for summary := e.getParentSummary(entry.Path); summary != nil; summary = summary.parent {
		summary.PendingChildCount -= childDelta
		summary.PendingChangeCount--
		childDelta = 0
	}
}

func (e *editor) getRival() *pb.StageRecord {
	if e.rival == nil {
		e.rival = e.t.getStage(getPublishingStage(e.workspace).Id)
	}
	return e.rival
}

func (e *editor) markRival(path string) {
	if progress := e.getRival().Progress; len(progress.Conflicts) < maxRivalConflicts {
		progress.Conflicts = append(progress.Conflicts, &pb.Conflict{Path: []byte(path), Generation: e.getNextGeneration()})
	}
}

// saveBatch writes the records that the batch has modified in memory.
func (e *editor) saveBatch() {
	for directory, summary := range e.summaries {
		if proto.Size(summary.SummaryRecord) > 0 {
			e.t.setRecord(makeKey(tableSummary, e.workspace.Id, []byte(directory)), summary.SummaryRecord)
		}
	}
	if e.rival != nil {
		e.t.setRecord(makeKey(tableStage, e.rival.Id), e.rival)
	}
}

func countExisting(entry manifest.Entry) int64 {
	if entry.Exists() {
		return 1
	}
	return 0
}

func getDigest(totals *pb.Totals) (digest manifest.Digest) {
	copy(digest[:], totals.GetDigest())
	return digest
}

func replaceInTotals(totals *pb.Totals, old, entry manifest.Entry) {
	digest := getDigest(totals).Subtract(old.ComputeDigest()).Add(entry.ComputeDigest())
	totals.Digest = append(totals.Digest[:0], digest[:]...)
	totals.EntryCount += countExisting(entry) - countExisting(old)
	totals.TotalBytes += entry.Size - old.Size
}

func addTotals(a, b *pb.Totals) *pb.Totals {
	digest := getDigest(a).Add(getDigest(b))
	return &pb.Totals{
		Digest:      digest[:],
		EntryCount:  a.GetEntryCount() + b.GetEntryCount(),
		TotalBytes:  a.GetTotalBytes() + b.GetTotalBytes(),
		ChangeCount: a.GetChangeCount() + b.GetChangeCount(),
	}
}
