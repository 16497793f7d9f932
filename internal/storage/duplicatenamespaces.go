package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// A backup of an abandoned history can bring back a namespace that another cell has got since. The leader of cell 0 finds that
// when it imports a list, and the restored cell then yields the namespace. See journal/bugs/abandoned-backup-gives-a-namespace-two-cells.md.

// resolveDuplicates takes entries of cell that were imported. It fails if the map had one in another cell, so that the import is repeated.
func (s *service) resolveDuplicates(ctx context.Context, cell *cellclient.Cell, entries []*pb.Namespace) error {
	record, err := s.GetCellRecord(ctx, nil) // The state then shows the import.
	if err != nil {
		return err
	}
	duplicates, err := queryState(s.replica, func(view *state.View) ([]*pb.Namespace, error) { return view.ListDifferingNamespaces(entries) })
	if err != nil || len(duplicates) == 0 {
		return err
	}
	cells := s.cells.List()
	for _, mapped := range duplicates {
		if int(mapped.GetCell()) >= len(cells) {
			return s.newUnknownCellError()
		}
		owner, yielding := cells[mapped.GetCell()], cell
		// The map stays right unless cell 0 has had a loss. Otherwise the cell that was restored last has the abandoned history.
		if record.GetIsUnreconciled() {
			if err := cmp.Or(owner.Storage.Refresh(ctx), cell.Storage.Refresh(ctx)); err != nil { // It updates their cluster IDs.
				return err
			} else if isMapOutdated(owner, cell, cells[0]) {
				owner, yielding = yielding, owner
			}
		}
		if err := yieldNamespace(ctx, mapped.GetName(), yielding, owner); err != nil {
			return err
		}
		if yielding.Index != 0 && owner == cell {
			if err := yieldNamespace(ctx, mapped.GetName(), cells[0], owner); err != nil { // It corrects the map.
				return err
			}
		}
		slog.Error("a restored backup gave a namespace a second cell, which renamed its workspaces to displaced-*/NAME",
			"namespace", mapped.GetName(), "owner_cell", owner.Index, "renaming_cell", yielding.Index)
	}
	return fmt.Errorf("%d namespace(s) had two cells, and the import starts again", len(duplicates))
}

// isMapOutdated reports whether listing, which lists a namespace, was founded before first restored the map, or before mapped was restored.
func isMapOutdated(mapped, listing, first *cellclient.Cell) bool {
	getTime := func(cell *cellclient.Cell) int64 {
		return format.GetFoundingTime(cell.Storage.GetMembership().GetClusterId())
	}
	return getTime(listing) <= max(getTime(mapped), getTime(first))
}

func yieldNamespace(ctx context.Context, name string, yielding, owner *cellclient.Cell) error {
	request := &pb.YieldNamespace{Name: name, OwnerCell: uint32(owner.Index)}
	for {
		result, err := yielding.Storage.Submit(ctx, &pb.Command{Operation: &pb.Command_YieldNamespace{YieldNamespace: request}})
		if err != nil || !result.GetInProgress() {
			return err
		}
	}
}
