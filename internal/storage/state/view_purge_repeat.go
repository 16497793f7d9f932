package state

import (
	"slices"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A purge of version 2 set no purged_source_ids, so the expiry of a later copy of a holder starts no erasure.
// Starting that purge again sets them, and erases the root of the copies that have already expired from executors' caches.

// planVersion2Restart returns the operation that starts the recorded purge of workspace again, or nil if none is needed.
func (v *View) planVersion2Restart(workspace *pb.WorkspaceRecord, record *pb.PurgeRecord) *pb.PurgeWorkspace {
	lacksSourceID := func(copied *pb.WorkspaceCopy) bool {
		copyRecord := v.getPurge(copied.WorkspaceId)
		return copied.IsOfPurgedGeneration && copyRecord != nil && !containsID(copyRecord.PurgedSourceIds, workspace.Id)
	}
	if !slices.ContainsFunc(record.Copies, lacksSourceID) {
		return nil
	}
	// The record still waits for the erasure of a removed copy, which must not cause another restart.
	isOfPurged, hasHolder := map[string]bool{}, false
	for _, copied := range record.Copies {
		isOfPurged[string(copied.WorkspaceId)] = false
	}
	for forkID := range v.listHoldingCopies(record) {
		if fork := v.getWorkspace([]byte(forkID)); fork != nil && fork.Status != statusPurging {
			isOfPurged[forkID], hasHolder = true, true
		}
	}
	if hasHolder && v.getGlobal().FormatVersion < format.StateVersion3 || len(isOfPurged) > MaxListLength {
		return nil
	}
	return v.newPurgeOperation(workspace, workspace.PurgedBefore, isOfPurged)
}
