package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// The leader withholds two kinds of append for which no proposer waits. To Raft this is delay and loss.
//
//   - A commit notice has no entries, and announces a new commit index. Notices and their responses would be half of all messages.
//   - While the log is busy, entries wait for a follower that the last commit did not need. It then syncs and applies a tick's entries together.
//     If another follower stalls, the next commit needs this one, which ends the delay. See journal/warm-path.md.
//
// Each follower has at most one withheld append, into which later ones are merged. It is sent at the next tick, or when that follower starts a read.
const (
	// minBusyEntryCount is the number of entries in one tick from which the log is busy.
	minBusyEntryCount = 4
	maxWithheldBytes  = 128 << 10
)

// withheldAppends is the leader's state for those rules.
type withheldAppends struct {
	messages []*raftpb.Message
	// tickIndex is the last index of the log at the last tick.
	tickIndex uint64
	isBusy    bool
}

// sendRaft sends message, unless it is withheld.
func (r *Replica) sendRaft(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp {
		r.send(Message{To: message.GetTo(), Raft: message})
		return
	}
	if earlier := r.takeWithheld(message.GetTo()); len(earlier.GetEntries()) > 0 {
		if earlier.GetTerm() == message.GetTerm() && getLastIndex(earlier) == message.GetIndex() {
			message = joinAppends(earlier, message)
		} else {
			r.send(Message{To: earlier.GetTo(), Raft: earlier})
		}
	}
	if r.mayWithhold(message) {
		r.withheld.messages = append(r.withheld.messages, message)
	} else {
		r.send(Message{To: message.GetTo(), Raft: message})
	}
}

func getLastIndex(message *raftpb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

func joinAppends(first, second *raftpb.Message) *raftpb.Message {
	return &raftpb.Message{
		Type: first.Type, From: first.From, To: first.To, Term: first.Term, LogTerm: first.LogTerm, Index: first.Index,
		Entries: slices.Concat(first.GetEntries(), second.GetEntries()), Commit: second.Commit,
	}
}

// mayWithhold is false for a follower that is catching up.
func (r *Replica) mayWithhold(message *raftpb.Message) bool {
	follower := r.getPeer(message.GetTo())
	if follower.isRejoining || getLastIndex(message) < r.log.last.GetIndex() {
		return false
	}
	byteCount := 0
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData())
	}
	isSurplus := r.withheld.isBusy && !follower.isInQuorum && message.GetIndex() >= r.withheld.tickIndex
	return len(message.GetEntries()) == 0 || isSurplus && byteCount <= maxWithheldBytes
}

// recordQuorum notes which followers had acknowledged a new commit index.
func (r *Replica) recordQuorum(commitIndex uint64) {
	for _, follower := range r.peers {
		follower.isInQuorum = follower.acknowledgedIndex >= commitIndex
	}
}

// takeWithheld removes and returns the append that is withheld from a follower, or nil.
func (r *Replica) takeWithheld(to uint64) *raftpb.Message {
	index := slices.IndexFunc(r.withheld.messages, func(message *raftpb.Message) bool { return message.GetTo() == to })
	if index < 0 {
		return nil
	}
	message := r.withheld.messages[index]
	r.withheld.messages = slices.Delete(r.withheld.messages, index, index+1)
	return message
}

func (r *Replica) sendWithheld(to uint64) {
	if message := r.takeWithheld(to); message != nil {
		r.send(Message{To: to, Raft: message})
	}
}

// tickWithheld sends every withheld append.
func (r *Replica) tickWithheld() {
	for len(r.withheld.messages) > 0 {
		r.sendWithheld(r.withheld.messages[0].GetTo())
	}
	lastIndex := r.log.last.GetIndex()
	r.withheld.isBusy, r.withheld.tickIndex = lastIndex >= r.withheld.tickIndex+minBusyEntryCount, lastIndex
}
