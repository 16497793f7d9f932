package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// forkWorkspace takes one log entry, unless the fork copies layers (see bases.go). It then does one bounded step.
func (t *transaction) forkWorkspace(r request, fork *pb.ForkWorkspace) (*pb.Result, error) {
	if err := cmp.Or(t.checkNameIsFree(fork.Name), validateDescription(fork.Author, "")); err != nil {
		return nil, err
	}
	stage, workspace, err := t.findOrOpenFork(r, fork)
	if err != nil {
		return nil, err
	}
	if !t.copyLayers(workspace, stage, stage.Fork) {
		t.saveStage(stage)
		t.saveWorkspace(workspace)
		return &pb.Result{InProgress: true}, nil
	}
	source := t.getWorkspace(stage.Fork.SourceId)
	t.closeStage(stage, workspace)
	workspace.Rules = source.Rules
	t.startForkTTL(r, workspace, fork.TtlNs)
	message := fmt.Sprintf(format.ForkMessage, source.Name, stage.Fork.Generation)
	info := &pb.GenerationInfo{Author: fork.Author, Message: message, Subject: t.selectSubject(fork.Subject)}
	t.recordForkSource(workspace, source, stage.Fork.Generation, info)
	return t.publishWorkspace(r, workspace, fork.Name, stage.Progress.Totals, info)
}

func (t *transaction) startForkTTL(r request, fork *pb.WorkspaceRecord, ttlNanos int64) {
	if ttl := clampDuration(ttlNanos); ttl > 0 {
		fork.ExpiryClock, fork.ExpiresNs = t.global.Clock+ttl, r.WallTimeNs+ttl
		t.startTimer(timerForkExpiry, fork.ExpiryClock, fork.Id, nil)
	}
}

// expireFork deletes a fork whose TTL has passed. While it is pinned, the release of its last pin starts the timer again.
func (t *transaction) expireFork(r request, workspaceID []byte) {
	if workspace := t.getWorkspace(workspaceID); t.isExpiredAndUnpinned(workspace) {
		t.markDeleted(r, workspace)
	}
}

func (t *transaction) isExpiredAndUnpinned(workspace *pb.WorkspaceRecord) bool {
	return workspace.GetExpiryClock() != 0 && workspace.ExpiryClock <= t.global.Clock && workspace.PinCount == 0
}

// copyLayers does one bounded step of copying the layers of the source that are not bases of workspace, and reports whether it is done.
// It copies their rows, and then the inline chunks and the references to packs of each. Packs come last: compaction moves
// chunks only into packs, so a chunk that left the inline table before it was copied is in one of them.
func (t *transaction) copyLayers(workspace *pb.WorkspaceRecord, stage *pb.StageRecord, progress *pb.ForkProgress) bool {
	if progress.Phase == pb.ForkPhase_FORK_PHASE_DONE {
		return true
	}
	source := t.getWorkspace(progress.SourceId)
	layerIDs := listLayerIDs(source)
	layerIDs = layerIDs[:len(layerIDs)-len(workspace.Bases)]
	budget := workBudget(manifest.MaxBatchChanges)
	for progress.Phase != pb.ForkPhase_FORK_PHASE_DONE {
		switch progress.Phase {
		case pb.ForkPhase_FORK_PHASE_ROWS:
			progress.Cursor = t.copyRows(source, workspace, stage.Progress, progress, &budget)
		case pb.ForkPhase_FORK_PHASE_INLINE_CHUNKS:
			progress.Cursor = t.copyInlineChunks(layerIDs[progress.LayerIndex], workspace, progress, &budget)
		default:
			progress.Cursor = t.copyPackReferences(t.getWorkspace(layerIDs[progress.LayerIndex]), workspace, progress, &budget)
		}
		if progress.Cursor != nil {
			return false
		}
		if progress.Phase++; progress.Phase == pb.ForkPhase_FORK_PHASE_DONE && int(progress.LayerIndex)+1 < len(layerIDs) {
			progress.Phase, progress.LayerIndex = pb.ForkPhase_FORK_PHASE_INLINE_CHUNKS, progress.LayerIndex+1
		}
	}
	t.noteGarbage(workspace, t.getRetentionStart()) // The copies include the source's history.
	return true
}

func (t *transaction) findOrOpenFork(r request, fork *pb.ForkWorkspace) (*pb.StageRecord, *pb.WorkspaceRecord, error) {
	if stage := t.getOwnStage(r, r.RequestId); stage != nil {
		return stage, t.getWorkspace(stage.WorkspaceId), checkStageTarget(stage, nil, fork.WorkspaceId)
	}
	source, err := t.findWorkspace(fork.Source)
	if err != nil {
		return nil, nil, err
	}
	generation, err := t.findGeneration(source, fork.Generation)
	if err != nil {
		return nil, nil, err
	}
	if t.getWorkspace(fork.WorkspaceId).GetStatus() == statusPurging {
		return nil, nil, apierror.New(apierror.Unavailable, "the fork %q was aborted after %v without progress", fork.Name, ForkTimeout)
	}
	workspace, err := t.newWorkspace(fork.WorkspaceId)
	if err != nil {
		return nil, nil, err
	}
	stage, err := t.openStage(r, r.RequestId, workspace)
	if err != nil {
		return nil, nil, err
	}
	stage.RequestId = r.RequestId
	stage.Fork = t.startFork(workspace, stage, source, generation)
	t.recordFork(workspace, stage.Fork)
	t.startTimer(timerFork, t.global.Clock, stage.Id, encodeNumber(stage.Number))
	return stage, workspace, nil
}

// The copy functions return the cursor at which the budget ran out, or nil at the end.

func (t *transaction) copyRows(source, workspace *pb.WorkspaceRecord, written *pb.DeltaProgress, progress *pb.ForkProgress, budget *workBudget) []byte {
	rows := t.openRows(source)
	defer rows.close()
	e := t.openEditor(workspace, nil, written)
	defer e.close()
	defer e.saveBatch()
	var ancestors manifest.AncestorCounter
	for path := range rows.scanUpperPaths(progress.Cursor, 1+len(source.Bases)-len(workspace.Bases)) {
		version, _ := rows.advance(path, progress.Generation)
		if !budget.spendBytes(len(path)+len(version.GetEntry().GetChunks())) || !ancestors.AddPath(path) {
			return []byte(path)
		}
		if inherited := e.rows.findInherited(path); !inherited.hasSameEntry(version) {
			e.writeRow(inherited.parseEntry(path), version.parseEntry(path), row{}, false)
		}
	}
	return nil
}

func (t *transaction) copyInlineChunks(sourceID []byte, workspace *pb.WorkspaceRecord, progress *pb.ForkProgress, budget *workBudget) []byte {
	for hash, value := range t.scan(makeKey(tableInlineChunk, sourceID), progress.Cursor) {
		if !budget.spendBytes(len(value)) {
			return bytes.Clone(hash)
		}
		t.storeInlineChunk(workspace, hash, value[8:])
	}
	return nil
}

func (t *transaction) copyPackReferences(source, workspace *pb.WorkspaceRecord, progress *pb.ForkProgress, budget *workBudget) []byte {
	if progress.CompactionEpoch != source.CompactionEpoch {
		// A compaction may have moved chunks into a pack that sorts before the cursor.
		progress.CompactionEpoch, progress.Cursor = source.CompactionEpoch, nil
	}
	for packID := range t.scan(makeKey(tablePackReference, source.Id), progress.Cursor) {
		if !budget.spend(1) {
			return bytes.Clone(packID)
		}
		t.referencePack(workspace, t.getPack(packID))
	}
	return nil
}
