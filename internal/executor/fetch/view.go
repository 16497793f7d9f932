package fetch

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// maxRoundCount bounds how often a call starts over because cached chunks vanished or another call's download ended.
const maxRoundCount = 16

// Request names one generation.
type Request struct {
	WorkspaceID id.Workspace
	// Name only selects the workspaces to share chunks with.
	Name string
	// RootID is the most distant ancestor of a fork, and otherwise zero.
	RootID     id.Workspace
	Generation manifest.Generation
	// Digest is the manifest's plain digest.
	Digest manifest.Digest
	// DigestKey is nil before format version 2. KeyedDigest is then empty, as it is for a generation from before that version.
	DigestKey   *manifest.DigestKey
	KeyedDigest []byte
	// TotalBytes is the sum of the file sizes, or 0 if it is unknown. It only guides the choice of a source.
	TotalBytes int64
	// EntryCount is 0 if it is unknown. It only selects how many storage nodes send the manifest.
	EntryCount int64
	// MinIndex is a log index at which the generation is pinned. 0 makes reads linearizable.
	MinIndex uint64
	// CatchUpFrom is the generation that storage was told is cached, and CatchUp the difference from it, if it was sent.
	CatchUp     *pb.ManifestPage
	CatchUpFrom manifest.Generation
	// OnDemand returns the view once the manifest is local, and fetches its chunks in the background and when they are read.
	OnDemand bool
	// IsDetachable makes View.CheckReachable require a source for all that the view lacks.
	IsDetachable bool
	// OnComplete, if set, is lent a complete view of the newest cached generation when such a download has ended.
	OnComplete func(*View)
	// OnColdTree, if set, gets the manifest while its chunks are planned, unless the cache has a complete generation. OpenView waits for it.
	OnColdTree func(manifest.Tree)
	// AcceptsOrphans admits a manifest in which the parent of an entry is no directory. A recovery always does.
	AcceptsOrphans bool
	// Holder keeps the view across restarts. It is zero for a view that ends with the process.
	Holder id.Mount
}

// View is the exact content of one generation. The cache keeps it until Release.
// Every chunk has a position in an attached segment. In a view that began on demand, some segments may be incomplete.
type View struct {
	*cache.Pin
	workspace *workspace
	// session is the device server that shows the incomplete segments, or nil.
	session *device.Session
	// request is set if the view began incomplete.
	request          Request
	forbidsReadahead bool
	isComplete       atomic.Bool
	awaitedBytes     atomic.Int64
	isReleased       atomic.Bool
	usage            viewUsage
}

// OpenView returns a view whose manifest matches request.Digest and, unless it is on demand,
// whose chunks are all local and verified. When warm, it costs O(difference).
func (f *Fetcher) OpenView(ctx context.Context, request Request) (*View, error) {
	return f.openView(ctx, request, false)
}

func (f *Fetcher) openView(ctx context.Context, request Request, isRecovery bool) (*View, error) {
	charged := request
	if isRecovery { // A mount that exists must not lose its changes to a limit.
		charged.EntryCount, charged.TotalBytes = 0, 0
	}
	load, err := f.beginLoad(ctx, charged, minViewBytesPerEntry)
	if err != nil {
		return nil, err
	}
	w, err := f.acquireRoot(request)
	if err != nil {
		return nil, load.finish(err)
	}
	if w.raiseMinIndex(request.MinIndex); w.GetCompleteGeneration() == 0 && request.OnDemand {
		defer f.scheduler.beginForeground()()
	}
	f.recordLocalSource(request)
	request.AcceptsOrphans = request.AcceptsOrphans || isRecovery
	o := &operation{workspace: w, request: request, needsChunks: true, isRecovery: isRecovery}
	usage := viewUsage{start: w.usage.readSince(Usage{})}
	defer progress.From(ctx).Enter(progress.PhaseMount)
	w.CheckSegments()
	tree, err := o.resolveTree(load.ctx)
	if err == nil {
		var releaseMemory func()
		if releaseMemory, err = load.admitView(tree); err == nil {
			defer releaseMemory()
		}
	}
	if err = load.finish(err); err == nil && !isRecovery {
		err = o.storeTree(tree)
	}
	if err != nil {
		w.release()
		return nil, err
	}
	view := &View{Pin: w.Pin(request.Holder, request.getKey(), tree), workspace: w, usage: usage}
	progress.From(ctx).Enter(progress.PhaseCache)
	view.CompactExcess()
	// On a cold cache this takes O(workspace), so it runs while the missing chunks are listed.
	var coldTree sync.WaitGroup
	if w.GetCompleteGeneration() == 0 && request.OnColdTree != nil && !isRecovery {
		coldTree.Go(func() { request.OnColdTree(tree) })
	}
	attach := o.completeView
	if request.OnDemand {
		attach = o.attachOnDemand
	}
	if err = attach(ctx, view); apierror.HasCode(err, apierror.NoSpace) && f.stopOrphanedCompletions() {
		err = attach(ctx, view)
	}
	if coldTree.Wait(); err == nil {
		err = view.Persist(isRecovery)
	}
	if err == nil && !view.IsComplete() {
		o.startCompletion(view)
		return view, nil
	}
	if err != nil {
		view.Release()
		return nil, err
	}
	view.usage.total = new(view.GetUsage())
	return view, nil
}

// RecoverView opens the view that request.Holder had in an earlier process. It uses the network
// only for what the cache has lost. After an error the old view stays held, and the call can be repeated.
func (f *Fetcher) RecoverView(ctx context.Context, request Request) (*View, error) {
	f.mutex.Lock()
	f.recovering[request.Holder] = true
	f.mutex.Unlock()
	if f.cache.HasHolder(request.Holder, request.WorkspaceID) {
		request.RootID = id.Workspace{} // The first release cached a fork by itself.
	}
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
	for _, w := range f.inheritors {
		defer w.release()
	}
	f.inheritors = nil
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

// completeView downloads chunks until the view can attach complete segments.
func (o *operation) completeView(ctx context.Context, view *View) error {
	for range maxRoundCount {
		if view.Attach() {
			view.isComplete.Store(true)
			return nil
		}
		var isForOthers bool
		downloads, err := o.joinDownloads(view, true, func() []chunk.Ref {
			refs := o.ListMissing(view.Tree())
			if isForOthers = len(refs) == 0; isForOthers { // The view's chunks share segments with those of other generations.
				return o.ListAwaited()
			}
			return refs
		})
		if err == nil {
			err = waitForDownloads(ctx, view.Key(), downloads, !o.request.OnDemand)
		}
		// The view may also have joined such a download of another view of its generation.
		if apierror.HasCode(err, apierror.NotFound) && (isForOthers || len(o.ListMissing(view.Tree())) == 0) {
			o.RetireSegments((*cache.Segment).IsIncomplete) // Storage has collected what they lack.
		} else if err != nil {
			return err
		}
		o.CheckSegments()
	}
	return newLostChunksError(view)
}

func newLostChunksError(view *View) error {
	return apierror.New(apierror.Unavailable, "generation %d is incomplete after %d downloads: the cache keeps losing chunks", view.Generation(), maxRoundCount)
}

// AwaitedBytes returns the size of what the cache lacked when the view was opened. It is 0 if the cache was warm.
func (v *View) AwaitedBytes() int64 { return v.awaitedBytes.Load() }

// BeginForeground pauses the executor's background downloads until the result is called.
func (v *View) BeginForeground() (end func()) { return v.workspace.fetcher.scheduler.beginForeground() }

// IsComplete reports whether every chunk is local.
func (v *View) IsComplete() bool { return v.isComplete.Load() }

// ReadChunk returns a verified chunk in buffer, which it grows if needed. A chunk that is not
// local is fetched at once, with read-ahead. During an outage it waits as long as the pack
// client retries, and then fails.
func (v *View) ReadChunk(ctx context.Context, ref chunk.Ref, buffer []byte) ([]byte, error) {
	return v.workspace.readOrFetchChunk(ctx, ref, buffer, v.ReadCachedChunk)
}

func (w *workspace) readOrFetchChunk(ctx context.Context, ref chunk.Ref, buffer []byte, readCached func(chunk.Hash, []byte) ([]byte, error)) ([]byte, error) {
	data, err := readCached(ref.Hash, buffer)
	if err == nil {
		return data, nil
	}
	if err := w.fetchChunks(ctx, []chunk.Ref{ref}, true); err != nil && !apierror.HasCode(err, apierror.NoSpace) {
		return nil, err
	}
	if data, err = readCached(ref.Hash, buffer); errors.Is(err, cache.ErrMissing) { // A full cache does not fail the read.
		err = w.readFromMembers(ctx, origin{w.ID(), w.minIndex.Load()}, []chunk.Ref{ref}, func(chunks []chunk.Content) error {
			data = append(buffer[:0], chunks[0].Data...)
			return nil
		})
	}
	return data, err
}

// Release ends the view. Further calls do nothing.
func (v *View) Release() {
	if !v.isReleased.Swap(true) {
		v.Pin.Release()
		v.workspace.release()
	}
}
