package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// A purgeScope relates the workspaces to one purge.
type purgeScope struct {
	graph  ancestryGraph
	purged *relative
	// holders descend from a purged generation. They are a subset of descendants, which includes purged.
	holders, descendants relativeSet
	// unknownOrigins may be holders.
	unknownOrigins relativeSet
	// uploadSources may store the purged content in aborted stages and pending uploads, which followed that log index.
	uploadSources lowestIndexes[*relative]
	// hasUnknownSource says that uploadSources may be incomplete.
	hasUnknownSource bool
	// hasExpiredAncestor says that this cell has removed a workspace from which another cell's subject descends. No purge need have erased that.
	hasExpiredAncestor bool
}

// lowestIndexes has the lowest log index that was added for each key.
type lowestIndexes[Key comparable] map[Key]uint64

func (l lowestIndexes[Key]) add(key Key, index uint64) {
	if previous, exists := l[key]; !exists || index < previous {
		l[key] = index
	}
}

func (l lowestIndexes[Key]) has(key Key) bool {
	_, exists := l[key]
	return exists
}

// A purgeSubject is what a purge names.
type purgeSubject struct {
	id     []byte
	name   string
	before uint64
	// epoch is the cluster epoch of its cell. A record can outlive a loss there only in another cell, or in a copy from one.
	epoch    []byte
	isRemote bool
}

// newPurgeSubject uses remoteEpoch only for a workspace of another cell.
func (v *View) newPurgeSubject(workspaceID []byte, name string, before uint64, remoteEpoch []byte) purgeSubject {
	if v.isRemote(workspaceID) {
		return purgeSubject{id: workspaceID, name: name, before: before, epoch: remoteEpoch, isRemote: true}
	}
	return purgeSubject{id: workspaceID, name: name, before: before, epoch: v.getGlobal().ClusterEpoch}
}

// mayBeLost reports whether the subject's cell may have lost node, whose name a later workspace can then have.
func (s purgeSubject) mayBeLost(node *relative) bool {
	if id.GetCell(node.id) != id.GetCell(s.id) {
		return true // A namespace changes its cell only after a loss.
	}
	return node.workspace == nil && len(s.epoch) > 0 && !slices.ContainsFunc(node.children, func(child *relative) bool {
		return slices.ContainsFunc(child.Parents, func(parent *pb.Parent) bool {
			return bytes.Equal(parent.WorkspaceId, node.id) && bytes.Equal(parent.ClusterEpoch, s.epoch)
		})
	})
}

// getGeneration returns the generation of the subject from which child descends, or 1 if a loss may have given that number to another commit.
func (s purgeSubject) getGeneration(child *relative, parent *pb.Parent) uint64 {
	hasSurvived := child.workspace != nil && id.GetCell(child.id) == id.GetCell(s.id)
	if hasSurvived || bytes.Equal(parent.ClusterEpoch, s.epoch) || parent.Generation == allGenerations {
		return parent.Generation
	}
	return 1
}

// newPurgeScope takes the record of the purge, or nil before its first log entry.
func newPurgeScope(graph ancestryGraph, subject purgeSubject, record *pb.PurgeRecord) *purgeScope {
	scope := &purgeScope{graph: graph, purged: graph.getOrAdd(subject.id), uploadSources: lowestIndexes[*relative]{}}
	before, isUnknownName := subject.before, bytes.Equal(subject.id, hashName(subject.name))
	isPurged := relativeSet{scope.purged: true}
	for _, node := range graph {
		// A cell can keep the record of another cell's workspace for longer than that one knows the name.
		if before == allGenerations && node.Name == subject.name && (node.IsUnrecorded || isUnknownName && node.isRemote || subject.mayBeLost(node)) {
			isPurged[node] = true
		}
	}
	scope.descendants = findDescendants(slices.Collect(maps.Keys(isPurged))...)
	scope.holders = findDescendants(graph.selectNodes(func(node *relative) bool {
		return slices.ContainsFunc(node.Parents, func(parent *pb.Parent) bool {
			return isPurged[graph[string(parent.WorkspaceId)]] && subject.getGeneration(node, parent) < before
		})
	})...)
	delete(scope.holders, scope.purged)
	// A displaced workspace has another history of the same name, so any of its generations may have the content.
	for node := range findDescendants(graph.selectNodes(func(node *relative) bool { return isDisplaced(node, subject) })...) {
		if !scope.descendants[node] {
			scope.holders[node], scope.descendants[node] = true, true
		}
	}
	ancestors, unknownBeforeIndexes := graph.findAncestors(scope.purged), map[int]uint64{} // By cell.
	for ancestor := range ancestors {
		// Only the subject's cell keeps the records of all its ancestors.
		if cell := id.GetCell(ancestor.id); ancestor.hasRecord || !subject.isRemote {
			unknownBeforeIndexes[cell] = max(unknownBeforeIndexes[cell], ancestor.UnknownBeforeIndex)
		}
	}
	for ancestor := range graph.findAncestors(slices.Collect(maps.Keys(isPurged))...) {
		for _, parent := range ancestor.Parents {
			if parent.HasUploads {
				scope.uploadSources.add(graph[string(parent.WorkspaceId)], parent.MinUploadIndex)
			}
		}
	}
	if before == 1 {
		return scope
	}
	scope.hasUnknownSource = !isUnknownName && len(graph.selectNodes(func(node *relative) bool {
		return node.workspace != nil && node.CreatedIndex < unknownBeforeIndexes[id.GetCell(node.id)] && !ancestors[node] && !scope.descendants[node]
	})) > 0
	scope.unknownOrigins = findDescendants(graph.selectNodes(func(node *relative) bool {
		// Storage knows only one name of an unrecorded workspace. A declaration cannot have considered a name that was purged after it.
		mayHaveName := isUnknownName && node.IsUnrecorded && (record == nil || node.DeclaredIndex < record.FirstIndex)
		mayDescend := scope.purged.CreatedIndex < node.UnknownBeforeIndex && (isUnknownName || isSameCell(scope.purged, node))
		return (mayDescend || mayHaveName) && !ancestors[node]
	})...)
	maps.DeleteFunc(scope.unknownOrigins, func(node *relative, _ bool) bool { return scope.descendants[node] })
	return scope
}

func isDisplaced(node *relative, subject purgeSubject) bool {
	return subject.before > 1 && node.DisplacedName != "" && node.DisplacedName == subject.name
}

// computeDigest changes when a possible holder is removed, because only then can nodes erase its copy.
func (s *purgeScope) computeDigest() []byte {
	digest, hasStoredHolder := sha256.New(), false
	for _, node := range s.graph.selectNodes(func(node *relative) bool { return s.holders[node] || s.unknownOrigins[node] }) {
		if node.workspace == nil {
			digest.Write(node.id)
		} else {
			hasStoredHolder = true
		}
	}
	return fmt.Append(digest.Sum(nil), hasStoredHolder) // The record of a removed holder may have been pruned.
}

// listCopies returns the stored relatives that may have dead chunks with the purged content. A fork that inherits the workspace copied none.
func (s *purgeScope) listCopies() []*relative {
	return s.graph.selectNodes(func(node *relative) bool {
		return node.workspace != nil && (s.uploadSources.has(node) || s.descendants[node] && !containsID(listLayerIDs(node.workspace), s.purged.id))
	})
}

// isCoveredBy reports whether record, which may be nil, has started every erasure that the purge needs now.
func (s *purgeScope) isCoveredBy(record *pb.PurgeRecord, global *pb.GlobalRecord) bool {
	if record.GetRequestedIndex() <= global.FenceIndex || !bytes.Equal(record.HoldersDigest, s.computeDigest()) {
		return false
	}
	isErased := map[string]bool{}
	for _, copied := range record.Copies {
		isErased[string(copied.WorkspaceId)] = true
	}
	// registerCopy covers the later forks.
	return !slices.ContainsFunc(s.listCopies(), func(node *relative) bool { return node.CreatedIndex < record.StartIndex && !isErased[string(node.id)] })
}

// hashName returns the ID under which the purge of a name is recorded if no workspace has that name.
func hashName(name string) []byte {
	hash := sha256.Sum256([]byte(name))
	return hash[:id.Size]
}

// PlanPurge does the scans that the log entry of a purge must not do (I4).
func (v *View) PlanPurge(request *pb.PurgeRequest) (_ *pb.PurgePlan, err error) {
	defer catchFailure(&err)
	graph, err := v.readAncestryGraph()
	if err != nil {
		return nil, err
	}
	name, before := request.GetWorkspace(), request.GetBeforeGeneration()
	if request.GetDelete() {
		before = allGenerations
	} else if before == allGenerations {
		return nil, apierror.New(apierror.InvalidArgument, "workspace %.200q has no generation %d", name, before)
	}
	workspace, err := v.findWorkspace(name)
	if request.GetDelete() && apierror.HasCode(err, apierror.NotFound) {
		deletedID := v.findLastDeletedID(graph, name)
		workspace, err = cmp.Or(v.getWorkspace(deletedID), &pb.WorkspaceRecord{Id: deletedID, Status: statusPurging}), nil
	}
	if err == nil {
		err = validatePurge(workspace, before)
	}
	if err != nil {
		return nil, err
	}
	plan, record := &pb.PurgePlan{WorkspaceId: workspace.Id}, v.getPurge(workspace.Id)
	for generation := range v.scan(makeKey(tableGeneration, workspace.Id), encodeNumber(workspace.PurgedBefore)) {
		if decodeNumber(generation) >= before || workspace.Status != statusLive && workspace.Status != statusDeleted {
			break
		}
		plan.GenerationCount++
	}
	before = max(before, workspace.PurgedBefore)
	epoch := v.getGlobal().ClusterEpoch
	scope := newPurgeScope(graph, v.newPurgeSubject(workspace.Id, name, before, epoch), record)
	plan.Operation = v.planPurgeOperation(scope, name, before, record)
	plan.RemotePurge = &pb.RemotePurge{
		Subject: &pb.Ancestor{WorkspaceId: workspace.Id, Record: v.getAncestry(workspace.Id)}, Name: name, BeforeGeneration: before, ClusterEpoch: epoch,
	}
	if ancestry := plan.RemotePurge.Subject.Record; ancestry != nil {
		ancestry.Name = name
	}
	for ancestor := range graph.findAncestors(scope.purged) {
		if ancestor.isRemote {
			plan.RemotePurge.AncestorIds = append(plan.RemotePurge.AncestorIds, ancestor.id)
		}
		if ancestor.isRemote && scope.uploadSources.has(ancestor) {
			plan.RemotePurge.MinUploadIndexes = append(plan.RemotePurge.MinUploadIndexes, scope.uploadSources[ancestor])
			plan.RemotePurge.UploadSourceIds = append(plan.RemotePurge.UploadSourceIds, ancestor.id)
		}
	}
	return plan, nil
}

// planPurgeOperation returns nil if record, which may be nil, covers the purge.
func (v *View) planPurgeOperation(scope *purgeScope, name string, before uint64, record *pb.PurgeRecord) *pb.PurgeWorkspace {
	if before <= record.GetBeforeGeneration() && scope.isCoveredBy(record, v.getGlobal()) && (record.CoversAll || !scope.hasExpiredAncestor) {
		return nil
	}
	return &pb.PurgeWorkspace{
		WorkspaceId: scope.purged.id, Name: name, BeforeGeneration: before, PlannedIndex: v.getGlobal().Index,
		HoldersDigest: scope.computeDigest(), Copies: v.planCopies(scope, record), CoversAll: scope.hasExpiredAncestor,
	}
}

// planCopies keeps the stored copies of record, which may be nil, because the packs that they shared may be gone.
func (v *View) planCopies(scope *purgeScope, record *pb.PurgeRecord) (copies []*pb.WorkspaceCopy) {
	minIndexes := v.findPackSharers(scope.purged.id)
	for _, node := range scope.listCopies() {
		if minIndexes.add(string(node.id), scope.uploadSources[node]); scope.descendants[node] {
			minIndexes.add(string(node.id), 0)
		}
	}
	for _, copied := range record.GetCopies() {
		minIndexes.add(string(copied.WorkspaceId), copied.MinReferenceIndex)
	}
	hasIndexes := v.getGlobal().FormatVersion >= format.StateVersion5
	for _, copyID := range slices.Sorted(maps.Keys(minIndexes)) {
		if v.getWorkspace([]byte(copyID)) == nil || copyID == string(scope.purged.id) {
			continue
		}
		copied := &pb.WorkspaceCopy{WorkspaceId: []byte(copyID), IsOfPurgedGeneration: scope.holders[scope.graph[copyID]]}
		if copies = append(copies, copied); hasIndexes && scope.uploadSources.has(scope.graph[copyID]) {
			copied.MinReferenceIndex = minIndexes[copyID]
		}
	}
	return copies
}

// findLastDeletedID falls back to the newest ancestor that had this name, and then to hashName.
// If a later workspace was recovered, tableDeletedName has no entry for the last one, or that of an earlier tombstone.
func (v *View) findLastDeletedID(graph ancestryGraph, name string) []byte {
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
	if last != nil {
		return last.Id
	}
	if nodes := graph.selectNodes(func(node *relative) bool { return cmp.Or(node.workspace.GetName(), node.Name) == name }); len(nodes) > 0 {
		return slices.MaxFunc(nodes, func(a, b *relative) int { return cmp.Compare(a.CreatedIndex, b.CreatedIndex) }).id
	}
	return hashName(name)
}

// findPackSharers returns the workspaces that reference a pack which this one shares, by ID, with the index at which the oldest such pack was written.
func (v *View) findPackSharers(workspaceID []byte) lowestIndexes[string] {
	sharers, writtenIndexes := lowestIndexes[string]{}, map[id.Pack]uint64{}
	for packID := range v.scan(makeKey(tablePackReference, workspaceID), nil) {
		if record := v.getPack(packID); record.ReferenceCount > 1 {
			writtenIndexes[id.Pack(packID)] = record.GetPack().GetWrittenIndex()
		}
	}
	if len(writtenIndexes) == 0 {
		return sharers
	}
	for suffix := range v.scan(makeKey(tablePackReference), nil) {
		if index, isShared := writtenIndexes[id.Pack(suffix[id.Size:])]; isShared {
			sharers.add(string(suffix[:id.Size]), index)
		}
	}
	return sharers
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

// ListPurges returns the first page of the purges that finished after afterIndex.
func (v *View) ListPurges(afterIndex uint64) (_ *pb.ListPurgesResponse, err error) {
	defer catchFailure(&err)
	global := v.getGlobal()
	response := &pb.ListPurgesResponse{LastIndex: global.PurgeIndex, IsIncomplete: afterIndex < global.PrunedPurgeIndex || afterIndex > global.PurgeIndex}
	if response.IsIncomplete {
		return response, nil
	}
	for suffix := range v.scan(makeKey(tablePurgeOrder), encodeNumber(afterIndex+1)) {
		record := v.getPurge(suffix[8:])
		record.Copies = nil
		if response.Purges = append(response.Purges, record); len(response.Purges) == maxPageLength {
			response.LastIndex = record.FinishIndex
			break
		}
	}
	return response, nil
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
	if purges.GetIsIncomplete() || slices.ContainsFunc(purges.GetPurges(), (*pb.PurgeRecord).GetCoversAll) {
		prefixes = [][]byte{{keyPrefix}}
	}
	for _, prefix := range prefixes {
		ranges = append(ranges, [2][]byte{prefix, getPrefixEnd(prefix)})
	}
	return ranges
}
