package state

import (
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// This file holds the commit rules for modification times and build outputs, which apply since version 2.
//
// A time row changes a path's modification time and nothing else. It is a version like any other for readers
// and for collection, but it is invisible to conflicts: it repeats the generation and the writers of the last
// change of content, and updates no summary. Neither it nor a change of its path marks a stage as conflicting.
//
// Build tools take an output for current if no source is newer. Of two concurrent commits, the later one keeps
// that true without knowing which source an output depends on:
//
//   - Its sources become newer than the outputs that were committed after its mount's generation (see pb.OutputMark).
//   - Its outputs are omitted or backdated if a possible source was committed after its mount's generation.
//
// A stage writes its rows over several log entries, and both rules must hold when it is published. Meanwhile direct
// commits save no current output, so its sources stay valid. If its outputs become stale, its sender stages it again.

const (
	// maxOutputMarks bounds WorkspaceRecord.output_marks. More than one is needed only after times went backward.
	maxOutputMarks = 8
	// maxOmittedTimeBytes bounds the paths in Omissions.time_paths.
	maxOmittedTimeBytes = 64 << 10
)

// concurrency is what other mounts have committed after the mount's generation. The zero value stands for nothing.
type concurrency struct {
	hasChanges, hasInputChanges, hasOutputs bool
	newestOutputNanos                       int64
}

// getContentGeneration returns the newest generation, up to this row, that changed more than the path's time.
func (r row) getContentGeneration() uint64 { return cmp.Or(r.GetContentGeneration(), r.generation) }

func (r row) isTimeOnly() bool { return r.GetContentGeneration() != 0 }

// getRequiredGeneration returns pb.HeadEntry.RequiredGeneration.
func (r row) getRequiredGeneration() uint64 {
	switch kind := r.getKind(); {
	case kind != manifest.File && kind != manifest.Symlink:
		return 0
	case r.RequiredGeneration != nil:
		return *r.RequiredGeneration
	default:
		return r.getContentGeneration()
	}
}

// readConcurrency prepares the editor for one batch of commit.
func (e *editor) readConcurrency(commit *pb.Commit) error {
	if err := checkLimit("the number of output_inputs", len(commit.OutputInputs), MaxPreconditions); err != nil {
		return err
	}
	if e.rebasedGeneration = commit.RebasedGeneration; e.rebasedGeneration > e.workspace.Head {
		return apierror.New(apierror.InvalidArgument, "rebased_generation is %d, but the head is generation %d", e.rebasedGeneration, e.workspace.Head)
	}
	c := &e.concurrency
	isBehindStage := e.isBehindStage()
	hasChanged := func(path []byte) bool {
		generation := getForeignSubtreeGeneration(e.getSummary(string(path)).SummaryRecord, e.mount)
		if len(path) > 0 {
			generation = max(generation, e.rows.findVersion(string(path), newestGeneration).getForeignGeneration(e.mount))
		}
		return generation > e.getMountBase()
	}
	for _, path := range commit.OutputInputs {
		if err := validatePathOrRoot(path); err != nil {
			return err
		}
	}
	c.hasChanges = isBehindStage || hasChanged(nil)
	c.hasInputChanges = isBehindStage || c.hasChanges && slices.ContainsFunc(commit.OutputInputs, hasChanged)
	for _, mark := range slices.Backward(e.workspace.OutputMarks) {
		if getForeignMarkGeneration(mark, e.mount) > e.getMountBase() {
			c.hasOutputs, c.newestOutputNanos = true, mark.ModifiedNs
		}
	}
	if c.hasChanges && e.progress.HasRegenerableRows || c.hasInputChanges && e.progress.HasOutputRows {
		return apierror.New(apierror.UploadExpired, "another commit made the build outputs of stage %d stale while it was being published", e.stageNumber)
	}
	return e.readRemovedOutputs(commit.RemovedOutputs)
}

// readRemovedOutputs sets inheritedRequiredGeneration from paths, which is pb.Commit.RemovedOutputs.
func (e *editor) readRemovedOutputs(paths [][]byte) error {
	if err := checkLimit("the number of removed_outputs", len(paths), MaxPreconditions); err != nil {
		return err
	}
	for _, path := range paths {
		if err := validatePathOrRoot(path); err != nil {
			return err
		}
		generation := e.workspace.Head
		if len(path) > 0 {
			generation = e.rows.findVersion(string(path), newestGeneration).getRequiredGeneration()
		}
		e.inheritedRequiredGeneration = max(e.inheritedRequiredGeneration, generation)
	}
	return nil
}

func getForeignMarkGeneration(mark *pb.OutputMark, w writer) uint64 {
	if isOwnCommit(w, mark.Writer, mark.Generation) {
		return mark.OtherGeneration
	}
	return mark.Generation
}

func getOmissions(progress *pb.DeltaProgress) *pb.Omissions {
	if progress.Omissions == nil {
		progress.Omissions = &pb.Omissions{}
	}
	return progress.Omissions
}

func (e *editor) isOmitted(change *pb.Change) bool {
	return e.concurrency.hasChanges && change.Role == pb.ChangeRole_CHANGE_ROLE_REGENERABLE
}

// listContentEntries returns the entries of a batch that decide what is at their paths.
func (e *editor) listContentEntries(changes []*pb.Change, entries []manifest.Entry) []manifest.Entry {
	contentEntries := make([]manifest.Entry, 0, len(entries))
	for index, change := range changes {
		if !change.IsTimeOnly && !e.isOmitted(change) {
			contentEntries = append(contentEntries, entries[index])
		}
	}
	return contentEntries
}

// applyOptionalChange handles a change that is omitted or sets only a time, and reports whether it was one.
func (e *editor) applyOptionalChange(change *pb.Change, entry manifest.Entry, base uint64) bool {
	isOmitted := e.isOmitted(change)
	if !isOmitted && !change.IsTimeOnly {
		return false
	}
	e.progress.HasOptionalChanges = true
	switch {
	case isOmitted:
		getOmissions(e.progress).OmitsRegenerable = true
	case e.concurrency.hasInputChanges && change.Role == pb.ChangeRole_CHANGE_ROLE_OUTPUT:
		getOmissions(e.progress).BackdatesOutputs = true
	default:
		e.applyTime(change, entry, base)
	}
	return true
}

// applyTime writes the time of entry, unless another commit's entry stands.
func (e *editor) applyTime(change *pb.Change, entry manifest.Entry, base uint64) {
	head, staged := e.rows.findVersionAndStaged(entry.Path, newestGeneration)
	old := head.parseEntry(entry.Path)
	if entry.Kind == manifest.Directory {
		if old.Kind == manifest.Directory && entry.ModifiedNanos > old.ModifiedNanos {
			e.writeTimeRow(old, old.WithTime(entry.ModifiedNanos), head, staged)
		}
		return
	}
	isOwnTime := head.isTimeOnly() && isOwnCommit(e.mount, head.TimeWriter, head.generation)
	if head.getContentGeneration() > base || head.generation > base && !isOwnTime || !entry.Exists() || !entry.HasSameContent(old) {
		addOmittedTime(e.progress, entry.Path)
		return
	}
	entry = e.advanceRanked(change, entry)
	e.noteOutput(change, entry)
	e.writeTimeRow(old, entry, head, staged)
}

func addOmittedTime(progress *pb.DeltaProgress, path string) {
	omissions, byteCount := getOmissions(progress), len(path)
	if len(omissions.TimePaths) >= MaxConflicts {
		return
	}
	for _, other := range omissions.TimePaths {
		byteCount += len(other)
	}
	if byteCount <= maxOmittedTimeBytes {
		omissions.TimePaths = append(omissions.TimePaths, []byte(path))
	}
}

// adjustTime returns the entry that a change of content writes in place of old.
func (e *editor) adjustTime(change *pb.Change, old, entry manifest.Entry) manifest.Entry {
	c := e.concurrency
	switch role := change.Role; {
	case role == pb.ChangeRole_CHANGE_ROLE_RESTORED, !entry.Exists():
	case entry.Kind == manifest.Directory:
		if old.Kind == manifest.Directory && old.ModifiedNanos != 0 {
			entry.ModifiedNanos = max(entry.ModifiedNanos, old.ModifiedNanos)
		}
	case role == pb.ChangeRole_CHANGE_ROLE_OUTPUT && c.hasInputChanges:
		entry.ModifiedNanos, getOmissions(e.progress).BackdatesOutputs = manifest.BackdatedNanos, true
	case role == pb.ChangeRole_CHANGE_ROLE_SOURCE, role == pb.ChangeRole_CHANGE_ROLE_PYTHON_SOURCE:
		if c.hasOutputs {
			entry.ModifiedNanos = manifest.AdvanceTime(entry.ModifiedNanos, c.newestOutputNanos, change.TimeRank)
		}
		// A stage cannot tell what will be committed before it is published.
		if role == pb.ChangeRole_CHANGE_ROLE_PYTHON_SOURCE && old.Exists() && (c.hasChanges || e.stageNumber != 0) {
			entry.ModifiedNanos = manifest.AdvanceSecond(entry.ModifiedNanos, old.ModifiedNanos)
		}
	default:
		entry = e.advanceRanked(change, entry)
		e.noteOutput(change, entry)
	}
	if entry.Kind == manifest.Directory {
		e.noteOutput(change, entry)
	}
	return entry
}

// advanceRanked moves an output or a touched file along with the sources of its commit, if it has a rank among them.
// An output that was current in the mount then stays current.
func (e *editor) advanceRanked(change *pb.Change, entry manifest.Entry) manifest.Entry {
	if e.concurrency.hasOutputs && change.TimeRank != 0 {
		entry.ModifiedNanos = manifest.AdvanceTime(entry.ModifiedNanos, e.concurrency.newestOutputNanos, change.TimeRank)
	}
	return entry
}

// noteOutput records that the delta writes entry with its own time, if it is an output.
func (e *editor) noteOutput(change *pb.Change, entry manifest.Entry) {
	switch change.Role {
	case pb.ChangeRole_CHANGE_ROLE_REGENERABLE:
		e.progress.HasRegenerableRows = true
	case pb.ChangeRole_CHANGE_ROLE_OUTPUT:
		e.progress.HasOutputRows = true
	default:
		return
	}
	if newest := e.progress.NewestOutputNs; entry.Kind != manifest.Directory && (newest == nil || *newest < entry.ModifiedNanos) {
		e.progress.NewestOutputNs = new(entry.ModifiedNanos)
	}
}

// addOutputMark records the outputs of the commit that is being published. The new mark absorbs those that are not newer.
func (e *editor) addOutputMark() {
	if e.progress.NewestOutputNs == nil {
		return
	}
	mark := &pb.OutputMark{Generation: e.getNextGeneration(), ModifiedNs: *e.progress.NewestOutputNs, Writer: e.mount.Writer}
	marks := e.workspace.OutputMarks
	for ; len(marks) > 0; marks = marks[:len(marks)-1] {
		last := marks[len(marks)-1]
		if last.ModifiedNs > mark.ModifiedNs && len(marks) < maxOutputMarks {
			break
		}
		mark.ModifiedNs, mark.OtherGeneration = max(mark.ModifiedNs, last.ModifiedNs), max(mark.OtherGeneration, getForeignMarkGeneration(last, e.mount))
	}
	e.workspace.OutputMarks = append(marks, mark)
}

// newTimeRecord returns the time row, without its entry, that timeWriter puts above head.
func newTimeRecord(head row, timeWriter uint64) *pb.RowRecord {
	record := &pb.RowRecord{
		Writer: head.GetWriter(), OtherGeneration: head.GetOtherGeneration(), ContentGeneration: head.getContentGeneration(),
		TimeWriter: timeWriter, IsMergedCreation: head.GetIsMergedCreation(), CreatedGeneration: head.getCreatedGeneration(),
	}
	if head.RowRecord != nil {
		record.RequiredGeneration = head.RequiredGeneration
	}
	return record
}

func setRowEntry(record *pb.RowRecord, entry manifest.Entry) {
	record.Entry = entry.ToProto()
	record.Entry.Path = nil
}

// writeTimeRow replaces old, which is the entry of head, by entry, which has the same content.
func (e *editor) writeTimeRow(old, entry manifest.Entry, head, staged row) {
	if old.ModifiedNanos == entry.ModifiedNanos {
		return
	}
	record := newTimeRecord(head, e.mount.GetWriter())
	setRowEntry(record, entry)
	if staged.RowRecord != nil && e.stageNumber == 0 {
		e.moveStagedRow(old, entry, row{record, e.getNextGeneration()}, staged)
	}
	e.setRow(entry.Path, e.getNextGeneration(), e.stageNumber, record)
	e.changedPaths = append(append(e.changedPaths, entry.Path...), 0)
	e.t.replaceInTotals(e.progress.Totals, old, entry)
	e.progress.Totals.ChangeCount++
}

// moveStagedRow keeps the stage valid when a direct commit replaces old by entry in the row next, and one of the two changes
// only the time, or both create a directory. A staged change of content moves above next.
// A staged time yields, unless it is the later time of a directory.
func (e *editor) moveStagedRow(old, entry manifest.Entry, next, staged row) {
	stage, record := e.getOverlappedStage(), staged.RowRecord
	e.t.deleteRow(e.workspace, appendRowKey(nil, e.workspace.Id, entry.Path, staged.generation, stage.Number))
	if !staged.IsGuard {
		moved := staged.parseEntry(entry.Path)
		e.t.replaceInTotals(stage.Progress.Totals, moved, old)
		areDirectories := moved.Kind == manifest.Directory && entry.Kind == manifest.Directory
		switch {
		case !staged.isTimeOnly() && areDirectories:
			moved.ModifiedNanos = max(moved.ModifiedNanos, entry.ModifiedNanos)
		case !staged.isTimeOnly():
		case areDirectories && moved.ModifiedNanos > entry.ModifiedNanos:
			moved, record = entry.WithTime(moved.ModifiedNanos), newTimeRecord(next, staged.TimeWriter)
		default:
			if moved.Kind != manifest.Directory {
				addOmittedTime(stage.Progress, entry.Path)
			}
			return
		}
		if !staged.isTimeOnly() {
			record.Replaced = compareReplaced(entry, moved)
		}
		if e.t.replaceInTotals(stage.Progress.Totals, entry, moved); moved.Exists() {
			setRowEntry(record, moved)
		}
	}
	e.setRow(entry.Path, e.getNextGeneration()+1, stage.Number, record)
}

// finishOmitted returns the result of a commit of which nothing is left to write, or nil.
func (e *editor) finishOmitted() *pb.Result {
	if !e.progress.HasOptionalChanges || e.progress.Totals.ChangeCount > 0 {
		return nil
	}
	getOmissions(e.progress).IsComplete = true
	return &pb.Result{
		Workspace: describeWorkspace(e.workspace), Generation: e.t.getGeneration(e.workspace, e.workspace.Head).Info, Omissions: e.progress.Omissions,
	}
}
