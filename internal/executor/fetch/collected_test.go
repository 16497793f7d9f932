package fetch

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/chunk"
)

// The second view joins the first one's download of the chunks that only share its segments.
func TestViewsIgnoreCollectedChunksOfAnotherGeneration(t *testing.T) {
	storage, g := newStorage(), newGate()
	f, old := openFetcher(t, storage, Config{}), storage.commit(0, 500, 10_000)
	old.OnDemand = true
	collected := storage.trees[1].Get(getFileName(0)).Chunks[0]
	var mustWait, isWaiting atomic.Bool
	storage.setBeforeChunk(func(ctx context.Context, ref chunk.Ref) error {
		if ref.Hash != collected {
			return nil
		} else if mustWait.Load() {
			isWaiting.Store(true)
			_ = g.wait(ctx, ref) // The result is the same.
		}
		return apierror.New(apierror.NotFound, "the chunk was collected")
	})
	view, err := f.OpenView(t.Context(), old)
	require.NoError(t, err)
	defer view.Release()
	w := view.workspace
	waitUntil(t, func() bool {
		for range f.completions.Range {
			return false
		}
		return true
	})

	mustWait.Store(true)
	request := storage.commit(0, 1, 5000)
	var mounts errgroup.Group
	mounts.Go(func() error { return mountOnce(t.Context(), f, storage, request) })
	waitUntil(t, isWaiting.Load)
	mounts.Go(func() error { return mountOnce(t.Context(), f, storage, request) })
	waitUntil(t, func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.downloads[0].waiterCount.Load() == 2
	})
	g.markOpened()
	require.NoError(t, mounts.Wait())
}
