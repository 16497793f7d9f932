package fetch

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/platform/bulkwork"
	"github.com/quillfern/snapws/proto/pb"
)

// A download is cut into batches that any source can serve. Each source has a few requests in flight and takes the
// next batch when one ends, so a faster source serves more. journal/fetch-scheduler.md has the measurements.
//
// A batch is urgent while a run waits for it: a complete mount, a scan, read-ahead, or such a run on a peer. The others are
// background work, which has fewer requests in flight. It pauses for urgent work, for misses of any workspace, and while other processes need the cores.
//
// Invariants:
//   - A chunk has at most one claim, and only a miss requests a claimed chunk again.
//   - A batch with an unclaimed chunk is in the queue.
//   - A request that waits for a relay takes nothing that another download needs, because that relay may wait for this executor.
const (
	batchBytes = 2 << 20
	// The requests that one download has in flight for each source, and in all.
	urgentSourceLimit, backgroundSourceLimit = 3, 2
	maxRequestCount                          = 20
	// unlocatedLimit applies instead to the batches whose storage node is unknown.
	unlocatedLimit = 8
	// maxBackgroundCount bounds the background requests of the executor.
	maxBackgroundCount = 4
	// lookaheadCount is how far from the front of the queue an idle source looks. It spans a few packs, and so every storage node.
	lookaheadCount = 96

	// Background work resumes quietPeriod after the last miss. While it is paused, a download starts one batch in each trickleInterval.
	// While other processes need the cores, all downloads together do.
	quietPeriod     = 15 * time.Millisecond
	trickleInterval = 250 * time.Millisecond
	pollInterval    = 5 * time.Millisecond
	// maxServeDelay bounds the pause before one frame of a peer's background request.
	maxServeDelay = 50 * time.Millisecond

	// backgroundPriority is added to the initial priorities, which any batch ahead of a reader precedes.
	backgroundPriority = 1 << 30
)

// scheduler is the state that the downloads of an executor share.
type scheduler struct {
	// foregroundCount is the number of misses, manifest reads and urgent requests in progress.
	foregroundCount atomic.Int32
	// foregroundTime is when the last of them ended, in Unix nanoseconds.
	foregroundTime  atomic.Int64
	backgroundCount atomic.Int32
	// backgroundTime is when the last background request started, in Unix nanoseconds.
	backgroundTime atomic.Int64
	load           CoreLoad
}

// CoreLoad describes the contention for the executor's cores. *cpuload.Monitor implements it.
type CoreLoad interface {
	IsContended() bool
	ExceedsShare() bool
}

// beginForeground pauses background work until the result is called.
func (s *scheduler) beginForeground() (end func()) {
	s.foregroundCount.Add(1)
	return func() {
		s.foregroundTime.Store(time.Now().UnixNano())
		s.foregroundCount.Add(-1)
	}
}

func (s *scheduler) isQuiet() bool {
	return s.foregroundCount.Load() == 0 && time.Since(time.Unix(0, s.foregroundTime.Load())).Abs() > quietPeriod && !s.load.ExceedsShare()
}

// admitsTrickle reports whether a paused download without a request in flight may start one, so that it always finishes.
func (s *scheduler) admitsTrickle(lastStartTime time.Time) bool {
	return time.Since(lastStartTime) >= trickleInterval &&
		(!s.load.ExceedsShare() || time.Since(time.Unix(0, s.backgroundTime.Load())).Abs() >= trickleInterval)
}

// getPollInterval returns how long paused background work waits before it checks again.
func (s *scheduler) getPollInterval() time.Duration {
	if s.load.ExceedsShare() {
		return maxServeDelay
	}
	return pollInterval
}

func (s *scheduler) admitsBackground() bool {
	return s.isQuiet() && s.backgroundCount.Load() < maxBackgroundCount
}

// waitForQuiet makes the background downloads of peers yield too, since serving them takes as much processor time.
func (s *scheduler) waitForQuiet(ctx context.Context) {
	for start := time.Now(); !s.isQuiet() && ctx.Err() == nil && time.Since(start) < maxServeDelay; {
		time.Sleep(s.getPollInterval())
	}
}

// claim says who requested a chunk.
type claim uint8

const (
	unclaimed claim = iota
	claimedByBatch
	// claimedByReader is a request for a reader, which another miss waits for instead of repeating it.
	claimedByReader
)

type batch struct {
	// positions are indexes into the download's refs.
	positions []int32
	// The lowest priority goes first.
	priority int
	isQueued bool
	// window is the number of batches that were read ahead with this one, or 0.
	window int
	// isHinted is set for a batch of scattered chunks that earlier runs have read.
	isHinted bool
	// triedPeers did not deliver it.
	triedPeers []string
	// holders has the storage nodes for location, which is that of its first unclaimed chunk when it last looked for a source.
	location packclient.Location
	holders  []*pb.Member
}

// request is a batch in flight, from a peer or else from the storage node with nodeID, which is 0 if it is unknown.
type request struct {
	batch     *batch
	positions []int32
	peer      *peerState
	nodeID    uint64
	isUrgent  bool
	// waitsForRelay is peer.ChunkRequest.WaitsForRelay.
	waitsForRelay bool
	startTime     time.Time
	cancel        context.CancelFunc
}

// schedule is the state of one download. It is guarded by the download's mutex.
type schedule struct {
	// batches are in path order, and batchIndexes has the one of each position.
	batches      []*batch
	batchIndexes []int32
	claims       []claim
	queue        []*batch
	isSorted     bool
	requests     []*request
	// missCount is the number of misses and local copies in progress that have claims.
	missCount int
	startTime time.Time // Of the latest request, or zero until the sources are known.
	failure   error
	isEnded   bool

	sources
	locator
	readPattern
	scanRegions

	wakeup chan struct{}
	tasks  sync.WaitGroup
}

// planBatches queues the batches with the most files first.
func (d *download) planBatches() {
	d.claims, d.batchIndexes = make([]claim, len(d.refs)), make([]int32, len(d.refs))
	d.wakeup = make(chan struct{}, 1)
	current, byteCount := &batch{}, 0
	for position, ref := range d.refs {
		current.positions, d.batchIndexes[position] = append(current.positions, int32(position)), int32(len(d.batches))
		if byteCount += ref.Size; byteCount >= batchBytes || position == len(d.refs)-1 {
			current.priority = backgroundPriority - bits.Len(uint(len(current.positions)))/2
			d.enqueue(current)
			d.batches, current, byteCount = append(d.batches, current), &batch{}, 0
		}
	}
}

func (d *download) enqueue(b *batch) {
	if !b.isQueued {
		d.queue, b.isQueued, d.isSorted = append(d.queue, b), true, false
	}
}

func (d *download) wake() {
	select {
	case d.wakeup <- struct{}{}:
	default:
	}
}

// runSchedule returns when every chunk has arrived, or storage has failed.
func (d *download) runSchedule() error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		d.mutex.Lock()
		err, interval := cmp.Or(d.failure, d.ctx.Err()), progressInterval
		if err == nil {
			d.maintainSources()
			if isPaused := d.startRequests(); isPaused {
				interval = d.workspace.fetcher.scheduler.getPollInterval()
			}
		}
		d.isEnded = err != nil || len(d.queue)+len(d.requests)+d.missCount == 0
		isEnded := d.isEnded
		if d.mutex.Unlock(); isEnded {
			return err
		}
		timer.Reset(interval)
		select {
		case <-d.wakeup:
		case <-timer.C:
		case <-d.ctx.Done():
		}
	}
}

// isAwaited reports whether a mount waits for all of the download, here or on a peer.
func (d *download) isAwaited() bool { return d.awaitingCount.Load() > 0 || d.shared.Load().IsAwaited() }

// startRequests gives batches to the sources that have room. It reports whether background work is paused.
func (d *download) startRequests() (isPaused bool) {
	if !d.isSorted {
		slices.SortStableFunc(d.queue, func(a, b *batch) int { return cmp.Compare(a.priority, b.priority) })
		d.isSorted = true
	}
	isScanning, usesAllSources := d.isScanning(), d.usesAllSources()
	// Relays have their own order, so a scan that may depend on them needs all batches.
	isUrgent := d.isAwaited() || d.isScanningAll() || isScanning && !usesAllSources
	for _, b := range d.queue[:min(len(d.queue), lookaheadCount)] {
		if len(d.requests) >= maxRequestCount {
			break
		}
		r := &request{batch: b, isUrgent: isUrgent || b.window > 0 || b.isHinted || isScanning && b.priority < beyondScanPriority}
		if s := &d.workspace.fetcher.scheduler; !r.isUrgent && !s.admitsBackground() && (len(d.requests) > 0 || !s.admitsTrickle(d.startTime)) {
			isPaused = true
			break
		}
		if first := slices.IndexFunc(b.positions, func(position int32) bool { return d.claims[position] == unclaimed }); first < 0 {
			b.isQueued = false
		} else if d.chooseSource(r, b.positions[first], usesAllSources) {
			b.isQueued = false
			d.startRequest(r)
		}
	}
	count := len(d.queue)
	if d.queue = slices.DeleteFunc(d.queue, func(b *batch) bool { return !b.isQueued }); len(d.queue) < count && len(d.requests) == 0 {
		d.wake() // Those batches were cached already.
	}
	return isPaused
}

// claimChunks claims the batch's missing chunks. A storage node sends whole frames, so it also gets those that share one with them.
func (d *download) claimChunks(r *request) {
	kind := claimedByBatch
	// A relay downloads in its own order, so no miss may count on its answer.
	if (r.batch.window > 0 || r.batch.isHinted) && !r.waitsForRelay {
		kind = claimedByReader
	}
	claimChunk := func(position int32) {
		if d.claims[position] == unclaimed {
			if d.claims[position] = kind; !d.workspace.HasChunk(d.refs[position].Hash) {
				r.positions = append(r.positions, position)
			}
		}
	}
	for _, position := range r.batch.positions {
		isClaimed := d.claims[position] != unclaimed
		if claimChunk(position); !isClaimed && r.nodeID != 0 && !r.batch.isHinted {
			for _, other := range d.listFramePositions(position) {
				claimChunk(other)
			}
		}
	}
}

// releaseClaims queues again those of positions that have not arrived, and returns their number.
func (d *download) releaseClaims(positions []int32) (count int) {
	for _, position := range positions {
		if !d.workspace.HasChunk(d.refs[position].Hash) {
			d.claims[position] = unclaimed
			d.enqueue(d.batches[d.batchIndexes[position]])
			count++
		}
	}
	return count
}

func (d *download) selectChunks(positions []int32) (refs []chunk.Ref, locations []packclient.Location) {
	for _, position := range positions {
		refs, locations = append(refs, d.refs[position]), append(locations, d.getLocation(position))
	}
	return refs, locations
}

func (d *download) startRequest(r *request) {
	if d.claimChunks(r); len(r.positions) == 0 {
		return
	}
	s, end := &d.workspace.fetcher.scheduler, func() {}
	if r.isUrgent && !r.waitsForRelay {
		end = s.beginForeground()
	} else if !r.waitsForRelay {
		s.backgroundCount.Add(1)
		end = func() { s.backgroundCount.Add(-1) }
	}
	if !r.isUrgent {
		s.backgroundTime.Store(time.Now().UnixNano())
	}
	ctx, cancel := context.WithCancel(d.ctx)
	r.cancel, r.startTime, d.startTime, d.requests = cancel, time.Now(), time.Now(), append(d.requests, r)
	refs, locations := d.selectChunks(r.positions)
	var source *pb.PeerSource
	if r.peer != nil {
		source = r.peer.source
	}
	doneBytes := d.doneBytes.Load()
	d.tasks.Go(func() {
		defer cancel()
		var err error
		if source != nil {
			request := peer.ChunkRequest{Source: source, Refs: refs, WaitsForRelay: r.waitsForRelay, IsAwaited: r.isUrgent}
			err = d.shared.Load().ReadChunks(ctx, request, countDelivered(&d.workspace.usage.peerBytes, d.deliver))
		} else if r.batch.isHinted {
			err = d.readFromStorage(packclient.WithWaitingRead(ctx), refs, locations, r.nodeID, d.deliver)
		} else {
			err = d.readFromStorage(bulkwork.WithLimiter(ctx, d.workspace.fetcher.config.BulkLimiter), refs, locations, r.nodeID, d.deliver)
		}
		end()
		defer d.wake()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.requests = slices.DeleteFunc(d.requests, func(other *request) bool { return other == r })
		switch {
		case d.failure != nil || d.ctx.Err() != nil:
		case source != nil:
			d.finishPeerRequest(r, err, ctx.Err() != nil)
		case err == nil:
			d.recordDuration(r)
		case isTransient(err) && d.doneBytes.Load() > doneBytes: // An overloaded storage that delivers fails no download.
			d.releaseClaims(r.positions)
		default:
			d.failure = err
		}
	})
}
