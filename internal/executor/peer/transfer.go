package peer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// MinSharedBytes is the least data for which a tracker request is worth its round trip.
	MinSharedBytes = 512 << 10
	// maxTrackerAttempts bounds what unreachable trackers add to one download.
	maxTrackerAttempts = 2
)

// transfer is this executor's position among the downloads of one workspace. It lasts while
// it has a Download. Peers of a higher rank wait for what it receives, so it reads only
// from peers of a lower rank, or from what they already have.
type transfer struct {
	network     *Network
	workspaceID id.Workspace
	// ranked is closed once rank is final. It stays 0 if no tracker answered, and then no peer is used.
	ranked chan struct{}
	// manifestResolved is closed once waiting for the manifest is pointless.
	manifestResolved context.Context
	resolveManifest  context.CancelFunc
	// degraded is closed when this executor is too slow to relay.
	degraded context.Context
	degrade  context.CancelFunc

	receivedBytes atomic.Int64

	// The rest is guarded by the Network's mutex.
	generation, cachedGeneration manifest.Generation
	rank                         uint64
	source, manifestSource       *pb.PeerSource
	excluded                     []string
	downloads                    map[*Download]struct{}
	startTime                    time.Time
}

// Download is one use of a workspace's transfer. A nil Download finds nothing at peers.
type Download struct {
	transfer  *transfer
	workspace *cache.Workspace
	done      chan struct{}
	closeOnce sync.Once
}

// StartDownload registers a download of generation with the tracker, unless one of the workspace is
// running. Until Close, peers wait for what the workspace gains. expectedBytes is 0 if the size is unknown.
// It returns nil if sharing is off.
func (n *Network) StartDownload(ctx context.Context, workspace *cache.Workspace, generation manifest.Generation, expectedBytes int64) *Download {
	if n == nil || n.config.Address == "" {
		return nil
	}
	cachedGeneration := workspace.GetCompleteGeneration()
	n.mutex.Lock()
	t, running := n.transfers[workspace.ID()]
	if !running {
		t = &transfer{
			network: n, workspaceID: workspace.ID(), ranked: make(chan struct{}), downloads: make(map[*Download]struct{}),
			cachedGeneration: cachedGeneration, startTime: time.Now(),
		}
		t.manifestResolved, t.resolveManifest = context.WithCancel(context.Background())
		t.degraded, t.degrade = context.WithCancel(context.Background())
		n.transfers[workspace.ID()] = t
	}
	d := &Download{transfer: t, workspace: workspace, done: make(chan struct{})}
	t.downloads[d], t.generation = struct{}{}, max(t.generation, generation)
	n.mutex.Unlock()
	if !running {
		t.findSource(ctx, &pb.FindSourceRequest{ExpectedBytes: expectedBytes, PrefersPeers: n.config.PreferPeers})
		close(t.ranked)
	}
	return d
}

// MarkManifestResolved releases the peers that wait for the workspace's manifest.
func (d *Download) MarkManifestResolved() {
	if d != nil {
		d.transfer.resolveManifest()
	}
}

// AddBytes counts chunk bytes from any source, for the rate that peers compare theirs with.
func (d *Download) AddBytes(byteCount int) {
	if d != nil {
		d.transfer.receivedBytes.Add(int64(byteCount))
	}
}

// Close ends the download. Further calls do nothing.
func (d *Download) Close() {
	if d == nil {
		return
	}
	d.closeOnce.Do(func() {
		t, n := d.transfer, d.transfer.network
		t.resolveManifest()
		close(d.done)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if delete(t.downloads, d); len(t.downloads) == 0 {
			delete(n.transfers, t.workspaceID)
			t.recordRate()
			n.requestAnnounce()
		}
	})
}

func (t *transfer) recordRate() {
	if byteCount := t.receivedBytes.Load(); byteCount >= 8*MinSharedBytes {
		t.network.downloadRate.Store(int64(float64(byteCount) / time.Since(t.startTime).Seconds()))
	}
}

// toProto needs the Network's mutex.
func (t *transfer) toProto() *pb.PeerTransfer {
	return &pb.PeerTransfer{
		WorkspaceId: t.workspaceID.Bytes(), Generation: uint64(t.generation), Rank: t.rank, Source: t.source.GetName(), Degraded: t.degraded.Err() != nil,
	}
}

// findSource asks the tracker for a source that is not excluded. It adds the transfer's state to request.
func (t *transfer) findSource(ctx context.Context, request *pb.FindSourceRequest) {
	n := t.network
	n.mutex.Lock()
	trackers, _ := n.rankTrackers(t.workspaceID)
	request.Caller, request.Transfer, request.CachedGeneration, request.Excluded = n.newCaller(), t.toProto(), uint64(t.cachedGeneration), slices.Clone(t.excluded)
	n.mutex.Unlock()
	_ = n.callTracker(ctx, trackers[:min(len(trackers), maxTrackerAttempts)], func(ctx context.Context, tracker *trackerState) error {
		response, err := tracker.client.FindSource(ctx, request)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if tracker.hasTransfers = true; err == nil {
			t.rank, t.source, t.manifestSource = response.GetRank(), response.GetSource(), response.GetManifestSource()
		}
		return err
	}) // Without a tracker there is no source.
}

// getSources waits for the rank, and returns it with the current sources, which may be nil.
func (t *transfer) getSources(ctx context.Context) (rank uint64, source, manifestSource *pb.PeerSource) {
	select {
	case <-t.ranked:
	case <-ctx.Done():
		return 0, nil, nil
	}
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	return t.rank, t.source, t.manifestSource
}

// dropSource excludes source, and reports whether it was the current one.
func (t *transfer) dropSource(source *pb.PeerSource) bool {
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	t.excluded = append(t.excluded, source.GetName())
	if t.source.GetName() != source.GetName() {
		return false
	}
	t.source = nil
	return true
}

// restoreSource makes a dropped source the current one again, unless there is another.
func (t *transfer) restoreSource(source *pb.PeerSource) {
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	if t.source == nil {
		t.source = source
	}
}

// waitForTransfer blocks a peer's request of the given rank while this executor may still gain
// something for it: the manifest, or else the chunks of the downloads that are running now.
func (n *Network) waitForTransfer(ctx context.Context, workspaceID id.Workspace, rank uint64, forManifest bool) {
	n.mutex.Lock()
	t := n.transfers[workspaceID]
	var downloads []*Download
	if t != nil {
		downloads = slices.Collect(maps.Keys(t.downloads))
	}
	n.mutex.Unlock()
	if t == nil {
		return
	}
	if ownRank, _, _ := t.getSources(ctx); ownRank >= rank {
		return
	}
	for _, d := range downloads {
		var done <-chan struct{} = d.done
		if forManifest {
			done = t.manifestResolved.Done()
		}
		select {
		case <-done:
		case <-t.degraded.Done():
		case <-ctx.Done():
		}
	}
}
