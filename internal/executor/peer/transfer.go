package peer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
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
	// awaitingCount is the number of peers' requests on which a run waits.
	awaitingCount atomic.Int32

	// The rest is guarded by the Network's mutex.
	generation, cachedGeneration manifest.Generation
	rank                         uint64
	sources                      []*pb.PeerSource
	// firstSource is the tracker's choice for an executor that reads from one peer. It balances those by this name.
	firstSource string
	hints       *pb.ReadHints
	excluded    []string
	downloads   map[*Download]struct{}
}

// Download is one use of a workspace's transfer. A nil Download finds nothing at peers.
type Download struct {
	transfer  *transfer
	workspace *cache.Workspace
	done      chan struct{}
	closeOnce sync.Once
}

// StartDownload registers a download of generation with the tracker, unless one of the workspace is
// running. Until Close, peers wait for what the workspace gains.
// It returns nil if sharing is off.
func (n *Network) StartDownload(ctx context.Context, workspace *cache.Workspace, generation manifest.Generation) *Download {
	if n == nil || n.config.Address == "" {
		return nil
	}
	cachedGeneration := workspace.GetCompleteGeneration()
	n.mutex.Lock()
	t, running := n.transfers[workspace.ID()]
	if !running {
		t = &transfer{
			network: n, workspaceID: workspace.ID(), ranked: make(chan struct{}), downloads: make(map[*Download]struct{}),
			cachedGeneration: cachedGeneration,
		}
		n.transfers[workspace.ID()] = t
	}
	d := &Download{transfer: t, workspace: workspace, done: make(chan struct{})}
	t.downloads[d], t.generation = struct{}{}, max(t.generation, generation)
	n.mutex.Unlock()
	if !running {
		t.findSource(ctx, &pb.FindSourceRequest{NeedsReadHints: true})
		close(t.ranked)
	}
	return d
}

// Close ends the download. Further calls do nothing.
func (d *Download) Close() {
	if d == nil {
		return
	}
	d.closeOnce.Do(func() {
		t, n := d.transfer, d.transfer.network
		close(d.done)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if delete(t.downloads, d); len(t.downloads) == 0 {
			delete(n.transfers, t.workspaceID)
			n.requestAnnounce()
		}
	})
}

// toProto needs the Network's mutex.
func (t *transfer) toProto() *pb.PeerTransfer {
	return &pb.PeerTransfer{
		WorkspaceId: t.workspaceID.Bytes(), Generation: uint64(t.generation), Rank: t.rank, Source: t.firstSource,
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
			t.rank, t.sources, t.firstSource = response.GetRank(), response.GetSources(), response.GetSource().GetName()
			if len(t.sources) == 0 && response.GetSource() != nil {
				t.sources = []*pb.PeerSource{response.GetSource()} // The tracker may be of an earlier release.
			}
			t.hints = cmp.Or(response.GetReadHints(), t.hints)
		}
		return err
	}) // Without a tracker there is no source.
}

// waitForRank returns 0 if no tracker answered, or ctx ended.
func (t *transfer) waitForRank(ctx context.Context) uint64 {
	select {
	case <-t.ranked:
	case <-ctx.Done():
		return 0
	}
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	return t.rank
}

func (t *transfer) excludeSource(source *pb.PeerSource) {
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	t.excluded = append(t.excluded, source.GetName())
}

// markAwaited keeps the transfer that a request of rank waits for from pausing, until the result is called.
func (n *Network) markAwaited(workspaceID id.Workspace, rank uint64) (unmark func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	t := n.transfers[workspaceID]
	if t == nil || t.rank >= rank {
		return func() {}
	}
	t.awaitingCount.Add(1)
	return func() { t.awaitingCount.Add(-1) }
}

// waitForTransfer blocks a peer's request of the given rank while this executor may still gain
// something for it: the chunks of the downloads that are running now.
func (n *Network) waitForTransfer(ctx context.Context, workspaceID id.Workspace, rank uint64) {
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
	if t.waitForRank(ctx) >= rank {
		return
	}
	for _, d := range downloads {
		select {
		case <-d.done:
		case <-ctx.Done():
		}
	}
}
