package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quillfern/snapws/proto/pb"
)

// pruneCells follows a backup that every cell has. writers is by cell, and each still has its hold.
// It deletes the backups beyond keepCount, unless that would lose one that restores while the new one does not.
func pruneCells(ctx context.Context, writers []*writer, keepCount int) error {
	var cells []*inventory
	var current []*pb.BackupRecord
	for _, w := range writers {
		cells, current = append(cells, w.before), append(current, w.record)
	}
	obsolete := listObsoleteByCell(cells, current, keepCount)
	if slices.ContainsFunc(slices.Concat(obsolete...), isRecord) {
		for cell, w := range writers {
			if err := w.checkReplacement(ctx, w.record, obsolete[cell]); err != nil {
				return err
			}
		}
	}
	for cell, w := range writers {
		if err := cmp.Or(w.deleteObjects(ctx, obsolete[cell]), w.hold.checkValid()); err != nil {
			return err
		}
	}
	return nil
}

// listObsoleteByCell is listObsolete for each of cells. A defect of a backup in one cell counts in all, so all keep the same backups.
func listObsoleteByCell(cells []*inventory, current []*pb.BackupRecord, keepCount int) (obsolete [][]string) {
	markPartialBackups(cells)
	isUnusable, hasLostPacks := map[string]bool{}, map[string]bool{}
	for index, cell := range cells {
		for name := range cell.damagedRecords {
			isUnusable[name] = true
		}
		for _, record := range append(slices.Clone(cell.records), current[index]) {
			name := record.GetName()
			isUnusable[name] = isUnusable[name] || record.GetClusterId() != current[index].GetClusterId() || !cell.hasObjects(record)
			hasLostPacks[name] = hasLostPacks[name] || len(record.GetLostPacks()) > 0
		}
	}
	for index, cell := range cells {
		for name := range cell.isPartial {
			cell.isPartial[name] = cell.isPartial[name] || isUnusable[name]
		}
		cell.hasLostPacks = hasLostPacks
		obsolete = append(obsolete, cell.listObsolete(current[index], keepCount))
	}
	return obsolete
}

func (w *writer) deleteObjects(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := cmp.Or(context.Cause(ctx), w.hold.checkValid()); err != nil {
			return err
		}
		if err := w.store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func isRecord(object string) bool { return strings.HasPrefix(object, recordKind+"/") }

// checkReplacement reads current back. It skips the packs that all records in obsolete name too: if one is damaged, none of those backups restores either.
func (w *writer) checkReplacement(ctx context.Context, current *pb.BackupRecord, obsolete []string) error {
	records := slices.DeleteFunc(slices.Clone(obsolete), func(name string) bool { return !isRecord(name) })
	useCounts := map[string]int{}
	for _, record := range w.before.records {
		if slices.Contains(records, recordKind+"/"+record.GetName()) {
			for _, object := range record.GetObjects() {
				useCounts[object]++
			}
		}
	}
	v := newVerifier(w.store)
	for object, useCount := range useCounts {
		if useCount == len(records) && !isPage(object) {
			v.verdicts[object] = nil
		}
	}
	problems, err := v.verifyBackup(ctx, current)
	if err == nil && len(problems) > 0 {
		// A later backup may have pruned this one, whose hold it then took over.
		err = cmp.Or(w.checkExclusive(ctx),
			fmt.Errorf("%s; no backup was pruned: delete the objects that 'backup verify' names, and run the backup again", problems[0]))
	}
	return err
}
