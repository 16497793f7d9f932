package fetch

import (
	"context"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

// These decide whether a call is rejected, so they are the least that it takes, with short paths.
const (
	minTreeBytesPerEntry = 160
	// A cold view adds the index of its chunks, the plan of their download, and its layers.
	minViewBytesPerEntry = 720
	// maxUnknownDifferenceBytes bounds the reservation for a difference that is probably small. A heap with that room survives until the load is cancelled.
	maxUnknownDifferenceBytes = 64 << 20
	manifestSubject           = "the workspace's manifest"
)

// estimateGrowth returns the memory that the requested manifest adds to loaded, which is another generation or empty.
func (r *Request) estimateGrowth(loaded manifest.Tree, bytesPerEntry int64) int64 {
	return max(0, r.EntryCount-int64(loaded.Len()))*bytesPerEntry + max(0, r.TotalBytes-loaded.TotalBytes())/contentBytesPerMemoryByte
}

// An admittedLoad has the results of memorylimit.Heap.BeginNewWork for byteCount.
type admittedLoad struct {
	ctx       context.Context
	finish    func(error) error
	byteCount int64
	// nearest is the loaded manifest that byteCount adds to.
	nearest manifest.Tree
}

// beginLoad waits until the request's workspace and manifest fit in memory.
func (f *Fetcher) beginLoad(ctx context.Context, request Request, bytesPerEntry int64) (admittedLoad, error) {
	heap, releaseSlot := memorylimit.GetHeap(), func() {}
	err := heap.CheckSize(memorylimit.NewWork, request.estimateGrowth(manifest.Tree{}, bytesPerEntry), manifestSubject)
	if err != nil {
		return admittedLoad{}, err
	}
	nearest, byteCount := f.estimateLoad(request, bytesPerEntry)
	if byteCount > memorylimit.MaxSmallBytes {
		// One call of a workspace loads it, and the others then need no memory of their own.
		if releaseSlot, err = f.loadSlots.Acquire(ctx, request.getCacheID(), 1); err != nil {
			return admittedLoad{}, err
		}
		nearest, byteCount = f.estimateLoad(request, bytesPerEntry)
	}
	ctx, finishWork, err := heap.BeginNewWork(ctx, byteCount, manifestSubject)
	if err != nil {
		releaseSlot()
		return admittedLoad{}, err
	}
	return admittedLoad{ctx, func(err error) error { releaseSlot(); return finishWork(err) }, byteCount, nearest}, nil
}

// estimateLoad returns the loaded manifest that is nearest to the requested one, and the least memory that the latter adds.
// A difference that has yet to be read counts as large, because a fork or a generation of equal size may share no entry.
func (f *Fetcher) estimateLoad(request Request, bytesPerEntry int64) (nearest manifest.Tree, byteCount int64) {
	isDifferenceKnown := request.CatchUp != nil
	if w := f.cache.AcquireIfLoaded(request.getCacheID()); w != nil {
		defer w.Release()
		if nearest, _ = w.GetTree(w.GetNearestKey(request.getKey())); !isDifferenceKnown {
			_, isDifferenceKnown = w.FindKey(request.Digest)
		}
	}
	if byteCount = request.estimateGrowth(nearest, bytesPerEntry); isDifferenceKnown {
		return nearest, byteCount
	}
	return nearest, max(byteCount, min(request.estimateGrowth(manifest.Tree{}, bytesPerEntry), maxUnknownDifferenceBytes))
}

// admitView waits until a view of tree, which is the result of the load, fits in memory. It reserves that for the view's first seconds.
func (l admittedLoad) admitView(tree manifest.Tree) (release func(), _ error) {
	heap, byteCount := memorylimit.GetHeap(), l.byteCount
	if byteCount > memorylimit.MaxSmallBytes && l.nearest.Len() > 0 {
		byteCount = 0
		for entry := range manifest.AllChanges(l.nearest, tree) {
			if entry.Exists() {
				byteCount += minViewBytesPerEntry
			}
		}
	}
	if excessBytes := byteCount - l.byteCount; excessBytes > memorylimit.MaxSmallBytes {
		releaseExcess, err := heap.Reserve(l.ctx, memorylimit.NewWork, excessBytes, manifestSubject)
		if err != nil {
			return nil, err
		}
		defer releaseExcess()
	}
	return heap.Announce(byteCount), nil
}
