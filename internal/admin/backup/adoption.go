package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// An adoptedPack is an earlier backup's object for a pack that the cluster has lost. No purge can have rewritten it.
type adoptedPack struct {
	source *pb.Pack
	object string
	// layout describes object, which may have fewer chunks than source.
	layout pack.Layout
}

// findAdoptablePack returns nil unless the location has the whole pack, or the result of filterAdoptedPacks for it.
func (w *writer) findAdoptablePack(source *pb.Pack) *adoptedPack {
	// Without a record, locatePack returns the whole pack.
	for _, record := range slices.Backward(append(slices.Clone(w.before.records), nil)) {
		located := proto.CloneOf(source)
		object, _ := locatePack(record, located)
		layout, err := pack.ParseLayout(located)
		if err == nil && w.isStored(object, int64(layout.GetPackSize())) && !slices.Contains(record.GetLostPacks(), getPackName(source)) {
			return &adoptedPack{source: source, object: object, layout: layout}
		}
	}
	return nil
}

// adoptLostPacks adds each of lostPacks to the objects or the lost packs of record, whose pages are stored. No transfer is running.
func (w *writer) adoptLostPacks(ctx context.Context, record *pb.BackupRecord, sizes map[string]int64, lostPacks []*pb.Pack, hasPurged bool) (err error) {
	var adopted []*adoptedPack
	for _, source := range lostPacks {
		if found := w.findAdoptablePack(source); found != nil {
			adopted = append(adopted, found)
		} else {
			record.LostPacks = append(record.LostPacks, getPackName(source))
		}
	}
	if hasPurged && len(adopted) > 0 {
		if adopted, err = w.filterAdoptedPacks(ctx, record, sizes, adopted); err != nil {
			return storeError{err}
		}
	}
	for _, found := range adopted {
		record.Objects, sizes[found.object] = append(record.Objects, found.object), int64(found.layout.GetPackSize())
		if name := getPackName(found.source); found.object != name {
			record.SalvagedPacks[name] = newSalvagedPack(found.object, found.layout)
		}
	}
	return nil
}

// filterAdoptedPacks adds to record, without the chunks that none of its files has, each of adopted that has such a chunk. It returns the others.
func (w *writer) filterAdoptedPacks(
	ctx context.Context, record *pb.BackupRecord, sizes map[string]int64, adopted []*adoptedPack,
) (unchanged []*adoptedPack, _ error) {
	isReferenced, err := w.markReferencedChunks(ctx, record, adopted)
	if err != nil {
		return nil, err
	}
	for _, found := range adopted {
		data, err := w.store.Get(ctx, found.object)
		if err != nil {
			return nil, err
		}
		layout, data, err := pack.FilterChunks(found.layout, data, func(hash chunk.Hash) bool { return isReferenced[hash] })
		switch {
		case err != nil:
			return nil, err
		case layout.ChunkCount == found.layout.ChunkCount:
			unchanged = append(unchanged, found)
		case len(data) == 0 || len(data) > pack.MaxSize:
			record.LostPacks = append(record.LostPacks, getPackName(found.source))
		default:
			if err := w.putPartialPack(ctx, record, sizes, getPackName(found.source), layout, data); err != nil {
				return nil, err
			}
		}
	}
	return unchanged, nil
}

// markReferencedChunks maps each chunk of adopted to whether a file in the state of record has it.
func (w *writer) markReferencedChunks(ctx context.Context, record *pb.BackupRecord, adopted []*adoptedPack) (map[chunk.Hash]bool, error) {
	isReferenced := map[chunk.Hash]bool{}
	for _, found := range adopted {
		data, err := w.store.Get(ctx, found.object)
		if err == nil {
			err = pack.Walk(found.layout, data, func(ref chunk.Ref, _ []byte) error {
				isReferenced[ref.Hash] = false
				return nil
			})
		}
		if errors.Is(err, chunk.ErrCorrupt) {
			return nil, fmt.Errorf("remove purged content from object %s: %w; move that object out of the location, and run the backup again", found.object, err)
		} else if err != nil {
			return nil, err
		}
	}
	return isReferenced, visitRows(ctx, w.store, record, func(row *pb.StateRow) error {
		hashes, err := state.ListRowChunks(row.GetKey(), row.GetValue())
		for _, hash := range hashes {
			if _, isAdopted := isReferenced[hash]; isAdopted {
				isReferenced[hash] = true
			}
		}
		return err
	})
}
