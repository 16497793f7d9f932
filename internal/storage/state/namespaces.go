package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// tableNamespace is the map from namespace to cell in cell 0, and in each other cell the list of its own namespaces. Since version 4.
// Only yieldNamespace changes an entry. These rules keep a namespace from getting two cells (journal/cells.md):
//
//   - A cell creates a workspace only in a namespace that it lists as its own. While cell 0 is the only cell, a creation adds the entry.
//   - Another cell lists a namespace only after cell 0 has assigned it, and only in the cluster epoch of cell 0 that it was told to accept.
//   - After a loss, cell 0 assigns nothing until it has told every cell its new epoch, and has then imported that cell's list.
//
// A cell never calls a workspace missing that another may have, so a caller's copy of the map needs no invalidation.

// getCellRecord returns nil before version 4.
func (s *store) getCellRecord() *pb.CellRecord {
	return getRecord[pb.CellRecord](s, makeKey(tableCell))
}

func (t *transaction) saveCellRecord(record *pb.CellRecord) { t.setRecord(makeKey(tableCell), record) }

// createCellRecord follows the activation of version 4.
func (t *transaction) createCellRecord() {
	record := &pb.CellRecord{Index: uint32(format.GetCell(t.membership.GetClusterId())), IsUnreconciled: t.global.FenceIndex > 0}
	if record.Index == 0 {
		record.NamespaceCounts = []uint64{0}
	} else if t.isActive(format.StateVersion5) && format.GetFoundingTime(t.membership.GetClusterId()) > 0 {
		record.RevocationHorizon = new(int64(unknownHorizon))
	}
	t.saveCellRecord(record)
}

// findNamespace returns nil if there is no entry. The empty name, of the workspaces without a slash, is in cell 0.
func (s *store) findNamespace(name string) *pb.Namespace {
	if name == "" {
		return &pb.Namespace{}
	}
	if value := s.get(makeKey(tableNamespace, []byte(name))); value != nil {
		return &pb.Namespace{Name: name, Cell: uint32(value[0])}
	}
	return nil
}

// addNamespace changes record, which the caller saves.
func (t *transaction) addNamespace(record *pb.CellRecord, name string, cell uint32) {
	t.set(makeKey(tableNamespace, []byte(name)), []byte{byte(cell)})
	if record.Index == 0 {
		record.NamespaceCounts[cell]++
	}
}

// recordNamespace lists the namespace of a workspace or quota that this cell has accepted, or had before version 4.
func (t *transaction) recordNamespace(workspaceName string) {
	if name := manifest.GetNamespace(workspaceName); t.isActive(format.StateVersion4) && t.findNamespace(name) == nil {
		record := t.getCellRecord()
		t.addNamespace(record, name, record.Index)
		t.saveCellRecord(record)
	}
}

// checkCell fails if another cell may have a workspace with this name, or with this prefix if it has a slash.
func (s *store) checkCell(workspaceName string) error {
	return s.checkNamespace(workspaceName, func(*pb.CellRecord) bool { return true })
}

// checkCellForCreation fails unless this cell may create a workspace with this name.
func (s *store) checkCellForCreation(workspaceName string) error {
	return s.checkNamespace(workspaceName, func(record *pb.CellRecord) bool { return len(record.NamespaceCounts) == 1 })
}

func (s *store) checkNamespace(workspaceName string, acceptsUnassigned func(*pb.CellRecord) bool) error {
	record, name := s.getCellRecord(), manifest.GetNamespace(workspaceName)
	entry := s.findNamespace(name)
	if record == nil || entry != nil && entry.Cell == record.Index || entry == nil && record.Index == 0 && !record.IsUnreconciled && acceptsUnassigned(record) {
		return nil
	}
	return apierror.NewWrongCell("cell %d does not store namespace %.200q; an executor of release 53cc2b5 needs an upgrade to use other cells",
		record.Index, name)
}

func (s *store) checkWorkspaceCell(workspaceID []byte) error {
	if record := s.getCellRecord(); record != nil && id.GetCell(workspaceID) != int(record.Index) {
		return apierror.New(apierror.InvalidArgument, "workspace ID %x belongs to cell %d, and this is cell %d", workspaceID, id.GetCell(workspaceID), record.Index)
	}
	return nil
}

// openCellRecord returns the record for a command that only cell 0 applies, or only the others.
func (t *transaction) openCellRecord(isForCellZero bool) (*pb.CellRecord, error) {
	record := t.getCellRecord()
	if record == nil {
		return nil, t.checkVersion4("a namespace")
	} else if isForCellZero != (record.Index == 0) {
		return nil, apierror.New(apierror.InvalidArgument, "cell %d does not apply this command", record.Index)
	}
	return record, nil
}

func newUnreconciledError() error {
	return apierror.New(apierror.Unavailable, "cell 0 has recovered from a loss, and needs an answer from every cell before it knows all namespaces")
}

func (t *transaction) assignNamespace(assignment *pb.AssignNamespace) (*pb.Result, error) {
	record, err := t.openCellRecord(true)
	if err := cmp.Or(err, manifest.ValidateNamespace(assignment.Name)); err != nil {
		return nil, err
	}
	entry, counts := t.findNamespace(assignment.Name), record.NamespaceCounts
	switch {
	case record.IsUnreconciled && (entry == nil || entry.Cell != 0):
		return nil, newUnreconciledError()
	case int(assignment.GetCell()) >= len(counts):
		return nil, apierror.New(apierror.InvalidArgument, "cell is %d, and the deployment has the cells 0 to %d", assignment.GetCell(), len(counts)-1)
	case entry == nil:
		if entry = (&pb.Namespace{Name: assignment.Name, Cell: assignment.GetCell()}); assignment.Cell == nil {
			entry.Cell = uint32(slices.Index(counts, slices.Min(counts)))
		}
		t.addNamespace(record, entry.Name, entry.Cell)
		t.saveCellRecord(record)
	}
	return &pb.Result{Namespace: entry}, nil
}

func (t *transaction) claimNamespace(claim *pb.ClaimNamespace) (*pb.Result, error) {
	record, err := t.openCellRecord(false)
	if err := cmp.Or(err, manifest.ValidateNamespace(claim.Name)); err != nil {
		return nil, err
	}
	if t.findNamespace(claim.Name) == nil {
		if record.IsUnreconciled || !bytes.Equal(claim.MapEpoch, record.MapEpoch) {
			return nil, apierror.NewWrongCell("cell 0 or cell %d has recovered from a loss, and they have not compared their namespaces yet", record.Index)
		}
		t.addNamespace(record, claim.Name, record.Index)
	}
	return &pb.Result{}, nil
}

func (t *transaction) setMapEpoch(update *pb.SetMapEpoch) (*pb.Result, error) {
	record, err := t.openCellRecord(false)
	if err != nil {
		return nil, err
	} else if !bytes.Equal(update.PreviousEpoch, record.MapEpoch) && !bytes.Equal(update.MapEpoch, record.MapEpoch) {
		return nil, apierror.New(apierror.Conflict, "the epoch of the map is %x, expected %x", record.MapEpoch, update.PreviousEpoch)
	}
	record.MapEpoch, record.IsUnreconciled = update.MapEpoch, false
	t.saveCellRecord(record)
	return &pb.Result{}, nil
}

func (t *transaction) importNamespaces(imported *pb.ImportNamespaces) (*pb.Result, error) {
	record, err := t.openCellRecord(true)
	limitErr := cmp.Or(checkLimit("the number of namespaces", len(imported.Namespaces), maxPageLength),
		checkLimit("the number of cells", int(imported.CellCount), id.MaxCellCount))
	switch err := cmp.Or(err, limitErr); {
	case err != nil:
		return nil, err
	case !bytes.Equal(imported.MapEpoch, t.global.ClusterEpoch) || int(imported.CellCount) < len(record.NamespaceCounts):
		return nil, apierror.New(apierror.Conflict, "the import is for %d cells in epoch %x, and cell 0 has %d in epoch %x",
			imported.CellCount, imported.MapEpoch, len(record.NamespaceCounts), t.global.ClusterEpoch)
	case t.global.IsMigratingAncestry && imported.CellCount > 1:
		return nil, apierror.New(apierror.Busy, "cell 0 is still recording the namespaces that predate format version 4")
	}
	record.NamespaceCounts = append(record.NamespaceCounts, make([]uint64, int(imported.CellCount)-len(record.NamespaceCounts))...)
	for _, entry := range imported.Namespaces {
		if err := cmp.Or(manifest.ValidateNamespace(entry.Name), checkLimit("the index of a cell", int(entry.Cell), int(imported.CellCount)-1)); err != nil {
			return nil, err
		} else if t.findNamespace(entry.Name) == nil {
			t.addNamespace(record, entry.Name, entry.Cell)
		}
	}
	record.IsUnreconciled = record.IsUnreconciled && !imported.IsLast
	t.saveCellRecord(record)
	return &pb.Result{}, nil
}

// GetCellRecord fails before version 4.
func (v *View) GetCellRecord() (_ *pb.CellRecord, err error) {
	defer catchFailure(&err)
	if record := v.getCellRecord(); record != nil {
		return record, nil
	}
	return nil, apierror.New(apierror.Unavailable, "cells need format version 4, which becomes active once every storage node is upgraded and running")
}

// FindNamespace fails in an unreconciled cell 0, unless the namespace is its own.
func (v *View) FindNamespace(request *pb.FindNamespaceRequest) (_ *pb.FindNamespaceResponse, err error) {
	defer catchFailure(&err)
	record, err := v.GetCellRecord()
	entry := v.findNamespace(request.GetName())
	if err != nil {
		return nil, err
	} else if record.GetIndex() == 0 && record.GetIsUnreconciled() && (entry == nil || entry.Cell != 0) {
		return nil, newUnreconciledError()
	}
	return &pb.FindNamespaceResponse{Namespace: entry}, nil
}

// ListNamespaces returns one page of the entries, by name.
func (v *View) ListNamespaces(request *pb.ListNamespacesRequest) (_ *pb.ListNamespacesResponse, err error) {
	defer catchFailure(&err)
	if record, err := v.GetCellRecord(); err != nil {
		return nil, err
	} else if record.GetIndex() == 0 && record.GetIsUnreconciled() {
		return nil, newUnreconciledError()
	} else if record.GetIndex() == 0 && v.getGlobal().IsMigratingAncestry {
		return nil, apierror.New(apierror.Busy, "cell 0 is still recording the namespaces that predate format version 4")
	}
	response := &pb.ListNamespacesResponse{}
	for name, value := range v.scanNames(tableNamespace, "", request.GetAfter()) {
		if response.More = len(response.Namespaces) == maxPageLength; response.More {
			break
		}
		response.Namespaces = append(response.Namespaces, &pb.Namespace{Name: string(name), Cell: uint32(value[0])})
	}
	return response, nil
}

// CheckPrefix fails if prefix is within one namespace, and another cell may store that.
func (v *View) CheckPrefix(prefix string) (err error) {
	defer catchFailure(&err)
	if manifest.GetNamespace(prefix) == "" {
		return nil
	}
	return v.checkCell(prefix)
}
