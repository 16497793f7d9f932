// Package slowleader moves the leadership off a node that has less processor time or a slower link than its followers.
//
// Slow proposals alone prove nothing: a leader does more work than its followers, so under an overload it is the only node with a queue.
// They only start a comparison, in which every node runs the same short measurement. See journal/slow-leader.md.
package slowleader

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// A window has at least minWindowCount proposals and lasts from minWindow to maxWindow. It is slow from a mean latency of slowLatency.
	minWindowCount       = 4
	minWindow, maxWindow = 300 * time.Millisecond, 2500 * time.Millisecond
	slowLatency          = 40 * time.Millisecond
	// After a comparison that finds no faster node, the next waits for a doubling delay, or until the latency has grown by latencyFactor.
	minDelay, maxDelay = time.Second, 8 * time.Second
	latencyFactor      = 3

	// A leader is short of processor time below maxSlowShare of a core. Its successor needs twice as much, and minSuccessorShare.
	maxSlowShare, minSuccessorShare = 0.65, 0.5
	// Unless a quorum of the followers gets minIdleShare, it must be faster in maxRoundCount rounds.
	minIdleShare, maxRoundCount = 0.9, 4
	// A leader's link is slow from a round trip of minSlowRoundTrip, beyond linkFactor times its scheduling delay.
	// Its successor's must be linkFactor times as fast.
	minSlowRoundTrip = 100 * time.Millisecond
	linkFactor       = 4
	// MaxLoadBytes bounds what a follower sends in a measurement. A link that passes more during the leader's is not slow.
	MaxLoadBytes = 8 << 20
)

// Group is this node's member of the Raft group.
type Group interface {
	IsLeader() bool
	// GetQuorum returns the size of a majority of the voters.
	GetQuorum() int
	// MeasureSelf measures this node.
	MeasureSelf(context.Context) *pb.NodeCapacity
	// CountSentBytes returns a count of the bytes that this node has sent over its link. It can fall when a connection ends.
	CountSentBytes() int64
	// MeasureFollowers returns the measurements of the other voters that respond, by ID. The round trip of each includes the time to send loadBytes.
	MeasureFollowers(ctx context.Context, loadBytes int64) map[uint64]*pb.NodeCapacity
	// HandOverTo starts a transfer of the leadership to one of ids.
	HandOverTo(ctx context.Context, ids []uint64)
}

// Monitor is safe for concurrent use.
type Monitor struct {
	slowLatency time.Duration
	// slowWindows has the mean latency of the last slow window.
	slowWindows chan time.Duration

	mutex         sync.Mutex
	windowStart   time.Time
	proposalCount int
	latencySum    time.Duration
}

// NewMonitor returns a Monitor.
func NewMonitor() *Monitor {
	return &Monitor{slowLatency: failpoint.Override("storage.slow-latency", slowLatency), slowWindows: make(chan time.Duration, 1)}
}

// RecordProposal records the time from a proposal to its result.
func (m *Monitor) RecordProposal(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.proposalCount == 0 || now.Sub(m.windowStart) > maxWindow {
		m.windowStart, m.proposalCount, m.latencySum = now, 0, 0
	}
	m.proposalCount, m.latencySum = m.proposalCount+1, m.latencySum+latency
	if m.proposalCount < minWindowCount || now.Sub(m.windowStart) < minWindow {
		return
	}
	if mean := m.latencySum / time.Duration(m.proposalCount); mean >= m.slowLatency {
		select {
		case m.slowWindows <- mean:
		default:
		}
	}
	m.proposalCount = 0
}

// Run compares the nodes after slow windows, until ctx ends.
func (m *Monitor) Run(ctx context.Context, group Group) error {
	var delay, comparedLatency time.Duration
	var comparedTime time.Time
	for {
		var latency time.Duration
		select {
		case <-ctx.Done():
			return nil
		case latency = <-m.slowWindows:
		}
		elapsed := time.Since(comparedTime)
		if elapsed > 2*maxDelay {
			delay = 0
		}
		if !group.IsLeader() || elapsed < delay && latency < latencyFactor*comparedLatency {
			continue
		}
		compareNodes(ctx, group, latency)
		comparedTime, comparedLatency, delay = time.Now(), latency, min(max(2*delay, minDelay), maxDelay)
	}
}

// compareNodes hands over if this node is slow by itself, and then slower than a quorum of followers in consecutive rounds.
// One round suffices if those followers are idle. On a shared, saturated machine each measurement is partly chance.
func compareNodes(ctx context.Context, group Group, latency time.Duration) {
	previousBytes := group.CountSentBytes()
	first := group.MeasureSelf(ctx)
	// Only the leader's link carries the log, so its round trip may be the queue that any successor would have.
	// A follower is faster only if it is so with the bytes that this link has passed meanwhile.
	var loadBytes int64
	if !isShortOfProcessor(first) {
		if loadBytes = max(group.CountSentBytes()-previousBytes, 0); !hasSlowLink(first) || loadBytes > MaxLoadBytes {
			return
		}
	}
	for round := 1; ; round++ {
		var leader *pb.NodeCapacity
		var measurement sync.WaitGroup
		measurement.Go(func() { leader = group.MeasureSelf(ctx) })
		followers := group.MeasureFollowers(ctx, loadBytes)
		measurement.Wait()
		slog.Debug("compared the leader with its followers", "round", round, "leader", leader, "followers", followers)
		maps.DeleteFunc(followers, func(_ uint64, follower *pb.NodeCapacity) bool {
			return !isFaster(follower, first) || !isFaster(follower, leader)
		})
		if len(followers) < group.GetQuorum() {
			return
		}
		idleCount := 0
		for _, follower := range followers {
			if follower.GetProcessorShare() >= minIdleShare {
				idleCount++
			}
		}
		if idleCount >= group.GetQuorum() || round == maxRoundCount {
			ids := slices.Sorted(maps.Keys(followers))
			slog.Warn("handing over leadership because this node is slower than its followers", "proposal_latency", latency,
				"this_node", describeCapacity(leader), "follower", describeCapacity(followers[ids[0]]), "rounds", round)
			group.HandOverTo(ctx, ids)
			return
		}
	}
}

func isShortOfProcessor(node *pb.NodeCapacity) bool { return node.GetProcessorShare() < maxSlowShare }

// hasSlowLink is false for a node whose own queue of goroutines explains the round trip.
func hasSlowLink(node *pb.NodeCapacity) bool {
	return node.GetRoundTripNs() >= int64(minSlowRoundTrip)+linkFactor*node.GetSchedulingDelayNs()
}

// isFaster reports whether follower is much better than leader in the resource that leader lacks, and not much worse in the other.
func isFaster(follower, leader *pb.NodeCapacity) bool {
	share, roundTrip := follower.GetProcessorShare(), follower.GetRoundTripNs()
	hasMoreProcessor := isShortOfProcessor(leader) && share >= max(2*leader.GetProcessorShare(), minSuccessorShare)
	hasFasterLink := hasSlowLink(leader) && linkFactor*roundTrip <= leader.GetRoundTripNs()
	return hasMoreProcessor && roundTrip <= max(leader.GetRoundTripNs(), int64(minSlowRoundTrip)) ||
		hasFasterLink && share >= min(leader.GetProcessorShare(), minSuccessorShare)
}

func describeCapacity(node *pb.NodeCapacity) string {
	return fmt.Sprintf("%.2f cores, round trip %s, scheduling delay %s", node.GetProcessorShare(),
		time.Duration(node.GetRoundTripNs()).Round(time.Millisecond), time.Duration(node.GetSchedulingDelayNs()).Round(time.Millisecond))
}
