package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// forkMessageFormat is the message of a fork's generation 1. For a fork of version 1, nothing else names its source.
const forkMessageFormat = "fork of %s at generation %d"

// PlanPurge does the scans that the log entry of a purge must not do (I4).
func (v *View) PlanPurge(request *pb.PurgeRequest) (_ *pb.PurgePlan, err error) {
	defer catchFailure(&err)
	before := request.GetBeforeGeneration()
	workspace, err := v.findWorkspace(request.GetWorkspace())
	if request.GetDelete() {
		before = allGenerations
	}
	var deletedID []byte
	if err != nil && request.GetDelete() {
		deletedID = v.findLastDeletedID(request.GetWorkspace())
	}
	if deletedID != nil {
		if expired, _ := v.findExpiredWorkspace(deletedID); expired != nil {
			operation, err := v.planPurgeStart(expired, before)
			return &pb.PurgePlan{WorkspaceId: deletedID, Operation: operation}, err
		}
		if workspace = v.getWorkspace(deletedID); workspace.GetStatus() != statusDeleted {
			return &pb.PurgePlan{WorkspaceId: deletedID}, nil
		}
	} else if err != nil {
		return nil, err
	}
	if before == allGenerations && !request.GetDelete() {
		return nil, apierror.New(apierror.InvalidArgument, "workspace %q has no generation %d", workspace.Name, before)
	}
	if err := validatePurge(workspace, before); err != nil {
		return nil, err
	}
	plan := &pb.PurgePlan{WorkspaceId: workspace.Id}
	if record := v.getPurge(workspace.Id); before <= workspace.PurgedBefore && record != nil {
		plan.Operation = v.planVersion2Restart(workspace, record)
		return plan, nil
	}
	for generation := range v.scan(makeKey(tableGeneration, workspace.Id), encodeNumber(workspace.PurgedBefore)) {
		if decodeNumber(generation) >= before {
			break
		}
		plan.GenerationCount++
	}
	plan.Operation, err = v.planPurgeStart(workspace, before)
	return plan, err
}

// planPurgeStart fails as busy if a checkpoint pins a copy that expired before the purge, because the release of that pin may start no erasure.
func (v *View) planPurgeStart(workspace *pb.WorkspaceRecord, before uint64) (*pb.PurgeWorkspace, error) {
	isOfPurged := v.listCopies(workspace, before)
	for _, copyID := range slices.Sorted(maps.Keys(isOfPurged)) {
		copied := v.getWorkspace([]byte(copyID))
		if !isOfPurged[copyID] || copied.Status != statusHidden || copied.PurgedBefore == allGenerations {
			continue
		}
		if checkpointID := v.findCheckpointBefore(copied.Id, allGenerations); checkpointID != nil {
			return nil, apierror.New(apierror.Busy, "checkpoint %x holds expired fork %q of workspace %q: delete it first", checkpointID, copied.Name, workspace.Name)
		}
	}
	v.addUploadSource(id.Workspace(workspace.Id), isOfPurged)
	return v.newPurgeOperation(workspace, before, isOfPurged), nil
}

// addUploadSource adds the workspace whose mount was committed as forkID. Its aborted stages and pending uploads may have that fork's content.
func (v *View) addUploadSource(forkID id.Workspace, isOfPurged map[string]bool) {
	for sourceID := range v.scan(makeKey(tableWorkspace), nil) {
		if id.HasUploadSource(forkID, sourceID) && !isOfPurged[string(sourceID)] && len(isOfPurged) < MaxListLength {
			isOfPurged[string(sourceID)] = false
		}
	}
}

// newPurgeOperation takes the copies in the form of listCopies, and may add to them.
func (v *View) newPurgeOperation(workspace *pb.WorkspaceRecord, before uint64, isOfPurged map[string]bool) *pb.PurgeWorkspace {
	v.addForksOfHiddenCopies(&pb.PurgeRecord{WorkspaceId: workspace.Id, BeforeGeneration: before}, isOfPurged)
	operation := &pb.PurgeWorkspace{WorkspaceId: workspace.Id, Name: workspace.Name, BeforeGeneration: before, PlannedIndex: v.getGlobal().Index}
	for _, workspaceID := range slices.Sorted(maps.Keys(isOfPurged)) {
		operation.Copies = append(operation.Copies, &pb.WorkspaceCopy{WorkspaceId: []byte(workspaceID), IsOfPurgedGeneration: isOfPurged[workspaceID]})
	}
	return operation
}

// addForksOfHiddenCopies adds one fork of each copy of a purged generation that expired before the purge, and is a hidden base.
// The expiry of that fork calls purgeHiddenBases, so the release of the copy's last base pin starts its erasure.
func (v *View) addForksOfHiddenCopies(planned *pb.PurgeRecord, isOfPurged map[string]bool) {
	needsFork := map[string]bool{}
	for copyID, isPurged := range isOfPurged {
		copied := v.getWorkspace([]byte(copyID))
		if isPurged && copied.GetStatus() == statusHidden && copied.PurgedBefore != allGenerations && !v.isPurgedVersion1Source(copied.Id, planned) {
			needsFork[copyID] = true
		}
	}
	for _, value := range v.scan(makeKey(tableWorkspace), nil) {
		if len(needsFork) == 0 || len(isOfPurged) >= MaxListLength { // A longer list would refuse the purge.
			return
		}
		fork := decodeRecord[pb.WorkspaceRecord](value)
		if fork.Status == statusHidden || fork.Status == statusPurging || bytes.Equal(fork.Id, planned.WorkspaceId) {
			continue
		}
		for _, base := range fork.Bases {
			if needsFork[string(base.WorkspaceId)] {
				delete(needsFork, string(base.WorkspaceId))
				isOfPurged[string(fork.Id)] = true
			}
		}
	}
}

// findLastDeletedID returns nil if no deleted workspace has this name, or if the last one can no longer be purged.
// If a later one was recovered, tableDeletedName has no entry for it, or that of an earlier tombstone.
func (v *View) findLastDeletedID(name string) []byte {
	var last *pb.WorkspaceRecord
	if deletedID := v.get(makeKey(tableDeletedName, []byte(name))); deletedID != nil {
		if last = v.getTombstone(deletedID); last == nil || last.PurgedBefore == allGenerations {
			return deletedID
		}
	}
	for _, table := range []table{tableWorkspace, tableTombstone} {
		for _, value := range v.scan(makeKey(table), nil) {
			workspace := decodeRecord[pb.WorkspaceRecord](value)
			isDeleted := table == tableTombstone || workspace.Status == statusDeleted
			if workspace.Name == name && isDeleted && (last == nil || isDeletedAfter(workspace, last)) {
				last = workspace
			}
		}
	}
	if last.GetHead() == 0 && last.GetPurgedBefore() != allGenerations {
		return nil
	}
	return last.GetId()
}

// listCopies returns the forks that copied from source or from such a fork, and the workspaces that share a pack with it.
// It maps each ID to WorkspaceCopy.is_of_purged_generation.
func (v *View) listCopies(source *pb.WorkspaceRecord, before uint64) map[string]bool {
	forks, workspaces := v.readCopyGraph(source.Id)
	hasSource, isLaterSharer := v.addVersion1Forks(forks, workspaces, source), v.listPackSharers(source.Id)
	// An earlier purge has erased the rows by which it found some of its holders. Its record may have been pruned.
	addHolder := func(holderID []byte) { forks.addFork(holderID, []*pb.BaseReference{{WorkspaceId: source.Id}}) }
	for _, copied := range v.getPurge(source.Id).GetCopies() {
		if copied.IsOfPurgedGeneration {
			addHolder(copied.WorkspaceId)
		}
	}
	var unknownOrigins []*pb.WorkspaceRecord
	for _, other := range workspaces {
		if containsID(other.PurgedSourceIds, source.Id) {
			addHolder(other.Id)
		} else if !hasSource[string(other.Id)] && v.mayBeUnlinkedFork(other, source, isLaterSharer[string(other.Id)]) {
			unknownOrigins = append(unknownOrigins, other)
		}
	}
	isOfPurged := map[string]bool{}
	var visitForks func(workspaceID string, before uint64)
	visitForks = func(workspaceID string, before uint64) {
		for _, fork := range forks[workspaceID] {
			forkID, isPurged := string(fork.WorkspaceId), fork.Generation < before
			if forkID == string(source.Id) {
				continue
			}
			if wasPurged, isVisited := isOfPurged[forkID]; !isVisited || isPurged && !wasPurged {
				if isOfPurged[forkID] = isPurged; isPurged {
					visitForks(forkID, allGenerations)
				} else {
					visitForks(forkID, 0)
				}
			}
		}
	}
	for workspaceID, isLater := range isLaterSharer {
		isOfPurged[workspaceID] = false
		// Nothing names the source of a fork of version 1 whose generation 1 was collected, so it may have any generation.
		sharer := v.getWorkspace([]byte(workspaceID))
		if isLater && before > 1 && len(sharer.GetRootId()) == 0 && sharer.GetHead() > 1 && v.getGeneration(sharer, 1) == nil {
			addHolder(sharer.Id)
		}
	}
	visitForks(string(source.Id), before)
	for _, forkID := range v.listUnlinkedForks(source, before, unknownOrigins, isLaterSharer) {
		if len(isOfPurged) < MaxListLength { // A longer list would refuse the purge, and this one is not empty.
			isOfPurged[string(forkID)] = true
			visitForks(string(forkID), allGenerations)
		}
	}
	maps.DeleteFunc(isOfPurged, func(workspaceID string, _ bool) bool {
		return workspaceID == string(source.Id) || v.getWorkspace([]byte(workspaceID)) == nil
	})
	return isOfPurged
}

// listPackSharers maps the ID of each workspace that shares a pack with this one to whether it referenced one of them later.
func (v *View) listPackSharers(workspaceID []byte) map[string]bool {
	writtenIndexes, isLater := map[id.Pack]uint64{}, map[string]bool{}
	for packID, writtenIndex := range v.scan(makeKey(tablePackReference, workspaceID), nil) {
		if v.getPack(packID).ReferenceCount > 1 {
			writtenIndexes[id.Pack(packID)] = decodeNumber(writtenIndex)
		}
	}
	if len(writtenIndexes) == 0 {
		return nil
	}
	for suffix, writtenIndex := range v.scan(makeKey(tablePackReference), nil) {
		if ownIndex, isShared := writtenIndexes[id.Pack(suffix[id.Size:])]; isShared {
			sharerID := string(suffix[:id.Size])
			isLater[sharerID] = isLater[sharerID] || decodeNumber(writtenIndex) > ownIndex
		}
	}
	return isLater
}

// ContentHolders is what the state says about who may still hold purged content.
type ContentHolders struct {
	Forks, Executors []string
	// Checkpoints has the IDs of the checkpoints that pin a hidden fork.
	Checkpoints []string
	// StorageIndex is the finish_index that a storage node must have erased. No node has while a purge is pending.
	StorageIndex uint64
}

// ListContentHolders covers the purge of a workspace, and those that it has started in its bases and copies.
func (v *View) ListContentHolders(workspaceID []byte) (holders ContentHolders, err error) {
	defer catchFailure(&err)
	main := v.getPurge(workspaceID)
	if main == nil {
		return holders, apierror.New(apierror.NotFound, "no purge of the workspace with ID %.16x is recorded", workspaceID)
	}
	records, relatedIDs := []*pb.PurgeRecord{main}, main.BaseIds
	for _, copied := range main.Copies {
		relatedIDs = append(relatedIDs, copied.WorkspaceId)
	}
	for _, relatedID := range relatedIDs {
		if record := v.getPurge(relatedID); record != nil {
			records = append(records, record)
		} else if v.getWorkspace(relatedID).GetCopiesPurgedContent() {
			records = append(records, &pb.PurgeRecord{}) // Its erasure has not started yet.
		}
	}
	for _, value := range v.scan(makeKey(tablePurge), nil) {
		if record := decodeRecord[pb.PurgeRecord](value); containsID(record.PurgedSourceIds, workspaceID) {
			records = append(records, record)
		}
	}
	for _, record := range records {
		holders.StorageIndex = max(holders.StorageIndex, cmp.Or(record.FinishIndex, allGenerations))
	}
	fenceIndex := v.getGlobal().FenceIndex
	for name, value := range v.scan(makeKey(tableSession), nil) {
		session := decodeRecord[pb.SessionRecord](value)
		isRevokedOrRestored := session.RenewedClock < -maxDuration
		if !isRevokedOrRestored && slices.ContainsFunc(records, func(record *pb.PurgeRecord) bool { return !hasErased(session.Erasure, record, fenceIndex) }) {
			holders.Executors = append(holders.Executors, string(name))
		}
	}
	holders.Forks, holders.Checkpoints = v.listHoldingForks(main)
	return holders, nil
}

// listHoldingForks leaves out hidden workspaces, because the forks that keep them have their bases too.
// A checkpoint has no bases, so checkpointIDs has the checkpoints of those workspaces.
func (v *View) listHoldingForks(record *pb.PurgeRecord) (names, checkpointIDs []string) {
	addName := func(workspace *pb.WorkspaceRecord) {
		if workspace.Status != statusHidden {
			names = append(names, cmp.Or(workspace.Name, id.Workspace(workspace.Id).String()))
			return
		}
		for checkpointID := range v.scan(makeKey(tableCheckpoint, workspace.Id), nil) {
			checkpointIDs = append(checkpointIDs, id.Workspace(checkpointID).String())
		}
	}
	// heldBefore has the workspaces whose generations below a number have the content, and are bases.
	heldBefore := map[string]uint64{}
	if workspace := v.getWorkspace(record.WorkspaceId); workspace != nil {
		if workspace.BasePinCount > 0 {
			heldBefore[string(workspace.Id)] = record.BeforeGeneration
		}
		if v.hidesPurgedRows(workspace) {
			addName(workspace)
		}
	}
	for forkID := range v.listHoldingCopies(record) {
		if fork := v.getWorkspace([]byte(forkID)); fork != nil {
			if heldBefore[forkID] = allGenerations; fork.PurgedBefore != allGenerations || fork.Status == statusHidden {
				addName(fork)
			}
		}
	}
	var hiddenIDs [][]byte
	if record.BeforeGeneration == allGenerations {
		hiddenIDs = record.BaseIds
	}
	if len(heldBefore)+len(hiddenIDs) > 0 {
		for _, value := range v.scan(makeKey(tableWorkspace), nil) {
			fork := decodeRecord[pb.WorkspaceRecord](value)
			for index, base := range fork.Bases {
				// What another fork of a hidden base still shows is not purged content.
				isHidden := containsID(hiddenIDs, base.WorkspaceId)
				if base.Generation < heldBefore[string(base.WorkspaceId)] || isHidden && fork.Status != statusPurging && v.hidesInheritedContent(fork, fork.Head, index) {
					addName(fork)
					break
				}
			}
		}
	}
	slices.Sort(names)
	slices.Sort(checkpointIDs)
	return slices.Compact(names), slices.Compact(checkpointIDs)
}

// listHoldingCopies returns the set of the IDs of the copies of a purged generation, which may be erased.
// Every generation of a copy may have the content, whatever its own purged_before is.
// record.Copies lacks the forks that have copied a holder since the purge was planned.
func (v *View) listHoldingCopies(record *pb.PurgeRecord) map[string]bool {
	forks, workspaces := v.readCopyGraph(record.WorkspaceId)
	var pendingIDs [][]byte
	addForks := func(workspaceID []byte, before uint64) {
		for _, fork := range forks[string(workspaceID)] {
			if fork.Generation < before {
				pendingIDs = append(pendingIDs, fork.WorkspaceId)
			}
		}
	}
	addForks(record.WorkspaceId, record.BeforeGeneration)
	for _, copied := range record.Copies {
		if copied.IsOfPurgedGeneration && !v.isPurgedVersion1Source(copied.WorkspaceId, record) {
			pendingIDs = append(pendingIDs, copied.WorkspaceId)
		}
	}
	for _, fork := range workspaces { // The purge of another workspace creates a pruned record again, without its copies.
		if containsID(fork.PurgedSourceIds, record.WorkspaceId) && !v.isPurgedVersion1Source(fork.Id, record) {
			pendingIDs = append(pendingIDs, fork.Id)
		}
	}
	isHolder := map[string]bool{}
	for ; len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		if forkID := pendingIDs[0]; !isHolder[string(forkID)] && !bytes.Equal(forkID, record.WorkspaceId) {
			isHolder[string(forkID)] = true
			addForks(forkID, allGenerations)
		}
	}
	return isHolder
}

// isPurgedVersion1Source reports whether record deletes a holder that the purge of workspaceID, a workspace of version 1, has listed.
// An equal file does not show which of two such workspaces is the fork, so record.Copies can name the source.
func (v *View) isPurgedVersion1Source(workspaceID []byte, record *pb.PurgeRecord) bool {
	isDeletedHolder := func(copied *pb.WorkspaceCopy) bool {
		return copied.IsOfPurgedGeneration && bytes.Equal(copied.WorkspaceId, record.WorkspaceId)
	}
	return record.BeforeGeneration == allGenerations && len(v.getWorkspace(workspaceID).GetRootId()) == 0 &&
		slices.ContainsFunc(v.getPurge(workspaceID).GetCopies(), isDeletedHolder)
}

// hidesPurgedRows reports whether a fork's purged generations had content that stays in a base which only forks can read.
func (v *View) hidesPurgedRows(fork *pb.WorkspaceRecord) bool {
	// A base may have been hidden or purged since the purge of the fork.
	isUnreadable := func(reference *pb.BaseReference) bool {
		base := v.getWorkspace(reference.WorkspaceId)
		return base.GetStatus() == statusHidden || reference.Generation < base.GetPurgedBefore()
	}
	return fork.PurgedBefore <= fork.Head && slices.ContainsFunc(fork.Bases, isUnreadable) && v.hidesInheritedContent(fork, fork.PurgedBefore, 0)
}

// hidesInheritedContent reports whether a generation of fork lacks the content of a file in its base at baseIndex.
func (v *View) hidesInheritedContent(fork *pb.WorkspaceRecord, generation uint64, baseIndex int) bool {
	rows, baseRows := v.openRows(fork), v.openRows(&pb.WorkspaceRecord{Bases: fork.Bases[baseIndex:]})
	defer rows.close()
	defer baseRows.close()
	for path := range rows.scanUpperPaths(nil, 1+baseIndex) {
		own, _ := rows.advance(path, generation)
		if inherited := baseRows.findInherited(path).GetEntry().GetChunks(); len(inherited) > 0 && !bytes.Equal(inherited, own.GetEntry().GetChunks()) {
			return true
		}
	}
	return false
}

// ListPendingPurges returns the first purges that need FinishPurge.
func (v *View) ListPendingPurges() (records []*pb.PurgeRecord, err error) {
	defer catchFailure(&err)
	for workspaceID := range v.scan(makeKey(tablePurgeOrder, encodeNumber(0)), nil) {
		if records = append(records, v.getPurge(workspaceID)); len(records) == maxPageLength {
			break
		}
	}
	return records, nil
}

// ListPurges returns one page of the finished purges. The view must have applied after_index, if its log has that entry.
func (v *View) ListPurges(request *pb.ListPurgesRequest) (_ *pb.ListPurgesResponse, err error) {
	defer catchFailure(&err)
	global, afterIndex := v.getGlobal(), request.GetAfterIndex()
	response := &pb.ListPurgesResponse{LastIndex: global.PurgeIndex, FenceIndex: new(global.FenceIndex)}
	isFenced := request.FenceIndex != nil && request.GetFenceIndex() != global.FenceIndex
	if isFenced {
		// after_index may belong to a lost entry, so it says nothing about the purges since the fence.
		response.IsIncomplete, afterIndex = min(afterIndex, global.FenceIndex) < global.PrunedPurgeIndex, 0
	} else {
		response.IsIncomplete = afterIndex < global.PrunedPurgeIndex || afterIndex > global.PurgeIndex
	}
	if response.IsIncomplete || afterIndex == global.PurgeIndex {
		return response, nil
	}
	for suffix := range v.scan(makeKey(tablePurgeOrder), encodeNumber(afterIndex+1)) {
		record := v.getPurge(suffix[8:])
		record.Copies, record.BaseIds, record.PurgedSourceIds = nil, nil, nil
		if record.FinishIndex > global.FenceIndex || isFenced && isMissedPurge(request, record) { // Version 2 does not record it.
			record.FenceIndex = global.FenceIndex
		}
		// Erasing again could drop the last copy of a file from a cache.
		if isFenced && record.FinishIndex <= min(request.AfterIndex, global.FenceIndex) && record.FenceIndex <= request.GetFenceIndex() {
			continue
		}
		if response.Purges = append(response.Purges, record); len(response.Purges) == maxPageLength {
			response.LastIndex = record.FinishIndex
			break
		}
	}
	return response, nil
}

// isMissedPurge reports whether the sender of request has passed the finish_index of record without receiving it, which it can only do in a lost log.
func isMissedPurge(request *pb.ListPurgesRequest, record *pb.PurgeRecord) bool {
	isSamePurge := func(other *pb.PurgeRecord) bool {
		return other.GetFinishIndex() == record.FinishIndex && other.GetFinishClock() == record.FinishClock
	}
	listed := request.GetListed()
	return listed != nil && listed.AfterIndex < record.FinishIndex && record.FinishIndex <= request.AfterIndex && !slices.ContainsFunc(listed.Purges, isSamePurge)
}

// ListPurgedKeyRanges returns the ranges of the database in which deleted values of these purges can be.
// It includes all inline chunks, because nothing records which deleted checkpoints and forks had copies of them.
func ListPurgedKeyRanges(purges *pb.ListPurgesResponse) (ranges [][2][]byte) {
	prefixes := [][]byte{makeKey(tableInlineChunk), makeKey(tableBatch)}
	for _, record := range purges.GetPurges() {
		for _, table := range []table{tableRow, tableSummary, tableGeneration, tableChangeList} {
			prefixes = append(prefixes, makeKey(table, record.WorkspaceId))
		}
	}
	if purges.GetIsIncomplete() {
		prefixes = [][]byte{{keyPrefix}}
	}
	for _, prefix := range prefixes {
		ranges = append(ranges, [2][]byte{prefix, getPrefixEnd(prefix)})
	}
	return ranges
}
