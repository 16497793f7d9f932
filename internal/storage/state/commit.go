package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// acceptUnchanged returns the result that the request key of a commit without changes stands for.
func (t *transaction) acceptUnchanged(commit *pb.Commit) (*pb.Result, error) {
	if err := validateID("workspace_id", commit.WorkspaceId); err != nil {
		return nil, err
	}
	result := &pb.Result{
		Generation: &pb.GenerationInfo{Generation: commit.UnchangedGeneration, BaseGeneration: commit.UnchangedGeneration},
		Omissions:  &pb.Omissions{IsComplete: true},
	}
	if workspace := t.getWorkspace(commit.WorkspaceId); workspace.GetStatus() == statusLive {
		result.Workspace = describeWorkspace(workspace)
	}
	return result, t.moveForkMark(commit, nil)
}

func (t *transaction) commit(r request, commit *pb.Commit) (*pb.Result, error) {
	if commit.UnchangedGeneration != 0 {
		return t.acceptUnchanged(commit)
	}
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
	if err := cmp.Or(checkDisplacement(workspace, mount), t.checkNewestGeneration(workspace, commit)); err != nil {
		return nil, err
	}
	if err := t.checkCopyEpoch(workspace, commit); err != nil {
		return nil, cmp.Or(t.checkForgottenCommits(workspace, mount, commit), err)
	}
	if _, err := t.checkForkMerge(commit); err != nil {
		return nil, err
	}
	if len(commit.Payload.GetStageId()) > 0 {
		return t.commitStage(r, workspace, mount)
	}
	if t.abortIdleStage(workspace, commit.Payload.GetDelta()) {
		return &pb.Result{InProgress: true}, nil
	}
	e := t.openEditor(workspace, mount, newProgress())
	defer e.close()
	e.rows.inheritedRows = t.prefetcher.getInheritedRows(workspace)
	if !t.countInheritedChildren(e.rows, commit.Payload.GetDelta().GetChanges(), nil) {
		return &pb.Result{InProgress: true}, nil
	}
	if err := e.readConcurrency(commit); err != nil {
		return nil, err
	}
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
	return e.t.storeChunks(e.workspace, delta, e.progress)
}

// finishCommit judges the commit after its last batch, and publishes it.
func (e *editor) finishCommit(r request) (*pb.Result, error) {
	commit := r.GetCommit()
	if err := cmp.Or(e.checkRemovedDirectories(""), e.checkPreconditions(commit.Preconditions)); err != nil {
		return nil, err
	}
	if e.t.isActive(format.StateVersion5) && commit.ExpectedHead != 0 && commit.ExpectedHead != e.workspace.Head {
		e.addConflict("", e.workspace.Head)
	}
	if e.hasConflicts() {
		return nil, e.buildConflictError()
	}
	if result := e.finishOmitted(); result != nil {
		return result, nil
	}
	if err := e.t.advanceMount(e.workspace, e.mount, commit, e.getNextGeneration()); err != nil {
		return nil, err
	}
	if err := cmp.Or(e.recordChangeSets(commit), e.t.moveForkMark(commit, e.mount)); err != nil {
		return nil, err
	}
	recordTrackedGlobs(e.workspace, commit)
	e.recordReplacedDirectories(commit.Preconditions)
	if !e.progress.HasOptionalChanges {
		// A restore that changes no path still refuses a precondition on the root.
		recordChange(e.getSummary("").SummaryRecord, e.getNextGeneration(), e.mount)
	}
	e.saveBatch()
	record := &pb.GenerationRecord{
		Info:    &pb.GenerationInfo{BaseGeneration: e.getMountBase(), Author: commit.Author, Message: commit.Message},
		MountId: e.mount.Id, PublicMountId: e.mount.PublicMountId, StageNumber: e.stageNumber,
	}
	record.Info.Labels, record.Info.Subject = e.mount.Labels, e.t.selectSubject(commit.Subject)
	if len(e.mount.OriginIds) > 0 {
		record.OriginId = e.mount.OriginIds[0]
	}
	if e.stageNumber == 0 {
		record.Paths = e.changedPaths
	} else {
		publication := &pb.PublicationRecord{Generation: e.getNextGeneration(), Writer: e.mount.Writer, Inherited: e.mount.Inherited}
		e.t.setRecord(makeKey(tablePublication, e.workspace.Id, encodeNumber(e.stageNumber)), publication)
	}
	e.addOutputMark()
	result, err := e.t.publishGeneration(r, e.workspace, e.progress.Totals, record)
	if err == nil {
		e.progress.MetadataBytes += record.MetadataBytes
		result.Omissions, err = e.progress.Omissions, cmp.Or(e.t.checkCommitQuotas(e.workspace, e.progress), e.t.checkMetadataQuotas(e.workspace, e.progress))
	}
	return result, err
}

// advanceMount records that mount commits generation. Preconditions ignore a mount's own commits,
// which is right only while its executor knows them all, so this refuses a sender that has forgotten one.
func (t *transaction) advanceMount(workspace *pb.WorkspaceRecord, mount *pb.MountRecord, commit *pb.Commit, generation uint64) error {
	if err := t.checkForgottenCommits(workspace, mount, commit); err != nil {
		return err
	}
	mount.LastGeneration = generation
	t.setRecord(makeKey(tableMount, mount.Id), mount)
	return nil
}

// maxSearchedGenerations bounds the search for a mount's commits from before version 2 (I4).
const maxSearchedGenerations = 4096

// checkForgottenCommits refuses a commit whose mount has committed after the last generation that the sender knows.
// The record of a mount from before version 2 lacks its commits until the first at that version, so the generations, which it pins, are searched.
func (t *transaction) checkForgottenCommits(workspace *pb.WorkspaceRecord, mount *pb.MountRecord, commit *pb.Commit) error {
	if commit.LastGeneration == nil {
		return nil
	}
	known, committed := max(commit.GetLastGeneration(), mount.Generation), mount.LastGeneration
	if predatesVersion2 := mount.Writer < t.global.DigestKeyIndex; predatesVersion2 && committed == 0 {
		searchedCount := 0
		for suffix, value := range t.scan(makeKey(tableGeneration, workspace.Id), encodeNumber(known+1)) {
			if searchedCount++; searchedCount > maxSearchedGenerations {
				if len(commit.Preconditions) == 0 {
					break
				}
				return apierror.New(apierror.BaseExpired, "this mount predates format version 2, and its preconditions cannot be checked across more than %d generations",
					maxSearchedGenerations)
			}
			if bytes.Equal(decodeRecord[pb.GenerationRecord](value).MountId, mount.Id) {
				committed = decodeNumber(suffix)
				break
			}
		}
	}
	if committed > known {
		return apierror.New(apierror.BaseExpired,
			"this mount committed generation %d, which its executor has forgotten, as after a restart from an older data directory", committed)
	}
	return nil
}

// publishGeneration completes record, makes it the head, and saves the workspace.
func (t *transaction) publishGeneration(r request, workspace *pb.WorkspaceRecord, added *pb.Totals, record *pb.GenerationRecord) (*pb.Result, error) {
	totals := addTotals(workspace.Totals, added)
	if err := cmp.Or(manifest.ValidateTotals(totals.EntryCount, totals.TotalBytes), checkMaxBytes(workspace, totals)); err != nil {
		return nil, err
	}
	workspace.Head, workspace.Totals = workspace.Head+1, totals
	info := record.Info
	info.Generation, info.TimeNs, info.RequestKey = workspace.Head, r.WallTimeNs, r.RequestKey
	info.Digest, info.EntryCount, info.TotalBytes = totals.Digest, totals.EntryCount, totals.TotalBytes
	info.KeyedDigest, record.KeyedSum = t.computeKeyedDigest(workspace), getCompleteKeyedSum(workspace)
	if t.isActive(format.StateVersion4) {
		// A history gives each number of a workspace to one commit, and every history has its own cluster epoch.
		hash := chunk.ComputeHash(slices.Concat(workspace.Id, encodeNumber(workspace.Head), encodeNumber(uint64(r.WallTimeNs)), t.global.ClusterEpoch))
		info.GenerationId = hash[:id.Size]
	}
	record.Clock, record.ChangeCount = t.global.Clock, totals.ChangeCount
	if t.isActive(format.StateVersion4) {
		record.MetadataBytes = int64(proto.Size(record))
		workspace.MetadataBytes += record.MetadataBytes
	}
	t.saveGeneration(workspace, record)
	// A new fork that has copied nothing has nothing to collect.
	if ownsNothing := workspace.Head == 1 && totals.ChangeCount == 0 && workspace.StoredBytes == 0; !ownsNothing || !t.isActive(format.StateVersion4) {
		t.noteGarbage(workspace, t.global.Clock)
	}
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
	if cmp.Or(generation, workspace.Head) < workspace.PurgedBefore {
		return nil, apierror.New(apierror.NotFound, "generation %d of workspace %q was purged", generation, workspace.Name)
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
			s.counts.addSliceSteps(1)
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
