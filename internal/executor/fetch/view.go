package fetch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxRoundCount bounds how often a call starts over because cached chunks vanished or another call's download ended.
	maxRoundCount = 16
	// directReadDelay is how long a read waits for a download that has requested its chunk, before it asks storage itself.
	directReadDelay    = time.Second
	maxCompletionDelay = 5 * time.Second
)

// Request names one generation.
type Request struct {
	WorkspaceID id.Workspace
	Generation  manifest.Generation
	Digest      manifest.Digest
	// TotalBytes is the sum of the file sizes, or 0 if it is unknown. It only guides the choice of a source.
	TotalBytes int64
	// MinIndex is a log index at which the generation is pinned. 0 makes reads linearizable.
	MinIndex uint64
	// CatchUpFrom is the generation that storage was told is cached, and CatchUp the difference from it, if it was sent.
	CatchUp     *pb.ManifestPage
	CatchUpFrom manifest.Generation
	// Lazy returns the view once the manifest is local.
	Lazy bool
	// Prepare, if set, runs beside the download of a complete view of a workspace that is not cached.
	Prepare func(id.Workspace, manifest.Tree)
	// Holder keeps the view across restarts. It is zero for a view that ends with the process.
	Holder id.Mount
}

// View is the exact content of one generation. The cache keeps it until Release.
// A lazy view has no segments, and is read with ReadChunk only.
type View struct {
	*cache.Pin
	workspace    *workspace
	minIndex     uint64
	complete     atomic.Bool
	awaitedBytes atomic.Int64
	// expectedBytes stands in for awaitedBytes in a lazy view whose download is planned in the background.
	expectedBytes int64
	// stopCompletion ends a lazy view's background download.
	stopCompletion context.CancelFunc
	releaseOnce    sync.Once
}

// OpenView returns a view whose manifest matches request.Digest and, unless it is lazy,
// whose chunks are all local and verified. When warm, it costs O(difference).
func (f *Fetcher) OpenView(ctx context.Context, request Request) (*View, error) {
	return f.openView(ctx, request, false)
}

func (f *Fetcher) openView(ctx context.Context, request Request, isRecovery bool) (*View, error) {
	w, err := f.acquire(request.WorkspaceID)
	if err != nil {
		return nil, err
	}
	o := &operation{workspace: w, request: request, needsChunks: true}
	w.CheckSegments()
	tree, err := o.resolveTree(ctx)
	defer leaveDownloads(o.earlyDownloads)
	if err != nil {
		o.shared.Close()
		w.release()
		return nil, err
	}
	view := &View{Pin: w.Pin(request.Holder, request.Generation, tree), workspace: w, minIndex: request.MinIndex, stopCompletion: func() {}}
	for _, d := range o.earlyDownloads {
		view.awaitedBytes.Add(d.totalBytes)
	}
	// On a cold cache these steps take O(workspace), so they run while the missing chunks are listed and fetched.
	var coldSteps sync.WaitGroup
	if w.GetCompleteGeneration() == 0 {
		coldSteps.Go(w.FlushManifests)
		if request.Prepare != nil && !request.Lazy {
			coldSteps.Go(func() { request.Prepare(w.ID(), tree) })
		}
	}
	if request.Lazy {
		err = o.startCompletion(view)
	} else {
		err = o.completeView(ctx, view, view.Attach)
		o.shared.Close()
	}
	coldSteps.Wait()
	if err == nil {
		err = view.Persist(isRecovery && !request.Lazy)
	}
	if err != nil {
		view.Release()
		return nil, err
	}
	return view, nil
}

// RecoverView opens the view that request.Holder had in an earlier process. It uses the network
// only for what the cache has lost. After an error the old view stays held, and the call can be repeated.
func (f *Fetcher) RecoverView(ctx context.Context, request Request) (*View, error) {
	f.mutex.Lock()
	f.recovering[request.Holder] = true
	f.mutex.Unlock()
	view, err := f.openView(ctx, request, true)
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.recovering, request.Holder)
	}
	return view, err
}

// ReleaseUnrecovered releases the views of earlier processes that RecoverView was not called for.
func (f *Fetcher) ReleaseUnrecovered() {
	err := f.cache.ReleaseInherited(func(holder id.Mount) bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.recovering[holder]
	})
	if err != nil {
		slog.Warn("cannot release the views of an earlier process", "error", err)
	}
}

// ReleaseHolder releases the view of a mount that is discarded after RecoverView failed.
func (f *Fetcher) ReleaseHolder(holder id.Mount) error {
	f.mutex.Lock()
	delete(f.recovering, holder)
	f.mutex.Unlock()
	return f.cache.ReleaseInherited(func(other id.Mount) bool { return other != holder })
}

// completeView downloads the view's chunks until isComplete finds them all.
func (o *operation) completeView(ctx context.Context, view *View, isComplete func() bool) error {
	for range maxRoundCount {
		if isComplete() {
			view.complete.Store(true)
			return nil
		}
		downloads, err := o.joinDownloads(view)
		if err != nil {
			return err
		}
		if err := waitForDownloads(ctx, view.Generation(), downloads); err != nil {
			return err
		}
		o.CheckSegments()
	}
	return apierror.New(apierror.Unavailable, "generation %d is incomplete after %d downloads: the cache keeps losing chunks", view.Generation(), maxRoundCount)
}

// startCompletion checks that a lazy view fits, and fetches its chunks until it is complete or released.
func (o *operation) startCompletion(view *View) (err error) {
	var downloads []*download
	// Listing the chunks of a cold workspace takes O(workspace). If they clearly fit, the mount does not wait for that.
	if tree := view.Tree(); o.GetCompleteGeneration() == 0 && tree.TotalBytes() >= minEarlyBytes && o.fetcher.cache.HasRoom(2*cache.EstimateSize(tree)) {
		view.expectedBytes = tree.TotalBytes()
	} else if downloads, err = o.joinDownloads(view); err != nil {
		o.shared.Close()
		return err
	}
	ctx, cancel := context.WithCancel(o.fetcher.ctx)
	view.stopCompletion = cancel
	view.complete.Store(view.expectedBytes == 0 && len(downloads) == 0 && o.MarkComplete(view.Generation()))
	o.retain()
	o.fetcher.startTask(func() {
		defer o.release()
		if view.expectedBytes > 0 {
			downloads, _ = o.joinDownloads(view)
		}
		for _, d := range downloads {
			d.getPositions() // The first read would have to build this index.
		}
		_ = waitForDownloads(ctx, view.Generation(), downloads) // The loop below repeats what failed.
		o.shared.Close()
		policy := backoff.NewExponentialBackOff()
		policy.MaxInterval = maxCompletionDelay
		_, _ = backoff.Retry(ctx, func() (struct{}, error) {
			if ctx.Err() != nil {
				return struct{}{}, ctx.Err()
			}
			return struct{}{}, o.completeView(ctx, view, func() bool { return o.MarkComplete(view.Generation()) })
		}, backoff.WithBackOff(policy), backoff.WithMaxElapsedTime(0))
	})
	return nil
}

// AwaitedBytes returns the size of the downloads that the view has started or joined. It is 0 if the cache was warm.
func (v *View) AwaitedBytes() int64 { return cmp.Or(v.expectedBytes, v.awaitedBytes.Load()) }

// MissingBytes returns the size of the view's chunks that are not local yet.
func (v *View) MissingBytes() int64 {
	if v.complete.Load() {
		return 0
	}
	return peer.SumSizes(v.workspace.ListMissing(v.Tree()))
}

// ReadChunk returns a verified chunk in buffer, which it grows if needed. A chunk that is not
// local is fetched at once, with read-ahead. During an outage it waits as long as the pack
// client retries, and then fails.
func (v *View) ReadChunk(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error) {
	w := v.workspace
	data, err := v.ReadCachedChunk(ref.Hash, buffer)
	if err == nil {
		if !v.complete.Load() {
			w.continueReadAhead(ref.Hash)
		}
		return data, nil
	}

	arrived, markArrived := context.WithCancel(ctx)
	defer markArrived()
	defer w.Watch([]chunk.Hash{ref.Hash}, markArrived).Stop()
	if d := w.prioritize(ref.Hash); d != nil {
		select {
		case <-arrived.Done():
		case <-d.done:
		case <-time.After(directReadDelay):
		}
	}
	if arrived.Err() == nil {
		if data, err = v.readFromStorage(arrived, ref, buffer); err == nil || arrived.Err() == nil {
			return data, err
		}
	}
	if data, err = v.ReadCachedChunk(ref.Hash, buffer); errors.Is(err, cache.ErrMissing) {
		return v.readFromStorage(ctx, ref, buffer)
	}
	return data, err
}

func (v *View) readFromStorage(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error) {
	w := v.workspace
	err := w.fetcher.config.Packs.ReadFrames(ctx, w.ID(), v.minIndex, []chunk.Ref{ref}, func(chunks []chunk.Content) error {
		buffer = append(buffer[:0], chunks[0].Data...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	_ = putChunks(w.Workspace, chunk.Content{Hash: ref.Hash, Data: buffer}) // A full cache does not fail the read.
	return buffer, nil
}

// Release ends the view. Further calls do nothing.
func (v *View) Release() {
	v.releaseOnce.Do(func() {
		v.stopCompletion()
		v.Pin.Release()
		v.workspace.release()
	})
}
