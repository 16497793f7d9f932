package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureLongestGap applies fault under a steady stream of proposals, and returns the longest
// interval of virtual time in which none was acknowledged.
func (s *simulation) measureLongestGap(fault func()) time.Duration {
	var longestGap time.Duration
	lastTime, isMeasuring := s.now, true
	var proposeNext func()
	proposeNext = func() {
		if leader := s.findLeader(); leader != nil {
			leader.propose(s.newMountRequest(s.drawID(), func(uint64) { longestGap, lastTime = max(longestGap, s.now-lastTime), s.now }))
		}
		if isMeasuring {
			s.schedule(10*time.Millisecond, proposeNext)
		}
	}
	proposeNext()
	s.runFor(100*time.Millisecond + s.drawDuration(50*time.Millisecond))
	fault()
	s.runFor(1200 * time.Millisecond)
	isMeasuring = false
	return max(longestGap, s.now-lastTime)
}

// The limits are in virtual time, with round trips of 13 to 27 ms, so they count ticks and message
// delays and do not depend on the machine.
func TestFailoverInVirtualTime(t *testing.T) {
	for name, test := range map[string]struct {
		limit time.Duration
		fault func(s *simulation, leader *node)
	}{
		"leader killed": {250 * time.Millisecond, func(s *simulation, leader *node) {
			leader.crash()
			s.reportDisconnect(leader)
		}},
		"leader cut off":        {time.Second, func(s *simulation, _ *node) { s.partition(s.nodes[1:]) }},
		"leader's zone cut off": {time.Second, func(s *simulation, _ *node) { s.partition(s.nodes[2:], s.nodes[:2]) }},
		"leader receives nothing": {time.Second, func(s *simulation, leader *node) {
			for _, other := range s.nodes {
				s.network.isCut[other.id][leader.id] = true
			}
		}},
		"handover": {250 * time.Millisecond, func(_ *simulation, leader *node) {
			leader.process.run(func() { leader.process.core.HandOverLeadership() })
		}},
		"follower restarted": {250 * time.Millisecond, func(s *simulation, _ *node) {
			s.nodes[3].crash()
			s.nodes[3].boot()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runner := newTestRunner(t)
			var worstGap time.Duration
			for seed := range uint64(max(*scheduleCount/10, 1)) {
				require.NoError(t, runner.run(seed, 5, func(s *simulation) {
					s.startCluster()
					s.network.latency = 20 * time.Millisecond / 3
					worstGap = max(worstGap, s.measureLongestGap(func() { test.fault(s, s.nodes[0]) }))
				}))
			}
			t.Logf("longest interval without an acknowledgement: %s", worstGap.Round(time.Millisecond))
			require.Less(t, worstGap, test.limit)
		})
	}
}

// Slow links and disks, short pauses of any node, long pauses of a follower and wrong hints of the
// leader's death cause no election.
func TestNoSpuriousElections(t *testing.T) {
	require.NoError(t, newTestRunner(t).run(1, 5, func(s *simulation) {
		s.startCluster()
		s.network.latency, s.network.lossRate, s.diskLatency = 20*time.Millisecond, 0.02, 500*time.Millisecond
		s.startClients(3)
		leader := s.findLeader()
		term := leader.status.Term
		for range 60 {
			drawElement(s, s.nodes...).process.pausedUntil = s.now + 200*time.Millisecond
			follower := drawElement(s, s.nodes[1:]...).process
			follower.run(func() { follower.core.SuspectMember(leader.id) })
			follower.pausedUntil = s.now + s.drawDuration(time.Second)
			s.runFor(time.Second)
		}
		s.expect(leader.status.IsLeader && leader.status.Term == term, "the leader and its term are unchanged")
	}))
}
