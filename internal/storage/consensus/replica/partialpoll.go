package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/proto/pb"
)

// With maxStaleDisks below f, rule (b) can omit voters that do not answer. Every quorum has at least f + 1 members, so one of them
// has answered from an intact disk if these add up to at most f: maxStaleDisks, the omitted voters, and those whose log is known to be incomplete.
//
// An omitted voter may be running, and hold an acknowledgement or a vote that the poller has forgotten. It must not complete that
// quorum after the poll. So each member fences its term before it answers: it drops that voter's appends and vote requests until
// a fresh report names its term, and then moves past that term if the voter leads or campaigns in it. See journal/stale-disks.md.

// startPartialPoll replaces a poll that has waited for pollWaitTicks by one that omits the voters that have not answered, if that is safe.
func (r *Replica) startPartialPoll() {
	if r.maxStaleDisks == nil || r.tick < r.recovery.pollTick+pollWaitTicks {
		return
	}
	if ids := r.listUnansweredMembers(); len(ids) > 0 && r.canOmit(ids) {
		r.startPoll()
		r.recovery.omittedIDs = ids
	}
}

func (r *Replica) canFinishPartialPoll(unansweredIDs []uint64) bool {
	return !slices.ContainsFunc(unansweredIDs, func(id uint64) bool { return !slices.Contains(r.recovery.omittedIDs, id) }) && r.canOmit(unansweredIDs)
}

// canOmit uses the largest maxStaleDisks of this member and those that have answered.
func (r *Replica) canOmit(unansweredIDs []uint64) bool {
	if r.maxStaleDisks == nil || r.findLostMember() != nil || r.isOverridePending() {
		return false
	}
	possibleIDs, _ := r.listPolledMembers()
	staleCount, missingCount := int(*r.maxStaleDisks), len(unansweredIDs)
	for _, id := range append(possibleIDs, r.id) {
		isIncomplete := r.log.isIncomplete
		if report := r.recovery.reports[id]; report != nil {
			if report.MaxStaleDisks == nil || report.GetHasLeader() {
				return false
			}
			staleCount, isIncomplete = max(staleCount, int(report.GetMaxStaleDisks())), report.GetIsLogIncomplete()
		} else if id != r.id {
			continue
		}
		// The quorums after a removal are smaller.
		if isIncomplete || r.hasReportedChange(pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE, id) {
			missingCount++
		}
	}
	_, _, voterCount := measureLargestZone(r.known.GetConfiguration(), isVoter)
	return staleCount+missingCount <= (voterCount-1)/2
}

// fenceOmittedMembers does nothing while this member has a leader. Its report then says so, and does not count.
func (r *Replica) fenceOmittedMembers(from uint64, poll *pb.RecoveryPoll) {
	r.drainRaft()
	if poller := r.peers[from]; r.maxStaleDisks != nil && r.leaderID == 0 && poll.GetNonce() != poller.partialPollNonce {
		for _, id := range poll.GetOmittedIds() {
			if poller.partialPollNonce = poll.GetNonce(); id != r.id {
				r.getPeer(id).fenceNonce = r.random.Uint64() | 1
			}
		}
	}
}

func (r *Replica) isFromOmittedTerm(message *raftpb.Message) bool {
	kind := message.GetType()
	isRequest := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap || kind == raftpb.MsgVote
	return isRequest && r.peers[message.GetFrom()].fenceNonce != 0
}

// tickOmitted asks each fenced member for its term.
func (r *Replica) tickOmitted() {
	if r.maxStaleDisks == nil || r.tick%pollTicks != 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.peers)) {
		if nonce := r.peers[id].fenceNonce; nonce != 0 && !r.isRemoved(id) {
			r.requestReport(id, nonce)
		}
	}
}

func (r *Replica) endTermFence(from uint64, report *pb.RecoveryReport) {
	sender := r.peers[from]
	if r.raft == nil || sender.fenceNonce == 0 || report.GetNonce() != sender.fenceNonce {
		return
	}
	sender.fenceNonce = 0
	if r.drainRaft(); report.GetTerm() >= r.log.term && (report.Vote == nil || report.GetVote() == from) {
		r.submit(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.None), Term: new(report.GetTerm() + 1)})
	}
}
