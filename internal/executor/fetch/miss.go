package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// A miss waits batchWaitTimeout for a request that has its chunks, before it asks storage itself.
	// It waits relayWaitTimeout in a scan that depends on other executors' downloads, which have their own order.
	batchWaitTimeout = 500 * time.Millisecond
	relayWaitTimeout = 30 * time.Millisecond
	// peerFallbackDelay is how long a miss waits for storage, before it asks peers as well.
	peerFallbackDelay = 100 * time.Millisecond
)

var missSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
	Name: "snapws_fetch_miss_seconds", Help: "How long reads waited for missing chunks.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
})

// miss is a request for chunks that a run waits for.
type miss struct {
	*workspace
	refs []chunk.Ref
	// download has the first of refs, or is nil. The rest are set only with it.
	download  *download
	locations []packclient.Location
	claimed   []int32
	peers     []*pb.PeerSource
	// delay is how long to wait for the download.
	delay  time.Duration
	isScan bool
}

// fetchChunks puts chunks into the cache, ahead of the downloads. isRead is false for a probe, which says nothing about what runs read.
func (w *workspace) fetchChunks(ctx context.Context, refs []chunk.Ref, isRead bool) error {
	defer w.fetcher.scheduler.beginForeground()()
	arrived, markArrived := context.WithCancel(ctx)
	defer markArrived()
	hashes := make([]chunk.Hash, len(refs))
	for index, ref := range refs {
		hashes[index] = ref.Hash
	}
	defer w.Watch(hashes, markArrived).Stop()
	if arrived.Err() != nil {
		return ctx.Err()
	}
	defer prometheus.NewTimer(missSeconds).ObserveDuration()
	if isRead {
		defer w.usage.addReadWait(time.Now())
	}
	m := &miss{workspace: w, refs: refs, locations: make([]packclient.Location, len(refs))}
	for _, d := range w.listDownloads() {
		if _, found := d.getPositions().Get(refs[0].Hash); found && d.beginMiss(m, isRead) {
			defer d.endMiss(m)
			break
		}
	}
	if isRead && !m.isScan && !w.fetcher.config.DisableReadHints {
		w.fetcher.network.AddReadHints(w.ID(), refs)
	}
	if m.delay > 0 {
		select {
		case <-arrived.Done():
			return ctx.Err()
		case <-m.download.done:
		case <-time.After(m.delay):
		}
	}
	defer w.fetcher.config.BulkLimiter.BeginForeground()()
	if err := m.readChunks(arrived); arrived.Err() == nil {
		return err
	}
	return ctx.Err()
}

// beginMiss decides whether the miss waits for the download, and otherwise claims its chunks. It fails if the download has ended.
func (d *download) beginMiss(m *miss, isRead bool) bool {
	var positions []int32
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isEnded {
		return false
	}
	for index, ref := range m.refs {
		if position, found := d.getPositions().Get(ref.Hash); found {
			positions, m.locations[index] = append(positions, position), d.getLocation(position)
		}
	}
	isSequential := isRead && d.recordMiss(positions)
	for _, p := range d.peers {
		m.peers = append(m.peers, p.source)
	}
	m.download, m.isScan = d, isRead && d.isScanning()
	isRequested := !slices.ContainsFunc(positions, func(position int32) bool { return d.claims[position] != claimedByReader })
	// Another run's scattered read does not wait behind a scan's batches.
	switch joinsScan := m.isScan && isSequential; {
	case joinsScan && !d.usesAllSources() && d.countRelays() > 0:
		m.delay = relayWaitTimeout
	case joinsScan || isRequested:
		m.delay = batchWaitTimeout
	default:
		for _, position := range positions {
			if d.claims[position] == unclaimed {
				d.claims[position], m.claimed = claimedByReader, append(m.claimed, position)
			}
		}
	}
	if len(m.claimed) > 0 {
		d.missCount++
	}
	if isSequential && !d.startTime.IsZero() {
		d.startRequests() // Before the reader's next miss, which would otherwise be a request of its own.
	}
	return true
}

func (d *download) endMiss(m *miss) {
	if len(m.claimed) == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.missCount--; d.releaseClaims(m.claimed) > 0 || len(d.queue) == 0 {
		d.wake()
	}
}

// readChunks asks storage, and peers too if that is slow or fails. arrived ends when the chunks are cached.
func (m *miss) readChunks(arrived context.Context) error {
	if len(m.peers) == 0 {
		return m.readFromStorage(arrived)
	}
	var fallback sync.WaitGroup
	defer fallback.Wait()
	storageEnded, endStorage := context.WithTimeout(arrived, peerFallbackDelay)
	defer endStorage()
	fallback.Go(func() {
		<-storageEnded.Done()
		for _, source := range m.peers {
			if refs := m.selectMissing(m.refs); len(refs) > 0 && arrived.Err() == nil {
				deliver := countDelivered(&m.usage.peerBytes, m.deliver)
				request := peer.ChunkRequest{Source: source, Refs: refs, IsAwaited: true}
				_ = m.download.shared.Load().ReadChunks(arrived, request, deliver) // Storage's error counts.
			}
		}
	})
	return m.readFromStorage(arrived)
}

func (m *miss) readFromStorage(ctx context.Context) error {
	ctx = packclient.WithWaitingRead(ctx)
	if m.download != nil {
		return m.download.readFromStorage(ctx, m.refs, m.locations, 0, m.deliver)
	}
	return m.readLocated(ctx, origin{m.ID(), m.minIndex.Load()}, m.refs, nil, 0, m.deliver, nil)
}

// deliver does not use the download's writer, which may be closed by now.
func (m *miss) deliver(chunks []chunk.Content) error {
	if m.download != nil {
		m.download.countBytes(chunks)
	}
	return putChunks(m.Workspace, chunks...)
}
