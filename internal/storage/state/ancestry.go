package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A purge finds the workspaces that may have its content by their stored ancestry. Since version 4. See journal/purge-ancestry.md.
//
//   - Each fork has an AncestryRecord from its first log entry on, and each import from its last. Checkpoints have none.
//   - A record stays while its workspace is stored or can be named by a purge, and while another record has it as a parent.
//   - A parent that has no record predates version 4, and its origin is unknown.

// legacyUnknownIndex is the unknown_before_index of a workspace that predates version 4. It can descend only from others that do.
const legacyUnknownIndex = 1

// maxParentCount bounds the parents that declarations can give one workspace.
const maxParentCount = 64

func (s *store) getAncestry(workspaceID []byte) *pb.AncestryRecord {
	return getRecord[pb.AncestryRecord](s, makeKey(tableAncestry, workspaceID))
}

func (t *transaction) saveAncestry(workspaceID []byte, record *pb.AncestryRecord) {
	if !t.isActive(format.StateVersion4) {
		return
	}
	t.setRecord(makeKey(tableAncestry, workspaceID), record)
	for _, parent := range record.Parents {
		t.set(makeKey(tableChild, parent.WorkspaceId, workspaceID), nil)
	}
}

// saveRemovedAncestry is saveAncestry for a workspace that has no WorkspaceRecord.
func (t *transaction) saveRemovedAncestry(workspaceID []byte, record *pb.AncestryRecord) {
	record.Name = cmp.Or(record.Name, t.getTombstone(workspaceID).GetName())
	t.saveAncestry(workspaceID, record)
	t.startTimer(timerAncestry, t.global.Clock+t.getPurgeRecordDuration(), workspaceID, nil)
}

func (t *transaction) getPurgeRecordDuration() int64 {
	return max(t.global.RetentionNs, int64(minPurgeRecordDuration))
}

func (t *transaction) recordParents(workspace *pb.WorkspaceRecord, parents ...*pb.Parent) {
	t.saveAncestry(workspace.Id, &pb.AncestryRecord{Parents: parents, CreatedIndex: t.global.Index})
}

// recordFork follows startFork. A fork that neither inherits nor copies a layer has nothing of its source.
func (t *transaction) recordFork(fork *pb.WorkspaceRecord, progress *pb.ForkProgress) {
	if len(fork.Bases)+len(fork.CopiedLayers) == 0 {
		t.recordParents(fork)
	} else {
		t.recordParents(fork, &pb.Parent{WorkspaceId: progress.SourceId, Generation: progress.Generation, ClusterEpoch: t.selectEpoch(t.global.ClusterEpoch)})
	}
}

// selectEpoch returns the value of pb.Parent.ClusterEpoch.
func (t *transaction) selectEpoch(epoch []byte) []byte {
	if t.isActive(format.StateVersion5) {
		return epoch
	}
	return nil
}

// selectUploadIndex returns the value of pb.Parent.MinUploadIndex.
func (t *transaction) selectUploadIndex(source *pb.CreationSource) uint64 {
	if t.isActive(format.StateVersion5) {
		return source.MinUploadIndex
	}
	return 0
}

// recordMergeUploads precedes a merge of fork, which uploads its content to its source whether or not it succeeds. Since version 5.
func (t *transaction) recordMergeUploads(fork *pb.WorkspaceRecord) {
	record, sourceID := t.getAncestry(fork.Id), fork.ForkSource.WorkspaceId
	if record == nil || !t.isActive(format.StateVersion5) {
		return
	}
	index := slices.IndexFunc(record.Parents, func(parent *pb.Parent) bool { return bytes.Equal(parent.WorkspaceId, sourceID) })
	if index < 0 {
		index, record.Parents = len(record.Parents), append(record.Parents, &pb.Parent{WorkspaceId: sourceID, Generation: allGenerations})
	}
	if parent := record.Parents[index]; !parent.HasUploads || record.CreatedIndex < parent.MinUploadIndex {
		parent.HasUploads, parent.MinUploadIndex = true, record.CreatedIndex
	}
	t.saveAncestry(fork.Id, record)
}

// recordRemovedForkUploads is recordMergeUploads for a workspace that can no longer be undeleted, so that a repeat of its purge erases them.
func (t *transaction) recordRemovedForkUploads(workspaceID []byte, record *pb.AncestryRecord) {
	for _, parent := range record.Parents {
		if !parent.HasUploads && !t.isRemote(workspaceID) && !t.isRemote(parent.WorkspaceId) {
			parent.HasUploads, parent.MinUploadIndex = true, record.CreatedIndex
			t.saveAncestry(workspaceID, record)
		}
	}
}

// recordStageSource gives a new workspace its ancestry before its first batch is stored. Since version 5.
func (t *transaction) recordStageSource(workspace *pb.WorkspaceRecord, source *pb.CreationSource) error {
	if len(source.GetWorkspaceId()) == 0 || !t.isActive(format.StateVersion5) {
		return nil
	}
	err := t.validateCreationSource(source)
	if err == nil {
		t.recordCreation(workspace, source, true, nil)
	}
	return err
}

func (t *transaction) validateCreationSource(source *pb.CreationSource) error {
	if len(source.GetWorkspaceId()) == 0 || !t.isActive(format.StateVersion4) {
		return nil
	}
	err := cmp.Or(validateID("source.workspace_id", source.WorkspaceId), manifest.ValidateName("workspace", source.Name), validateAncestors(source.Ancestors...))
	if t.isActive(format.StateVersion5) {
		err = cmp.Or(err, checkLimit("the length of source.cluster_epoch", len(source.ClusterEpoch), maxTextBytes))
	}
	if len(source.RootId) > 0 {
		err = cmp.Or(err, validateID("source.root_id", source.RootId))
	}
	return err
}

// recordCreation records the origin of an import, or of a commit to a fork whose stage has no parent. source is nil if release 53cc2b5 sent it.
// isFork is as in CreateWorkspace.
func (t *transaction) recordCreation(workspace *pb.WorkspaceRecord, source *pb.CreationSource, isFork bool, totals *pb.Totals) {
	switch {
	case !t.isActive(format.StateVersion4):
	case len(workspace.RootId) > 0:
		t.migrateWorkspace(workspace) // Its stage may predate version 4.
	case source == nil && totals.GetEntryCount() > 0:
		t.saveAncestry(workspace.Id, &pb.AncestryRecord{CreatedIndex: t.global.Index, UnknownBeforeIndex: t.global.Index})
	case len(source.GetWorkspaceId()) == 0:
		t.recordParents(workspace)
	case t.isRemote(source.WorkspaceId):
		t.saveAncestors(source.Ancestors...)
		t.recordParents(workspace, &pb.Parent{
			WorkspaceId: source.WorkspaceId, Generation: source.Generation, HasUploads: !isFork, ClusterEpoch: t.selectEpoch(source.ClusterEpoch),
			MinUploadIndex: t.selectUploadIndex(source),
		})
	default:
		parent := &pb.Parent{WorkspaceId: source.WorkspaceId, Generation: source.Generation, HasUploads: true, MinUploadIndex: t.selectUploadIndex(source)}
		if t.global.FenceIndex > 0 {
			parent.Generation = 1 // The mount's number may be that of a lost generation.
		}
		t.recordParents(workspace, parent)
		if t.getWorkspace(source.WorkspaceId) == nil && t.getAncestry(source.WorkspaceId) == nil {
			t.saveRemovedAncestry(source.WorkspaceId, newUnrecordedAncestry(source, t.global.Index))
		}
	}
}

// newUnrecordedAncestry returns the record of a workspace that storage has lost or pruned, and that an executor still had mounted.
func newUnrecordedAncestry(source *pb.CreationSource, logIndex uint64) *pb.AncestryRecord {
	record := &pb.AncestryRecord{UnknownBeforeIndex: logIndex, Name: source.Name, RootId: source.RootId, IsUnrecorded: true}
	if len(source.RootId) > 0 {
		record.Parents = []*pb.Parent{{WorkspaceId: source.RootId, Generation: 1}}
	}
	return record
}

// recordRemoval precedes the erasure of the workspace's record.
func (t *transaction) recordRemoval(workspace *pb.WorkspaceRecord) {
	t.migrateWorkspace(workspace)
	if record := t.getAncestry(workspace.Id); record != nil {
		record.Name, record.RootId = workspace.Name, workspace.RootId
		t.saveRemovedAncestry(workspace.Id, record)
	}
}

// pruneAncestry removes a record that is no longer needed, and then its ancestors that are not.
func (t *transaction) pruneAncestry(workspaceID []byte, budget *workBudget) {
	record := t.getAncestry(workspaceID)
	if record == nil || t.getWorkspace(workspaceID) != nil {
		return
	}
	t.flush() // The scan must not see the children that this Tick has removed.
	for range t.scan(makeKey(tableChild, workspaceID), nil) {
		return
	}
	if t.getTombstone(workspaceID) != nil || t.getPurge(workspaceID) != nil {
		t.saveRemovedAncestry(workspaceID, record)
		return
	}
	t.delete(makeKey(tableAncestry, workspaceID))
	for _, parent := range record.Parents {
		t.delete(makeKey(tableChild, parent.WorkspaceId, workspaceID))
		if budget.spend(1) {
			t.pruneAncestry(parent.WorkspaceId, budget)
		} else {
			t.startTimer(timerAncestry, t.global.Clock, parent.WorkspaceId, nil)
		}
	}
}

func (t *transaction) declareOrigins(declaration *pb.DeclareOrigins) (*pb.Result, error) {
	if err := cmp.Or(requireVersion4(t.global), checkLimit("the number of origins", len(declaration.Origins), tickBudget)); err != nil {
		return nil, err
	}
	for _, origin := range declaration.Origins {
		record := cmp.Or(t.getAncestry(origin.WorkspaceId), &pb.AncestryRecord{})
		err := validateID("workspace_id", origin.WorkspaceId)
		for _, parent := range origin.Parents {
			err = cmp.Or(err, validateID("the workspace_id of a parent", parent.WorkspaceId))
			if !slices.ContainsFunc(record.Parents, func(other *pb.Parent) bool { return proto.Equal(other, parent) }) {
				record.Parents = append(record.Parents, parent)
			}
		}
		if err := cmp.Or(err, checkLimit("the number of a workspace's sources", len(record.Parents), maxParentCount)); err != nil {
			return nil, err
		}
		record.UnknownBeforeIndex, record.DeclaredIndex = 0, t.global.Index
		if t.getWorkspace(origin.WorkspaceId) == nil {
			t.saveRemovedAncestry(origin.WorkspaceId, record)
		} else {
			t.saveAncestry(origin.WorkspaceId, record)
		}
	}
	return &pb.Result{}, nil
}

func requireVersion4(global *pb.GlobalRecord) error {
	if global.FormatVersion < format.StateVersion4 {
		return apierror.New(apierror.Unavailable, "purges need format version 4, and version %d is active: upgrade every storage node", global.FormatVersion)
	}
	return nil
}

// startAncestryMigration follows the activation of version 4.
func (t *transaction) startAncestryMigration() {
	t.global.IsMigratingAncestry = true
	t.migrateAncestry()
}

// migrateAncestry does one bounded step of the migration (I4), and reports whether more is left.
func (t *transaction) migrateAncestry() (hasMore bool) {
	if !t.global.IsMigratingAncestry {
		return false
	}
	cursorKey, budget := makeKey(tableCursor, []byte{byte(tableAncestry)}), workBudget(tickBudget)
	for _, prefix := range [][]byte{makeKey(tableCopyLink), makeKey(tableWorkspace), makeKey(tableTombstone)} { // In key order.
		start, isResumed := bytes.CutPrefix(t.get(cursorKey), prefix)
		if !isResumed && bytes.Compare(start, prefix) > 0 {
			continue
		} else if !isResumed {
			start = nil
		}
		for workspaceID, value := range t.scan(prefix, start) {
			if !budget.spend(1) {
				t.set(cursorKey, slices.Concat(prefix, workspaceID))
				return true
			}
			workspace := decodeRecord[pb.WorkspaceRecord](value)
			if t.recordNamespace(workspace.Name); table(prefix[1]) != tableTombstone {
				t.migrateWorkspace(workspace)
				t.migrateUsage(workspaceID)
			}
		}
	}
	t.delete(cursorKey)
	t.global.IsMigratingAncestry = false
	return false
}

// migrateWorkspace gives a workspace or copy link that predates version 4 the parents that its layers prove.
// An import and a commit to a fork can have equal records, so the origin is known only if generation 1 came from a layer or is empty.
func (t *transaction) migrateWorkspace(workspace *pb.WorkspaceRecord) {
	isNameless := workspace.Status == statusCheckpoint || workspace.Status == statusPurging && workspace.Name == ""
	if !t.isActive(format.StateVersion4) || isNameless || t.getAncestry(workspace.Id) != nil {
		return
	}
	record := &pb.AncestryRecord{}
	for _, layer := range slices.Concat(workspace.CopiedLayers, workspace.Bases) {
		record.Parents = append(record.Parents, &pb.Parent{WorkspaceId: layer.WorkspaceId, Generation: layer.Generation, HasUploads: true})
	}
	hasSource := len(workspace.CopiedLayers) > 0
	if !hasSource && len(workspace.Bases) > 0 { // startFork omits a source that has neither rows nor entries.
		base := workspace.Bases[0]
		hasSource = t.getGeneration(&pb.WorkspaceRecord{Id: base.WorkspaceId}, base.Generation).GetInfo().GetEntryCount() > 0
	}
	if first := t.getGeneration(workspace, 1); !hasSource && (first == nil || first.Info.EntryCount > 0) {
		record.UnknownBeforeIndex = legacyUnknownIndex
	}
	if t.getWorkspace(workspace.Id) != nil {
		t.saveAncestry(workspace.Id, record)
		return
	}
	if t.getTombstone(workspace.Id) == nil {
		record.UnknownBeforeIndex = legacyUnknownIndex // A purge of its name would not find it.
	}
	t.saveRemovedAncestry(workspace.Id, record)
}
