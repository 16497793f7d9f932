package peer

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/health"
	"github.com/quillfern/snapws/internal/cluster/hedge"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// Trackers hear of changes after at least minAnnounceInterval, of transfers each
	// announceInterval, and that the executor is alive each heartbeatInterval.
	minAnnounceInterval = 20 * time.Millisecond
	announceInterval    = time.Second
	heartbeatInterval   = 5 * time.Second
)

// trackerState is guarded by the Network's mutex.
type trackerState struct {
	client     pbconnect.TrackerServiceClient
	member     *pb.Member
	announcing bool
	sentTime   time.Time
	// accepted is what the tracker holds, or nil if that is unknown.
	accepted map[id.Workspace]cache.Summary
	// hasTransfers is set while the tracker may list a transfer.
	hasTransfers bool
	// isDraining is that of the last accepted announcement.
	isDraining bool
}

// getTracker creates the state if necessary. The caller holds the mutex.
func (n *Network) getTracker(member *pb.Member) *trackerState {
	address := member.GetAddress()
	if n.trackers[address] == nil {
		n.trackers[address] = &trackerState{client: storageclient.NewTrackerClient(n.trackerClient, address), member: member}
	}
	return n.trackers[address]
}

func (n *Network) listMembers() (members []*pb.Member) {
	for _, cell := range n.config.ListCells() {
		members = append(members, cell.GetMembership().GetMembers()...)
	}
	return members
}

// rankTrackers returns the trackers for a workspace that are not down, in rendezvous order,
// and then the others. The caller holds the mutex.
func (n *Network) rankTrackers(workspaceID id.Workspace) (up, down []*trackerState) {
	cells, index := n.config.ListCells(), id.GetCell(workspaceID.Bytes())
	if index >= len(cells) {
		return nil, nil
	}
	for _, member := range packclient.RankMembers(cells[index].GetMembership().GetMembers(), workspaceID.Bytes()) {
		if tracker := n.getTracker(member); n.health.IsSuspect(tracker.member) {
			down = append(down, tracker)
		} else {
			up = append(up, tracker)
		}
	}
	return up, down
}

// newCaller numbers a request. The caller holds the mutex.
func (n *Network) newCaller() *pb.TrackerCaller {
	n.sequence++
	return &pb.TrackerCaller{Session: n.session, Sequence: n.sequence, Address: n.config.Address}
}

// callTracker calls trackers in order until one answers. It never hedges, because two trackers would split a zone's transfers.
// A tracker that fails stays a suspect until it accepts an announcement.
func (n *Network) callTracker(ctx context.Context, trackers []*trackerState, call func(context.Context, *trackerState) error) error {
	members := make([]*pb.Member, len(trackers))
	for index, tracker := range trackers {
		members[index] = tracker.member
	}
	_, err := hedge.RunRequest(ctx, n.health, hedge.Request{
		Candidates: members, RequiredCount: 1, FailurePeriod: health.UntilSuccess, GetDelay: func(time.Duration) time.Duration { return math.MaxInt64 },
		Attempt: func(ctx context.Context, index int) error {
			ctx, cancel := context.WithTimeout(ctx, n.getShortTimeout())
			var probe sync.WaitGroup
			defer probe.Wait()
			defer cancel()
			if index+1 < len(trackers) {
				probe.Go(func() { n.cancelIfSilent(ctx, cancel, selectProbeTarget(trackers[index], trackers[index+1:])) })
			}
			if err := call(ctx, trackers[index]); err != nil {
				return apierror.New(apierror.Unavailable, "%w", err)
			}
			return nil
		},
	})
	if len(members) > 0 && n.health.IsSuspect(members[0]) {
		n.requestAnnounce() // Its holdings move to the next tracker.
	}
	if err != nil {
		return apierror.New(apierror.Unavailable, "no tracker answered: %w", err)
	}
	return nil
}

// selectProbeTarget prefers the first candidate outside the called tracker's zone, which may be lost as a whole.
func selectProbeTarget(called *trackerState, candidates []*trackerState) *trackerState {
	isInOtherZone := func(candidate *trackerState) bool { return candidate.member.GetZone() != called.member.GetZone() }
	return candidates[max(slices.IndexFunc(candidates, isInOtherZone), 0)]
}

// cancelIfSilent cancels a call early if a later tracker answers a probe many times faster. The
// probe tells one silent node from general overload, in which changing trackers would split a zone.
func (n *Network) cancelIfSilent(ctx context.Context, cancel context.CancelFunc, next *trackerState) {
	sleep := func(duration time.Duration) bool {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
		return ctx.Err() == nil
	}
	const minProbeRatio = 20
	if !sleep(n.config.Timeout / 30) {
		return
	}
	start := time.Now()
	_, err := next.client.ListHolders(ctx, &pb.ListHoldersRequest{WorkspaceId: id.Workspace{}.Bytes()})
	if err == nil && sleep(max(n.config.Timeout/10, minProbeRatio*time.Since(start))) {
		cancel()
	}
}

func (n *Network) requestAnnounce() {
	select {
	case n.announceNow <- struct{}{}:
	default:
	}
}

// Run announces this executor's holdings and transfers until ctx ends.
func (n *Network) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer n.trackerClient.CloseIdleConnections()
	defer n.peerClient.CloseIdleConnections()
	defer group.Wait()
	ticker := time.NewTicker(announceInterval)
	defer ticker.Stop()
	for idleTicks := 0; ; {
		transferCount := n.announce(ctx, &group)
		time.Sleep(minAnnounceInterval)
		select {
		case <-ctx.Done():
			return
		case <-n.announceNow:
		case <-n.config.Cache.Changed():
		case <-ticker.C:
			if idleTicks++; transferCount > 0 {
				idleTicks = 0
			} else if idleTicks%5 == 0 {
				n.frames.Purge()
			}
		}
	}
}

// announce starts a request to each tracker that has something to learn, and returns the number of transfers.
func (n *Network) announce(ctx context.Context, group *sync.WaitGroup) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	holdings := make(map[*trackerState]map[id.Workspace]cache.Summary)
	for _, member := range n.listMembers() {
		holdings[n.getTracker(member)] = make(map[id.Workspace]cache.Summary)
	}
	for _, summary := range n.config.Cache.ListWorkspaces() {
		if up, _ := n.rankTrackers(summary.WorkspaceID); len(up) > 0 && holdings[up[0]] != nil {
			holdings[up[0]][summary.WorkspaceID] = summary
		}
	}
	transfers := make(map[*trackerState][]*pb.PeerTransfer)
	for workspaceID, t := range n.transfers {
		if up, _ := n.rankTrackers(workspaceID); len(up) > 0 {
			transfers[up[0]] = append(transfers[up[0]], t.toProto())
		}
	}
	hints := make(map[*trackerState][]*pb.ReadHints)
	for workspaceID, keys := range n.unsentHints {
		if up, _ := n.rankTrackers(workspaceID); len(up) > 0 {
			hints[up[0]] = append(hints[up[0]], &pb.ReadHints{WorkspaceId: workspaceID.Bytes(), Keys: keys})
		}
	}
	for tracker, held := range holdings {
		request := &pb.AnnounceRequest{Full: tracker.accepted == nil, Holdings: listChanges(tracker.accepted, held), Transfers: transfers[tracker]}
		request.ReadHints, request.IsDraining = hints[tracker], n.isUnlisted()
		age, isDown := time.Since(tracker.sentTime), n.health.IsSuspect(tracker.member)
		due := age >= announceInterval/2 && (isDown || len(request.Transfers)+len(request.ReadHints) > 0) || age >= heartbeatInterval && len(held) > 0
		// The first request removes what an earlier process announced.
		changed := tracker.sentTime.IsZero() || len(request.Holdings) > 0 || tracker.hasTransfers && len(request.Transfers) == 0 ||
			tracker.isDraining != request.IsDraining
		if tracker.announcing || !due && (!changed || isDown) {
			continue
		}
		for _, sent := range request.ReadHints {
			delete(n.unsentHints, id.Workspace(sent.GetWorkspaceId()))
		}
		request.Caller = n.newCaller()
		tracker.announcing, tracker.sentTime, tracker.hasTransfers = true, time.Now(), len(request.Transfers) > 0
		group.Go(func() { n.sendAnnouncement(ctx, tracker, request, held) })
	}
	return len(n.transfers)
}

func listChanges(from, to map[id.Workspace]cache.Summary) []*pb.Holding {
	var changes []*pb.Holding
	for workspaceID, summary := range to {
		if from[workspaceID] != summary {
			changes = append(changes, &pb.Holding{WorkspaceId: workspaceID.Bytes(), Generation: uint64(summary.Generation), Complete: summary.Complete})
		}
	}
	for workspaceID := range maps.Keys(from) {
		if _, found := to[workspaceID]; !found {
			changes = append(changes, &pb.Holding{WorkspaceId: workspaceID.Bytes()})
		}
	}
	return changes
}

func (n *Network) sendAnnouncement(ctx context.Context, tracker *trackerState, request *pb.AnnounceRequest, held map[id.Workspace]cache.Summary) {
	var response *pb.AnnounceResponse
	err := n.callTracker(ctx, []*trackerState{tracker}, func(ctx context.Context, tracker *trackerState) (err error) {
		response, err = tracker.client.Announce(ctx, request)
		return err
	})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if tracker.announcing, tracker.accepted = false, held; err != nil || response.GetNeedsFull() {
		tracker.accepted = nil
	}
	if err == nil {
		tracker.isDraining = request.GetIsDraining()
	}
	n.requestAnnounce() // For what changed meanwhile.
}

// Locate lists the executors that hold a workspace: complete ones first, then by newest generation.
func (n *Network) Locate(ctx context.Context, workspaceID id.Workspace) ([]*pb.ExecutorLocation, error) {
	n.mutex.Lock()
	up, down := n.rankTrackers(workspaceID)
	n.mutex.Unlock()
	var response *pb.ListHoldersResponse
	err := n.callTracker(ctx, append(up, down...), func(ctx context.Context, tracker *trackerState) (err error) {
		response, err = tracker.client.ListHolders(ctx, &pb.ListHoldersRequest{WorkspaceId: workspaceID.Bytes()})
		return err
	})
	if err != nil {
		return nil, err
	}
	self := n.config.Identity.Subject
	locations := make(map[string]*pb.ExecutorLocation)
	for _, holder := range response.GetHolders() {
		locations[holder.GetName()] = &pb.ExecutorLocation{
			Name: holder.GetName(), Zone: holder.GetZone(), Generation: holder.GetGeneration(), Complete: holder.GetComplete(),
		}
	}
	for _, summary := range n.config.Cache.ListWorkspaces() {
		if summary.WorkspaceID == workspaceID {
			locations[self.Name] = &pb.ExecutorLocation{Name: self.Name, Zone: self.Zone, Generation: uint64(summary.Generation), Complete: summary.Complete}
		}
	}
	if n.isUnlisted() {
		delete(locations, self.Name)
	}
	// Ties are in an order that is stable, and different for each workspace.
	tieBreakers := make(map[string]string, len(locations))
	for name := range locations {
		tieBreakers[name] = chunk.ComputeHash(append(workspaceID.Bytes(), name...)).String()
	}
	return slices.SortedFunc(maps.Values(locations), func(a, b *pb.ExecutorLocation) int {
		if a.GetComplete() != b.GetComplete() {
			if a.GetComplete() {
				return -1
			}
			return 1
		}
		return cmp.Or(cmp.Compare(b.GetGeneration(), a.GetGeneration()), cmp.Compare(tieBreakers[a.GetName()], tieBreakers[b.GetName()]))
	}), nil
}
