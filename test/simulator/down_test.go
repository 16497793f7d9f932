package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
)

func TestLeaderListsTheMembersThatItDoesNotHear(t *testing.T) {
	runScript(t, func(s *simulation, a, b, _, d, e *node) {
		s.network.filter = func(m replica.Message) bool { return m.From != d.id && m.From != e.id }
		s.runFor(time.Second)
		s.expect(slices.Equal(a.process.core.ListDownMembers(), []uint64{d.id, e.id}), "the leader lists the silent members")
		s.expect(len(b.process.core.ListDownMembers()) == 0, "a follower lists none")
		s.network.filter = nil
		s.runFor(time.Second)
		s.expect(len(a.process.core.ListDownMembers()) == 0, "the leader lists none after they have answered")
	})
}
