package simulator

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

func allowOneStaleDisk(s *simulation) { s.maxStaleDisks = new(uint32(1)) }

// commitOn makes the first of nodes, which leads, commit an entry with the others only.
func (s *simulation) commitOn(nodes ...*node) {
	s.partition(nodes)
	s.expect(nodes[0].proposeOnce().isAcknowledged, "the leader commits x")
}

func TestPowerLossWithOneStaleDiskNeedsFourNodes(t *testing.T) {
	runConfiguredScript(t, allowOneStaleDisk, func(s *simulation, a, b, _, _, e *node) {
		s.commitOn(a, b, e)
		s.restartWithout(e, a)
		s.expect(s.commitsWithin(electionTime), "service resumes without E")
		e.boot()
	})
}

func TestPowerLossWithOneStaleDiskWaitsForTwoNodes(t *testing.T) {
	runConfiguredScript(t, allowOneStaleDisk, func(s *simulation, a, _, _, d, e *node) {
		s.commitOn(a, d, e)
		s.restartWithout(e, a)
		d.crash()
		s.expect(!s.commitsWithin(electionTime), "A, B and C wait")
		bootNodes(d, e)
	})
}

// B has lost its log, and restarts again while it has only a part of it.
func TestIncompleteLogDoesNotCountAsAnAnswer(t *testing.T) {
	runConfiguredScript(t, allowOneStaleDisk, func(s *simulation, a, b, _, _, e *node) {
		s.commitOn(a, b, e)
		crashNodes(s.nodes...)
		s.healPartition()
		b.restoreBackup(backup{identity: b.identity})
		s.network.filter = func(m replica.Message) bool { return m.Raft == nil }
		bootNodes(s.nodes...)
		s.runFor(exchangeTime)
		b.crash()
		b.disk.state, b.disk.entries = b.backups[0].disk.state, b.backups[0].disk.clone().entries
		b.disk.log.Last, b.disk.log.Compacted = b.backups[0].disk.log.GetLast(), b.backups[0].disk.log.GetCompacted()
		s.restartWithout(e, a)
		s.expect(!s.commitsWithin(electionTime), "A to D wait for E")
		e.boot()
	})
}

func TestLargestMaxStaleDisksApplies(t *testing.T) {
	for _, largest := range []*uint32{nil, new(uint32(2))} {
		runConfiguredScript(t, allowOneStaleDisk, func(s *simulation, a, b, _, d, e *node) {
			s.commitOn(a, b, e)
			s.restartWithout(e, a, b)
			d.crash()
			s.maxStaleDisks = largest
			d.boot()
			s.expect(!s.commitsWithin(electionTime), "A to D wait")
			s.expect(slices.Equal(a.process.core.ListAwaitedMembers(), []uint64{e.id}), "E is reported as awaited")
			e.boot()
		})
	}
}

// C acknowledges x, rolls back, and starts without an answer from A. A must not then commit x with B, since C, D and E can elect a leader without it.
func TestOmittedLeaderCannotUseAForgottenAcknowledgement(t *testing.T) {
	runConfiguredScript(t, allowOneStaleDisk, func(s *simulation, a, b, c, d, e *node) {
		setClocksStopped(true, a)
		s.partition([]*node{a, c})
		a.proposeOnce()
		term := a.process.status.Term
		s.partition([]*node{b, c, d, e})
		s.network.filter = func(m replica.Message) bool { return m.Raft == nil }
		c.restartFromBackup()
		s.waitUntil("C starts Raft", func() bool { return c.process.status.Term > term })
		s.partition([]*node{a, b})
		s.network.filter = nil
		setClocksStopped(false, a)
		s.runFor(2 * exchangeTime)
		s.partition([]*node{c, d, e})
		s.expect(s.commitsWithin(electionTime), "C, D and E serve")
	})
}

// C votes for B, rolls back, starts without an answer from B, and votes for D in the same term. A must not then vote for B.
func TestOmittedCandidateCannotUseAForgottenVote(t *testing.T) {
	runConfiguredScript(t, allowOneStaleDisk, func(s *simulation, a, b, c, d, e *node) {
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
		setClocksStopped(true, b)
		s.runFor(exchangeTime)

		s.partition([]*node{a, c, d, e})
		s.network.filter = func(m replica.Message) bool { return m.Raft == nil }
		c.restartFromBackup()
		s.waitUntil("C starts Raft", func() bool { return c.process.status.Term == b.process.status.Term })
		s.partition([]*node{c, d, e}, []*node{a, b})
		s.network.filter = func(m replica.Message) bool { return !isKind(m, raftpb.MsgPreVote) || m.From == d.id }
		s.runFor(electionTime)
		s.deliverMessage(requestToA)
		s.runFor(exchangeTime)
		s.expect(!b.process.status.IsLeader, "B is not elected")
	})
}
