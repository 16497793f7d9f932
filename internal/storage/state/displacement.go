package state

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A cell that yields a namespace keeps its workspaces, which may have acknowledged commits, under new names. Since version 5.

// One YieldNamespace renames at most maxRenamesPerEntry workspaces, and looks for deleted ones among maxScannedPerEntry.
const maxRenamesPerEntry, maxScannedPerEntry = 256, 4096

// yieldNamespace changes the namespace's entry last, so that the leader of cell 0 finds the duplicate again after an interruption.
func (t *transaction) yieldNamespace(request *pb.YieldNamespace) (*pb.Result, error) {
	if !t.isActive(format.StateVersion5) {
		return nil, newUnknownOperationError()
	}
	record, prefix := t.getCellRecord(), request.Name+"/"
	if err := manifest.ValidateNamespace(request.Name); err != nil {
		return nil, err
	} else if request.OwnerCell == record.Index || record.Index == 0 && int(request.OwnerCell) >= len(record.NamespaceCounts) {
		return nil, apierror.New(apierror.InvalidArgument, "owner_cell is %d, expected another open cell than %d", request.OwnerCell, record.Index)
	}
	budget, cursorKey := workBudget(maxRenamesPerEntry), makeKey(tableCursor, []byte{byte(tableNamespace)}, []byte(request.Name))
	if !t.displaceUnnamedWorkspaces(prefix, cursorKey, &budget) {
		return &pb.Result{InProgress: true}, nil
	}
	for _, names := range []table{tableName, tableDeletedName} {
		for name, workspaceID := range t.scanNames(names, prefix, "") {
			if !budget.spend(1) {
				return &pb.Result{InProgress: true}, nil
			}
			t.delete(makeKey(names, name))
			if workspace := t.getWorkspace(workspaceID); isLiveOrDeleted(workspace) {
				t.displaceWorkspace(workspace)
				t.set(makeKey(names, []byte(workspace.Name)), workspace.Id)
			}
		}
	}
	t.delete(cursorKey)
	t.deletePrefix(makeKey(tableQuota, []byte(prefix)))
	entry := t.findNamespace(request.Name)
	if record = t.getCellRecord(); record.Index != 0 {
		t.delete(makeKey(tableNamespace, []byte(request.Name)))
	} else if entry != nil {
		record.NamespaceCounts[entry.Cell]--
		t.addNamespace(record, request.Name, request.OwnerCell)
		t.saveCellRecord(record)
	}
	return &pb.Result{}, nil
}

// displaceUnnamedWorkspaces renames the deleted workspaces below prefix that a later deletion has replaced in tableDeletedName.
// It reports whether the scan has ended.
func (t *transaction) displaceUnnamedWorkspaces(prefix string, cursorKey []byte, budget *workBudget) bool {
	scans := workBudget(maxScannedPerEntry)
	for workspaceID, value := range t.scan(makeKey(tableWorkspace), t.get(cursorKey)) {
		workspace := decodeRecord[pb.WorkspaceRecord](value)
		isUnnamed := workspace.Status == statusDeleted && strings.HasPrefix(workspace.Name, prefix) &&
			!bytes.Equal(t.get(makeKey(tableDeletedName, []byte(workspace.Name))), workspaceID)
		if !scans.spend(1) || isUnnamed && !budget.spend(1) {
			t.set(cursorKey, bytes.Clone(workspaceID))
			return false
		} else if isUnnamed {
			t.displaceWorkspace(workspace)
		}
	}
	t.set(cursorKey, bytes.Repeat([]byte{0xff}, id.Size))
	return true
}

// displaceWorkspace renames and saves workspace. The new namespace differs for each cell and each restore.
func (t *transaction) displaceWorkspace(workspace *pb.WorkspaceRecord) {
	hash := chunk.ComputeHash([]byte(t.membership.GetClusterId()))
	name := fmt.Sprintf("displaced-%x/%s", hash[:6], workspace.Name)
	if len(name) > manifest.MaxNameBytes || workspace.Status == statusLive && t.get(makeKey(tableName, []byte(name))) != nil {
		name = fmt.Sprintf("displaced-%x/%x", hash[:6], workspace.Id)
	}
	t.migrateWorkspace(workspace)
	if ancestry := t.getAncestry(workspace.Id); ancestry != nil {
		ancestry.DisplacedName = workspace.Name
		t.saveAncestry(workspace.Id, ancestry)
	}
	workspace.Name, workspace.DisplacedIndex = name, t.global.Index
	t.recordNamespace(name)
	t.saveWorkspace(workspace)
}

// checkDisplacement refuses the commit of a mount whose name now leads to a workspace of another cell.
func checkDisplacement(workspace *pb.WorkspaceRecord, mount *pb.MountRecord) error {
	if workspace.DisplacedIndex == 0 || mount.Writer > workspace.DisplacedIndex {
		return nil
	}
	return apierror.New(apierror.HistoryLost, "the mounted workspace came from a backup of an abandoned history, and was renamed to %q", workspace.Name)
}

// ListDifferingNamespaces returns this cell's entries for the names of those entries that it has in another cell.
func (v *View) ListDifferingNamespaces(entries []*pb.Namespace) (differing []*pb.Namespace, err error) {
	defer catchFailure(&err)
	for _, entry := range entries {
		if own := cmp.Or(v.findNamespace(entry.GetName()), entry); own.GetCell() != entry.GetCell() {
			differing = append(differing, own)
		}
	}
	return differing, nil
}
