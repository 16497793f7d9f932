package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/proto/pb"
)

// The leader demotes one voter that has been unresponsive for demotionTicks, so that rule (b) need not wait for it.
// Raft's configuration, and so the size of a quorum, stays the same: to Raft a demotion is a loss of messages.
//
//   - From the moment that DEMOTE is in a member's log until it knows that REINSTATE is committed, it counts no
//     acknowledgement or vote of that voter, and sends it no entries.
//   - So both entries, and every entry and election between them, have a full quorum of the other voters. That is more than f of them.
//   - So a poll of the others finds all of that, or the REINSTATE, after which it needs the demoted voter too.
//   - A demoted voter lacks a committed entry, and cannot be elected.
//
// An override suspends the demotion, because the survivors may need that vote. See journal/demotion.md.
const (
	demoteKind    = pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_DEMOTE
	reinstateKind = pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REINSTATE
)

// EnableDemotion makes this member, while it leads, demote a voter after timeoutTicks without a message. Every member must be able to apply that.
func (r *Replica) EnableDemotion(timeoutTicks uint64) {
	r.demotionTicks = max(timeoutTicks, electionTicks)
}

// ReportUnresponsive counts tickCount towards the demotion of id, once this leader has itself waited for that member in vain.
func (r *Replica) ReportUnresponsive(id, tickCount uint64) {
	if voter := r.peers[id]; voter != nil && voter.unresponsiveTicks > pollWaitTicks {
		voter.unresponsiveTicks = max(voter.unresponsiveTicks, tickCount)
	}
}

func (r *Replica) isOverridePending() bool {
	return slices.ContainsFunc(r.known.GetLostIds(), func(id uint64) bool { return findMember(r.known.GetConfiguration(), id) != nil })
}

// isDemoted reports whether id is demoted in the known configuration, or by a later entry of this log.
func (r *Replica) isDemoted(id uint64) bool {
	configuration := r.known.GetConfiguration()
	isPending := slices.ContainsFunc(r.changes, func(change pendingChange) bool {
		return change.GetKind() == demoteKind && change.GetMember().GetId() == id && change.index > configuration.GetPosition().GetIndex()
	})
	return (isPending || id == configuration.GetDemotedId()) && !r.isOverridePending()
}

// isExemptFromPolls reports whether id is demoted by a committed entry, and no reported log may have ended that.
func (r *Replica) isExemptFromPolls(id uint64) bool {
	return id == r.known.GetConfiguration().GetDemotedId() && !r.isOverridePending() && !r.hasReportedChange(reinstateKind, id)
}

// isUncountedResponse reports whether message is an acknowledgement or a vote of a demoted voter. A higher term must still depose this member.
func (r *Replica) isUncountedResponse(message *raftpb.Message) bool {
	if !r.isDemoted(message.GetFrom()) {
		return false
	}
	r.drainRaft()
	kind := message.GetType()
	isCounted := kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgVoteResp
	return isCounted && message.GetTerm() <= r.log.term || kind == raftpb.MsgPreVoteResp && !message.GetReject()
}

func (r *Replica) isReplicationToDemoted(message Message) bool {
	kind := message.Raft.GetType()
	return (kind == raftpb.MsgApp || kind == raftpb.MsgSnap) && r.isDemoted(message.To)
}

// tickDemotion reinstates a demoted voter that answers heartbeats, or demotes an unresponsive one. A later tick repeats a rejected proposal.
func (r *Replica) tickDemotion() {
	if !r.isLeader {
		return
	}
	configuration := r.applied.GetConfiguration()
	var change *pb.MembershipChange
	for _, member := range configuration.GetMembership().GetMembers() {
		id := member.GetId()
		if id == r.id || !isVoter(member) {
			continue
		}
		voter := r.getPeer(id)
		voter.unresponsiveTicks++
		switch {
		case id == configuration.GetDemotedId() && r.isActive(id):
			change = &pb.MembershipChange{Kind: reinstateKind, Member: &pb.Member{Id: id}}
		case configuration.GetDemotedId() == 0 && r.demotionTicks > 0 && voter.unresponsiveTicks > r.demotionTicks:
			change = &pb.MembershipChange{Kind: demoteKind, Member: &pb.Member{Id: id}}
		}
	}
	isSettled := len(r.changes) == 0 && r.applied.GetPosition().GetIndex() >= r.election.termStartIndex && !r.isOverridePending()
	if change == nil || !isSettled || r.tick%heartbeatTicks != 0 {
		return
	}
	if _, err := r.ProposeChange(change); err == nil && change.GetKind() == demoteKind {
		r.logger.Warn("demoting an unresponsive voter, so that restarts do not wait for it", "member_id", change.GetMember().GetId())
	} else if err == nil {
		r.logger.Info("reinstating a demoted voter", "member_id", change.GetMember().GetId())
	}
}
