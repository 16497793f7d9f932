package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A purge erases what only some generations of a workspace had. Since version 2. See journal/purge.md.
//
//  1. PurgeWorkspace raises purged_before, below which findGeneration refuses, and starts a PurgeRecord.
//  2. The leader runs a pass that keeps no unmarked chunk, and proposes FinishPurge. Until then the purge is pending.
//  3. Each storage node and executor reads the finished purges in order, erases its own files, and reports how far it is.
//  4. A repeat starts the purge again if a descendant that had the content has been removed since (view_purge.go).
//
// Its invariants:
//
//   - Only a base pin keeps a purged generation. The release of the last one starts the purge again.
//   - Every start raises the compaction epoch, so no pass can write a pack from marks that are older than the start.
//   - tablePurgeOrder has one key for each record, with its finish_index. The pending ones therefore come first.

// allGenerations is the purged_before of a workspace that was purged as a whole.
const allGenerations = math.MaxUint64

// minPurgeRecordDuration is how long a purge is recorded at least. A node that is away for longer erases more.
const minPurgeRecordDuration = 7 * 24 * time.Hour

func (s *store) getPurge(workspaceID []byte) *pb.PurgeRecord {
	return getRecord[pb.PurgeRecord](s, makeKey(tablePurge, workspaceID))
}

// getPendingPurgeIndex returns the start_index of the workspace's purge if that is pending, and otherwise 0.
func (s *store) getPendingPurgeIndex(workspaceID []byte) uint64 {
	if record := s.getPurge(workspaceID); record.GetFinishIndex() == 0 {
		return record.GetStartIndex()
	}
	return 0
}

func makePurgeOrderKey(record *pb.PurgeRecord) []byte {
	return makeKey(tablePurgeOrder, encodeNumber(record.FinishIndex), record.WorkspaceId)
}

func (t *transaction) savePurge(record *pb.PurgeRecord, finishIndex uint64) {
	t.delete(makePurgeOrderKey(record))
	record.FinishIndex = finishIndex
	t.set(makePurgeOrderKey(record), nil)
	t.setRecord(makeKey(tablePurge, record.WorkspaceId), record)
}

func (t *transaction) purgeGenerations(r request, purge *pb.PurgeWorkspace) (*pb.Result, error) {
	workspace, err := t.findWorkspaceByID(purge.WorkspaceId)
	var isExpired, isStored bool
	isRemote := purge.RemoteSubject != nil && t.isActive(format.StateVersion4)
	if isRemote {
		workspace, err = t.openRemoteSubject(purge)
	} else if err != nil && purge.BeforeGeneration == allGenerations {
		if workspace, isStored = t.findExpiredWorkspace(purge.WorkspaceId, purge.Name); workspace != nil {
			isExpired, err = true, nil
		}
	}
	limitErr := checkLimit("the number of forks that copied the workspace", len(purge.Copies), MaxListLength)
	if err := cmp.Or(err, limitErr); err != nil {
		return nil, err
	}
	if purge.Name != workspace.Name {
		return nil, apierror.New(apierror.NotFound, "workspace %.200q was recovered as %q meanwhile, and is not purged", purge.Name, workspace.Name)
	}
	if err := cmp.Or(validatePurge(workspace, purge.BeforeGeneration), t.checkUnheld(workspace, purge.BeforeGeneration)); err != nil {
		return nil, err
	}
	if workspace.CopiedIndex > purge.PlannedIndex {
		return nil, apierror.New(apierror.Busy, "workspace %q was forked while its purge was planned", workspace.Name)
	}
	for _, copied := range purge.Copies {
		if t.getWorkspace(copied.WorkspaceId).GetStatus() == statusBuilding {
			return nil, apierror.New(apierror.Busy, "workspace %q is being forked", workspace.Name)
		}
		if other, err := t.findStoredWorkspace(copied.WorkspaceId); err == nil && !bytes.Equal(other.Id, workspace.Id) {
			if copied.IsOfPurgedGeneration {
				t.addPurgedSource(other, workspace.Id)
			}
			t.startCopyErasure(other, copied)
			t.saveWorkspace(other)
		}
	}
	isRootUnknown := workspace.Head == 0 && t.getPurge(workspace.Id) == nil && t.getAncestry(workspace.Id).GetCreatedIndex() == 0
	if isRemote {
		isRootUnknown = purge.RemoteSubject.Record == nil
		t.startErasure(workspace, purge.Copies)
	} else if isExpired {
		t.purgeExpiredWorkspace(workspace, isStored, purge.Copies)
	} else {
		t.dropGenerations(r, workspace, purge)
	}
	if t.isActive(format.StateVersion4) {
		record := t.getPurge(workspace.Id)
		record.RequestedIndex, record.HoldersDigest = t.global.Index, purge.HoldersDigest
		record.FirstIndex = cmp.Or(record.FirstIndex, t.global.Index)
		record.CoversAll = record.CoversAll || isRootUnknown || purge.CoversAll && t.isActive(format.StateVersion5)
		t.savePurge(record, 0)
	}
	return &pb.Result{}, nil
}

func (t *transaction) dropGenerations(r request, workspace *pb.WorkspaceRecord, purge *pb.PurgeWorkspace) {
	t.purgeHiddenBases(workspace)
	workspace.PurgedBefore = max(workspace.PurgedBefore, purge.BeforeGeneration)
	t.startErasure(workspace, purge.Copies)
	if purge.BeforeGeneration != allGenerations {
		t.saveWorkspace(workspace)
		return
	}
	if workspace.Status == statusLive {
		t.markDeleted(r, workspace)
	}
	t.addPurgedTombstone(workspace)
	t.discardWorkspace(workspace)
}

// registerCopy follows the start of a fork, which copies all that its copied layers store. If that includes
// purged content, the fork is erased too once it is published. It reads and saves the records of those layers.
func (t *transaction) registerCopy(fork *pb.WorkspaceRecord) {
	t.addCopyReferences(fork)
	for _, reference := range fork.CopiedLayers {
		layer := t.getWorkspace(reference.WorkspaceId)
		layer.CopiedIndex = t.global.Index
		t.saveWorkspace(layer)
		if reference.Generation < layer.PurgedBefore {
			t.addPurgedSource(fork, layer.Id)
		}
		for _, sourceID := range layer.PurgedSourceIds {
			if t.getPurge(sourceID) != nil { // Otherwise a repeat plans that purge again, and finds fork.
				t.addPurgedSource(fork, sourceID)
			}
		}
		if t.getPendingPurgeIndex(layer.Id) != 0 {
			t.addPurgedCopy(layer.Id, fork)
		}
		for range t.scanBackward(makeKey(tableBasePin, layer.Id), encodeNumber(layer.PurgedBefore)) {
			fork.CopiesPurgedContent = true
			break
		}
	}
}

// addPurgedSource makes the expiry of fork start an erasure, which the purge of sourceID waits for. The caller saves fork.
func (t *transaction) addPurgedSource(fork *pb.WorkspaceRecord, sourceID []byte) {
	if t.isActive(format.StateVersion3) && !containsID(fork.PurgedSourceIds, sourceID) {
		fork.PurgedSourceIds = append(fork.PurgedSourceIds, sourceID)
	}
}

func containsID(workspaceIDs [][]byte, workspaceID []byte) bool {
	return slices.ContainsFunc(workspaceIDs, func(otherID []byte) bool { return bytes.Equal(otherID, workspaceID) })
}

// registerSharedPacks is registerCopy for a new workspace that references stored packs, as a commit to a fork does.
func (t *transaction) registerSharedPacks(fork *pb.WorkspaceRecord, packs []*pb.Pack) {
	if fork.Status != statusBuilding || fork.CopiesPurgedContent || !t.isActive(format.StateVersion2) {
		return
	}
	shared := slices.DeleteFunc(slices.Clone(packs), func(pack *pb.Pack) bool { return t.getPack(pack.GetId()) == nil })
	if len(shared) == 0 {
		return
	}
	for workspaceID := range t.scan(makeKey(tablePurgeOrder, encodeNumber(0)), nil) {
		if slices.ContainsFunc(shared, func(pack *pb.Pack) bool { return t.get(makeKey(tablePackReference, workspaceID, pack.Id)) != nil }) {
			t.addPurgedCopy(workspaceID, fork)
		}
	}
}

// addPurgedCopy adds fork to the pending purge of a workspace.
func (t *transaction) addPurgedCopy(workspaceID []byte, fork *pb.WorkspaceRecord) {
	record := t.getPurge(workspaceID)
	fork.CopiesPurgedContent, record.Copies = true, append(record.Copies, &pb.WorkspaceCopy{WorkspaceId: fork.Id})
	t.savePurge(record, 0)
}

// purgeHiddenBases has the bases whose content only forks can read erased when those release them.
func (t *transaction) purgeHiddenBases(workspace *pb.WorkspaceRecord) {
	for _, reference := range workspace.Bases {
		if base := t.getWorkspace(reference.WorkspaceId); base.Status == statusHidden {
			base.PurgedBefore = allGenerations
			t.saveWorkspace(base)
		}
	}
}

func validatePurge(workspace *pb.WorkspaceRecord, before uint64) error {
	if workspace.Status == statusCheckpoint {
		return apierror.New(apierror.InvalidArgument, "ID %x is that of a checkpoint", workspace.Id)
	}
	if before == 0 || before > workspace.Head && before != allGenerations {
		return apierror.New(apierror.InvalidArgument, "cannot purge before generation %d: workspace %q has generations 1 to %d",
			before, workspace.Name, workspace.Head)
	}
	return nil
}

// checkUnheld fails if a mount, checkpoint or tag holds a generation below before.
// A mount's commits since its last rebase are above the generation that it pins.
func (s *store) checkUnheld(workspace *pb.WorkspaceRecord, before uint64) error {
	for generation := range s.scanBackward(makeKey(tablePin, workspace.Id), encodeNumber(before)) {
		return apierror.New(apierror.Busy, "generation %d of workspace %q is mounted or is being forked", decodeNumber(generation), workspace.Name)
	}
	if checkpointID := s.findCheckpointBefore(workspace.Id, before); checkpointID != nil {
		return apierror.New(apierror.Busy, "checkpoint %x holds a generation of workspace %q: delete it first", checkpointID, workspace.Name)
	}
	for name, generation := range s.scan(makeKey(tableTag, workspace.Id), nil) {
		if decodeNumber(generation) < before {
			return apierror.New(apierror.Busy, "tag %q holds generation %d of workspace %q: delete it first", name, decodeNumber(generation), workspace.Name)
		}
	}
	return nil
}

// startErasure makes the workspace's purge pending. The caller saves the workspace.
func (t *transaction) startErasure(workspace *pb.WorkspaceRecord, copies []*pb.WorkspaceCopy) {
	record := cmp.Or(t.getPurge(workspace.Id), &pb.PurgeRecord{WorkspaceId: workspace.Id, RootId: workspace.RootId})
	record.Name, record.BeforeGeneration, record.StartIndex, record.BaseIds = workspace.Name, workspace.PurgedBefore, t.global.Index, nil
	if len(workspace.PurgedSourceIds) > 0 { // A tombstone has none.
		record.PurgedSourceIds = workspace.PurgedSourceIds
	}
	if len(copies) > 0 {
		record.Copies = copies
	}
	for _, reference := range workspace.Bases {
		if reference.Generation < t.getWorkspace(reference.WorkspaceId).GetPurgedBefore() {
			record.BaseIds = append(record.BaseIds, reference.WorkspaceId)
		}
	}
	workspace.CompactionEpoch++
	record.MinReferenceIndex = 0
	t.savePurge(record, 0)
}

// startCopyErasure is startErasure for a workspace that has the content of another's purge only in some packs.
func (t *transaction) startCopyErasure(workspace *pb.WorkspaceRecord, copied *pb.WorkspaceCopy) {
	minIndex := copied.MinReferenceIndex
	if t.getPendingPurgeIndex(workspace.Id) != 0 {
		minIndex = min(minIndex, t.getPurge(workspace.Id).MinReferenceIndex)
	}
	if t.startErasure(workspace, nil); minIndex > 0 && t.isActive(format.StateVersion5) {
		record := t.getPurge(workspace.Id)
		record.MinReferenceIndex = minIndex
		t.savePurge(record, 0)
	}
}

func (t *transaction) finishPurge(finish *pb.FinishPurge) (*pb.Result, error) {
	record := t.getPurge(finish.WorkspaceId)
	if record == nil || record.FinishIndex != 0 || record.StartIndex != finish.StartIndex || t.getWorkspace(finish.WorkspaceId).GetStatus() == statusPurging {
		return &pb.Result{}, nil
	}
	record.FinishClock, t.global.PurgeIndex = t.global.Clock, t.global.Index
	if t.isActive(format.StateVersion3) {
		record.FenceIndex = t.global.FenceIndex
	}
	t.savePurge(record, t.global.Index)
	t.startTimer(timerPurgeRecord, t.global.Clock, record.WorkspaceId, encodeNumber(record.FinishIndex))
	return &pb.Result{}, nil
}

// prunePurge removes a record that has not started again since finishIndex, unless forks still keep its workspace.
func (t *transaction) prunePurge(workspaceID []byte, finishIndex uint64) {
	record := t.getPurge(workspaceID)
	if record.GetFinishIndex() != finishIndex || record.Name == lostHistoryName {
		return
	}
	workspace := t.getWorkspace(workspaceID)
	if workspace.GetStatus() == statusHidden {
		t.startTimer(timerPurgeRecord, t.global.Clock, workspaceID, encodeNumber(finishIndex))
		return
	} else if workspace == nil {
		t.removeDeletedName(&pb.WorkspaceRecord{Id: workspaceID, Name: record.Name})
		t.removeTombstone(workspaceID)
	}
	t.delete(makePurgeOrderKey(record))
	t.delete(makeKey(tablePurge, workspaceID))
	t.global.PrunedPurgeIndex = max(t.global.PrunedPurgeIndex, finishIndex)
}

// dropUploads skips a layout that has entered the catalog meanwhile.
func (t *transaction) dropUploads(drop *pb.DropUploads) (*pb.Result, error) {
	if err := checkLimit("the number of layouts", len(drop.Layouts), MaxListLength); err != nil {
		return nil, err
	}
	for _, layout := range drop.Layouts {
		if err := cmp.Or(validateID("pack_id", layout.PackId), validateID("layout_id", layout.LayoutId)); err != nil {
			return nil, err
		}
		if !bytes.Equal(t.getPack(layout.PackId).GetPack().GetLayoutId(), layout.LayoutId) {
			t.dropLayout(layout.LayoutId)
		}
	}
	return &pb.Result{}, nil
}

// encodeResult leaves out the generation's message, so that purging the generation erases its only copy.
func (t *transaction) encodeResult(result *pb.Result) []byte {
	if info := result.Generation; info != nil && t.isActive(format.StateVersion2) {
		defer func(message string) { info.Message = message }(info.Message)
		info.Message = ""
	}
	return encodeRecord(result)
}

// decodeResult is the inverse of encodeResult while the generation is retained.
func (s *store) decodeResult(encoded []byte) *pb.Result {
	result := decodeRecord[pb.Result](encoded)
	if info, workspace := result.Generation, result.Workspace; info != nil && info.Message == "" && workspace != nil {
		if info.Generation >= s.getWorkspace(workspace.Id).GetPurgedBefore() {
			info.Message = s.getGeneration(&pb.WorkspaceRecord{Id: workspace.Id}, info.Generation).GetInfo().GetMessage()
		}
	}
	return result
}
