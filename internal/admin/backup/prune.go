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
func pruneCells(ctx context.Context, writers []*writer, keepCount int) error {
	var cells []*inventory
	for _, w := range writers {
		cells = append(cells, w.before)
	}
	markPartialBackups(cells)
	for _, w := range writers {
		if err := cmp.Or(w.pruneBackups(ctx, w.record, keepCount), w.hold.checkValid()); err != nil {
			return err
		}
	}
	return nil
}

// pruneBackups deletes the backups beyond keepCount, unless that would lose one that restores while current does not.
func (w *writer) pruneBackups(ctx context.Context, current *pb.BackupRecord, keepCount int) error {
	obsolete := w.before.listObsolete(current, keepCount)
	if err := w.checkReplacement(ctx, current, obsolete); err != nil {
		return err
	}
	for _, name := range obsolete {
		if err := cmp.Or(context.Cause(ctx), w.hold.checkValid()); err != nil {
			return err
		}
		if err := w.store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// checkReplacement reads current back if obsolete has a record. It skips the packs that all of those
// records name too: if one is damaged, none of these backups restores either.
func (w *writer) checkReplacement(ctx context.Context, current *pb.BackupRecord, obsolete []string) error {
	records := slices.DeleteFunc(slices.Clone(obsolete), func(name string) bool { return !strings.HasPrefix(name, recordKind+"/") })
	if len(records) == 0 {
		return nil
	}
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
