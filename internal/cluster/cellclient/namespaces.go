package cellclient

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

// A cell refuses the names of a namespace that it may not store, so a route is only a guess until the cell has answered.

const (
	// lookupHedgeDelay is how long cell 0 may take before the other cells are asked whether a namespace is theirs.
	lookupHedgeDelay = 100 * time.Millisecond
	// After a loss, cells refuse each other's assignments for a few seconds. rerouteTimeout applies to a call without a deadline.
	rerouteDelay   = 100 * time.Millisecond
	rerouteTimeout = 10 * time.Second
)

// An Operand is a workspace that a call names.
type Operand struct {
	Name string
	// IsNew says that the call creates the workspace, so its namespace is assigned if it has no cell: with PrefersFirst, to that of the first operand.
	IsNew, PrefersFirst bool
}

// Route is RouteAll for one workspace that the call does not create.
func (s *Set) Route(ctx context.Context, workspaceName string, call func(*Cell) error) error {
	return s.RouteAll(ctx, []Operand{{Name: workspaceName}}, func(cells []*Cell) error { return call(cells[0]) })
}

// CreateNamespace returns the cell that the namespace has after assignment.
func (s *Set) CreateNamespace(ctx context.Context, assignment *pb.AssignNamespace) (cell *Cell, _ error) {
	if err := manifest.ValidateNamespace(assignment.GetName()); err != nil {
		return nil, err
	} else if err := s.GetFirst().Storage.RequireVersion(ctx, format.StateVersion4, "a namespace"); err != nil {
		return nil, err
	}
	if index := int(assignment.GetCell()); index > 0 && index < len(s.List()) { // A stopped cell could not complete the assignment.
		if _, err := Read(ctx, s.List()[index], storageAPI.GetCellRecord, &pb.GetCellRecordRequest{}); err != nil {
			return nil, fmt.Errorf("cell %d: %w", index, err)
		}
	}
	err := retryWrongCell(ctx, func() (err error) {
		cell, err = s.resolve(ctx, assignment.GetName(), assignment)
		return err
	})
	return cell, err
}

// NeedsAssignment reports whether the creation of workspaceName would assign its namespace to one of several cells.
func (s *Set) NeedsAssignment(ctx context.Context, workspaceName string) (bool, error) {
	namespace := manifest.GetNamespace(workspaceName)
	if namespace == "" || len(s.List()) == 1 {
		return false, nil
	}
	if err := s.Route(ctx, workspaceName, func(*Cell) error { return nil }); err != nil { // It caches an assigned namespace.
		return false, err
	}
	_, isCached := s.namespaces.getCell(namespace)
	return !isCached, nil
}

// RouteAll passes call the cell of each operand, which is cell 0 if its namespace has none. It repeats a call that fails with apierror.IsWrongCell.
func (s *Set) RouteAll(ctx context.Context, operands []Operand, call func([]*Cell) error) error {
	attempt := func(usesCache bool) (err error) {
		known, cells := s.List(), make([]*Cell, len(operands))
		for position, operand := range operands {
			namespace := manifest.GetNamespace(operand.Name)
			if namespace == "" || usesCache && len(known) == 1 || manifest.ValidateNamespace(namespace) != nil {
				cells[position] = known[0]
			} else if index, isCached := s.namespaces.getCell(namespace); usesCache && isCached && index < len(known) {
				cells[position] = known[index]
			} else if cells[position], err = s.resolve(ctx, namespace, operand.newAssignment(namespace, cells[0])); err != nil {
				return storageclient.MarkUnapplied(err)
			}
		}
		return call(cells)
	}
	if err := attempt(true); !apierror.IsWrongCell(err) {
		return err
	}
	return retryWrongCell(ctx, func() error { return attempt(false) })
}

// newAssignment returns nil unless the operand is new.
func (o Operand) newAssignment(namespace string, first *Cell) *pb.AssignNamespace {
	if !o.IsNew {
		return nil
	} else if o.PrefersFirst {
		return &pb.AssignNamespace{Name: namespace, Cell: new(uint32(first.Index))}
	}
	return &pb.AssignNamespace{Name: namespace}
}

// retryWrongCell counts rerouteTimeout from the first refusal, because the attempt before it can take any time.
func retryWrongCell(ctx context.Context, attempt func() error) error {
	_, hasDeadline := ctx.Deadline()
	err := attempt()
	for start := time.Now(); apierror.IsWrongCell(err) && (hasDeadline || time.Since(start) <= rerouteTimeout); err = attempt() {
		select {
		case <-ctx.Done():
			return err
		case <-time.After(rerouteDelay):
		}
	}
	return err
}

// resolve needs only one of cell 0 and the namespace's own cell, unless it has to assign the namespace.
func (s *Set) resolve(ctx context.Context, namespace string, assignment *pb.AssignNamespace) (*Cell, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	others := s.List()[1:]
	owners := make(chan *Cell, len(others))
	defer time.AfterFunc(lookupHedgeDelay, func() {
		for _, cell := range others {
			go func() {
				response, err := Read(ctx, cell, storageAPI.FindNamespace, &pb.FindNamespaceRequest{Name: namespace})
				if response.GetNamespace() != nil {
					owners <- cell
					cancel(nil)
				} else if apierror.HasCode(err, apierror.PermissionDenied) {
					cancel(err)
				}
			}()
		}
	}).Stop()
	owner, err := s.resolveInMap(ctx, namespace, assignment)
	if err != nil && len(owners) > 0 {
		owner, err = <-owners, nil
	} else if cause := context.Cause(ctx); err != nil && apierror.HasCode(cause, apierror.PermissionDenied) {
		err = cause
	}
	if err != nil {
		return nil, fmt.Errorf("find the cell of namespace %q: %w", namespace, err)
	} else if owner == nil {
		s.namespaces.forget(namespace)
		return s.GetFirst(), nil
	}
	s.namespaces.add(namespace, owner.Index)
	return owner, nil
}

// resolveInMap returns nil for a namespace that has no cell. It completes an assignment that the cell has not recorded.
func (s *Set) resolveInMap(ctx context.Context, namespace string, assignment *pb.AssignNamespace) (*Cell, error) {
	lookup := &pb.FindNamespaceRequest{Name: namespace}
	response, err := Read(ctx, s.GetFirst(), storageAPI.FindNamespace, lookup)
	if err != nil || response.GetNamespace() == nil && assignment == nil {
		return nil, err
	}
	if entry := response.GetNamespace(); entry != nil {
		cell, err := s.findByIndex(ctx, int(entry.GetCell()))
		if err != nil || cell.Index == 0 {
			return cell, err
		}
		if response, err = Read(ctx, cell, storageAPI.FindNamespace, lookup); err != nil || response.GetNamespace() != nil {
			return cell, err
		}
		assignment = &pb.AssignNamespace{Name: namespace, Cell: &entry.Cell}
	} else if assignment.Cell == nil {
		if assignment, err = s.avoidStoppedCells(ctx, namespace); err != nil {
			return nil, err
		}
	}
	result, err := s.GetFirst().Storage.Submit(ctx, &pb.Command{Operation: &pb.Command_AssignNamespace{AssignNamespace: assignment}})
	if err != nil {
		return nil, err
	}
	cell, err := s.findByIndex(ctx, int(result.GetNamespace().GetCell()))
	if err == nil && cell.Index != 0 {
		_ = failpoint.Inject(ctx, "cells.before-claim", namespace) // It only delays.
		claim := &pb.ClaimNamespace{Name: namespace, MapEpoch: result.GetClusterEpoch()}
		_, err = cell.Storage.Submit(ctx, &pb.Command{Operation: &pb.Command_ClaimNamespace{ClaimNamespace: claim}})
	}
	if apierror.HasCode(err, apierror.Unavailable) && !apierror.IsWrongCell(err) {
		err = apierror.New(apierror.OutcomeUnknown, "it is assigned to cell %d: %s", result.GetNamespace().GetCell(), err)
	}
	return cell, err
}

// avoidStoppedCells returns the assignment of a new namespace. It names the next cell if the one with the fewest namespaces has no leader.
// Otherwise it leaves the choice to the log of cell 0, which also balances concurrent assignments.
func (s *Set) avoidStoppedCells(ctx context.Context, namespace string) (*pb.AssignNamespace, error) {
	assignment, cells := &pb.AssignNamespace{Name: namespace}, slices.Clone(s.List())
	record, err := Read(ctx, s.GetFirst(), storageAPI.GetCellRecord, &pb.GetCellRecordRequest{})
	if err != nil {
		return nil, err
	}
	counts := record.GetNamespaceCounts()
	cells = cells[:min(len(cells), len(counts))]
	slices.SortStableFunc(cells, func(a, b *Cell) int { return cmp.Compare(counts[a.Index], counts[b.Index]) })
	if rank := slices.IndexFunc(cells, func(cell *Cell) bool { return cell.Index == 0 || cell.HasLeader(ctx) }); rank > 0 {
		assignment.Cell = new(uint32(cells[rank].Index))
	}
	return assignment, nil
}

// FindCurrentByID is FindByID, but first asks cell 0 for a cell that it does not know. It returns nil if there is no such cell.
func (s *Set) FindCurrentByID(ctx context.Context, workspaceID []byte) (cell *Cell, err error) {
	if cell, err = s.FindByID(workspaceID); err != nil {
		_, err = s.ListCurrent(ctx)
		cell, _ = s.FindByID(workspaceID) // Without an error of the list, the cell does not exist.
	}
	return cell, err
}

// findByIndex takes the index of a cell that the map names.
func (s *Set) findByIndex(ctx context.Context, index int) (*Cell, error) {
	if cells := s.List(); index < len(cells) {
		return cells[index], nil
	}
	cells, err := s.ListCurrent(ctx)
	if err == nil && index >= len(cells) {
		err = apierror.New(apierror.Unavailable, "cell 0 does not list cell %d", index)
	}
	if err != nil {
		return nil, err
	}
	return cells[index], nil
}

// ListNamespaces yields the pages of a cell's entries, which are those of all cells for cell 0. It ends after an error.
func ListNamespaces(ctx context.Context, cell *Cell) iter.Seq2[[]*pb.Namespace, error] {
	return func(yield func([]*pb.Namespace, error) bool) {
		for request := (&pb.ListNamespacesRequest{}); ; {
			page, err := Read(ctx, cell, storageAPI.ListNamespaces, request)
			if !yield(page.GetNamespaces(), err) || !page.GetMore() {
				return
			}
			request = &pb.ListNamespacesRequest{After: page.GetNamespaces()[len(page.GetNamespaces())-1].GetName()}
		}
	}
}

// VerifyNamespaces describes each namespace that cell lists and the map does not give it, as until cell 0 has imported a restored list.
func (s *Set) VerifyNamespaces(ctx context.Context, cell *Cell) (problems []string, _ error) {
	isUnmapped := map[string]bool{}
	for _, source := range []*Cell{cell, s.GetFirst()} { // An entry of the map precedes that of the cell.
		for page, err := range ListNamespaces(ctx, source) {
			if err != nil {
				return nil, err
			}
			for _, entry := range page {
				if source == cell {
					isUnmapped[entry.GetName()] = true
				} else if int(entry.GetCell()) == cell.Index {
					delete(isUnmapped, entry.GetName())
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isUnmapped)) {
		problems = append(problems, fmt.Sprintf("cell %d stores namespace %q, which cell 0 does not assign to it", cell.Index, name))
	}
	return problems, nil
}
