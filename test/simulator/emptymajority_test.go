package simulator

import "testing"

func TestEmptyMajorityWaitsForTheOverride(t *testing.T) {
	runScript(t, func(s *simulation, a, b, c, d, _ *node) {
		emptied := []*node{a, b, c}
		crashNodes(emptied...)
		for _, n := range emptied {
			n.restoreBackup(backup{identity: n.identity})
		}
		commitIndex := s.history.getCommitIndex()
		bootNodes(emptied...)
		s.runFor(2 * electionTime)
		s.expect(s.history.getCommitIndex() == commitIndex, "nothing is committed with the votes of the emptied nodes")

		crashNodes(a, b, c, d)
		d.declareLost(a, b, c)
		d.boot()
		s.runFor(electionTime)
	})
}
