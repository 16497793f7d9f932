package state

import (
	"bytes"
	"cmp"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// Executors' caches outlast the retention of a deleted workspace. So its name leads to a tombstone for as long as a purge
// would be recorded, from which a purge can start. Since version 3.
//
// A disabled tombstone has no head, and only orders the deletions of its name. A workspace that was purged as a whole has one with
// purged_before for as long as that purge is recorded.

func (s *store) getTombstone(workspaceID []byte) *pb.WorkspaceRecord {
	return getRecord[pb.WorkspaceRecord](s, makeKey(tableTombstone, workspaceID))
}

// findExpiredWorkspace returns what is known of a workspace that can no longer be undeleted, or nil. Version 3 requires an enabled tombstone.
func (t *transaction) findExpiredWorkspace(workspaceID []byte, name string) (_ *pb.WorkspaceRecord, isStored bool) {
	workspace, tombstone := t.getWorkspace(workspaceID), t.getTombstone(workspaceID)
	if tombstone.GetHead() == 0 && !t.isActive(format.StateVersion4) || len(workspaceID) != id.Size || workspace.GetStatus() == statusBuilding {
		return nil, false
	}
	if workspace != nil {
		return workspace, true
	}
	if workspace = cmp.Or(tombstone, &pb.WorkspaceRecord{Id: workspaceID, Name: name}); workspace.Head == 0 {
		workspace.RootId = t.getAncestry(workspaceID).GetRootId()
	}
	return workspace, false
}

// addTombstone follows the end of a deleted workspace's retention.
func (t *transaction) addTombstone(workspace *pb.WorkspaceRecord) {
	if !t.isActive(format.StateVersion3) {
		t.removeDeletedName(workspace)
		return
	}
	t.setRecord(makeKey(tableTombstone, workspace.Id), &pb.WorkspaceRecord{
		Id: workspace.Id, Name: workspace.Name, Head: workspace.Head, RootId: workspace.RootId, Bases: workspace.Bases,
		HashesSummaryKeys: workspace.HashesSummaryKeys, DeletedClock: workspace.DeletedClock, DeletedNs: workspace.DeletedNs,
	})
	t.updateDeletedName(workspace)
	t.startTimer(timerTombstone, t.global.Clock, workspace.Id, nil)
}

// updateDeletedName points tableDeletedName to a deleted workspace, if its name has no entry or that of an earlier tombstone.
func (t *transaction) updateDeletedName(workspace *pb.WorkspaceRecord) {
	key := makeKey(tableDeletedName, []byte(workspace.Name))
	if currentID := t.get(key); currentID != nil {
		if tombstone := t.getTombstone(currentID); tombstone == nil || !isDeletedAfter(workspace, tombstone) {
			return
		}
	}
	t.set(key, workspace.Id)
}

// isDeletedAfter uses the wall time to order deletions with the same log clock.
func isDeletedAfter(workspace, other *pb.WorkspaceRecord) bool {
	return cmp.Or(cmp.Compare(workspace.DeletedClock, other.DeletedClock), cmp.Compare(workspace.DeletedNs, other.DeletedNs)) > 0
}

func (t *transaction) saveDisabledTombstone(workspace *pb.WorkspaceRecord, purgedBefore uint64) {
	t.setRecord(makeKey(tableTombstone, workspace.Id), &pb.WorkspaceRecord{
		Id: workspace.Id, Name: workspace.Name, DeletedClock: workspace.DeletedClock, DeletedNs: workspace.DeletedNs, PurgedBefore: purgedBefore,
	})
}

// addPurgedTombstone makes the name of a deleted workspace lead a repeat to its purge.
func (t *transaction) addPurgedTombstone(workspace *pb.WorkspaceRecord) {
	if t.updateDeletedName(workspace); t.isActive(format.StateVersion3) {
		t.saveDisabledTombstone(workspace, allGenerations)
	}
}

// expireTombstone leaves the tombstone of a purged workspace to prunePurge.
func (t *transaction) expireTombstone(workspaceID []byte) {
	if t.getTombstone(workspaceID).GetPurgedBefore() != allGenerations {
		t.removeTombstone(workspaceID)
	}
}

func (t *transaction) removeTombstone(workspaceID []byte) {
	if !t.isActive(format.StateVersion3) {
		return
	}
	if tombstone := t.getTombstone(workspaceID); tombstone != nil {
		t.delete(makeKey(tableTombstone, workspaceID))
		t.removeDeletedName(tombstone)
	}
}

// purgeExpiredWorkspace starts the erasure of a result of findExpiredWorkspace, and of its bases that no name leads to.
// The workspace may have released those already, which would otherwise start their erasure.
func (t *transaction) purgeExpiredWorkspace(workspace *pb.WorkspaceRecord, isStored bool, copies []*pb.WorkspaceCopy) {
	startErasure := func(workspace *pb.WorkspaceRecord, isStored bool, copies []*pb.WorkspaceCopy, extraBaseIDs [][]byte) {
		workspace.PurgedBefore = allGenerations
		if t.startErasure(workspace, copies); isStored {
			t.saveWorkspace(workspace)
		}
		record := t.getPurge(workspace.Id)
		record.BaseIds = append(record.BaseIds, extraBaseIDs...)
		t.savePurge(record, 0)
	}
	var erasedBaseIDs [][]byte
	if workspace.Head == 0 { // A disabled tombstone has no bases.
		erasedBaseIDs = t.getPurge(workspace.Id).GetBaseIds()
	}
	for _, reference := range workspace.Bases {
		switch base := t.getWorkspace(reference.WorkspaceId); {
		case base == nil:
			baseID := reference.WorkspaceId
			erasedBaseIDs = append(erasedBaseIDs, baseID)
			previous := t.getPurge(baseID) // Only this record still has the bases of a purged and erased workspace.
			startErasure(&pb.WorkspaceRecord{Id: baseID, Name: previous.GetName(), RootId: getBaseRootID(workspace, reference)}, false, nil, previous.GetBaseIds())
		case base.Status == statusHidden || base.Status == statusPurging:
			startErasure(base, true, nil, nil)
		}
	}
	startErasure(workspace, isStored, copies, erasedBaseIDs)
	t.addPurgedTombstone(workspace)
}

// getBaseRootID returns the root_id of a base of fork.
func getBaseRootID(fork *pb.WorkspaceRecord, base *pb.BaseReference) []byte {
	if bytes.Equal(fork.RootId, base.WorkspaceId) {
		return nil
	}
	return fork.RootId
}
