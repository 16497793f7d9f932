package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// forkWorkspace does one bounded step of a fork, which pins its source and copies its rows, its inline
// chunks and its references to packs. Packs come last: compaction moves chunks only into packs, so
// a chunk that left the inline table before it was copied is in one of them.
func (t *transaction) forkWorkspace(r request, fork *pb.ForkWorkspace) (*pb.Result, error) {
	if err := cmp.Or(t.checkNameIsFree(fork.Name), validateDescription(fork.Author, "")); err != nil {
		return nil, err
	}
	stage, workspace, err := t.findOrOpenFork(r, fork)
	if err != nil {
		return nil, err
	}
	progress := stage.Fork
	source := t.getWorkspace(progress.SourceId)
	budget := workBudget(manifest.MaxBatchChanges)
	for progress.Phase != pb.ForkPhase_FORK_PHASE_DONE {
		switch progress.Phase {
		case pb.ForkPhase_FORK_PHASE_ROWS:
			progress.Cursor = t.copyRows(source, workspace, stage, &budget)
		case pb.ForkPhase_FORK_PHASE_INLINE_CHUNKS:
			progress.Cursor = t.copyInlineChunks(source, workspace, progress, &budget)
		default:
			progress.Cursor = t.copyPackReferences(source, workspace, progress, &budget)
		}
		if progress.Cursor != nil {
			t.saveStage(stage)
			t.saveWorkspace(workspace)
			return &pb.Result{InProgress: true}, nil
		}
		progress.Phase++
	}
	t.closeStage(stage, workspace)
	workspace.Rules = source.Rules
	t.noteGarbage(workspace, t.getRetentionStart()) // The copies include the source's history.
	message := fmt.Sprintf("fork of %s at generation %d", source.Name, progress.Generation)
	return t.publishWorkspace(r, workspace, fork.Name, stage.Progress.Totals, &pb.GenerationInfo{Author: fork.Author, Message: message})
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
		return nil, nil, apierror.New(apierror.Unavailable, "the fork %q was aborted after %v without progress", fork.Name, StageTimeout)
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
	stage.Fork = &pb.ForkProgress{SourceId: source.Id, Generation: generation.Info.Generation}
	t.addPin(source, stage.Fork.Generation, 1)
	t.saveWorkspace(source)
	return stage, workspace, nil
}

// The copy functions return the cursor at which the budget ran out, or nil at the end.

func (t *transaction) copyRows(source, workspace *pb.WorkspaceRecord, stage *pb.StageRecord, budget *workBudget) []byte {
	rows := t.openRows(source)
	defer rows.close()
	e := t.openEditor(workspace, nil, stage.Progress)
	defer e.close()
	defer e.saveBatch()
	for path := range rows.scanPaths(stage.Fork.Cursor) {
		version, _ := rows.advance(path, stage.Fork.Generation)
		if !budget.spendBytes(len(path) + len(version.GetEntry().GetChunks())) {
			return []byte(path)
		}
		if entry := version.parseEntry(path); entry.Exists() {
			e.writeRow(manifest.Entry{}, entry, row{})
		}
	}
	return nil
}

func (t *transaction) copyInlineChunks(source, workspace *pb.WorkspaceRecord, progress *pb.ForkProgress, budget *workBudget) []byte {
	for hash, value := range t.scan(makeKey(tableInlineChunk, source.Id), progress.Cursor) {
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
