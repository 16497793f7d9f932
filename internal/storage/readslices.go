package storage

import (
	"context"
	"runtime"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/storage/state"
)

// minQueuedSliceCount slices make a read wait until earlier ones of that length have ended. If all of them advanced together, all would time out.
const minQueuedSliceCount = 16

// scanSlots bounds the long reads that run at once, so that the log's goroutines always find a processor. Namespaces take turns.
// A read holds one of slices for one slice, and one of reads from its minQueuedSliceCount on. It never waits for the latter while it holds the former.
type scanSlots struct{ slices, reads *keyedsemaphore.Shared }

func newScanSlots(slotCount int64) scanSlots {
	return scanSlots{keyedsemaphore.NewShared(slotCount, slotCount), keyedsemaphore.NewShared(2*slotCount, slotCount)}
}

var getScanSlots = sync.OnceValue(func() scanSlots { return newScanSlots(int64(max(1, runtime.GOMAXPROCS(0)/2))) })

// sliceReads makes view wait for slots before each slice of its reads but the first, and fail once ctx ends.
// The caller calls releaseSlots when it has read, and before it waits for anything else.
func sliceReads(ctx context.Context, slots scanSlots, view *state.View) (releaseSlots func()) {
	var releaseSlice, releaseRead func()
	sliceCount, release := 0, func(held *func()) {
		if *held != nil {
			(*held)()
			*held = nil
		}
	}
	view.SliceReads(func(workspaceName string) (err error) {
		release(&releaseSlice)
		key := manifest.GetNamespace(workspaceName) + "/"
		if sliceCount++; sliceCount == minQueuedSliceCount {
			releaseRead, err = slots.reads.Acquire(ctx, key, 1)
		}
		if err == nil {
			releaseSlice, err = slots.slices.Acquire(ctx, key, 1)
		}
		if err != nil {
			return apierror.New(apierror.Unavailable, "the call ended during a long read: %w", err)
		}
		return nil
	})
	return func() {
		sliceCount = 0
		release(&releaseSlice)
		release(&releaseRead)
	}
}

// scanState is queryState for a call whose read may be long.
func scanState[T any](ctx context.Context, r *replica, query func(*state.View) (T, error)) (T, error) {
	return queryState(r, func(view *state.View) (T, error) {
		defer sliceReads(ctx, getScanSlots(), view)()
		return query(view)
	})
}
