package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/progress"
)

const (
	// Storage is read by concurrent readers, in batches sized to take about batchDuration each.
	// More bytes in flight would only delay the first ones, which peers and lazy reads wait for.
	minReaderCount    = 4
	maxReaderCount    = 8
	bytesPerReader    = 16 << 20
	batchDuration     = 200 * time.Millisecond
	minBatchBytes     = 2 << 20
	maxBatchBytes     = 16 << 20
	minScatteredBytes = 64 << 20

	progressInterval = 100 * time.Millisecond
)

// errRepeat ends a download whose waiters should start another.
var errRepeat = errors.New("the download must be repeated")

// download fetches a set of chunks once, for any number of waiters. It ends when it has no waiter left.
type download struct {
	workspace  *workspace
	generation manifest.Generation
	minIndex   uint64
	refs       []chunk.Ref // In path order.
	// getPositions maps the hashes to their indexes in refs.
	getPositions func() map[chunk.Hash]int
	// cold is set if the workspace had no complete generation.
	cold bool
	// isEarly is set if the download began before its manifest was complete.
	isEarly bool
	// isShared is set if the download is worth a tracker request.
	isShared   bool
	totalBytes int64
	doneBytes  atomic.Int64
	writer     *cache.Writer
	shared     atomic.Pointer[peer.Download]

	ctx         context.Context
	cancel      context.CancelFunc
	waiterCount int // Guarded by the workspace's mutex.
	done        chan struct{}
	err         error

	mutex sync.Mutex
	// requested marks the refs that were requested from storage, or found cached when their turn came.
	requested []bool
	readAhead readAhead
}

func (w *workspace) listDownloads() []*download {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.downloads)
}

// joinDownloads returns the downloads that the view waits for, and starts one for the chunks that none has.
func (o *operation) joinDownloads(view *View) ([]*download, error) {
	o.startMutex.Lock()
	defer o.startMutex.Unlock()
	var joined []*download
	var started *download
	// Listing what is missing from a cold cache costs O(workspace), and O(difference) once that download ends.
	running := o.listDownloads()
	if index := slices.IndexFunc(running, func(d *download) bool { return d.cold }); index >= 0 {
		joined = running[index : index+1]
	} else {
		var err error
		if joined, started, err = o.planDownloads(view.Tree(), running); apierror.HasCode(err, apierror.NoSpace) && o.Reclaim() {
			joined, started, err = o.planDownloads(view.Tree(), running)
		}
		if err != nil {
			return nil, err
		}
	}
	o.mutex.Lock()
	for _, d := range joined {
		d.waiterCount++
	}
	o.mutex.Unlock()
	if started != nil {
		started.cold, joined = o.GetCompleteGeneration() == 0, append(joined, started)
		started.start()
	}
	for _, d := range joined {
		if !slices.Contains(o.earlyDownloads, d) {
			view.awaitedBytes.Add(d.totalBytes)
		}
	}
	return joined, nil
}

// start runs the download with one waiter. The caller holds the workspace's startMutex.
func (d *download) start() {
	w := d.workspace
	w.mutex.Lock()
	d.waiterCount, w.downloads = 1, append(w.downloads, d)
	w.mutex.Unlock()
	w.retain()
	w.fetcher.startTask(d.run)
}

// planDownloads returns the running downloads that have chunks of tree, and a new one for the rest, or nil.
func (o *operation) planDownloads(tree manifest.Tree, running []*download) (joined []*download, started *download, err error) {
	refs := o.ListMissing(tree)
	for _, d := range running {
		count := len(refs)
		if refs = slices.DeleteFunc(refs, func(ref chunk.Ref) bool { _, found := d.getPositions()[ref.Hash]; return found }); len(refs) < count {
			joined = append(joined, d)
		}
	}
	if len(refs) == 0 {
		return joined, nil, nil
	}
	d := &download{
		workspace: o.workspace, generation: o.request.Generation, minIndex: o.request.MinIndex, refs: refs, totalBytes: peer.SumSizes(refs),
		done: make(chan struct{}), requested: make([]bool, len(refs)),
	}
	if d.writer, err = o.NewWriter(refs); err != nil {
		return nil, nil, err
	}
	d.ctx, d.cancel = context.WithCancel(o.fetcher.ctx)
	d.getPositions = sync.OnceValue(func() map[chunk.Hash]int {
		positions := make(map[chunk.Hash]int, len(refs))
		for position, ref := range refs {
			positions[ref.Hash] = position
		}
		return positions
	})
	// After a shared manifest the tracker request has been made already.
	d.isShared = o.shared != nil || d.totalBytes >= peer.MinSharedBytes
	return joined, d, nil
}

// leaveDownloads cancels those of the caller's downloads that have no other waiter.
func leaveDownloads(downloads []*download) {
	for _, d := range downloads {
		d.workspace.mutex.Lock()
		if d.waiterCount--; d.waiterCount == 0 {
			d.cancel()
		}
		d.workspace.mutex.Unlock()
	}
}

// waitForDownloads waits for downloads that the caller has joined, and leaves them.
func waitForDownloads(ctx context.Context, generation manifest.Generation, downloads []*download) error {
	defer leaveDownloads(downloads)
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
		if d.err != nil && !errors.Is(d.err, errRepeat) && (d.generation == generation || !apierror.HasCode(d.err, apierror.NotFound)) {
			return fmt.Errorf("fetch the chunks of generation %d: %w", d.generation, d.err)
		}
	}
	return nil
}

func (d *download) run() {
	w, f := d.workspace, d.workspace.fetcher
	defer w.release()
	if d.isShared {
		d.shared.Store(f.network.StartDownload(d.ctx, w.Workspace, d.generation, d.totalBytes))
	}
	shared := d.shared.Load()
	if !d.isEarly {
		shared.MarkManifestResolved()
	}
	err := shared.ReadChunks(d.ctx, d.refs, d.deliver)
	if err == nil {
		err = d.readFromStorage()
	}
	abandoned := d.ctx.Err() != nil && f.ctx.Err() == nil
	if err != nil {
		d.cancel()
	}
	d.finishReadAhead()
	d.cancel()
	d.writer.Close()
	switch {
	case err == nil:
		w.MarkComplete(d.generation)
	case abandoned: // A waiter may have joined just after the last one left.
		err = errRepeat
	case errors.Is(err, syscall.ENOSPC) && f.cache.Evict(d.totalBytes-d.doneBytes.Load()):
		err = errRepeat
	}
	shared.Close()
	w.mutex.Lock()
	w.downloads = slices.DeleteFunc(w.downloads, func(other *download) bool { return other == d })
	w.mutex.Unlock()
	d.err = err
	close(d.done)
}

func (d *download) deliver(chunks []chunk.Content) error {
	byteCount := 0
	for _, content := range chunks {
		byteCount += len(content.Data)
	}
	d.doneBytes.Add(int64(byteCount))
	d.shared.Load().AddBytes(byteCount)
	return d.writer.Put(chunks...)
}

// takeBatch marks as requested about byteCount bytes of the missing refs from position
// on, and returns them with the position after them. The caller holds the mutex.
//
// Small chunks are compressed together, and two batches that cut such a frame both read all of
// it. A maximal chunk has its own frame, so a large batch grows up to twofold to end with one.
func (d *download) takeBatch(position int, byteCount int64) ([]chunk.Ref, int) {
	var batch []chunk.Ref
	maxBytes := byteCount
	if byteCount >= minBatchBytes {
		maxBytes *= 2
	}
	for taken, done := int64(0), false; position < len(d.refs) && !done; position++ {
		ref, wasRequested := d.refs[position], d.requested[position]
		if d.requested[position] = true; !wasRequested && !d.workspace.HasChunk(ref.Hash) {
			batch, taken = append(batch, ref), taken+int64(ref.Size)
			done = taken >= maxBytes || taken >= byteCount && ref.Size == chunk.MaxSize
		}
	}
	return batch, position
}

// readBatch repeats a batch that storage refused or did not serve for as long as other batches arrive.
func (d *download) readBatch(ctx context.Context, batch []chunk.Ref) error {
	for {
		doneBytes := d.doneBytes.Load()
		err := d.workspace.fetcher.config.Packs.ReadFrames(ctx, d.workspace.ID(), d.minIndex, batch, d.deliver)
		isTransient := apierror.HasCode(err, apierror.Busy) || apierror.HasCode(err, apierror.Unavailable)
		if !isTransient || ctx.Err() != nil || d.doneBytes.Load() == doneBytes {
			return err
		}
		batch = slices.DeleteFunc(slices.Clone(batch), func(ref chunk.Ref) bool { return d.workspace.HasChunk(ref.Hash) })
	}
}

// readFromStorage runs each reader once around the list. In a large download they
// start at random positions: in path order, all readers of all zones would queue at the one node
// that holds the current shard.
func (d *download) readFromStorage() error {
	group, ctx := errgroup.WithContext(d.ctx)
	for range min(max(d.totalBytes/bytesPerReader, minReaderCount), maxReaderCount) {
		start := 0
		if d.totalBytes >= minScatteredBytes {
			start = rand.IntN(len(d.refs))
		}
		group.Go(func() error {
			batchBytes := int64(minBatchBytes)
			for _, position := range []int{start, 0} {
				for position < len(d.refs) && ctx.Err() == nil {
					var batch []chunk.Ref
					d.mutex.Lock()
					batch, position = d.takeBatch(position, batchBytes)
					d.mutex.Unlock()
					if len(batch) == 0 {
						break
					}
					startTime := time.Now()
					if err := d.readBatch(ctx, batch); err != nil {
						return err
					}
					growth := min(batchDuration.Seconds()/time.Since(startTime).Seconds(), 4)
					batchBytes = min(max(int64(float64(peer.SumSizes(batch))*growth), minBatchBytes), maxBatchBytes)
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
