package simulator

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

func TestBusyLeaderBatchesEntriesForFollowersOutsideTheQuorum(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, e *node) {
		setClocksStopped(true, s.nodes...)
		s.runFor(exchangeTime)
		appendCounts, isSilent := map[uint64]int{}, map[uint64]bool{d.id: true, e.id: true}
		s.network.filter = func(m replica.Message) bool {
			if isKind(m, raftpb.MsgApp) {
				appendCounts[m.To]++
			}
			return !isSilent[m.From] && !isKind(m, raftpb.MsgHeartbeat)
		}
		proposeAndTick := func() {
			clear(appendCounts)
			for range 10 {
				s.expect(a.proposeOnce().isAcknowledged, "the proposal is acknowledged without a tick")
			}
			a.process.run(a.process.core.Tick)
			s.runFor(exchangeTime)
		}
		proposeAndTick()
		clear(isSilent)
		proposeAndTick()
		s.expect(appendCounts[b.id] == 11 && appendCounts[c.id] == 11, "the quorum receives each entry at once, and a commit notice")
		s.expect(appendCounts[d.id] == 1 && appendCounts[e.id] == 1, "each other follower receives one append")
		s.expect(e.process.applied.GetPosition().GetIndex() == a.process.applied.GetPosition().GetIndex(), "it has applied every entry")

		isSilent[b.id], isSilent[c.id] = true, true
		for range 4 {
			s.expect(!a.proposeOnce().isAcknowledged, "a proposal waits while its quorum is silent")
		}
		a.process.run(a.process.core.Tick)
		s.runFor(exchangeTime)
		proposeAndTick()
	})
}
