package simulator

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// C's acknowledgement of x arrives after C has lost x, and after A has met C's next boot. Only A and B then have x.
func TestAcknowledgementOfASupersededBootIsDropped(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, _, _ *node) {
		var acknowledgement replica.Message
		s.partition([]*node{a, b, c})
		s.network.filter = func(m replica.Message) bool {
			if m.From == c.id && m.FromBoot == c.bootIDs[0] && isKind(m, raftpb.MsgAppResp) {
				acknowledgement = m
			}
			return m.From != c.id || !isKind(m, raftpb.MsgAppResp)
		}
		x := a.proposeOnce()
		s.waitUntil("C acknowledges x", func() bool { return acknowledgement.Raft != nil })
		c.crash()
		c.restartFromBackup()
		s.runFor(exchangeTime)
		s.deliverMessage(acknowledgement)
		s.runFor(exchangeTime)
		s.expect(!x.isAcknowledged, "A does not commit x")
	})
}

// E asks for a vote after its removal, with a longer log, and as in a handover, so that B's lease does not hide the request.
func TestRemovedMemberGetsNoVote(t *testing.T) {
	runScript(t, func(s *simulation, a, b, _, _, e *node) {
		for _, kind := range []pb.MembershipChangeKind{markLeaving, remove} {
			a.process.run(func() {
				_, err := a.process.core.ProposeChange(&pb.MembershipChange{Kind: kind, Member: e.member})
				s.checkError(err)
			})
			s.runFor(electionTime)
		}
		isGranted := false
		s.network.filter = func(m replica.Message) bool {
			isGranted = isGranted || m.To == e.id && isKind(m, raftpb.MsgVoteResp) && !m.Raft.GetReject()
			return true
		}
		const laterTerm = 1000
		s.deliverMessage(replica.Message{From: e.id, To: b.id, FromBoot: e.bootIDs[0], ToBoot: b.bootIDs[0], Raft: &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: &e.id, To: &b.id, Term: new(uint64(laterTerm)), LogTerm: new(uint64(laterTerm - 1)),
			Index: new(s.history.getCommitIndex() + 1), Context: []byte("CampaignTransfer"),
		}})
		s.runFor(exchangeTime)
		s.expect(!isGranted, "B grants no vote to E")
	})
}

// C downloads a newer state than any offer that it has. It must not acknowledge an index that the offering leader never named.
func TestSnapshotBeyondItsOfferIsNotAcknowledged(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		s.checkpointEntryCount = 10
		s.partition([]*node{a, b, d, e})
		for lastSharedIndex := s.history.getCommitIndex(); a.disk.log.GetCompacted().GetIndex() <= lastSharedIndex; {
			a.proposeOnce()
		}
		var offeredIndex, acknowledgedIndex uint64
		s.network.filter = func(m replica.Message) bool {
			if m.From == c.id && isKind(m, raftpb.MsgAppResp) && !m.Raft.GetReject() {
				acknowledgedIndex = max(acknowledgedIndex, m.Raft.GetIndex())
			}
			if offeredIndex == 0 && isKind(m, raftpb.MsgSnap) {
				offeredIndex = m.Raft.GetSnapshot().GetMetadata().GetIndex()
				s.schedule(exchangeTime, func() { s.deliverMessage(m) })
			}
			return !isKind(m, raftpb.MsgSnap)
		}
		s.healPartition()
		s.waitUntil("A offers a snapshot", func() bool { return offeredIndex != 0 })
		s.expect(a.proposeOnce().isAcknowledged, "A commits another entry before the offer arrives")
		s.runFor(electionTime)
		s.expect(acknowledgedIndex <= offeredIndex, "C acknowledges nothing beyond the offer")
	})
}
