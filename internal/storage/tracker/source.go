package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/proto/pb"
)

// manifestFanOut is the degree of the tree that spreads a manifest. A manifest is checked
// whole before it is relayed, so a chain would add its transfer time at every hop.
const manifestFanOut = 4

// A peer compresses what it sends, and storage has the frames compressed already, so storage
// is the faster source for as long as its links are idle. See journal/peer-sharing.md.
const (
	// spareBytesPerSecond and spareBurstBytes are the token bucket that a tracker charges for all transfers
	// that it sends to storage. The rate is 5% of one 10 Gbit/s link.
	spareBytesPerSecond = 64 << 20
	spareBurstBytes     = 4 << 30
	// minSpareBytes is the size below which a peer is as fast as storage.
	minSpareBytes = 32 << 20
)

// candidate is an executor that a transfer could read from.
type candidate struct {
	*executor
	// rank is 0 for an executor that only serves what it already has.
	rank       uint64
	distance   uint64
	childCount int
}

func (c candidate) toProto() *pb.PeerSource {
	return &pb.PeerSource{Name: c.Name, Address: c.address, IsHolder: c.rank == 0}
}

// findSource picks the executor in the caller's zone that serves the fewest transfers.
// Simultaneous transfers thus form a chain, in which every link sends each byte once.
func (t *Tracker) findSource(subject identity.Subject, request *pb.FindSourceRequest, now time.Time) (*pb.FindSourceResponse, error) {
	workspaceID, err := parseWorkspaceID(request.GetTransfer().GetWorkspaceId())
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	caller := t.recordCaller(subject, request.GetCaller(), now)
	if failed := t.executors[request.GetFailed()]; failed != nil {
		failed.failed = true
	}
	own := transfer{
		generation: request.GetTransfer().GetGeneration(), rank: request.GetTransfer().GetRank(),
		degraded: request.GetTransfer().GetDegraded(), sequence: request.GetCaller().GetSequence(),
	}
	if own.rank == 0 {
		// The clock keeps ranks roughly in order across trackers. Correctness needs only that a transfer keeps its rank.
		t.lastRank = max(t.lastRank+1, uint64(now.UnixNano()))
		own.rank = t.lastRank
	}

	response := &pb.FindSourceResponse{Rank: own.rank}
	candidates := t.listCandidates(caller, workspaceID, own, request, now)
	if len(candidates) == 0 || t.prefersStorage(request, candidates, now) {
		t.spareBytes.AllowN(now, int(min(max(request.GetExpectedBytes(), 0), int64(t.spareBytes.TokensAt(now)))))
	} else {
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(a.childCount, b.childCount), cmp.Compare(a.distance, b.distance), cmp.Compare(a.rank, b.rank))
		})
		own.source, response.Source, response.ManifestSource = best.Name, best.toProto(), best.toProto()
		if best.rank != 0 {
			downloading := slices.DeleteFunc(candidates, func(c candidate) bool { return c.rank == 0 })
			slices.SortFunc(downloading, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
			response.ManifestSource = downloading[(len(downloading)-1)/manifestFanOut].toProto()
		}
	}
	caller.transfers[workspaceID] = own
	t.updateIndex(caller, workspaceID)
	return response, nil
}

// prefersStorage reports whether a transfer is large, alone in its zone, and within the spare bandwidth of storage.
func (t *Tracker) prefersStorage(request *pb.FindSourceRequest, candidates []candidate, now time.Time) bool {
	byteCount := request.GetExpectedBytes()
	isAlone := !slices.ContainsFunc(candidates, func(c candidate) bool { return c.rank != 0 })
	return !request.GetPrefersPeers() && isAlone && byteCount >= minSpareBytes && float64(byteCount) <= t.spareBytes.TokensAt(now)
}

func (t *Tracker) listCandidates(caller *executor, workspaceID id.Workspace, own transfer, request *pb.FindSourceRequest, now time.Time) []candidate {
	var candidates []candidate
	childCounts := make(map[string]int)
	for e := range t.byWorkspace[workspaceID] {
		if e == caller || e.Zone != caller.Zone || !e.isAlive(now) || now.Sub(e.seenTime) > sourceTimeout {
			continue
		}
		generation, rank := e.holdings[workspaceID].generation, uint64(0)
		if running, found := e.getTransfer(workspaceID, now); found {
			if childCounts[running.source]++; running.degraded {
				continue
			}
			if running.rank < own.rank {
				generation, rank = running.generation, running.rank
			}
		}
		// A generation up to the cached one has nothing that a newer one added.
		cached := request.GetCachedGeneration()
		useless := generation == 0 || generation <= cached && cached < own.generation
		if !useless && e.address != "" && !slices.Contains(request.GetExcluded(), e.Name) {
			candidates = append(candidates, candidate{executor: e, rank: rank, distance: max(generation, own.generation) - min(generation, own.generation)})
		}
	}
	for i := range candidates {
		candidates[i].childCount = childCounts[candidates[i].Name]
	}
	return candidates
}
