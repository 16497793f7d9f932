package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/progress"
)

const progressInterval = 100 * time.Millisecond

// errRepeat ends a download whose waiters should start another.
var errRepeat = errors.New("the download must be repeated")

// download fetches a set of chunks once, for any number of waiters. It ends when it has no waiter left.
type download struct {
	workspace *workspace
	key       cache.TreeKey
	origin    origin
	// scope is the result of Sharing.getScope.
	scope string
	refs  []chunk.Ref // In path order.
	// getPositions maps the hashes to their indexes in refs.
	getPositions func() *chunk.Map[int32]
	// cold is set if the workspace had no complete generation.
	cold bool
	// isOnDemand is set if runs may read before the download ends.
	isOnDemand bool
	totalBytes int64
	doneBytes  atomic.Int64
	writer     *cache.Writer
	shared     atomic.Pointer[peer.Download]

	ctx         context.Context
	cancel      context.CancelFunc
	waiterCount atomic.Int32 // It changes with the workspace's mutex held. Each incomplete mount adds one.
	done        chan struct{}
	err         error

	// awaitingCount is the number of waiters that a run waits for.
	awaitingCount atomic.Int32

	mutex sync.Mutex
	schedule
}

func (w *workspace) listDownloads() []*download {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.downloads)
}

// joinDownloads returns the downloads that the view waits for, and starts one for the listed chunks that none has.
// isWhole says that they are all which the view lacks.
func (o *operation) joinDownloads(view *View, isWhole bool, listRefs func() []chunk.Ref) ([]*download, error) {
	o.startMutex.Lock()
	defer o.startMutex.Unlock()
	var joined []*download
	var started *download
	// Listing what is missing from a cold cache costs O(workspace), and O(difference) once that download ends.
	running := o.listDownloads()
	if index := slices.IndexFunc(running, func(d *download) bool { return d.cold }); index >= 0 && isWhole {
		joined = running[index : index+1]
	} else {
		var err error
		if joined, started, err = o.planDownloads(listRefs(), running); apierror.HasCode(err, apierror.NoSpace) && o.Reclaim() {
			joined, started, err = o.planDownloads(listRefs(), running)
		}
		if err != nil {
			return nil, err
		}
	}
	o.mutex.Lock()
	for _, d := range joined {
		d.waiterCount.Add(1)
	}
	o.mutex.Unlock()
	if started != nil {
		started.cold, joined = isWhole && o.GetCompleteGeneration() == 0, append(joined, started)
		started.start()
	}
	for _, d := range joined {
		view.awaitedBytes.Add(d.totalBytes)
	}
	return joined, nil
}

// start runs the download with one waiter. The caller holds the workspace's startMutex.
func (d *download) start() {
	w := d.workspace
	w.mutex.Lock()
	d.waiterCount.Store(1)
	w.downloads = append(w.downloads, d)
	w.mutex.Unlock()
	w.retain()
	w.fetcher.startTask(d.run)
}

// planDownloads returns the running downloads that have some of refs, and a new one for the rest, or nil.
func (o *operation) planDownloads(refs []chunk.Ref, running []*download) (joined []*download, started *download, err error) {
	refs = slices.Clone(refs)
	for _, d := range running {
		count := len(refs)
		if refs = slices.DeleteFunc(refs, func(ref chunk.Ref) bool { _, found := d.getPositions().Get(ref.Hash); return found }); len(refs) < count {
			joined = append(joined, d)
		}
	}
	if len(refs) == 0 {
		return joined, nil, nil
	}
	d := &download{
		workspace: o.workspace, key: o.request.getKey(), origin: origin{o.request.WorkspaceID, o.request.MinIndex},
		refs: refs, totalBytes: peer.SumSizes(refs), done: make(chan struct{}), scope: o.fetcher.config.Sharing.getScope(o.request.Name),
	}
	if d.writer, err = o.NewWriter(refs); err != nil {
		return nil, nil, err
	}
	d.isOnDemand = o.request.OnDemand && d.totalBytes >= cache.MinPlannedBytes/2
	d.planBatches()
	d.getTree = func() manifest.Tree {
		tree, _ := d.workspace.GetTree(d.key) // With the empty tree, all batches are one region.
		return tree
	}
	d.ctx, d.cancel = context.WithCancel(o.fetcher.ctx)
	d.getPositions = sync.OnceValue(func() *chunk.Map[int32] {
		positions := &chunk.Map[int32]{}
		for position, ref := range refs {
			positions.Add(ref.Hash, int32(position))
		}
		return positions
	})
	return joined, d, nil
}

// leaveDownloads cancels those of the caller's downloads that have no other waiter.
func leaveDownloads(downloads []*download) {
	for _, d := range downloads {
		d.workspace.mutex.Lock()
		if d.waiterCount.Add(-1) == 0 {
			d.cancel()
		}
		d.workspace.mutex.Unlock()
	}
}

// waitForDownloads waits for downloads that the caller has joined, and leaves them. isAwaited is false if no run waits for the caller.
func waitForDownloads(ctx context.Context, key cache.TreeKey, downloads []*download, isAwaited bool) error {
	defer leaveDownloads(downloads)
	for _, d := range downloads {
		if isAwaited {
			d.awaitingCount.Add(1)
			defer d.awaitingCount.Add(-1)
			d.wake()
		}
	}
	tracker := progress.From(ctx)
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for _, d := range downloads {
		tracker.Begin("fetch", d.totalBytes)
		for reported, running := int64(0), true; running; {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-d.done:
				running = false
			case <-ticker.C:
			}
			doneBytes := d.doneBytes.Load()
			tracker.Add(doneBytes - reported)
			reported = doneBytes
		}
		// Storage may have collected another waiter's generation and still have this one.
		if d.err != nil && !errors.Is(d.err, errRepeat) && (d.key == key || !apierror.HasCode(d.err, apierror.NotFound)) {
			return fmt.Errorf("fetch the chunks of generation %d: %w", d.key.Generation, d.err)
		}
	}
	return nil
}

func (d *download) run() {
	w, f := d.workspace, d.workspace.fetcher
	if d.isOnDemand {
		d.mutex.Lock()
		d.startLocating()
		d.mutex.Unlock()
		f.startTask(func() { w.packs.WarmConnections(f.ctx) })
		d.tasks.Go(func() { d.getPositions() })
	}
	if d.totalBytes >= peer.MinSharedBytes {
		d.shared.Store(f.network.StartDownload(d.ctx, w.Workspace, d.key.GetRootGeneration()))
	}
	d.startLocalCopies()
	shared := d.shared.Load()
	peers := shared.ListSources(d.ctx)
	d.mutex.Lock()
	if d.addPeers(peers); d.isOnDemand && !f.config.DisableReadHints {
		d.applyHints(shared.GetReadHints())
	}
	d.startTime = time.Now()
	d.mutex.Unlock()
	_ = failpoint.Inject(d.ctx, "fetch.before-download") // A test only blocks here.
	err := d.runSchedule()
	abandoned := d.ctx.Err() != nil && f.ctx.Err() == nil
	d.cancel()
	d.tasks.Wait()
	d.writer.Close()
	switch {
	case err == nil:
		w.MarkComplete(d.key)
	case abandoned: // A waiter may have joined just after the last one left.
		err = errRepeat
	case errors.Is(err, syscall.ENOSPC) && f.cache.Evict(d.totalBytes-d.doneBytes.Load()):
		err = errRepeat
	}
	shared.Close()
	failpoint.Reach("fetch.after-download")
	w.release() // It precedes the removal, so that stopOrphanedCompletions sees each download that retains its workspace.
	w.mutex.Lock()
	w.downloads = slices.DeleteFunc(w.downloads, func(other *download) bool { return other == d })
	w.mutex.Unlock()
	d.err = err
	close(d.done)
}

func (d *download) countBytes(chunks []chunk.Content) {
	for _, content := range chunks {
		d.doneBytes.Add(int64(len(content.Data)))
	}
}

// deliver records its own error, which must not count against a source.
func (d *download) deliver(chunks []chunk.Content) error {
	if f := d.workspace.fetcher; f.scheduler.foregroundCount.Load() > 0 {
		f.cache.FreeReservedPages(chunks)
	}
	err := d.writer.Put(chunks...)
	if err == nil {
		d.countBytes(chunks)
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failure = cmp.Or(d.failure, err)
	return err
}
