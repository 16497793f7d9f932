package state

import (
	"bytes"
	"cmp"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (t *transaction) commit(r request, commit *pb.Commit) (*pb.Result, error) {
	if err := cmp.Or(
		validateDescription(commit.Author, commit.Message),
		validatePayload(commit.Payload),
		checkLimit("the number of preconditions", len(commit.Preconditions), MaxPreconditions),
	); err != nil {
		return nil, err
	}
	mount, err := t.findOwnMount(r, commit.MountId, commit.WorkspaceId)
	if err != nil {
		return nil, err
	}
	workspace := t.getWorkspace(mount.WorkspaceId)
	if len(commit.Payload.GetStageId()) > 0 {
		return t.commitStage(r, workspace, mount)
	}
	e := t.openEditor(workspace, mount, newProgress())
	defer e.close()
	if err := e.applyDirect(commit.Payload.GetDelta()); err != nil {
		return nil, err
	}
	return e.finishCommit(r)
}

// applyDirect applies a delta that fits in one log entry.
func (e *editor) applyDirect(delta *pb.Delta) error {
	entries, err := parseDelta(delta, "")
	if err != nil {
		return err
	}
	if err := e.applyBatch(delta, entries, nil); err != nil || e.hasConflicts() {
		return err
	}
	return e.t.storeChunks(e.workspace, delta)
}

// finishCommit judges the commit after its last batch, and publishes it.
func (e *editor) finishCommit(r request) (*pb.Result, error) {
	commit := r.GetCommit()
	if err := cmp.Or(e.checkRemovedDirectories(""), e.checkPreconditions(commit.Preconditions)); err != nil {
		return nil, err
	}
	if e.hasConflicts() {
		return nil, e.buildConflictError()
	}
	e.saveBatch()
	record := &pb.GenerationRecord{
		Info:    &pb.GenerationInfo{BaseGeneration: e.mount.Generation, Author: commit.Author, Message: commit.Message},
		MountId: e.mount.Id, StageNumber: e.stageNumber,
	}
	if e.stageNumber == 0 {
		record.Paths = e.changedPaths
	} else {
		publication := &pb.PublicationRecord{Generation: e.getNextGeneration(), Writer: e.mount.Writer}
		e.t.setRecord(makeKey(tablePublication, e.workspace.Id, encodeNumber(e.stageNumber)), publication)
	}
	return e.t.publishGeneration(r, e.workspace, e.progress.Totals, record)
}

// publishGeneration completes record, makes it the head, and saves the workspace.
func (t *transaction) publishGeneration(r request, workspace *pb.WorkspaceRecord, added *pb.Totals, record *pb.GenerationRecord) (*pb.Result, error) {
	totals := addTotals(workspace.Totals, added)
	if err := manifest.ValidateTotals(totals.EntryCount, totals.TotalBytes); err != nil {
		return nil, err
	}
	workspace.Head, workspace.Totals = workspace.Head+1, totals
	info := record.Info
	info.Generation, info.TimeNs, info.RequestKey = workspace.Head, r.WallTimeNs, r.RequestKey
	info.Digest, info.EntryCount, info.TotalBytes = totals.Digest, totals.EntryCount, totals.TotalBytes
	record.Clock, record.ChangeCount = t.global.Clock, totals.ChangeCount
	t.saveGeneration(workspace, record)
	t.noteGarbage(workspace, t.global.Clock)
	t.saveWorkspace(workspace)
	return &pb.Result{Workspace: describeWorkspace(workspace), Generation: info}, nil
}

func makeGenerationKey(workspace *pb.WorkspaceRecord, generation uint64) []byte {
	return makeKey(tableGeneration, workspace.Id, encodeNumber(generation))
}

// getGeneration returns nil unless the generation is retained.
func (s *store) getGeneration(workspace *pb.WorkspaceRecord, generation uint64) *pb.GenerationRecord {
	return getRecord[pb.GenerationRecord](s, makeGenerationKey(workspace, generation))
}

func (t *transaction) saveGeneration(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord) {
	t.setRecord(makeGenerationKey(workspace, record.Info.Generation), record)
}

// findGeneration returns a retained generation, or the head for 0.
func (s *store) findGeneration(workspace *pb.WorkspaceRecord, generation uint64) (*pb.GenerationRecord, error) {
	if generation > workspace.Head {
		return nil, apierror.New(apierror.NotFound, "workspace %q has no generation %d: its newest is %d", workspace.Name, generation, workspace.Head)
	}
	record := s.getGeneration(workspace, cmp.Or(generation, workspace.Head))
	if record == nil {
		return nil, apierror.New(apierror.NotFound, "generation %d of workspace %q was collected", generation, workspace.Name)
	}
	return record, nil
}

// visitChangedPaths calls visit for each path that a generation above 1 may have changed, until it returns false.
func (s *store) visitChangedPaths(workspace *pb.WorkspaceRecord, record *pb.GenerationRecord, visit func(path []byte) bool) {
	visitList := func(list []byte) bool {
		for path := range bytes.SplitSeq(list, separator) {
			if len(path) > 0 && !visit(path) {
				return false
			}
		}
		return true
	}
	if record.StageNumber == 0 {
		visitList(record.Paths)
		return
	}
	for _, list := range s.scan(makeKey(tableChangeList, workspace.Id, encodeNumber(record.StageNumber)), nil) {
		if !visitList(list) {
			return
		}
	}
}

// An authorCache reads each generation record once.
type authorCache struct {
	store     *store
	workspace *pb.WorkspaceRecord
	authors   map[uint64]string
}

func (s *store) newAuthorCache(workspace *pb.WorkspaceRecord) authorCache {
	return authorCache{s, workspace, map[uint64]string{0: ""}}
}

// getAuthor returns "" for a generation that was collected.
func (c authorCache) getAuthor(generation uint64) string {
	author, ok := c.authors[generation]
	if !ok {
		author = c.store.getGeneration(c.workspace, generation).GetInfo().GetAuthor()
		c.authors[generation] = author
	}
	return author
}
