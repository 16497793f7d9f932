package slowleader

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

func newCapacity(share float64, schedulingDelayMs, roundTripMs int64) *pb.NodeCapacity {
	return &pb.NodeCapacity{ProcessorShare: share, SchedulingDelayNs: schedulingDelayMs * 1e6, RoundTripNs: roundTripMs * 1e6}
}

var (
	healthy   = newCapacity(1, 1, 2)
	throttled = newCapacity(0.12, 90, 200)
	slowLink  = newCapacity(1, 1, 300)
)

// fakeGroup reports leader's elements in turn, and takes as long as a real measurement.
type fakeGroup struct {
	leader                   []*pb.NodeCapacity
	followers                []*pb.NodeCapacity
	selfCount, followerCount atomic.Int64
	// The leader sends leaderRate bytes a second. Followers can send followerRate, unless that is 0.
	leaderRate, followerRate int64
	successorIDs             atomic.Pointer[[]uint64]
}

func (g *fakeGroup) IsLeader() bool { return g.successorIDs.Load() == nil }

func (g *fakeGroup) GetQuorum() int { return 2 }

func (g *fakeGroup) MeasureSelf(context.Context) *pb.NodeCapacity {
	time.Sleep(roundTripTimeout)
	return g.leader[int(g.selfCount.Add(1)-1)%len(g.leader)]
}

func (g *fakeGroup) CountSentBytes() int64 { return g.leaderRate / 1000 * time.Now().UnixMilli() }

func (g *fakeGroup) MeasureFollowers(_ context.Context, loadBytes int64) map[uint64]*pb.NodeCapacity {
	time.Sleep(roundTripTimeout)
	g.followerCount.Add(1)
	capacities := map[uint64]*pb.NodeCapacity{}
	for index, follower := range g.followers {
		if capacities[uint64(index)] = proto.CloneOf(follower); g.followerRate != 0 {
			capacities[uint64(index)].RoundTripNs += loadBytes * 1e9 / g.followerRate
		}
	}
	return capacities
}

func (g *fakeGroup) HandOverTo(_ context.Context, ids []uint64) {
	g.successorIDs.Store(new(slices.Sorted(slices.Values(ids))))
}

// runMonitor calls script with a function that completes 100 proposals a second for duration.
func runMonitor(t *testing.T, group *fakeGroup, script func(propose func(latency, duration time.Duration))) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		monitor, exit := NewMonitor(), make(chan error)
		go func() { exit <- monitor.Run(ctx, group) }()
		script(func(latency, duration time.Duration) {
			for range duration / (10 * time.Millisecond) {
				time.Sleep(10 * time.Millisecond)
				monitor.RecordProposal(latency)
			}
		})
		cancel()
		require.NoError(t, <-exit)
	})
}

func TestSlowLeaderHandsOverToTheFasterFollowers(t *testing.T) {
	for _, leader := range []*pb.NodeCapacity{throttled, newCapacity(0.4, 60, 60), slowLink} {
		group := &fakeGroup{leader: []*pb.NodeCapacity{leader}, followers: []*pb.NodeCapacity{throttled, healthy, slowLink, healthy}}
		runMonitor(t, group, func(propose func(latency, duration time.Duration)) {
			propose(3*time.Millisecond, time.Minute)
			require.Zero(t, group.selfCount.Load())
			propose(90*time.Millisecond, 1300*time.Millisecond)
			require.Equal(t, &[]uint64{1, 3}, group.successorIDs.Load(), describeCapacity(leader))
		})
	}
}

func TestBusyFollowersMustBeFasterInEveryRound(t *testing.T) {
	busy := newCapacity(0.6, 30, 20)
	group := &fakeGroup{leader: []*pb.NodeCapacity{throttled}, followers: []*pb.NodeCapacity{busy, busy}}
	runMonitor(t, group, func(propose func(latency, duration time.Duration)) { propose(time.Second, 2*time.Second) })
	require.Equal(t, &[]uint64{0, 1}, group.successorIDs.Load())
	require.EqualValues(t, maxRoundCount, group.followerCount.Load())
}

func TestNoHandoverWithoutAFasterQuorum(t *testing.T) {
	type nodes = []*pb.NodeCapacity
	repeat := func(node *pb.NodeCapacity) nodes { return nodes{node, node} }
	for name, group := range map[string]*fakeGroup{
		"a saturated leader":           {leader: nodes{newCapacity(1, 80, 300)}, followers: repeat(healthy)},
		"one CPU quota on every node":  {leader: nodes{throttled}, followers: repeat(newCapacity(0.18, 90, 3))},
		"a saturated, shared machine":  {leader: nodes{newCapacity(0.05, 150, 300)}, followers: repeat(newCapacity(0.4, 30, 20))},
		"three slow rounds by chance":  {leader: nodes{throttled, throttled, throttled, throttled, healthy}, followers: repeat(newCapacity(0.6, 30, 20))},
		"40 ms of delay on every link": {leader: nodes{newCapacity(1, 1, 300)}, followers: repeat(newCapacity(1, 1, 80))},
		"slow disks":                   {leader: nodes{healthy}, followers: repeat(healthy)},
		"one slow measurement in two":  {leader: nodes{throttled, healthy}, followers: repeat(healthy)},
		"one fast follower":            {leader: nodes{throttled}, followers: nodes{healthy, throttled}},
	} {
		runMonitor(t, group, func(propose func(latency, duration time.Duration)) { propose(time.Second, 80*time.Second) })
		require.Nil(t, group.successorIDs.Load(), name)
		require.InDelta(t, 12, group.selfCount.Load()-group.followerCount.Load(), 2, "comparisons with %s", name)
	}
}

func TestSaturatedLinkIsComparedByItsRate(t *testing.T) {
	for _, c := range []struct {
		leaderRate, followerRate int64
		isHandedOver             bool
	}{{5e6, 5e6, false}, {125e6, 125e6, false}, {250e3, 5e6, true}, {5e6, 125e6, true}} {
		group := &fakeGroup{leader: []*pb.NodeCapacity{slowLink}, followers: []*pb.NodeCapacity{healthy, healthy}}
		group.leaderRate, group.followerRate = c.leaderRate, c.followerRate
		runMonitor(t, group, func(propose func(latency, duration time.Duration)) { propose(time.Second, 20*time.Second) })
		require.Equal(t, c.isHandedOver, group.successorIDs.Load() != nil, c)
	}
}

func TestRisingLatencyEndsTheDelay(t *testing.T) {
	group := &fakeGroup{leader: []*pb.NodeCapacity{healthy}}
	runMonitor(t, group, func(propose func(latency, duration time.Duration)) {
		propose(90*time.Millisecond, 10*time.Second)
		count := group.selfCount.Load()
		propose(90*time.Millisecond, time.Second)
		require.Equal(t, count, group.selfCount.Load())
		propose(time.Second, time.Second)
		require.Greater(t, group.selfCount.Load(), count)
	})
}

func TestRoundTripIsThatOfTheFastestQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newEcho := func(delay time.Duration, err error) Echo {
			return func(context.Context) error { time.Sleep(delay); return err }
		}
		echoes := []Echo{newEcho(time.Second, nil), newEcho(0, errors.New("refused")), newEcho(20*time.Millisecond, nil), newEcho(time.Millisecond, nil)}
		require.Equal(t, 20*time.Millisecond, measureRoundTrip(t.Context(), echoes, 2))
		require.Equal(t, roundTripTimeout, measureRoundTrip(t.Context(), echoes, 3))
		time.Sleep(time.Second)
	})
}
