package state

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A deleted workspace keeps all its records for the retention, and is then purged, or hidden while it is a base. Several can have one name.

func (t *transaction) deleteWorkspace(r request, deletion *pb.DeleteWorkspace) (*pb.Result, error) {
	workspace, err := t.findWorkspace(deletion.Workspace)
	if err != nil {
		return nil, err
	}
	if workspace.PinCount > 0 {
		return nil, apierror.New(apierror.Busy, "workspace %q is mounted or is being forked", workspace.Name)
	}
	t.markDeleted(r, workspace)
	return &pb.Result{Workspace: describeWorkspace(workspace)}, nil
}

// markDeleted deletes a live workspace that has no pins. If it is undeleted, it has no TTL.
func (t *transaction) markDeleted(r request, workspace *pb.WorkspaceRecord) {
	workspace.Status, workspace.DeletedClock, workspace.ExpiryClock, workspace.ExpiresNs = statusDeleted, t.global.Clock, 0, 0
	workspace.DeletedNs = r.WallTimeNs
	t.delete(makeKey(tableName, []byte(workspace.Name)))
	t.set(makeKey(tableDeletedName, []byte(workspace.Name)), workspace.Id)
	t.startTimer(timerDeletedWorkspace, t.global.Clock, workspace.Id, nil)
	t.saveWorkspace(workspace)
}

// isLiveOrDeleted is false for nil, whose GetStatus is statusLive.
func isLiveOrDeleted(workspace *pb.WorkspaceRecord) bool {
	return workspace != nil && (workspace.Status == statusLive || workspace.Status == statusDeleted)
}

func isRecoverable(global *pb.GlobalRecord, workspace *pb.WorkspaceRecord) bool {
	return workspace.GetStatus() == statusDeleted && workspace.DeletedClock > global.Clock-global.RetentionNs
}

func (t *transaction) undeleteWorkspace(undeletion *pb.UndeleteWorkspace) (*pb.Result, error) {
	name, newName := undeletion.Workspace, cmp.Or(undeletion.NewName, undeletion.Workspace)
	if err := cmp.Or(t.checkNameIsFree(newName), t.checkCell(name)); err != nil {
		return nil, err
	}
	workspace := t.getWorkspace(t.get(makeKey(tableDeletedName, []byte(name))))
	if len(undeletion.WorkspaceId) > 0 {
		if workspace = t.getWorkspace(undeletion.WorkspaceId); workspace.GetName() != name || !isRecoverable(t.global, workspace) {
			return nil, apierror.New(apierror.NotFound, "no workspace %.200q with ID %.16x was deleted within the retention", name, undeletion.WorkspaceId)
		}
	} else if !isRecoverable(t.global, workspace) {
		return nil, apierror.New(apierror.NotFound, "no workspace %q was deleted within the retention", name)
	}
	t.removeDeletedName(workspace)
	workspace.Status, workspace.Name, workspace.DeletedNs = statusLive, newName, 0
	t.set(makeKey(tableName, []byte(newName)), workspace.Id)
	t.recordNamespace(newName)
	t.saveWorkspace(workspace)
	return &pb.Result{Workspace: describeWorkspace(workspace)}, t.checkQuotas(newName, growth{isNewWorkspace: true})
}

func (t *transaction) removeDeletedName(workspace *pb.WorkspaceRecord) {
	if key := makeKey(tableDeletedName, []byte(workspace.Name)); bytes.Equal(t.get(key), workspace.Id) {
		t.delete(key)
	}
}

// ListDeletedWorkspaces returns one page of the workspaces that can be undeleted, by ID.
// Version 1 recorded no wall time for a deletion, so that is estimated from now and the log clock.
func (v *View) ListDeletedWorkspaces(prefix string, afterID []byte, now time.Time) (_ *pb.ListWorkspacesResponse, err error) {
	defer catchFailure(&err)
	global, response := v.getGlobal(), &pb.ListWorkspacesResponse{}
	var page pageBudget
	for _, value := range v.scan(makeKey(tableWorkspace), getSuccessor(afterID)) {
		workspace := decodeRecord[pb.WorkspaceRecord](value)
		if !isRecoverable(global, workspace) || !strings.HasPrefix(workspace.Name, prefix) {
			continue
		}
		info := describeWorkspace(workspace)
		info.DeletedNs = cmp.Or(info.DeletedNs, now.UnixNano()-(global.Clock-workspace.DeletedClock))
		if response.More = !page.add(info, maxPageLength); response.More {
			break
		}
		response.Workspaces = append(response.Workspaces, info)
	}
	return response, nil
}

// expireDeletedWorkspace starts the purge, unless the workspace was undeleted or deleted again.
func (t *transaction) expireDeletedWorkspace(workspaceID []byte) {
	if workspace := t.getWorkspace(workspaceID); workspace.GetStatus() == statusDeleted && !isRecoverable(t.global, workspace) {
		t.addTombstone(workspace)
		if t.getPurge(workspaceID) != nil || len(workspace.PurgedSourceIds) > 0 { // It may be the last to have what a purge dropped.
			workspace.PurgedBefore = allGenerations
			t.purgeHiddenBases(workspace)
			t.startErasure(workspace, nil)
		}
		t.discardWorkspace(workspace)
	}
}

// discardWorkspace makes a deleted workspace unrecoverable, and saves it.
func (t *transaction) discardWorkspace(workspace *pb.WorkspaceRecord) {
	t.releaseForkSource(workspace)
	if workspace.BasePinCount > 0 {
		t.hideWorkspace(workspace)
	} else {
		t.startPurge(workspace)
	}
}

func (t *transaction) startPurge(workspace *pb.WorkspaceRecord) {
	workspace.Status = statusPurging
	t.startTimer(timerPurge, t.global.Clock, workspace.Id, nil)
	t.saveWorkspace(workspace)
}

// purgeWorkspace releases the workspace's packs within budget, and then deletes its stages and records.
func (t *transaction) purgeWorkspace(workspaceID []byte, budget *workBudget) {
	workspace := t.getWorkspace(workspaceID)
	if workspace.GetStatus() != statusPurging {
		return
	}
	for packID := range t.scan(makeKey(tablePackReference, workspaceID), nil) {
		if !budget.spend(1) {
			t.startTimer(timerPurge, t.global.Clock, workspaceID, nil)
			return
		}
		if t.getPack(packID).GetReferenceCount() > 1 {
			t.disableTombstone(workspaceID) // Only this reference shows which other workspaces have its content.
		}
		t.releasePack(workspace, packID)
	}
	if !workspace.HashesSummaryKeys {
		t.disableTombstone(workspaceID) // Only its rows show some of the forks of version 1.
	}
	for _, reference := range workspace.Stages {
		t.abortStage(t.getStage(reference.Id))
	}
	for _, table := range workspaceTables {
		t.deletePrefix(makeKey(table, workspaceID))
	}
	if t.hasSurvivors() {
		t.deletePrefix(makeKey(tableSurvivor, workspaceID))
	}
	t.addBasePins(workspace, -1)
	t.releaseCopiedLayers(workspace)
	t.recordRemoval(workspace)
	budget.spend(len(workspaceTables) + len(workspace.Bases))
	if t.isActive(format.StateVersion4) {
		t.replaceUsage(t.getWorkspace(workspaceID), nil)
		t.delete(makeKey(tableLabels, workspaceID))
	}
	t.delete(makeKey(tableWorkspace, workspaceID))
}
