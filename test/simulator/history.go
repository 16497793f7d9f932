package simulator

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// history is what the cluster has decided, as seen by an observer of every node.
type history struct {
	// entries holds, by index, the entry that the first node to reach that index applied.
	entries        []*raftpb.Entry
	configurations []*pb.Configuration
	leaderByTerm   map[uint64]uint64 // the leader's boot ID
	// bootNumbers holds, by node ID, the ordinal of the newest boot that the membership has named.
	bootNumbers map[uint64]int
}

func newHistory(genesis *pb.AppliedState) history {
	return history{
		entries: make([]*raftpb.Entry, genesis.GetPosition().GetIndex()+1), configurations: []*pb.Configuration{genesis.GetConfiguration()},
		leaderByTerm: map[uint64]uint64{}, bootNumbers: map[uint64]int{},
	}
}

func (h *history) getCommitIndex() uint64 { return uint64(len(h.entries) - 1) }

func (h *history) getConfiguration() *pb.Configuration {
	return h.configurations[len(h.configurations)-1]
}

// checkStatus requires that no term has two leaders, not even two boots of one node.
func (p *process) checkStatus() {
	if p.status.IsRecovered {
		p.hasLostData, p.hasStaleDisk = false, false
	}
	if !p.status.IsLeader {
		return
	}
	bootID := p.bootIDs[len(p.bootIDs)-1]
	if leader, exists := p.history.leaderByTerm[p.status.Term]; !exists {
		p.history.leaderByTerm[p.status.Term] = bootID
		p.Statistics["elections"]++
	} else if leader != bootID {
		p.failf("node %d is the second leader of term %d", p.id, p.status.Term)
	}
}

// checkApplied requires that every node applies the same entry at each index, with the model's result.
func (p *process) checkApplied(entry *raftpb.Entry, result replica.Result) {
	h := &p.history
	if result.Index > h.getCommitIndex() {
		h.entries = append(h.entries, entry)
		p.Statistics["entries"]++
		p.advanceModel(entry)
		p.checkConfiguration(p.applied.GetConfiguration())
	}
	if first := h.entries[result.Index]; first.GetTerm() != entry.GetTerm() || !bytes.Equal(first.GetData(), entry.GetData()) {
		p.failf("node %d applies an entry of term %d at index %d, where one of term %d is committed", p.id, entry.GetTerm(), result.Index, first.GetTerm())
	}
	p.checkResult(entry, result)
}

// checkConfiguration requires that the membership never returns to an earlier boot of a node, whose
// upload receipts would then count again.
func (s *simulation) checkConfiguration(configuration *pb.Configuration) {
	h := &s.history
	if replica.ComparePositions(configuration.GetPosition(), h.getConfiguration().GetPosition()) != 0 {
		name := "membership changes"
		if before := h.getConfiguration(); configuration.GetDemotedId() != 0 && before.GetDemotedId() == 0 {
			name = "demotions"
		} else if configuration.GetDemotedId() != before.GetDemotedId() && len(configuration.GetRemovedIds()) == len(before.GetRemovedIds()) {
			name = "reinstatements"
		}
		for _, id := range s.workload.lostIDs {
			if slices.Contains(configuration.GetRemovedIds(), id) && !slices.Contains(h.getConfiguration().GetRemovedIds(), id) {
				clear(s.workload.isMountValid)
			}
		}
		h.configurations = append(h.configurations, configuration)
		s.record(name, "configuration", configuration)
	}
	for _, member := range configuration.GetMembership().GetMembers() {
		id := member.GetId()
		number := slices.Index(s.nodes[id-1].bootIDs, member.GetBootId()) + 1
		if number < h.bootNumbers[id] {
			s.failf("the membership returns from boot %d to boot %d of node %d", h.bootNumbers[id], number, id)
		}
		h.bootNumbers[id] = number
	}
}

// read is a linearizable read that began when the entry at minIndex had been applied somewhere.
type read struct{ sequence, minIndex uint64 }

func (p *process) startRead() {
	p.run(func() {
		if p.status.IsRecovered {
			p.reads = append(p.reads, read{p.core.RequestRead(), p.history.getCommitIndex()})
		}
	})
}

func (p *process) finishRead(r read, index uint64) {
	p.Statistics["reads"]++
	if index < r.minIndex {
		p.failf("node %d serves a read at index %d, which began after index %d was applied", p.id, index, r.minIndex)
	}
}

// listMembers returns the nodes of the committed configuration.
func (s *simulation) listMembers() []*node {
	var nodes []*node
	for _, member := range s.history.getConfiguration().GetMembership().GetMembers() {
		nodes = append(nodes, s.nodes[member.GetId()-1])
	}
	return nodes
}

// checkConvergence requires that the running members recover, accept a commit, serve a read, and
// all end with the model's state.
func (s *simulation) checkConvergence() {
	waitForAll := func(description string, isDone func(*process) bool) {
		s.waitUntil(description, func() bool {
			for _, member := range s.history.getConfiguration().GetMembership().GetMembers() {
				if p := s.nodes[member.GetId()-1].process; p != nil && !isDone(p) {
					return false
				}
			}
			return true
		})
	}
	waitForAll("every member has recovered", func(p *process) bool { return p.status.IsRecovered })
	s.waitUntil("no running member is demoted", func() bool {
		id := s.history.getConfiguration().GetDemotedId()
		return id == 0 || s.nodes[id-1].process == nil
	})
	isCommitted := false
	s.startRun(func() { isCommitted = true })
	s.waitUntil("a run has its result", func() bool { return isCommitted })
	for _, n := range s.listMembers() {
		if n.process != nil {
			n.process.startRead()
		}
	}
	waitForAll("every member has applied the whole log", func(p *process) bool {
		return p.status.IsRecovered && len(p.reads) == 0 && p.applied.GetPosition().GetIndex() == s.history.getCommitIndex()
	})
	var expectedRows []byte
	for _, n := range s.listMembers() {
		if n.process == nil {
			continue
		}
		if rows := n.process.dumpRows(); expectedRows == nil {
			expectedRows = rows
			n.process.checkContent()
		} else if !bytes.Equal(rows, expectedRows) {
			s.failf("node %d has different rows at index %d", n.id, s.history.getCommitIndex())
		}
	}
}

func (p *process) dumpRows() (rows []byte) {
	iterator, err := p.rows.NewIter(nil)
	p.checkError(err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if iterator.Key()[0] != 's' {
			p.failf("the state machine wrote key %q, which snapshots do not cover", iterator.Key())
		}
		rows = append(append(rows, iterator.Key()...), iterator.Value()...)
	}
	p.checkError(iterator.Close())
	return rows
}
