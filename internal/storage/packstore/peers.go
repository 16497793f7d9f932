package packstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// joiningDownTimeout replaces DownTimeout for a joining member, so that a failed join can be cancelled soon.
	joiningDownTimeout = 10 * time.Second
	// maxClockStall is how long a node that is cut off from the log still accepts uploads.
	// It is well below the upload grace period, past which apply refuses its receipts.
	maxClockStall = 2 * time.Minute
)

// peerMonitor has this node's observations of all members, itself included. They guide
// placement only: nodes may disagree, and apply checks I1 for every change.
type peerMonitor struct {
	mutex  sync.Mutex
	states map[uint64]peerState
	// reachableIDs is the result of the latest periodic probe.
	reachableIDs []uint64
	// clock is the latest log clock, first seen at clockTime.
	clock     int64
	clockTime time.Time
}

type peerState struct {
	// status is nil if the latest probe failed.
	status *pb.GetStoreStatusResponse
	// seenTime is that of the first probe, or of the latest in which this node, or one that it reaches, reached the member.
	seenTime time.Time
}

func (m *peerMonitor) isClockBehind(clock int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if clock != m.clock || m.clockTime.IsZero() {
		m.clock, m.clockTime = clock, time.Now()
	}
	return time.Since(m.clockTime) > maxClockStall
}

func (m *peerMonitor) getReachableIDs() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reachableIDs
}

func (m *peerMonitor) setReachable(members []*pb.Member) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reachableIDs = nil
	for _, member := range members {
		m.reachableIDs = append(m.reachableIDs, member.GetId())
	}
}

// isReachedByOthers reports whether a member that this node reaches has reached nodeID. The caller holds the mutex.
// Members that are cut only from each other would otherwise replace each other's layouts without end.
func (m *peerMonitor) isReachedByOthers(nodeID uint64) bool {
	for _, state := range m.states {
		if slices.Contains(state.status.GetReachableIds(), nodeID) {
			return true
		}
	}
	return false
}

// monitorPeers wakes placement whenever the membership or a member's state changes.
func (s *Store) monitorPeers(ctx context.Context) {
	previous := ""
	for delay := time.Duration(0); wakeup(nil).wait(ctx, delay); delay = probeInterval {
		view := s.probeAndPublish(ctx)
		if current := fmt.Sprint(view.membership, view.isCounted, len(view.writable), view.isStable, view.isRepaired); current != previous {
			previous = current
			s.placementWakeup.signal()
		}
	}
}

// probeAndPublish is probePeers, and lets the other members see the result.
func (s *Store) probeAndPublish(ctx context.Context) clusterView {
	s.probePeers(ctx)
	view := s.getClusterView()
	s.peers.setReachable(view.reachable)
	return view
}

// probePeers records the status of every member.
func (s *Store) probePeers(parent context.Context) {
	ctx, cancel := context.WithTimeout(parent, probeTimeout)
	defer cancel()
	membership := s.config.Replica.GetMembership()
	var probes sync.WaitGroup
	for _, member := range membership.GetMembers() {
		probes.Go(func() {
			status, err := s.config.Client.GetService(member).GetStoreStatus(ctx, &pb.GetStoreStatusRequest{})
			if parent.Err() != nil {
				return
			}
			s.peers.mutex.Lock()
			defer s.peers.mutex.Unlock()
			state, isKnown := s.peers.states[member.GetId()]
			// While this node is recovering, its observations say nothing about how long others were needed.
			if state.status = status; err == nil || !isKnown || s.config.Replica.GetBootID() == 0 {
				state.seenTime = time.Now()
			}
			s.peers.states[member.GetId()] = state
		})
	}
	probes.Wait()
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	maps.DeleteFunc(s.peers.states, func(nodeID uint64, _ peerState) bool { return redundancy.FindMember(membership, nodeID) == nil })
	for nodeID, state := range s.peers.states {
		if state.status == nil && s.peers.isReachedByOthers(nodeID) {
			s.peers.states[nodeID] = peerState{seenTime: time.Now()}
		}
	}
}

// ListUnreachableMembers returns, by ID, for how long no node that this one reaches has reached each such member.
func (s *Store) ListUnreachableMembers() map[uint64]time.Duration {
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	durations := map[uint64]time.Duration{}
	for nodeID, state := range s.peers.states {
		if state.status == nil {
			durations[nodeID] = time.Since(state.seenTime)
		}
	}
	return durations
}

// LacksSpace reports whether this node's last probe of itself found no room for a pack.
func (s *Store) LacksSpace() bool {
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	status := s.peers.states[s.config.NodeID].status
	return status != nil && status.ReserveBytes != nil
}

// clusterView is the input of placement.
type clusterView struct {
	membership   *pb.Membership
	failureCount int
	// isCounted has the members whose shards count: not down for long, and not leaving unless too few others are writable.
	isCounted map[uint64]bool
	// reachable are the members that have caught up and answer. writable are the counted ones among them that accept shards.
	reachable, writable []*pb.Member
	// reserveBytes has the room in the reserve of each counted member that only lacks space.
	reserveBytes map[uint64]int64
	// isStable is set if no membership change is in progress and every counted member is reachable.
	isStable bool
	// isRepaired is set if every counted member reports that it has its shards.
	isRepaired bool
}

func (s *Store) getClusterView() clusterView {
	membership := s.config.Replica.GetMembership()
	view := clusterView{
		membership: membership, failureCount: redundancy.CountToleratedFailures(membership), isCounted: map[uint64]bool{}, isStable: true, isRepaired: true,
	}
	view.reserveBytes = map[uint64]int64{}
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	for _, member := range membership.GetMembers() {
		state, isKnown := s.peers.states[member.GetId()]
		downTimeout := s.config.DownTimeout
		if member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_JOINING {
			downTimeout = min(downTimeout, joiningDownTimeout)
		}
		if state.status != nil {
			view.reachable = append(view.reachable, member)
		}
		view.isStable = view.isStable && member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_VOTER
		isDown := isKnown && state.status == nil && time.Since(state.seenTime) > downTimeout
		if isDown || member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_LEAVING {
			continue
		}
		view.isCounted[member.GetId()] = true
		view.isStable, view.isRepaired = view.isStable && state.status != nil, view.isRepaired && state.status.GetRepaired()
		if state.status.GetWritable() {
			view.writable = append(view.writable, member)
		} else if state.status != nil && state.status.ReserveBytes != nil {
			view.reserveBytes[member.GetId()] = state.status.GetReserveBytes()
		}
	}
	if len(view.writable) <= view.failureCount && redundancy.CountsOneLeavingMember(membership) {
		for _, member := range view.reachable {
			if redundancy.IsLeaving(member) && s.peers.states[member.GetId()].status.GetWritable() {
				view.isCounted[member.GetId()], view.writable = true, append(view.writable, member)
				break
			}
		}
	}
	return view
}

// ListWritableMembers probes all members, and returns those that accept shards.
func (s *Store) ListWritableMembers(ctx context.Context) []*pb.Member {
	s.probePeers(ctx)
	return s.getClusterView().writable
}
