package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An editor judges one batch of a delta against the head, and writes its rows and summaries.
// The delta is accepted exactly when:
//
//  0. the mount is open, and every base lies between the mount's generation and the head;
//  1. none of its paths has content newer than its base, and no other mount has changed
//     anything under a precondition after its base, replaced a directory above a change, or created the parent of an addition again;
//  2. every entry of the result has a directory as its parent;
//  3. every chunk has an origin that collection cannot remove (see chunkOrigins).
//
// A change costs one seek and one summary per ancestor, whatever the age of its base and
// the size of the workspace. After a conflict the editor goes on, to list the others.
// Changes of time alone and regenerable changes are optional: see times.go. Concurrent creations of a directory merge: see overlap.go.
type editor struct {
	t         *transaction
	workspace *pb.WorkspaceRecord
	rows      *rowReader
	// mount is nil while an import or fork writes generation 1.
	mount *pb.MountRecord
	// rebasedGeneration is that of the commit.
	rebasedGeneration uint64
	// inheritedRequiredGeneration is the newest required generation of the commit's removed outputs.
	inheritedRequiredGeneration uint64
	// stageNumber is set if the rows are staged.
	stageNumber uint64
	progress    *pb.DeltaProgress
	concurrency concurrency
	// entries are the changes of the batch, and parentKinds holds the parents that were looked up.
	entries     []manifest.Entry
	parentKinds map[string]manifest.Kind
	summaries   map[string]*linkedSummary
	// checkedParent is the last directory that checkParentCreation looked up.
	checkedParent string
	// The buffers of setRow and writeRow.
	key, value []byte
	record     pb.RowRecord
	entry      pb.Entry
	// changedPaths holds each changed path, followed by NUL.
	changedPaths []byte
	// overlappedStage is the stage that is being published, once a direct commit has overlapped with it.
	overlappedStage *pb.StageRecord
}

// linkedSummary lets a change visit its ancestors without hashing each one's path.
type linkedSummary struct {
	*pb.SummaryRecord
	// parent is nil for the root, and until it is first needed.
	parent *linkedSummary
	// isReplacementReported says that the conflicts list the directory as replaced.
	isReplacementReported bool
}

func newProgress() *pb.DeltaProgress { return &pb.DeltaProgress{Totals: &pb.Totals{}} }

// openEditor returns an editor that the caller closes.
func (t *transaction) openEditor(workspace *pb.WorkspaceRecord, mount *pb.MountRecord, progress *pb.DeltaProgress) *editor {
	return &editor{
		t: t, workspace: workspace, rows: t.openRows(workspace), mount: mount, progress: progress,
		parentKinds: map[string]manifest.Kind{}, summaries: map[string]*linkedSummary{},
	}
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
	record.IsCounted = e.t.isActive(format.StateVersion4)
	e.key, e.value = appendRowKey(e.key[:0], e.workspace.Id, path, generation, stageNumber), appendRecord(e.value[:0], record)
	abortOnError(e.t.rowWrites.Set(e.key, e.value, nil))
	if record.IsCounted {
		e.workspace.MetadataBytes += int64(len(e.key) + len(e.value))
		e.progress.MetadataBytes += int64(len(e.key) + len(e.value))
		if record.Entry == nil && !record.IsGuard {
			e.progress.TombstoneBytes += int64(len(e.key) + len(e.value))
		}
	}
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

func isConflictListFull(progress *pb.DeltaProgress) bool {
	if len(progress.Conflicts) >= MaxConflicts {
		return true
	}
	pathBytes := 0
	for _, conflict := range progress.Conflicts {
		pathBytes += len(conflict.Path)
	}
	return pathBytes >= manifest.MaxBatchBytes
}

func (e *editor) addConflict(path string, generation uint64) {
	if !isConflictListFull(e.progress) {
		e.progress.Conflicts = append(e.progress.Conflicts, &pb.Conflict{Path: []byte(path), Generation: generation})
	}
}

func (e *editor) buildConflictError() error {
	return e.t.newConflictError(e.workspace, e.progress.Conflicts)
}

// newConflictError sorts the conflicts, keeps the newest for each path, and adds their authors.
func (s *store) newConflictError(workspace *pb.WorkspaceRecord, conflicts []*pb.Conflict) error {
	slices.SortFunc(conflicts, func(a, b *pb.Conflict) int {
		return cmp.Or(bytes.Compare(a.Path, b.Path), cmp.Compare(b.Generation, a.Generation))
	})
	conflicts = slices.CompactFunc(conflicts, func(a, b *pb.Conflict) bool { return bytes.Equal(a.Path, b.Path) })
	authors := s.newAuthorCache(workspace)
	for _, conflict := range conflicts {
		conflict.Author, conflict.Labels = authors.describeGeneration(conflict.Generation)
	}
	first := conflicts[0]
	err := apierror.New(apierror.Conflict, "%d conflict(s) in workspace %q, the first at %q, which generation %d changed",
		len(conflicts), workspace.Name, cmp.Or(string(first.Path), "."), first.Generation)
	err.Conflicts = conflicts
	return err
}

// applyBatch applies the changes of delta, whose entries come from parseDelta. stage is nil for a direct delta.
func (e *editor) applyBatch(delta *pb.Delta, entries []manifest.Entry, stage *pb.StageRecord) error {
	origins := e.t.openChunkOrigins(e.workspace, e.mount, stage, delta)
	defer origins.close()
	if stage.GetParent() != nil {
		return e.applyToParent(delta, entries, origins)
	}
	e.entries = e.listContentEntries(delta.GetChanges(), entries)
	for i, entry := range entries {
		change := delta.Changes[i]
		base, err := e.resolveBase(entry.Path, change.BaseGeneration)
		if err != nil {
			return err
		}
		if e.mount != nil && e.applyOptionalChange(change, entry, base) {
			continue
		}
		replaced, err := e.applyChange(change, entry, base)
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
func (e *editor) applyChange(change *pb.Change, entry manifest.Entry, base uint64) (row, error) {
	if err := e.checkRemovedDirectories(entry.Path); err != nil {
		return row{}, err
	}
	var head, staged row
	if e.mount != nil {
		head, staged = e.rows.findVersionAndStaged(entry.Path, newestGeneration)
	}
	old, changedGeneration := head.parseEntry(entry.Path), head.getContentGeneration()
	if change.Expected != nil && e.mount != nil {
		expected, err := manifest.FromProto(change.Expected)
		if err != nil {
			return row{}, err
		}
		if base = max(base, changedGeneration); !expected.HasSameContent(old) {
			e.addConflict(entry.Path, changedGeneration)
		}
	}
	if change.Role == pb.ChangeRole_CHANGE_ROLE_RESTORED && changedGeneration <= base && entry.Exists() && entry.HasSameContent(old) {
		e.writeTimeRow(old, entry, head, staged)
		return head, nil
	}

	isMergedCreation := e.rows.isMergedCreation(entry, head, base)
	if isMergedCreation {
		e.checkParentCreation(entry.Path, change.ParentBaseGeneration)
		e.writeMergedCreation(old, entry, head, staged)
		return head, nil
	}
	if changedGeneration <= base && !entry.Exists() && !old.Exists() {
		if e.stageNumber != 0 {
			e.setRow(entry.Path, e.getNextGeneration(), e.stageNumber, &pb.RowRecord{IsGuard: true})
		}
		return head, nil
	}
	e.checkReplacedDirectories(old)
	if entry = e.adjustTime(change, old, entry); changedGeneration > base {
		e.addConflict(entry.Path, changedGeneration)
	} else if e.hasUnseenCreation(head, base) {
		e.addConflict(entry.Path, head.getForeignGeneration(e.mount))
	} else if !old.Exists() {
		e.checkParentCreation(entry.Path, change.ParentBaseGeneration)
		if err := e.checkParent(entry.Path); err != nil {
			return head, err
		}
	}
	if old.Kind == manifest.Directory && entry.Kind != manifest.Directory {
		e.progress.RemovedDirectories = append(e.progress.RemovedDirectories, []byte(entry.Path))
	}
	e.resolveOverlap(old, entry, head, staged, false)
	if change.Role == pb.ChangeRole_CHANGE_ROLE_REGENERABLE {
		e.record.RequiredGeneration = new(max(head.getRequiredGeneration(), e.inheritedRequiredGeneration))
	}
	e.writeRow(old, entry, head, false)
	e.record.RequiredGeneration = nil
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
	comparePath := func(entry manifest.Entry, path string) int { return strings.Compare(entry.Path, path) }
	index, isChanged := slices.BinarySearchFunc(e.entries, parent, comparePath)
	// The parent's own change has not marked the stage if it wrote only a time, or nothing.
	if isChanged && !e.isBehindStage() {
		return e.entries[index].Kind
	}
	head, staged := e.rows.findVersionAndStaged(parent, newestGeneration)
	isStaged := staged.RowRecord != nil && !staged.IsGuard && !staged.isTimeOnly()
	if isStaged && e.stageNumber != 0 {
		return staged.getKind()
	}
	if isStaged && staged.getKind() != manifest.Directory {
		e.addStageConflict(parent)
	}
	if isChanged {
		return e.entries[index].Kind
	}
	if head.getKind() != manifest.Directory && e.mount != nil && head.getContentGeneration() > e.getMountBase() {
		e.addConflict(parent, head.getContentGeneration())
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
		childCount := summary.ChildCount + summary.InheritedChildren.GetCount()
		if e.stageNumber != 0 {
			childCount += summary.PendingChildCount
		} else if summary.PendingChangeCount > 0 {
			e.addStageConflict(directory)
		}
		if childCount == 0 {
			continue
		}
		if changed := getForeignSubtreeGeneration(summary.SummaryRecord, e.mount); e.mount != nil && changed > e.getMountBase() {
			e.addConflict(directory, changed)
		} else if !e.hasConflicts() {
			return apierror.New(apierror.InvalidArgument, "the delta removes directory %q but leaves %d of its children", directory, childCount)
		}
	}
	return nil
}

func (e *editor) writeRow(old, entry manifest.Entry, head row, isMergedCreation bool) {
	e.record.Writer, e.record.OtherGeneration, e.record.Entry = e.mount.GetWriter(), head.getForeignGeneration(e.mount), nil
	e.record.IsMergedCreation = isMergedCreation
	e.setCreation(&e.record, entry, head)
	if e.mount != nil {
		e.record.Replaced = compareReplaced(old, entry)
	}
	if entry.Exists() {
		entry.FillProto(&e.entry)
		e.record.Entry, e.entry.Path = &e.entry, e.entry.Path[:0]
	}
	e.setRow(entry.Path, e.getNextGeneration(), e.stageNumber, &e.record)
	e.changedPaths = append(append(e.changedPaths, entry.Path...), 0)
	e.t.replaceInTotals(e.progress.Totals, old, entry)
	e.progress.Totals.ChangeCount++

	childDelta := countExisting(entry) - countExisting(old)
	for summary := e.getParentSummary(entry.Path); summary != nil; summary = summary.parent {
		if e.stageNumber != 0 {
			summary.PendingStage = e.stageNumber
			summary.PendingChildCount += childDelta
			summary.PendingChangeCount++
		} else {
			summary.ChildCount += childDelta
			recordChange(summary.SummaryRecord, e.getNextGeneration(), e.mount)
		}
		childDelta = 0
	}
}

// saveBatch writes the records that the batch has modified in memory.
func (e *editor) saveBatch() {
	for directory, summary := range e.summaries {
		if proto.Size(summary.SummaryRecord) > 0 {
			e.t.setRecord(makeSummaryKey(e.workspace, directory), summary.SummaryRecord)
		}
	}
	if e.overlappedStage != nil {
		e.t.setRecord(makeKey(tableStage, e.overlappedStage.Id), e.overlappedStage)
	}
}

func countExisting(entry manifest.Entry) int64 {
	if entry.Exists() {
		return 1
	}
	return 0
}
