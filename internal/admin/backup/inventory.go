package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"path"
	"slices"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/lazyregexp"
	"github.com/quillfern/snapws/proto/pb"
)

// unfinishedObjectPattern matches the temporary file that a killed backup leaves in a directory.
var unfinishedObjectPattern = lazyregexp.New(`^(` + pageKind + `/\.[0-9a-f]{64}|` + packKind + `/\.[0-9a-f]{32})[0-9]+$`)

// An inventory is the content of a location at one time.
type inventory struct {
	// records are oldest first. damagedRecords has the causes of those that cannot be parsed, by backup name.
	records        []*pb.BackupRecord
	damagedRecords map[string]error
	// sizes has the pages and packs, also unfinished ones, which no record uses.
	sizes map[string]int64
	// isPartial has the names of the records whose backup another cell lacks.
	isPartial map[string]bool
	// hasLostPacks has the names of the backups that have lost packs in any cell. Only pruning sets it.
	hasLostPacks map[string]bool
}

// markPartialBackups sets isPartial in cells. A backup is whole if cell 0 has it, and so has each other cell that its record counts.
func markPartialBackups(cells []*inventory) {
	isWhole := map[string]bool{}
	for _, record := range cells[0].records {
		count := max(int(record.GetCellCount()), 1)
		isWhole[record.GetName()] = count <= len(cells) &&
			!slices.ContainsFunc(cells[:count], func(cell *inventory) bool { return !cell.hasBackup(record.GetName()) })
	}
	for _, cell := range cells {
		cell.isPartial = map[string]bool{}
		for _, record := range cell.records {
			cell.isPartial[record.GetName()] = !isWhole[record.GetName()]
		}
	}
}

func listBackupNames(ctx context.Context, store objectstore.Store) (names []string, err error) {
	objects, err := store.List(ctx, recordKind)
	for _, object := range slices.Sorted(maps.Keys(objects)) {
		if name := path.Base(object); isBackupName(name) {
			names = append(names, name)
		}
	}
	return names, err
}

func listObjects(ctx context.Context, store objectstore.Store) (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, kind := range []string{pageKind, packKind} {
		listed, err := store.List(ctx, kind)
		if err != nil {
			return nil, err
		}
		maps.Copy(sizes, listed)
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool {
		return !isBackupObject(name) && !unfinishedObjectPattern.Get().MatchString(name)
	})
	return sizes, nil
}

// readRecords returns an inventory without sizes.
func readRecords(ctx context.Context, store objectstore.Store) (*inventory, error) {
	names, err := listBackupNames(ctx, store)
	if err != nil {
		return nil, err
	}
	content := &inventory{damagedRecords: map[string]error{}}
	for _, name := range names {
		switch record, err := readRecord(ctx, store, name); {
		case err == nil:
			record.Name, content.records = name, append(content.records, record)
		case errors.Is(err, errDamagedRecord):
			content.damagedRecords[name] = err
		case !apierror.HasCode(err, apierror.NotFound):
			return nil, err
		}
	}
	assignSequences(content.records)
	// Names hold the time of a clock that may be wrong.
	slices.SortStableFunc(content.records, func(a, b *pb.BackupRecord) int {
		return cmp.Or(cmp.Compare(a.GetSequence(), b.GetSequence()), cmp.Compare(a.GetLogIndex(), b.GetLogIndex()))
	})
	return content, nil
}

// assignSequences gives each record of the first release, which wrote no sequence, the highest one among the records that it follows
// by both name and log index. That release can write to a location after a later one, during an upgrade. records are sorted by name.
func assignSequences(records []*pb.BackupRecord) {
	for index, record := range records {
		if record.GetSequence() != 0 {
			continue
		}
		for _, earlier := range records[:index] {
			if earlier.GetLogIndex() <= record.GetLogIndex() {
				record.Sequence = max(record.Sequence, earlier.GetSequence())
			}
		}
	}
}

// readCells returns the result of readRecords for cell 0, for each cell that one of its backups counts, and for each next one that has a backup.
func readCells(ctx context.Context, store objectstore.Store) (cells []*inventory, _ error) {
	for cellCount := 1; ; {
		content, err := readRecords(ctx, objectstore.SelectCell(store, len(cells)))
		if err != nil {
			return nil, err
		} else if content.isEmpty() && len(cells) >= cellCount {
			markPartialBackups(cells)
			return cells, nil
		}
		for _, record := range content.records {
			cellCount = max(cellCount, min(int(record.GetCellCount()), id.MaxCellCount))
		}
		cells = append(cells, content)
	}
}

// List returns the names of the backups in store that every cell has, and those that each cell has, oldest first. It includes cell 0 even if that has none.
func List(ctx context.Context, store objectstore.Store) (wholeNames []string, namesByCell [][]string, _ error) {
	cells, err := readCells(ctx, store)
	if err != nil {
		return nil, nil, err
	}
	for _, content := range cells {
		for _, err := range content.damagedRecords {
			slog.Warn("a backup is not listed", "error", err)
		}
		names := []string{}
		for _, record := range content.records {
			names = append(names, record.GetName())
		}
		namesByCell = append(namesByCell, names)
	}
	return cells[0].removePartial(namesByCell[0]), namesByCell, nil
}

// removePartial returns a copy of names without those of partial backups.
func (i *inventory) removePartial(names []string) []string {
	return slices.DeleteFunc(append([]string{}, names...), func(name string) bool { return i.isPartial[name] })
}

func (i *inventory) isEmpty() bool { return len(i.records)+len(i.damagedRecords) == 0 }

// getNewest returns nil for a location without backups.
func (i *inventory) getNewest() *pb.BackupRecord {
	if len(i.records) == 0 {
		return nil
	}
	return i.records[len(i.records)-1]
}

func (i *inventory) hasBackup(name string) bool {
	return i.damagedRecords[name] != nil || slices.ContainsFunc(i.records, func(record *pb.BackupRecord) bool { return record.GetName() == name })
}

func (i *inventory) hasObjects(record *pb.BackupRecord) bool {
	for _, page := range record.GetPages() {
		if i.sizes[page.GetObject()] != page.GetSize() {
			return false
		}
	}
	return !slices.ContainsFunc(record.GetObjects(), func(object string) bool { return i.sizes[object] == 0 })
}

// listObsolete returns what to delete, in order, so that current and the newest keepCount - 1 complete backups remain.
// If all of those lack lost packs, the newest backup from before the loss remains too.
// So does each backup of another cluster, and everything if a record is damaged and fewer than keepCount backups are complete.
func (i *inventory) listObsolete(current *pb.BackupRecord, keepCount int) (objects []string) {
	for name := range i.damagedRecords {
		objects = append(objects, recordKind+"/"+name)
	}
	unused, hasLossFreeBackup := maps.Clone(i.sizes), false
	for _, record := range slices.Backward(append(slices.Clone(i.records), current)) {
		isLossFree, isOwn := len(record.GetLostPacks()) == 0 && !i.hasLostPacks[record.GetName()], record.GetClusterId() == current.GetClusterId()
		if isOwn && keepCount <= 0 && (hasLossFreeBackup || !isLossFree) {
			objects = append(objects, recordKind+"/"+record.GetName())
			continue
		}
		if record == current || isOwn && i.hasObjects(record) && !i.isPartial[record.GetName()] {
			keepCount, hasLossFreeBackup = keepCount-1, hasLossFreeBackup || isLossFree
		}
		for _, object := range record.GetObjects() {
			delete(unused, object)
		}
	}
	if len(i.damagedRecords) > 0 && keepCount > 0 {
		return nil
	}
	return append(objects, slices.Sorted(maps.Keys(unused))...)
}
