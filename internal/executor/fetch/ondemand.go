package fetch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/device"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/retry"
)

const (
	maxRetryDelay = 2 * time.Second
	// maxNeighborBytes bounds the content of other generations that a mount waits for.
	maxNeighborBytes = 1 << 20
)

// attachOnDemand plans the view's missing chunks. It fetches them only if they are too few for a plan, which takes as long as finding their source.
// A chunk that storage has lost is planned in any case, so that it fails its readers and not the view, whatever else is cached.
func (o *operation) attachOnDemand(ctx context.Context, view *View) error {
	if err := o.retireFailedSegments(view); err != nil {
		return err
	}
	awaitedBytes, _ := o.SummarizeAwaited()
	view.awaitedBytes.Store(awaitedBytes)
	minPlannedBytes := cache.MinPlannedBytes
	for range maxRoundCount {
		if view.Attach() {
			view.isComplete.Store(true)
			return nil
		}
		few, unplannedBytes, err := o.planView(view, minPlannedBytes)
		if apierror.HasCode(err, apierror.NoSpace) && o.Reclaim() {
			continue
		} else if err != nil {
			return err
		}
		if len(few) > 0 {
			downloads, err := o.joinDownloads(view, false, func() []chunk.Ref { return few })
			if err == nil {
				err = waitForDownloads(ctx, view.Key(), downloads, true)
			}
			if apierror.HasCode(err, apierror.NotFound) && !o.isRecovery { // A recovery reports that its generation was collected.
				minPlannedBytes = 1
			} else if err != nil {
				return err
			}
		} else if view.awaitedBytes.Add(unplannedBytes); view.AttachPlanned() {
			if err := o.resolveNeighbors(ctx, view); err == nil {
				return o.connectDevices(view)
			} else if !apierror.HasCode(err, apierror.NotFound) {
				return err
			}
			o.RetireSegments((*cache.Segment).IsIncomplete) // Storage has collected what they lack.
		}
	}
	return newLostChunksError(view)
}

// planView is PlanTree for one view at a time, so that only the first of concurrent cold mounts lists every chunk.
func (o *operation) planView(view *View, minBytes int64) (unplanned []chunk.Ref, byteCount int64, err error) {
	o.planMutex.Lock()
	defer o.planMutex.Unlock()
	if view.awaitedBytes.Load() == 0 { // Another view may have planned meanwhile.
		awaitedBytes, _ := o.SummarizeAwaited()
		view.awaitedBytes.Store(awaitedBytes)
	}
	return o.PlanTree(view.Tree(), minBytes)
}

// resolveNeighbors keeps the view's reads from depending on chunks of other generations, which storage may collect. Readahead across files would
// request them, so it fetches them first if they are few, and otherwise forbids that readahead. A recovery does not wait for storage.
func (o *operation) resolveNeighbors(ctx context.Context, view *View) error {
	neighbors := view.ListMissingNeighbors()
	view.forbidsReadahead = len(neighbors) > 0 && (o.isRecovery || peer.SumSizes(neighbors) > maxNeighborBytes)
	if len(neighbors) == 0 || view.forbidsReadahead {
		return nil
	}
	return o.fetchChunks(ctx, neighbors, false)
}

// ForbidsReadahead reports whether the kernel may read only the view's own chunks from its incomplete segments.
func (v *View) ForbidsReadahead() bool { return v.forbidsReadahead }

// retireFailedSegments keeps a new mount apart from those whose reads have failed.
func (o *operation) retireFailedSegments(view *View) error {
	if o.fetcher.config.Devices == nil || o.MarkComplete(view.Key()) {
		return nil
	}
	failures, err := o.fetcher.config.Devices.ListFailures()
	if len(failures) > 0 {
		o.RetireSegments(func(segment *cache.Segment) bool { return failures[segment.ID()] })
	}
	return err
}

func (o *operation) connectDevices(view *View) (err error) {
	if devices := o.fetcher.config.Devices; devices != nil {
		view.session, err = devices.Connect()
	}
	return err
}

// GetDeviceServer returns the server through which a mount of the view reads, or zero if it reads complete files.
func (v *View) GetDeviceServer() id.Segment {
	if v.session == nil {
		return id.Segment{}
	}
	return v.session.ServerID
}

// ListReadDependencies returns the IDs under which the device server records a failed read of the view's mount.
func (v *View) ListReadDependencies() (dependencies [][]byte) {
	if v.session == nil {
		return nil
	}
	for _, segment := range v.ListAttached() {
		dependencies = append(dependencies, segment.ID().Bytes())
	}
	return append(dependencies, v.session.ServerID.Bytes())
}

// OpenSegment opens the file from which the kernel reads an attached segment. That of an incomplete segment is virtual.
func (v *View) OpenSegment(path string) (_ *os.File, isVirtual bool, _ error) {
	segment := v.FindSegment(path)
	if segment == nil {
		return nil, false, fmt.Errorf("the view has no segment %q", path)
	} else if !segment.IsIncomplete() {
		file, err := segment.OpenFile()
		return file, false, err
	}
	if v.session == nil {
		return nil, false, errors.New("an incomplete segment needs a device server")
	}
	v.workspace.fetcher.segmentOwners.Store(segment.ID(), v.WorkspaceID())
	file, err := v.session.OpenFile(segment.ID(), segment)
	return file, true, err
}

// FindIncompleteSegment returns the attached segment at path, or nil unless that lacks a chunk.
func (v *View) FindIncompleteSegment(path string) snapshot.IncompleteSegment {
	if segment := v.FindSegment(path); segment != nil && segment.IsIncomplete() {
		return segment
	}
	return nil
}

// HandOverMount is device.Client.CloseMount for a mount of the view.
func (v *View) HandOverMount(descriptor int) {
	if v.session != nil {
		v.workspace.fetcher.config.Devices.CloseMount(descriptor)
	}
}

// CheckReachable fails unless the view is complete, or a source delivers some of what it lacks (P5).
// A detachable view needs a source for all of it: enough storage nodes answer, or else the call waits for the download.
func (v *View) CheckReachable(ctx context.Context) error {
	if v.IsComplete() {
		return nil
	}
	awaitedBytes, smallest := v.workspace.SummarizeAwaited()
	if awaitedBytes == 0 {
		return nil
	}
	reachesEveryPack := make(chan bool, 1)
	go func() {
		reachesEveryPack <- !v.request.IsDetachable || v.workspace.packs.ReachesEveryPack(ctx)
	}()
	err := v.workspace.fetchChunks(ctx, []chunk.Ref{smallest}, false)
	if err != nil && !apierror.HasCode(err, apierror.NotFound) {
		return apierror.New(apierror.Unavailable, "no source of the content that generation %d lacks is reachable: %w", v.Generation(), err)
	}
	if !<-reachesEveryPack {
		return v.waitForContent(ctx)
	}
	return nil
}

// waitForContent fails as the opening of a complete view would.
func (v *View) waitForContent(ctx context.Context) error {
	o := &operation{workspace: v.workspace, request: v.request, needsChunks: true}
	o.request.OnDemand = false
	o.retain()
	own := &View{Pin: o.Pin(id.Mount{}, v.Key(), v.Tree()), workspace: o.workspace}
	defer own.Release()
	return o.completeView(ctx, own)
}

// A completion downloads what a view lacks. It outlasts the view, so that the workspace's next mount is warm.
type completion struct {
	view   *View
	cancel context.CancelFunc
	done   chan struct{}
}

func (o *operation) startCompletion(view *View) {
	f := o.fetcher
	view.request = o.request
	view.request.CatchUp = nil // The view would keep it in memory.
	ctx, cancel := context.WithCancel(f.ctx)
	c := &completion{view: view, cancel: cancel, done: make(chan struct{})}
	f.completions.Store(c, nil)
	o.retain()
	own := &View{Pin: o.Pin(id.Mount{}, view.Key(), view.Tree()), workspace: o.workspace}
	f.startTask(func() {
		defer close(c.done)
		defer f.completions.Delete(c)
		defer cancel()
		defer own.Release()
		err := retryTransient(ctx, func() error {
			if err := failpoint.Inject(ctx, "fetch.before-completion"); err != nil {
				return retry.MarkPermanent(err)
			}
			err := o.completeView(ctx, own)
			failpoint.Reach("fetch.after-completion")
			if view.isReleased.Load() {
				return retry.MarkPermanent(err)
			}
			return err
		})
		if err == nil {
			view.isComplete.Store(true)
			err = own.Persist(false)
		}
		if err != nil {
			slog.Debug("a background download ended early", "workspace", o.ID(), "error", err)
		} else if o.request.OnComplete != nil && o.GetCompleteKey() == own.Key() {
			o.request.OnComplete(own)
		}
	})
}

// stopOrphanedCompletions lets the cache evict the workspaces that only a completion or a canceled download uses. It reports whether there was one.
func (f *Fetcher) stopOrphanedCompletions() (hasStopped bool) {
	f.mutex.Lock()
	workspaces := slices.Collect(maps.Values(f.workspaces))
	f.mutex.Unlock()
	hasStopped = f.stopCompletions(func(view *View) bool { return view.isReleased.Load() })
	for _, w := range workspaces {
		for _, d := range w.listDownloads() {
			if d.ctx.Err() != nil {
				<-d.done
				hasStopped = true
			}
		}
	}
	return hasStopped
}

func (f *Fetcher) stopCompletions(isSelected func(*View) bool) (hasStopped bool) {
	for key := range f.completions.Range {
		if c := key.(*completion); isSelected(c.view) {
			c.cancel()
			<-c.done
			hasStopped = true
		}
	}
	return hasStopped
}

// retryTransient repeats attempt until ctx ends, or storage says that it does not have the content.
func retryTransient(ctx context.Context, attempt func() error) error {
	return retry.Policy{InitialDelay: 50 * time.Millisecond, MaxDelay: maxRetryDelay, Multiplier: 1.5}.RunAttempts(ctx, func() error {
		err := attempt()
		if apierror.HasCode(err, apierror.NotFound) {
			err = retry.MarkPermanent(err)
		}
		return err
	})
}

// handleMiss is the device.MissHandler.
func (f *Fetcher) handleMiss(ctx context.Context, segmentID id.Segment, offset, length int64) error {
	failpoint.Reach("fetch.before-miss")
	owner, found := f.segmentOwners.Load(segmentID)
	if !found {
		// The segment is complete, and the server has been told, or no mount uses it.
		return nil
	}
	w, err := f.acquire(owner.(id.Workspace))
	if err != nil {
		return err
	}
	defer w.release()
	return retryTransient(ctx, func() error {
		return w.FillRange(segmentID, offset, length, func(refs []chunk.Ref) error { return w.fetchChunks(ctx, refs, true) })
	})
}

func (w *workspace) raiseMinIndex(index uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.minIndex.Store(max(w.minIndex.Load(), index))
}

// segmentObserver passes the cache's reports to the device server.
type segmentObserver struct {
	*device.Client
	fetcher *Fetcher
}

func (o segmentObserver) ReleaseSegment(segmentID id.Segment) {
	o.Client.ReleaseSegment(segmentID)
	o.fetcher.segmentOwners.Delete(segmentID)
}

// inheritSegments keeps the workspaces of an earlier process's incomplete segments loaded until ReleaseUnrecovered.
func (f *Fetcher) inheritSegments() error {
	var workspaceIDs []id.Workspace
	for _, segment := range f.config.Inherited {
		workspaceID, err := f.cache.InheritSegment(cache.InheritedSegment{
			ID: segment.ID, File: segment.File, Plan: segment.Plan, HasRange: segment.Presence.HasRange,
		})
		if err != nil {
			return err
		} else if workspaceID.IsZero() {
			continue
		}
		f.segmentOwners.Store(segment.ID, workspaceID)
		workspaceIDs = append(workspaceIDs, workspaceID)
	}
	f.config.Inherited = nil
	for _, workspaceID := range workspaceIDs {
		w, err := f.acquire(workspaceID)
		if err != nil {
			return err
		}
		f.inheritors = append(f.inheritors, w)
	}
	return nil
}
