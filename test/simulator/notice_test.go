package simulator

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

func TestCommitIndexTravelsWithAnAppendAReadOrATick(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, _, _ *node) {
		setClocksStopped(true, s.nodes...)
		s.runFor(exchangeTime)
		appendCount := 0
		s.network.filter = func(m replica.Message) bool {
			if isKind(m, raftpb.MsgApp) {
				appendCount++
			}
			return !isKind(m, raftpb.MsgHeartbeat) // which carries the commit index too
		}
		getLag := func(n *node) uint64 {
			return a.process.applied.GetPosition().GetIndex() - n.process.applied.GetPosition().GetIndex()
		}
		for range 10 {
			s.expect(a.proposeOnce().isAcknowledged, "the proposal is acknowledged")
		}
		s.expect(appendCount == 10*4, "each entry takes one append for each follower")
		s.expect(getLag(b) == 1 && getLag(c) == 1, "the followers have applied all but the last entry")

		b.process.startRead()
		s.runFor(exchangeTime)
		s.expect(getLag(b) == 0 && getLag(c) == 1, "the follower that reads has applied the last entry")

		a.process.run(a.process.core.Tick)
		s.runFor(exchangeTime)
		s.expect(getLag(c) == 0, "every follower has applied the last entry after one tick")
	})
}
