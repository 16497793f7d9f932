package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// exchangeTime suffices for a few round trips, and is shorter than an election timeout.
	exchangeTime = 150 * time.Millisecond
	electionTime = 3 * time.Second
)

// runScript starts five nodes under leader A, runs script, removes every fault and requires
// convergence. The simulation's own checks apply throughout.
func runScript(t *testing.T, script func(s *simulation, a, b, c, d, e *node)) {
	runConfiguredScript(t, func(*simulation) {}, script)
}

// runConfiguredScript is runScript, and calls configure before the first boot.
func runConfiguredScript(t *testing.T, configure func(*simulation), script func(s *simulation, a, b, c, d, e *node)) {
	runner := newTestRunner(t)
	for seed := range uint64(10) {
		require.NoError(t, runner.run(seed, 5, func(s *simulation) {
			configure(s)
			s.startCluster()
			script(s, s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3], s.nodes[4])
			s.healPartition()
			s.network.filter = nil
			setClocksStopped(false, s.nodes...)
			s.checkConvergence()
		}))
	}
}

// startCluster boots every node, makes the first one the leader and saves a backup of each.
func (s *simulation) startCluster() {
	s.allowCampaignOf(s.nodes[0])
	bootNodes(s.nodes...)
	s.createWorkspace()
	s.checkConvergence()
	s.runFor(exchangeTime)
	s.network.filter = nil
	for _, n := range s.nodes {
		n.saveBackup()
	}
}

func (s *simulation) allowCampaignOf(candidate *node) {
	s.network.filter = func(m replica.Message) bool { return !isKind(m, raftpb.MsgPreVote) || m.From == candidate.id }
}

func isKind(message replica.Message, kinds ...raftpb.MessageType) bool {
	return message.Raft != nil && slices.Contains(kinds, message.Raft.GetType())
}

func setClocksStopped(isStopped bool, nodes ...*node) {
	for _, n := range nodes {
		n.isClockStopped = isStopped
	}
}

func bootNodes(nodes ...*node) {
	for _, n := range nodes {
		n.boot()
	}
}

func crashNodes(nodes ...*node) {
	for _, n := range nodes {
		n.crash()
	}
}

func (n *node) restartFromBackup() {
	n.restoreBackup(n.backups[len(n.backups)-1])
	n.boot()
}

// proposeOnce proposes a new request on n, with no retry, and lets it replicate.
func (n *node) proposeOnce() *request {
	r := n.newMountRequest(n.drawID(), func(uint64) {})
	n.process.propose(r)
	n.runFor(20 * time.Millisecond)
	return r
}

func (s *simulation) expect(condition bool, description string) {
	if !condition {
		s.failf("expected that %s\n%s", description, s.describeNodes())
	}
}

func (n *node) waitUntilLeader() {
	n.waitUntil("the candidate leads", func() bool { return n.process.status.IsLeader })
}

// C acknowledges x, rolls back, and polls B, D, E. A then commits x with B. C, D, E must not elect a
// leader without x.
func TestScenarioForgottenAcknowledgement(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		setClocksStopped(true, a, b, d, e)
		s.partition([]*node{a, c})
		x := a.proposeOnce()
		s.partition([]*node{b, c, d, e})
		c.restartFromBackup()
		s.runFor(exchangeTime)
		s.partition([]*node{a, b})
		setClocksStopped(false, a, d, e)
		s.runFor(exchangeTime)
		s.expect(x.isAcknowledged, "A commits x with B and the forgotten acknowledgement of C")
		s.partition([]*node{c, d, e})
		s.runFor(electionTime)
		s.expect(s.findLeader() == nil, "C, D and E elect nobody")
	})
}

// C votes for B, rolls back, and polls A, D, E. It must not vote for D in the same term.
func TestScenarioForgottenVote(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		s.partition()
		s.runFor(electionTime)
		var requestToA replica.Message
		s.network.filter = func(m replica.Message) bool {
			if isKind(m, raftpb.MsgVote) && m.To == a.id {
				requestToA = m
			}
			return isKind(m, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp) || m.From == b.id && (isKind(m, raftpb.MsgPreVote) || m.To == c.id)
		}
		s.healPartition()
		s.waitUntil("C votes for B", func() bool { return c.disk.log.GetVote() == b.id })
		setClocksStopped(true, a, b)
		s.runFor(exchangeTime)

		s.partition([]*node{a, c, d, e})
		s.network.filter = func(m replica.Message) bool {
			return m.Raft == nil || m.To != a.id && (m.From == d.id || m.To == d.id && !isKind(m, raftpb.MsgPreVote))
		}
		c.restartFromBackup()
		s.runFor(electionTime)

		s.partition([]*node{a, b})
		s.network.filter = nil
		s.deliverMessage(requestToA)
		b.waitUntilLeader()
	})
}

// Rolled-back C must not acknowledge appends from a deposed leader.
func TestScenarioDeposedLeader(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		setClocksStopped(true, a, b)
		s.partition([]*node{c, d, e})
		s.allowCampaignOf(d)
		d.waitUntilLeader()
		s.expect(d.proposeOnce().isAcknowledged, "D commits with C and E")
		s.partition([]*node{a, b, c})
		c.restartFromBackup()
		s.runFor(exchangeTime)
		x := a.proposeOnce()
		setClocksStopped(false, a)
		s.runFor(exchangeTime)
		s.expect(!x.isAcknowledged, "the deposed leader commits nothing")
	})
}

// All nodes restart, x is on A, B, C, and B and C rolled back. B to E must wait for A.
func TestScenarioWholeClusterRestart(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		s.partition([]*node{a, b, c})
		s.expect(a.proposeOnce().isAcknowledged, "A commits x with B and C")
		crashNodes(s.nodes...)
		s.healPartition()
		b.restartFromBackup()
		c.restartFromBackup()
		bootNodes(d, e)
		s.runFor(electionTime)
		s.expect(s.findLeader() == nil, "B to E elect nobody")
		a.boot()
	})
}

// The best reported position is uncommitted and its only holder is then wiped. The others must not
// wait for that position forever.
func TestScenarioVanishedPosition(t *testing.T) {
	runScript(t, func(s *simulation, a, b, _, _, _ *node) {
		term := a.process.status.Term
		s.partition()
		a.proposeOnce()
		crashNodes(s.nodes...)
		s.healPartition()
		s.network.filter = func(m replica.Message) bool { return m.Raft == nil }
		bootNodes(s.nodes...)
		s.runFor(exchangeTime)
		s.expect(b.process.status.Term > term, "B has started Raft behind the position of A")
		a.restoreBackup(backup{identity: a.identity})
		a.boot()
	})
}

// An old disk has a divergent tail. A heartbeat from the same leader must not commit it.
func TestScenarioDivergentTail(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		s.partition([]*node{b, c, d, e})
		for range 5 {
			a.proposeOnce()
		}
		a.saveBackup()
		s.allowCampaignOf(b)
		b.waitUntilLeader()
		s.healPartition()
		s.runFor(exchangeTime)
		s.expect(b.proposeOnce().isAcknowledged && a.disk.log.GetLast().GetTerm() == b.process.status.Term, "B has replaced the tail of A")
		s.network.filter = func(m replica.Message) bool { return m.To != a.id || !isKind(m, raftpb.MsgApp) }
		a.restartFromBackup()
		s.runFor(electionTime)
	})
}

// A request to record an old boot reaches a new leader after a later boot was recorded.
func TestDelayedRejoinKeepsLaterBoot(t *testing.T) {
	runScript(t, func(s *simulation, _, b, c, _, _ *node) {
		var delayed replica.Message
		s.network.filter = func(m replica.Message) bool {
			if m.Control.GetRejoinPreviousBootId() != 0 {
				delayed = m
			}
			return m.Control.GetRejoinPreviousBootId() == 0
		}
		c.crash()
		c.boot()
		s.runFor(electionTime)
		s.network.filter = func(m replica.Message) bool { return m.From != c.id || m.To != b.id }
		c.crash()
		c.boot()
		s.checkConvergence()
		s.partition(s.nodes[1:])
		s.network.isCut[c.id][b.id] = true
		s.allowCampaignOf(b)
		b.waitUntilLeader()
		delayed.To, delayed.ToBoot = b.id, b.bootIDs[0]
		s.deliverMessage(delayed)
		s.runFor(exchangeTime)
		s.expect(delayed.FromBoot == c.bootIDs[1], "the request came from the second boot of C")
	})
}

// After three of five members are lost for good, the override on one survivor restores service.
func TestOverrideAfterLostMajority(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		crashNodes(a, b, c, d)
		d.boot()
		s.runFor(electionTime)
		s.expect(s.findLeader() == nil, "two of five elect nobody")
		d.crash()
		d.declareLost(a, b, c)
		d.boot()
		s.waitUntil("the lost members are removed", func() bool { return slices.Equal(s.listMembers(), []*node{d, e}) })
		bootNodes(a, b, c)
		s.runFor(electionTime)
		s.expect(a.process.status.IsRemoved && b.process.status.IsRemoved && c.process.status.IsRemoved, "the lost members stay out")
	})
}

// proposePromotion adds a learner, lets it catch up, and proposes its promotion once only the
// members of group can reach each other.
func (s *simulation) proposePromotion(leader *node, group ...*node) *node {
	learner := s.startJoiningNode()
	propose := func(kind pb.MembershipChangeKind) {
		leader.process.run(func() {
			_, err := leader.process.core.ProposeChange(&pb.MembershipChange{Kind: kind, Member: learner.member})
			s.checkError(err)
		})
	}
	propose(add)
	s.runFor(electionTime)
	s.partition(append(group, leader, learner))
	propose(promote)
	return learner
}

// restartAllWithWiped restarts every node at once, wiped with an empty disk.
func (s *simulation) restartAllWithWiped(wiped *node) {
	crashNodes(s.nodes...)
	wiped.restoreBackup(backup{identity: wiped.identity})
	bootNodes(s.nodes...)
}

// A learner whose promotion is uncommitted has the longest log. It cannot campaign, so its position
// must not become the fence.
func TestLearnerWithTheLongestLog(t *testing.T) {
	runScript(t, func(s *simulation, a, b, _, _, _ *node) {
		learner := s.proposePromotion(a, b)
		s.runFor(20 * time.Millisecond)
		s.partition([]*node{a, learner})
		a.proposeOnce()
		s.restartAllWithWiped(a)
	})
}

// The longest log is that of a voter that has not heard that its promotion is committed.
func TestPromotedMemberWithTheLongestLog(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, _, _ *node) {
		promoted := s.proposePromotion(a, b, c)
		commitIndex := s.history.getCommitIndex()
		s.network.filter = func(m replica.Message) bool {
			if m.To == promoted.id && m.Raft.GetCommit() > commitIndex {
				m.Raft.Commit = &commitIndex // as if the entries had been sent before the commit
			}
			return true
		}
		s.runFor(20 * time.Millisecond)
		s.partition([]*node{a, promoted})
		a.proposeOnce()
		s.expect(s.history.getCommitIndex() == commitIndex+1, "the promotion is committed")
		s.restartAllWithWiped(a)
	})
}

// After the override, two running survivors are a majority of three. They must not elect a leader
// that lacks an entry which the third survivor has applied.
func TestOverrideKeepsWhatAnySurvivorHolds(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, _, _ *node) {
		s.partition([]*node{a, b, c})
		s.expect(a.proposeOnce().isAcknowledged, "A commits x with B and C")
		crashNodes(a, b, c)
		s.healPartition()
		s.network.filter = func(m replica.Message) bool { return m.Raft == nil || m.From != c.id }
		c.declareLost(a, b)
		c.boot()
		s.runFor(electionTime)
	})
}

// C answers a delayed heartbeat of A's earlier term, before A knows C's log in the new one. C needs only entries.
func TestScenarioAnswerToStaleHeartbeat(t *testing.T) {
	runScript(t, func(s *simulation, a, _, c, _, _ *node) {
		var heartbeat replica.Message
		s.network.filter = func(m replica.Message) bool {
			if isKind(m, raftpb.MsgHeartbeat) && m.To == c.id {
				heartbeat = m
			}
			return true
		}
		s.waitUntil("A sends a heartbeat", func() bool { return heartbeat.Raft != nil })
		s.partition()
		s.runFor(electionTime)

		isOffered := false
		s.network.filter = func(m replica.Message) bool {
			isOffered = isOffered || isKind(m, raftpb.MsgSnap)
			return (!isKind(m, raftpb.MsgPreVote) || m.From == a.id) && (!isKind(m, raftpb.MsgApp) || m.To != c.id)
		}
		s.healPartition()
		a.waitUntilLeader()
		s.runFor(exchangeTime)
		s.deliverMessage(heartbeat)
		s.runFor(exchangeTime)
		s.expect(!isOffered, "A offers no snapshot")
	})
}
