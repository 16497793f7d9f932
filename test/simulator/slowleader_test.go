package simulator

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

// giveUpBehindSlowLink makes leader give up while its link passes only heartbeats, so that no follower can catch up.
func giveUpBehindSlowLink(leader *node) {
	leader.network.filter = func(m replica.Message) bool { return m.From != leader.id || !isKind(m, raftpb.MsgApp) }
	leader.proposeOnce()
	leader.process.run(func() { leader.process.core.GiveUpLeadership() })
}

func TestSlowLeaderResignsIfItsHandoverStalls(t *testing.T) {
	runScript(t, func(s *simulation, a, _, _, _, _ *node) {
		giveUpBehindSlowLink(a)
		s.runFor(500 * time.Millisecond)
		s.expect(s.findLeader() != nil && !a.process.status.IsLeader, "another member leads")
	})
}

func TestSlowLeaderStaysIfTheOthersAreNoMajority(t *testing.T) {
	runScript(t, func(s *simulation, a, _, _, d, e *node) {
		crashNodes(d, e)
		s.runFor(time.Second)
		term := a.process.status.Term
		giveUpBehindSlowLink(a)
		s.runFor(electionTime)
		s.expect(a.process.status.IsLeader && a.process.status.Term == term, "the leader and its term are unchanged")
	})
}
