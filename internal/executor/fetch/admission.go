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
	manifestSubject      = "the workspace's manifest"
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
}

// beginLoad waits until the request's workspace and manifest fit in memory.
func (f *Fetcher) beginLoad(ctx context.Context, request Request, bytesPerEntry int64) (admittedLoad, error) {
	heap, releaseSlot := memorylimit.GetHeap(), func() {}
	err := heap.CheckSize(memorylimit.NewWork, request.estimateGrowth(manifest.Tree{}, bytesPerEntry), manifestSubject)
	if err != nil {
		return admittedLoad{}, err
	}
	byteCount := f.estimateLoadBytes(request, bytesPerEntry)
	if byteCount > memorylimit.MaxSmallBytes {
		// One call of a workspace loads it, and the others then need no memory of their own.
		if releaseSlot, err = f.loadSlots.Acquire(ctx, request.getCacheID(), 1); err != nil {
			return admittedLoad{}, err
		}
		byteCount = f.estimateLoadBytes(request, bytesPerEntry)
	}
	ctx, finishWork, err := heap.BeginNewWork(ctx, byteCount, manifestSubject)
	if err != nil {
		releaseSlot()
		return admittedLoad{}, err
	}
	return admittedLoad{ctx, func(err error) error { releaseSlot(); return finishWork(err) }, byteCount}, nil
}

func (f *Fetcher) estimateLoadBytes(request Request, bytesPerEntry int64) int64 {
	var loaded manifest.Tree
	if w := f.cache.AcquireIfLoaded(request.getCacheID()); w != nil {
		defer w.Release()
		loaded, _ = w.GetTree(w.GetNearestKey(request.getKey()))
	}
	return request.estimateGrowth(loaded, bytesPerEntry)
}
