package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// Report is the result of Verify.
type Report struct {
	IsIntact    bool     `json:"ok"`
	Backups     []string `json:"backups"`
	ObjectCount int      `json:"objects"`
	Problems    []string `json:"problems"`
}

type verifier struct {
	store objectstore.Store
	// scratch, if set, receives the index of each intact pack.
	scratch *scratchState
	// pagePacks has the packs that each page lists, and pageIndexes the log index that it holds.
	pageIndexes map[string]uint64
	pagePacks   map[string][]*pb.Pack
	// pageCellCounts has the result of state.CountCells for each page.
	pageCellCounts map[string]int
	mutex          sync.Mutex
	// verdicts has nil or the damage of each object that was read. Backups share objects.
	verdicts map[string]error
}

func newVerifier(store objectstore.Store) *verifier {
	return &verifier{
		store: store, pageIndexes: map[string]uint64{}, pagePacks: map[string][]*pb.Pack{}, pageCellCounts: map[string]int{}, verdicts: map[string]error{},
	}
}

// Verify reads each object that a restore of any backup in store would read, and finds each chunk of each retained file in them.
// An error means that the check did not finish.
func Verify(ctx context.Context, store objectstore.Store) (Report, error) {
	cells, err := readCells(ctx, store)
	if err != nil {
		return Report{}, err
	} else if len(cells) == 1 && cells[0].isEmpty() {
		return Report{}, apierror.New(apierror.NotFound, noBackupMessage)
	}
	var total Report
	for cell, content := range cells {
		report, err := verifyCell(ctx, objectstore.SelectCell(store, cell), content)
		if err != nil {
			return Report{}, err
		} else if cell == 0 {
			total = report
			continue
		}
		for _, problem := range report.Problems {
			total.Problems = append(total.Problems, fmt.Sprintf("cell %d: %s", cell, problem))
		}
		total.IsIntact, total.ObjectCount = total.IsIntact && report.IsIntact, total.ObjectCount+report.ObjectCount
	}
	if total.Backups = cells[0].removePartial(total.Backups); total.IsIntact && len(total.Backups) == 0 && len(cells) > 1 {
		total.IsIntact, total.Problems = false, []string{"no backup has every cell"}
	}
	return total, nil
}

const noBackupMessage = "the location has no backup"

func verifyCell(ctx context.Context, store objectstore.Store, content *inventory) (_ Report, err error) {
	if content.isEmpty() {
		return Report{Problems: []string{noBackupMessage}}, nil
	}
	report := Report{Backups: []string{}, Problems: []string{}}
	for _, name := range slices.Sorted(maps.Keys(content.damagedRecords)) {
		report.Problems = append(report.Problems, content.damagedRecords[name].Error())
	}
	progress.From(ctx).Begin("verifying", 0)
	v := newVerifier(store)
	if v.scratch, err = openScratchState(vfs.Default); err != nil {
		return Report{}, err
	}
	defer v.scratch.close()
	for _, record := range content.records {
		problems, err := v.verifyBackup(ctx, record)
		if err == nil && len(problems) == 0 {
			problems, err = v.checkRetainedFiles(ctx, record)
		}
		if apierror.HasCode(err, apierror.NotFound) { // A page has disappeared since its check.
			problems = append(problems, fmt.Sprintf("backup %q: %v", record.GetName(), err))
		} else if err != nil {
			return Report{}, err
		}
		if len(problems) > 0 {
			if _, err := readRecord(ctx, store, record.GetName()); apierror.HasCode(err, apierror.NotFound) {
				continue // Another backup pruned it meanwhile.
			}
		}
		report.Backups, report.Problems = append(report.Backups, record.GetName()), append(report.Problems, problems...)
	}
	report.IsIntact, report.ObjectCount = len(report.Problems) == 0, len(v.verdicts)
	return report, nil
}

func (v *verifier) verifyBackup(ctx context.Context, record *pb.BackupRecord) (problems []string, err error) {
	objects := slices.DeleteFunc(slices.Clone(record.GetObjects()), func(object string) bool { return !isPage(object) })
	if err := v.checkObjects(ctx, objects, v.checkPage); err != nil {
		return nil, err
	}
	layouts, stateIndex := map[string]pack.Layout{}, uint64(0)
	for _, page := range objects {
		stateIndex = max(stateIndex, v.pageIndexes[page])
		if count := v.pageCellCounts[page]; count > max(int(record.GetCellCount()), 1) {
			problems = append(problems, fmt.Sprintf("backup %q has only cell 0 of %d, because a release without cells made it", record.GetName(), count))
		}
		for _, listed := range v.pagePacks[page] {
			source := proto.CloneOf(listed)
			if object, isStored := locatePack(record, source); isStored {
				if layouts[object], err = pack.ParseLayout(source); err != nil {
					return nil, err
				}
			}
		}
	}
	packs := slices.Sorted(maps.Keys(layouts))
	if err := v.checkObjects(ctx, packs, func(ctx context.Context, name string) error {
		defer progress.From(ctx).Add(int64(layouts[name].GetPackSize()))
		data, err := readPack(ctx, v.store, name, layouts[name])
		if err != nil || v.scratch == nil {
			return err
		}
		return v.scratch.saveIndex(ctx, name, data[layouts[name].FrameBytes:])
	}); err != nil {
		return nil, err
	}
	for _, object := range append(objects, packs...) {
		if damage := v.verdicts[object]; damage != nil {
			problems = append(problems, fmt.Sprintf("backup %q: %v", record.GetName(), damage))
		}
	}
	if err := checkLogIndex(record, stateIndex); err != nil && len(problems) == 0 {
		problems = append(problems, err.Error())
	}
	return problems, nil
}

// checkObjects adds the verdicts that names lack.
func (v *verifier) checkObjects(ctx context.Context, names []string, check func(ctx context.Context, name string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transferCount)
	for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, isChecked := v.verdicts[name]; return isChecked }) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := check(ctx, name)
			if err != nil && !errors.Is(err, chunk.ErrCorrupt) && !apierror.HasCode(err, apierror.NotFound) {
				return err
			}
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.verdicts[name] = err
			return nil
		})
	}
	return group.Wait()
}

func (v *verifier) checkPage(ctx context.Context, name string) error {
	page, err := readPage(ctx, v.store, name)
	if err != nil {
		return err
	}
	var records []*pb.Pack
	var stateIndex uint64
	var cellCount int
	for _, row := range page.GetRows() {
		record, rowIndex, err := state.InspectRow(row.GetKey(), row.GetValue())
		if stateIndex = max(stateIndex, rowIndex); err == nil && record != nil {
			record.Shards, records = nil, append(records, record)
		}
		rowCellCount, countErr := state.CountCells(row.GetKey(), row.GetValue())
		if cellCount, err = max(cellCount, rowCellCount), cmp.Or(err, countErr); err != nil {
			return fmt.Errorf("object %s: %w", name, err)
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pagePacks[name], v.pageIndexes[name], v.pageCellCounts[name] = records, stateIndex, cellCount
	return nil
}
