package simulator

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

func enableDemotion(s *simulation) { s.demotionTicks = uint64(2 * time.Second / replica.TickInterval) }

// demote isolates voter until every other node has stored its demotion, and saves a backup of each node.
func (s *simulation) demote(voter *node) {
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == voter })
	s.partition(others)
	s.waitUntil("the voter is demoted", func() bool {
		return !slices.ContainsFunc(others, func(n *node) bool { return n.identity.GetConfiguration().GetDemotedId() != voter.id })
	})
	for _, n := range s.nodes {
		n.saveBackup()
	}
}

// commitsWithin reports whether a run is committed within timeout.
func (s *simulation) commitsWithin(timeout time.Duration) bool {
	isCommitted := false
	s.startRun(func() { isCommitted = true })
	return s.runUntil(timeout, func() bool { return isCommitted })
}

// restartWithout stops every node, and starts all but dead, those in stale from their backups.
func (s *simulation) restartWithout(dead *node, stale ...*node) {
	crashNodes(s.nodes...)
	s.healPartition()
	s.network.filter = nil
	for _, n := range s.nodes {
		if slices.Contains(stale, n) {
			n.restartFromBackup()
		} else if n != dead {
			n.boot()
		}
	}
}

func TestRestartDoesNotWaitForADemotedVoter(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, b, c, _, e *node) {
		s.demote(e)
		e.crash()
		s.partition([]*node{a, b, c})
		s.expect(a.proposeOnce().isAcknowledged, "A commits x with B and C")
		s.healPartition()
		a.restartFromBackup()
		b.restoreBackup(backup{identity: b.identity})
		b.boot()
		s.expect(s.commitsWithin(time.Second), "service resumes without E")
		e.restoreBackup(backup{identity: e.identity})
		e.boot()
		s.checkConvergence()
		crashNodes(a, b)
		s.expect(s.commitsWithin(electionTime), "E counts again")
	})
}

func TestOnlyOneVoterIsDemoted(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, b, _, d, e *node) {
		s.demote(e)
		crashNodes(d, e)
		s.runFor(2 * electionTime)
		b.crash()
		b.boot()
		s.expect(!s.commitsWithin(electionTime), "there is no service")
		for _, n := range []*node{a, b} {
			s.expect(slices.Equal(n.process.core.ListAwaitedMembers(), []uint64{d.id}), "D is reported as awaited")
		}
		d.boot()
		s.expect(s.commitsWithin(electionTime), "service resumes without E")
		s.expect(len(a.process.core.ListAwaitedMembers()) == 0, "no member is reported as awaited")
	})
}

// If A could commit x with B and the demoted E, a poll without E would lose it.
func TestDemotedVoterIsInNoQuorum(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, b, _, _, e *node) {
		s.demote(e)
		s.partition([]*node{a, b, e})
		a.proposeOnce()
		s.runFor(2 * exchangeTime)
		s.restartWithout(e, a, b)
		s.expect(s.commitsWithin(electionTime), "service resumes without E")
	})
}

// E returns while its demotion is only on A and B, which then lose their logs but not their known configuration.
func TestDemotionDoesNotCommitWithTheDemotedVoter(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, b, c, d, e *node) {
		lastIndex := a.disk.log.GetLast().GetIndex()
		s.network.filter = func(m replica.Message) bool {
			if m.From == e.id || m.To == e.id {
				return a.disk.log.GetLast().GetIndex() > lastIndex
			}
			return m.To != c.id && m.To != d.id || !isKind(m, raftpb.MsgApp)
		}
		setClocksStopped(true, e)
		s.waitUntil("A appends the demotion", func() bool { return a.disk.log.GetLast().GetIndex() > lastIndex })
		s.runFor(exchangeTime)
		a.backups[len(a.backups)-1].identity = a.identity
		setClocksStopped(false, s.nodes...)
		s.restartWithout(e, a, b)
		s.runFor(electionTime)
		e.boot()
	})
}

// The reinstatement is on A, B and C, but C has not heard that it is committed. x follows on A, B and E, and A and B lose both.
func TestPollWaitsForAVoterThatMayBeReinstated(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, b, c, _, e *node) {
		s.demote(e)
		commitIndex := s.history.getCommitIndex()
		s.partition([]*node{a, b, c, e})
		s.network.filter = func(m replica.Message) bool { return m.To != c.id || m.Raft.GetCommit() <= commitIndex }
		s.waitUntil("E is reinstated", func() bool { return s.history.getConfiguration().GetDemotedId() == 0 })
		x := a.proposeOnce()
		s.waitUntil("A commits x with B and E", func() bool { return x.isAcknowledged })
		s.restartWithout(e, a, b)
		s.expect(!s.commitsWithin(electionTime), "A to D wait for E")
		e.boot()
	})
}

func TestVoteOfADemotedVoterDoesNotCount(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, _, _, c, d, e *node) {
		s.demote(e)
		termCount := len(s.history.leaderByTerm)
		s.partition([]*node{c, d, e})
		s.runFor(electionTime)
		s.expect(len(s.history.leaderByTerm) == termCount, "C, D and E elect nobody")
	})
}

// With the longest log, E could set a fence that no member that counts reaches.
func TestDemotedVoterReceivesNoEntries(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, _, _, _, _, e *node) {
		s.network.filter = func(m replica.Message) bool { return m.From != e.id }
		s.waitUntil("E is demoted", func() bool { return s.history.getConfiguration().GetDemotedId() == e.id })
		s.runFor(exchangeTime)
		s.expect(e.disk.log.GetLast().GetIndex() < s.history.getConfiguration().GetPosition().GetIndex(), "E lacks its demotion")
	})
}

func TestOverrideCountsADemotedSurvivor(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, b, c, d, e *node) {
		s.demote(e)
		crashNodes(a, b, c, d)
		s.healPartition()
		d.declareLost(a, b, c)
		d.boot()
		s.waitUntil("the lost members are removed", func() bool { return slices.Equal(s.listMembers(), []*node{d, e}) })
	})
}

// Every link has 40 ms of delay, every disk is slow, and every node now and then takes 7 to 12 s to apply one batch.
func TestOverloadOfAllNodesCausesNoHandoverOrDemotion(t *testing.T) {
	runConfiguredScript(t, enableDemotion, func(s *simulation, a, _, _, _, _ *node) {
		s.network.latency, s.diskLatency = 40*time.Millisecond, 500*time.Millisecond
		term := a.process.status.Term
		for range 2 {
			for _, n := range s.nodes {
				n.applyBlockedUntil = s.now + 7*time.Second + s.drawDuration(5*time.Second)
			}
			s.expect(s.commitsWithin(time.Minute), "a run is committed")
			s.checkConvergence()
		}
		s.expect(a.process.status.IsLeader && a.process.status.Term == term, "the leader and its term are unchanged")
		s.expect(len(s.history.configurations) == 1, "no voter was demoted")
	})
}

func TestLeaderThatAloneStopsApplyingHandsOver(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		for _, n := range []*node{a, b, c, d} {
			n.applyBlockedUntil = s.now + 10*time.Second
		}
		a.proposeOnce()
		s.runFor(electionTime)
		s.expect(e.process.status.IsLeader, "the member that applies leads")
	})
}

func TestNewLeaderContinuesTheTimeTowardsADemotion(t *testing.T) {
	const demotionTicks = uint64(time.Hour / replica.TickInterval)
	runConfiguredScript(t, func(s *simulation) { s.demotionTicks = demotionTicks }, func(s *simulation, a, _, _, d, e *node) {
		e.crash()
		a.process.core.ReportUnresponsive(e.id, demotionTicks)
		s.runFor(2 * time.Second)
		s.expect(a.identity.GetConfiguration().GetDemotedId() == 0, "the leader has not waited for E itself")
		a.process.core.ReportUnresponsive(d.id, demotionTicks)
		a.process.core.ReportUnresponsive(e.id, demotionTicks)
		s.waitUntil("E is demoted, and not D, which answers", func() bool { return a.identity.GetConfiguration().GetDemotedId() == e.id })
	})
}
