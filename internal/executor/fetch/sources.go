package fetch

import (
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/executor/peer"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// minStripedBytes is the size from which an urgent download reads from storage beside its peers.
	minStripedBytes = 32 << 20
	// A scan does so while fewer than maxScanRelayCount transfers of its zone are ahead of it, and a complete mount while none is.
	maxScanRelayCount = 2

	maxPeerCount = 8
	// A batch goes to storage after maxTriedPeerCount peers lacked some of it.
	maxTriedPeerCount = 3
	// A peer gets no request for peerPausePeriod after maxEmptyCount batches in a row of which it had nothing, or a late one.
	maxEmptyCount   = 3
	peerPausePeriod = 500 * time.Millisecond
	refreshInterval = time.Second
	// A request to a peer is late after minLateDelay plus lateFactor times the mean duration.
	minLateDelay = 100 * time.Millisecond
	lateFactor   = 3
)

// sources is what a download knows of its peers.
type sources struct {
	peers       []*peerState
	refreshTime time.Time
	// replacingCount is the number of tracker requests for a peer that failed. Storage does not take over before they end.
	replacingCount int
	meanDuration   time.Duration
}

type peerState struct {
	source                 *pb.PeerSource
	resumeTime             time.Time
	emptyCount             int
	hasDelivered, hasStall bool
	isDropped              bool
}

// addPeers keeps the peers that the download has, since a new tracker may not know them yet.
func (d *download) addPeers(listed []*pb.PeerSource) {
	d.refreshTime = time.Now()
	for _, source := range listed {
		if index := slices.IndexFunc(d.peers, func(p *peerState) bool { return p.source.GetName() == source.GetName() }); index >= 0 {
			d.peers[index].source = source
		} else if len(d.peers) < maxPeerCount {
			d.peers = append(d.peers, &peerState{source: source})
		}
	}
}

// refreshPeers asks the tracker in the background. failed may be nil.
func (d *download) refreshPeers(failed *pb.PeerSource, cause error) {
	if d.refreshTime = time.Now(); failed != nil {
		d.replacingCount++
	}
	d.tasks.Go(func() {
		defer d.wake()
		shared := d.shared.Load()
		shared.RefreshSources(d.ctx, failed, cause)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.addPeers(shared.ListSources(d.ctx)); failed != nil {
			d.replacingCount--
		}
	})
}

// maintainSources learns of new peers, and takes late batches from peers while storage can serve them.
func (d *download) maintainSources() {
	if d.shared.Load() != nil && time.Since(d.refreshTime) > refreshInterval {
		d.refreshPeers(nil, nil)
	}
	if !d.usesAllSources() {
		return
	}
	for _, r := range d.requests {
		if r.peer != nil && (r.waitsForRelay || time.Since(r.startTime) > minLateDelay+lateFactor*d.meanDuration) {
			r.cancel()
		}
	}
}

func (d *download) countRelays() (count int) {
	for _, p := range d.peers {
		if !p.source.GetIsHolder() {
			count++
		}
	}
	return count
}

// usesAllSources reports whether storage is a source even for what peers have. Later transfers of a burst leave it to the first.
func (d *download) usesAllSources() bool {
	if d.workspace.fetcher.config.PreferPeers || d.totalBytes < minStripedBytes {
		return false
	}
	relayCount := d.countRelays()
	return relayCount == 0 && d.isAwaited() || relayCount < maxScanRelayCount && d.isScanning()
}

func (d *download) countRequests(p *peerState, nodeID uint64) (count int) {
	for _, r := range d.requests {
		if r.peer == p && r.nodeID == nodeID {
			count++
		}
	}
	return count
}

// chooseSource reports whether a source has room for the batch that starts at position, and sets it in r.
// Storage comes first where it may serve, because it has the frames compressed already.
func (d *download) chooseSource(r *request, position int32, usesAllSources bool) bool {
	limit, b := backgroundSourceLimit, r.batch
	if r.isUrgent {
		limit = urgentSourceLimit
	}
	var best *peerState
	hasPeer, bestCount, now := false, limit, time.Now()
	for _, p := range d.peers {
		if now.After(p.resumeTime) && len(b.triedPeers) < maxTriedPeerCount && !slices.Contains(b.triedPeers, p.source.GetName()) {
			if hasPeer = true; d.countRequests(p, 0) < bestCount {
				best, bestCount = p, d.countRequests(p, 0)
			}
		}
	}
	isForReader := b.isHinted || b.window > 0 && !d.isScanning()
	if usesAllSources || isForReader || !hasPeer && d.replacingCount == 0 {
		if d.startLocating(); d.chooseStorageNode(r, position, limit) {
			return true
		}
	}
	if best == nil || isForReader {
		return false
	}
	r.peer, r.waitsForRelay = best, !usesAllSources && !best.source.GetIsHolder()
	return true
}

// chooseStorageNode uses the replicas in other zones only for urgent batches.
func (d *download) chooseStorageNode(r *request, position int32, limit int) bool {
	if !d.wasLookedUp(position) {
		return false
	}
	if !d.getLocation(position).IsKnown() {
		return d.countRequests(nil, 0) < unlocatedLimit
	}
	if location := d.getLocation(position); location != r.batch.location {
		r.batch.location, r.batch.holders = location, location.ListHolders()
	}
	holders := r.batch.holders
	if len(holders) == 0 {
		return d.countRequests(nil, 0) < unlocatedLimit
	}
	for _, holder := range holders {
		isNear := holder.GetZone() == holders[0].GetZone()
		if (isNear || r.isUrgent && !d.workspace.fetcher.config.PreferPeers) && d.countRequests(nil, holder.GetId()) < limit {
			r.nodeID = holder.GetId()
			return true
		}
	}
	return false
}

func (d *download) recordDuration(r *request) {
	d.meanDuration += (time.Since(r.startTime) - d.meanDuration) / 8
}

// finishPeerRequest queues what the peer did not deliver, and decides whether to use it again.
func (d *download) finishPeerRequest(r *request, err error, isLate bool) {
	p, missingCount := r.peer, d.releaseClaims(r.positions)
	if missingCount < len(r.positions) {
		p.hasDelivered, p.emptyCount = true, 0
	} else {
		p.emptyCount++
	}
	switch {
	case p.isDropped:
	case err == nil || isLate:
		if missingCount > 0 {
			r.batch.triedPeers = append(r.batch.triedPeers, p.source.GetName())
		} else if !r.waitsForRelay {
			d.recordDuration(r)
		}
		if isLate || p.emptyCount >= maxEmptyCount {
			p.resumeTime = time.Now().Add(peerPausePeriod)
		}
	case peer.IsStall(err) && p.hasDelivered && !p.hasStall:
		p.hasStall = true // A new connection may cure it.
	default:
		p.isDropped, d.peers = true, slices.DeleteFunc(d.peers, func(other *peerState) bool { return other == p })
		d.refreshPeers(p.source, err)
		for _, other := range d.requests {
			if other.peer == p {
				other.cancel()
			}
		}
	}
}
