package state

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A large commit takes three phases, each made of bounded log entries (I4).
//
//  1. StageDelta stores each batch as it is. Stages do not interact here, so a slow or
//     paused sender delays nobody.
//  2. The Commit joins the workspace's publish queue. Each repetition of any queued Commit
//     turns one batch of the first stage into staged rows, so the queue advances as long as one
//     sender lives. Direct commits go on meanwhile and always win: one that overlaps with a
//     staged row marks the stage as conflicting, and a later batch sees the direct commit's rows.
//  3. The entry that handles the last batch publishes the stage with one record.
//
// An import needs only the first phase. Nobody sees its workspace yet, so its batches
// are written as the rows of generation 1, and CreateWorkspace adds the name.

// getPublishingStage returns the only stage of the workspace that can have staged rows, or nil.
func getPublishingStage(workspace *pb.WorkspaceRecord) *pb.StageReference {
	if len(workspace.PublishQueue) == 0 {
		return nil
	}
	return workspace.PublishQueue[0]
}

func (s *store) getStage(stageID []byte) *pb.StageRecord {
	return getRecord[pb.StageRecord](s, makeKey(tableStage, stageID))
}

func (t *transaction) saveStage(stage *pb.StageRecord) {
	stage.TouchedClock = t.global.Clock
	t.setRecord(makeKey(tableStage, stage.Id), stage)
}

// getStageID returns the stage that the command works on. A fork's stage has the ID of its request.
func getStageID(command *pb.Command) []byte {
	switch {
	case command.GetStageDelta() != nil:
		return command.GetStageDelta().StageId
	case command.GetForkWorkspace() != nil:
		return command.RequestId
	default:
		return getPayload(command).GetStageId()
	}
}

// getOwnStage returns nil unless the stage is open and belongs to the request or its session.
func (t *transaction) getOwnStage(r request, stageID []byte) *pb.StageRecord {
	if len(stageID) == 0 {
		return nil
	}
	stage := t.getStage(stageID)
	if stage == nil || stage.Session != r.Session || (stage.Fork != nil) != (r.GetForkWorkspace() != nil) {
		return nil
	}
	return stage
}

// abandonStage aborts the stage of a request that will not be applied, unless another request is publishing it.
func (t *transaction) abandonStage(r request) {
	stage := t.getOwnStage(r, getStageID(r.Command))
	if len(stage.GetRequestId()) == 0 || bytes.Equal(stage.RequestId, r.RequestId) {
		t.abortStage(stage)
	}
}

func newStageExpired(stageID []byte) error {
	return apierror.New(apierror.UploadExpired, "stage %.16x was aborted or has expired", stageID)
}

// openStage registers a stage with its workspace. The caller saves both.
func (t *transaction) openStage(r request, stageID []byte, workspace *pb.WorkspaceRecord) (*pb.StageRecord, error) {
	if err := validateID("stage_id", stageID); err != nil {
		return nil, err
	}
	if t.getStage(stageID) != nil || t.getMount(stageID) != nil {
		return nil, apierror.New(apierror.InvalidArgument, "stage ID %x is already in use", stageID)
	}
	if len(workspace.Stages) >= MaxOpenStages {
		return nil, apierror.New(apierror.Busy, "workspace %q already has %d large commits in progress", workspace.Name, MaxOpenStages)
	}
	stage := &pb.StageRecord{Id: stageID, Number: t.global.Index, Session: r.Session, WorkspaceId: workspace.Id, Progress: newProgress()}
	workspace.Stages = append(workspace.Stages, &pb.StageReference{Id: stageID, Number: stage.Number})
	t.startTimer(timerStage, t.global.Clock, stageID, encodeNumber(stage.Number))
	return stage, nil
}

// closeStage removes a stage. The caller saves the workspace, which is nil if it was purged.
func (t *transaction) closeStage(stage *pb.StageRecord, workspace *pb.WorkspaceRecord) {
	t.delete(makeKey(tableStage, stage.Id))
	t.delete(makeKey(tableBatch, stage.Id))
	if stage.Fork == nil {
		t.delete(makeHoldingKey(stage.Session, stage.Id))
	}
	if progress := cmp.Or(stage.Fork, stage.Parent); progress != nil {
		source := t.getWorkspace(progress.SourceId)
		t.addPin(source, progress.Generation, -1)
		t.saveWorkspace(source)
	}
	if workspace != nil {
		isStage := func(reference *pb.StageReference) bool { return reference.Number == stage.Number }
		workspace.Stages = slices.DeleteFunc(workspace.Stages, isStage)
		workspace.PublishQueue = slices.DeleteFunc(workspace.PublishQueue, isStage)
	}
}

// abortStage leaves the stage's rows and chunks to collection. It accepts nil.
func (t *transaction) abortStage(stage *pb.StageRecord) {
	if stage == nil {
		return
	}
	workspace := t.getWorkspace(stage.WorkspaceId)
	t.closeStage(stage, workspace)
	if len(stage.MountId) == 0 {
		t.startPurge(workspace)
		return
	}
	if stage.PreparedBatchCount < stage.BatchCount {
		t.deletePrefix(makeKey(tableBatch, stage.Id))
	}
	if workspace != nil {
		if stage.PreparedBatchCount > 0 {
			getDebt(workspace).AbortedStageCount++
		}
		t.noteGarbage(workspace, t.getRetentionStart())
		t.saveWorkspace(workspace)
	}
}

// abortIdleStage keeps a stage whose sender has stopped from making the outputs of a direct commit stale. It reports whether it aborted one. Since version 5.
func (t *transaction) abortIdleStage(workspace *pb.WorkspaceRecord, delta *pb.Delta) bool {
	first := getPublishingStage(workspace)
	if first == nil || !t.isActive(format.StateVersion5) || !slices.ContainsFunc(delta.GetChanges(), func(change *pb.Change) bool {
		return change.Role == pb.ChangeRole_CHANGE_ROLE_OUTPUT || change.Role == pb.ChangeRole_CHANGE_ROLE_REGENERABLE
	}) {
		return false
	}
	stage := t.getStage(first.Id)
	isIdle := stage.TouchedClock+int64(QueuedCommitIdleTimeout) <= t.global.Clock
	if isIdle {
		t.abortStage(stage)
	}
	return isIdle
}

// expireStage aborts the stage with this number if it has been idle for timeout, and otherwise restarts its timer of that kind.
func (t *transaction) expireStage(kind timerKind, timeout time.Duration, stageID []byte, number uint64) {
	stage := t.getStage(stageID)
	if stage.GetNumber() != number {
		return
	}
	if stage.TouchedClock+int64(timeout) <= t.global.Clock {
		t.abortStage(stage)
	} else {
		t.startTimer(kind, stage.TouchedClock, stageID, encodeNumber(number))
	}
}

func (t *transaction) stageDelta(r request, batch *pb.StageDelta) (*pb.Result, error) {
	stage, workspace, err := t.findOrOpenStage(r, batch)
	if err != nil {
		return nil, err
	}
	if batch.BatchIndex < stage.BatchCount {
		return &pb.Result{}, nil
	}
	if t.isEarlyBatch(stage, batch) {
		return &pb.Result{}, t.storeEarlyBatch(stage, batch)
	}
	if batch.BatchIndex > stage.BatchCount || len(stage.RequestId) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "stage %x has %d batches and cannot take batch %d", stage.Id, stage.BatchCount, batch.BatchIndex)
	}
	entries, err := parseDelta(batch.Delta, string(stage.LastPath))
	if err != nil {
		return nil, err
	}
	rows := t.openRows(workspace)
	defer rows.close()
	if stage.Parent != nil && (!t.copyLayers(workspace, stage, stage.Parent) || !t.countInheritedChildren(rows, batch.Delta.GetChanges(), nil)) {
		t.saveStage(stage)
		t.saveWorkspace(workspace)
		return &pb.Result{InProgress: true}, nil
	}
	if err := t.storeChunks(workspace, batch.Delta, stage.Progress); err != nil {
		return nil, err
	}
	for _, pack := range batch.Delta.GetPacks() {
		stage.PackIds = append(stage.PackIds, pack.Id)
	}
	if err := cmp.Or(
		checkLimit("the number of batches in a stage", int(stage.BatchCount)+1, maxStageBatches),
		checkLimit("the number of packs in a stage", len(stage.PackIds), maxStagePacks),
	); err != nil {
		return nil, err
	}
	stage.HasInlineChunks = stage.HasInlineChunks || len(batch.Delta.GetInlineChunks()) > 0
	if len(stage.MountId) > 0 {
		t.setRecord(makeBatchKey(stage, stage.BatchCount), &pb.Delta{Changes: batch.Delta.GetChanges()})
	} else if err := t.importBatch(workspace, stage, batch.Delta, entries); err != nil {
		return nil, err
	}
	if len(entries) > 0 {
		stage.LastPath = []byte(entries[len(entries)-1].Path)
	}
	stage.BatchCount++
	err = t.countEarlyBatches(stage)
	t.saveStage(stage)
	t.saveWorkspace(workspace)
	return &pb.Result{}, cmp.Or(err, t.checkCommitQuotas(workspace, stage.Progress))
}

func makeBatchKey(stage *pb.StageRecord, batchIndex uint32) []byte {
	return makeKey(tableBatch, stage.Id, encodeNumber(uint64(batchIndex)))
}

func (t *transaction) findOrOpenStage(r request, batch *pb.StageDelta) (stage *pb.StageRecord, workspace *pb.WorkspaceRecord, err error) {
	if len(batch.MountId) > 0 {
		if _, err := t.findOwnMount(r, batch.MountId, batch.WorkspaceId); err != nil {
			return nil, nil, err
		}
	}
	if stage = t.getOwnStage(r, batch.StageId); stage != nil {
		return stage, t.getWorkspace(stage.WorkspaceId), checkStageTarget(stage, batch.MountId, batch.WorkspaceId)
	}
	if batch.BatchIndex > 0 {
		return nil, nil, newStageExpired(batch.StageId)
	}
	if len(batch.MountId) > 0 {
		workspace = t.getWorkspace(batch.WorkspaceId)
	} else if workspace, err = t.newWorkspace(batch.WorkspaceId); err != nil {
		return nil, nil, err
	}
	if stage, err = t.openStage(r, batch.StageId, workspace); err != nil {
		return nil, nil, err
	}
	stage.MountId = batch.MountId
	t.addHolding(r.Session, stage.Id)
	if len(batch.ParentId) > 0 {
		err = t.setStageParent(workspace, stage, batch)
	} else if len(batch.MountId) == 0 {
		err = t.recordStageSource(workspace, batch.Source)
	}
	return stage, workspace, err
}

func checkStageTarget(stage *pb.StageRecord, mountID, workspaceID []byte) error {
	if !bytes.Equal(stage.MountId, mountID) || !bytes.Equal(stage.WorkspaceId, workspaceID) {
		return apierror.New(apierror.InvalidArgument, "stage %x belongs to another mount or workspace", stage.Id)
	}
	return nil
}

func (t *transaction) importBatch(workspace *pb.WorkspaceRecord, stage *pb.StageRecord, delta *pb.Delta, entries []manifest.Entry) error {
	e := t.openEditor(workspace, nil, stage.Progress)
	defer e.close()
	if err := e.applyBatch(delta, entries, stage); err != nil {
		return err
	}
	if e.saveBatch(); stage.Parent != nil {
		return nil // A later batch may delete entries.
	}
	return manifest.ValidateTotals(stage.Progress.Totals.EntryCount, stage.Progress.Totals.TotalBytes)
}

// findCompleteStage returns the stage that the request's payload names.
func (t *transaction) findCompleteStage(r request, mountID, workspaceID []byte) (*pb.StageRecord, error) {
	payload := getPayload(r.Command)
	stage := t.getOwnStage(r, payload.StageId)
	if stage == nil {
		return nil, newStageExpired(payload.StageId)
	}
	if len(stage.RequestId) > 0 && !bytes.Equal(stage.RequestId, r.RequestId) {
		return nil, apierror.New(apierror.InvalidArgument, "request %x is already publishing stage %x", stage.RequestId, stage.Id)
	}
	if stage.BatchCount != payload.BatchCount {
		return nil, apierror.New(apierror.InvalidArgument, "stage %x has %d batches, expected %d", stage.Id, stage.BatchCount, payload.BatchCount)
	}
	return stage, checkStageTarget(stage, mountID, workspaceID)
}

// commitStage does one step for the first stage of the publish queue, which may be another request's.
func (t *transaction) commitStage(r request, workspace *pb.WorkspaceRecord, mount *pb.MountRecord) (*pb.Result, error) {
	stage, err := t.findCompleteStage(r, mount.Id, workspace.Id)
	if err != nil {
		return nil, err
	}
	if len(stage.RequestId) == 0 {
		if err := t.checkNoEarlyBatch(stage); err != nil {
			return nil, err
		}
		stage.RequestId = r.RequestId
		workspace.PublishQueue = append(workspace.PublishQueue, &pb.StageReference{Id: stage.Id, Number: stage.Number})
		t.set(makeKey(tableBatch, stage.Id), bytes.Clone(r.encoded))
		t.saveWorkspace(workspace)
	}
	first := getPublishingStage(workspace)
	if first.Number == stage.Number {
		return t.prepareBatch(r, workspace, mount, stage)
	}
	t.saveStage(stage)
	t.flush()
	encoded := t.get(makeKey(tableBatch, first.Id))
	other := request{Command: decodeRecord[pb.Command](encoded), encoded: encoded}
	other.WallTimeNs = r.WallTimeNs
	if !t.execute(other).InProgress {
		// The stage is still open only if its request ID has got a result from another command.
		t.abortStage(t.getStage(first.Id))
	}
	return &pb.Result{InProgress: true}, nil
}

// prepareBatch turns the next stored batch into staged rows, and judges the commit after the last one.
func (t *transaction) prepareBatch(r request, workspace *pb.WorkspaceRecord, mount *pb.MountRecord, stage *pb.StageRecord) (*pb.Result, error) {
	batchKey := makeBatchKey(stage, stage.PreparedBatchCount)
	delta := decodeRecord[pb.Delta](t.get(batchKey))
	e := t.openEditor(workspace, mount, stage.Progress)
	defer e.close()
	if !t.countInheritedChildren(e.rows, delta.Changes, stage.Progress.RemovedDirectories) {
		t.saveStage(stage)
		return &pb.Result{InProgress: true}, nil
	}
	entries, err := parseChanges(delta.Changes, "")
	abortOnError(err)
	e.stageNumber = stage.Number
	if err := e.readConcurrency(r.GetCommit()); err != nil {
		return nil, err
	}
	if err := e.applyBatch(delta, entries, stage); err != nil {
		return nil, err
	}
	if isConflictListFull(e.progress) {
		return nil, e.buildConflictError()
	}
	t.delete(batchKey)
	t.saveMetadataBytes(workspace)
	t.set(makeKey(tableChangeList, workspace.Id, encodeNumber(stage.Number), encodeNumber(uint64(stage.PreparedBatchCount))), e.changedPaths)
	if stage.PreparedBatchCount++; stage.PreparedBatchCount < stage.BatchCount {
		e.saveBatch()
		t.saveStage(stage)
		return &pb.Result{InProgress: true}, nil
	}
	result, err := e.finishCommit(r)
	if result.GetOmissions().GetIsComplete() {
		t.abortStage(stage)
	} else if err == nil {
		t.closeStage(stage, workspace)
		t.saveWorkspace(workspace)
	}
	return result, err
}
