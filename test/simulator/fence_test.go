package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

// declareLost runs the operator's override on n, which must be stopped.
func (n *node) declareLost(lost ...*node) {
	n.identity = &pb.KnownConfiguration{Configuration: n.identity.GetConfiguration()}
	for _, other := range lost {
		n.identity.LostIds = append(n.identity.LostIds, other.id)
	}
	n.workload.lostIDs = append(n.workload.lostIDs, n.identity.LostIds...)
}

// Three survivors of five hold every committed entry, so the model stays valid. It expects base_expired for the mounts that precede a removal.
func TestOverrideFencesEarlierMounts(t *testing.T) {
	runner := newTestRunner(t)
	for seed := range uint64(*scheduleCount / 5) {
		require.NoError(t, runner.run(*firstSeed+seed, 5, func(s *simulation) {
			s.startCluster()
			s.drawEnvironment()
			s.startClients(3)
			s.runFor(s.drawDuration(time.Second))
			lost, survivor := s.nodes[:2], s.nodes[2]
			crashNodes(lost[0], lost[1], survivor)
			survivor.declareLost(lost...)
			survivor.boot()
			s.waitUntil("the lost members are removed", func() bool { return len(s.listMembers()) == 3 })
			s.runFor(time.Second)
			s.workload.isStopped, s.network.lossRate, s.network.delayRate = true, 0, 0
			s.checkConvergence()
		}))
	}
	t.Log(runner.Statistics)
	if *scheduleCount >= 100 {
		require.Positive(t, runner.Statistics["fenced commits"])
	}
}
