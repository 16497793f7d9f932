package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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
	// pagePacks has the packs that each page lists, and pageIndexes the log index that it holds.
	pageIndexes map[string]uint64
	pagePacks   map[string][]*pb.Pack
	mutex       sync.Mutex
	// verdicts has nil or the damage of each object that was read. Backups share objects.
	verdicts map[string]error
}

func newVerifier(store objectstore.Store) *verifier {
	return &verifier{store: store, pageIndexes: map[string]uint64{}, pagePacks: map[string][]*pb.Pack{}, verdicts: map[string]error{}}
}

// Verify reads each object that a restore of any backup in store would read. An error means that the check did not finish.
func Verify(ctx context.Context, store objectstore.Store) (Report, error) {
	content, err := readRecords(ctx, store)
	if err != nil {
		return Report{}, err
	}
	if len(content.records)+len(content.damagedRecords) == 0 {
		return Report{}, apierror.New(apierror.NotFound, "the location has no backup")
	}
	report := Report{Backups: []string{}, Problems: []string{}}
	for _, name := range slices.Sorted(maps.Keys(content.damagedRecords)) {
		report.Problems = append(report.Problems, content.damagedRecords[name].Error())
	}
	progress.From(ctx).Begin("verifying", 0)
	v := newVerifier(store)
	for _, record := range content.records {
		problems, err := v.verifyBackup(ctx, record)
		if err != nil {
			return Report{}, err
		}
		if problems = append(problems, v.describeLostPacks(record)...); len(problems) > 0 {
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
		_, err := readPack(ctx, v.store, name, layouts[name])
		return err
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

// describeLostPacks returns a problem for each pack that a restore of record would lack, wholly or in part. It follows verifyBackup.
// Pruning does not call it, because another backup of the same cluster would lack those packs too.
func (v *verifier) describeLostPacks(record *pb.BackupRecord) (problems []string) {
	isLost := map[string]bool{}
	for _, name := range record.GetLostPacks() {
		isLost[name] = true
	}
	for _, object := range record.GetObjects() {
		for _, source := range v.pagePacks[object] {
			// The first release accepted invalid pack records, but no file whose chunk is only in one.
			if _, err := pack.ParseLayout(source); err == nil && isLost[getPackName(source)] {
				problems = append(problems, fmt.Sprintf("backup %q: the cluster had lost %s, so files that need its missing chunks are unreadable after a restore",
					record.GetName(), getPackName(source)))
			}
		}
	}
	return problems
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
	for _, row := range page.GetRows() {
		record, rowIndex, err := state.InspectRow(row.GetKey(), row.GetValue())
		if stateIndex = max(stateIndex, rowIndex); err == nil && record != nil {
			record.Shards, records = nil, append(records, record)
		}
		if err != nil {
			return fmt.Errorf("object %s: %w", name, err)
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pagePacks[name], v.pageIndexes[name] = records, stateIndex
	return nil
}
