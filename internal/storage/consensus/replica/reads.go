package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// reads batches linearizable reads: one round of heartbeats confirms all that were requested before
// it began. The counters satisfy confirmed <= issued <= requested.
type reads struct {
	requested, issued, confirmed uint64
	issuedTick, issuedTerm       uint64
}

// RequestRead returns the sequence number of a new linearizable read. See Output.ReadSequence.
func (r *Replica) RequestRead() uint64 {
	r.reads.requested++
	return r.reads.requested
}

// canConfirmReads closes a gap in the Raft library: a sole voter answers reads before it has
// committed an entry of its own term.
func (r *Replica) canConfirmReads() bool {
	r.drainRaft()
	return !r.isLeader || r.log.commit >= r.election.termStartIndex || len(r.buildConfState(r.applied).GetVoters()) > 1
}

func (r *Replica) issueRead() {
	state := &r.reads
	if state.confirmed == state.requested || r.leaderID == 0 || !r.canConfirmReads() {
		return
	}
	if state.issued > state.confirmed && state.issuedTerm == r.log.term && r.tick < state.issuedTick+retryTicks {
		return
	}
	state.issued, state.issuedTick, state.issuedTerm = state.requested, r.tick, r.log.term
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.bootID), state.issued))
	r.drainRaft()
}

func (r *Replica) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 16 || binary.BigEndian.Uint64(state.RequestCtx) != r.bootID {
			continue
		}
		if sequence := binary.BigEndian.Uint64(state.RequestCtx[8:]); sequence > r.reads.confirmed {
			r.reads.confirmed = sequence
			r.output.ReadSequence, r.output.ReadIndex = sequence, max(r.output.ReadIndex, state.Index)
		}
	}
}
