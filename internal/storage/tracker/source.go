package tracker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// A transfer stripes over up to maxSourceCount holders. Relays, which are transfers of a lower rank, fill the
// remaining positions, and it has at least minRelayCount of them. From burstRelayCount on it has only relays.
const (
	maxSourceCount  = 5
	minRelayCount   = 2
	burstRelayCount = 8
)

// candidate is an executor that a transfer could read from.
type candidate struct {
	*executor
	// rank is 0 for an executor that only serves what it already has.
	rank       uint64
	distance   uint64
	childCount int
	// isComplete and isDownloading describe the executor's own copy.
	isComplete, isDownloading bool
}

func (c candidate) toProto() *pb.PeerSource {
	return &pb.PeerSource{Name: c.Name, Address: c.address, IsHolder: c.rank == 0}
}

// findSource names sources in the caller's zone. Only the first of simultaneous transfers has none, so storage sends one copy.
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
	own := transfer{generation: request.GetTransfer().GetGeneration(), rank: request.GetTransfer().GetRank(), sequence: request.GetCaller().GetSequence()}
	if own.rank == 0 {
		// The clock keeps ranks roughly in order across trackers. Correctness needs only that a transfer keeps its rank.
		t.lastRank = max(t.lastRank+1, uint64(now.UnixNano()))
		own.rank = t.lastRank
	}

	response := &pb.FindSourceResponse{Rank: own.rank}
	if request.GetNeedsReadHints() {
		response.ReadHints = t.hints.listHints(workspaceID)
	}
	if candidates := t.listCandidates(caller, workspaceID, own, request, now); len(candidates) > 0 {
		response.Sources = selectSources(candidates)
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(a.childCount, b.childCount), cmp.Compare(a.distance, b.distance), cmp.Compare(a.rank, b.rank))
		})
		own.source, response.Source = best.Name, best.toProto()
	}
	caller.transfers[workspaceID] = own
	t.updateIndex(caller, workspaceID)
	return response, nil
}

// selectSources spreads transfers over the holders at random, and gives each the relays that started just before it.
func selectSources(candidates []candidate) (sources []*pb.PeerSource) {
	var holders, relays []candidate
	for _, c := range candidates {
		if c.rank != 0 {
			relays = append(relays, c)
		} else if c.isComplete || !c.isDownloading {
			holders = append(holders, c)
		}
	}
	if len(relays) >= burstRelayCount {
		holders = nil
	}
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	slices.SortFunc(relays, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	holders = holders[:min(len(holders), maxSourceCount)]
	for _, c := range slices.Concat(holders, relays[:min(len(relays), max(minRelayCount, maxSourceCount-len(holders)))]) {
		sources = append(sources, c.toProto())
	}
	return sources
}

func (t *Tracker) listCandidates(caller *executor, workspaceID id.Workspace, own transfer, request *pb.FindSourceRequest, now time.Time) []candidate {
	var candidates []candidate
	childCounts := make(map[string]int)
	for e := range t.byWorkspace[workspaceID] {
		if e == caller || e.Zone != caller.Zone || !e.isAlive(now) || now.Sub(e.seenTime) > sourceTimeout {
			continue
		}
		generation, rank := e.holdings[workspaceID].generation, uint64(0)
		running, isDownloading := e.getTransfer(workspaceID, now)
		if isDownloading {
			childCounts[running.source]++
			if running.rank < own.rank {
				generation, rank = running.generation, running.rank
			}
		}
		// A generation up to the cached one has nothing that a newer one added.
		cached := request.GetCachedGeneration()
		useless := generation == 0 || generation <= cached && cached < own.generation
		if !useless && e.address != "" && !slices.Contains(request.GetExcluded(), e.Name) {
			candidates = append(candidates, candidate{
				executor: e, rank: rank, distance: max(generation, own.generation) - min(generation, own.generation),
				isComplete: e.holdings[workspaceID].complete, isDownloading: isDownloading,
			})
		}
	}
	for i := range candidates {
		candidates[i].childCount = childCounts[candidates[i].Name]
	}
	return candidates
}
