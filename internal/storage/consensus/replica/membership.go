package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quillfern/snapws/proto/pb"
)

// maxPromotionLag is the number of entries by which a learner may trail the leader when promoted.
const maxPromotionLag = 4096

// ErrNotReady reports a membership change that was not made, and can succeed later.
var ErrNotReady = errors.New("the cluster is not ready for this membership change")

func (r *Replica) isLost(id uint64) bool { return slices.Contains(r.known.GetLostIds(), id) }

func (r *Replica) isRemoved(id uint64) bool { return IsRemoved(r.known, id) }

// IsRemoved reports whether known has the member with id as removed or as declared lost.
func IsRemoved(known *pb.KnownConfiguration, id uint64) bool {
	return slices.Contains(known.GetLostIds(), id) || slices.Contains(known.GetConfiguration().GetRemovedIds(), id)
}

// ProposeChange appends a membership change and returns its position. To remove the leader, it
// hands over leadership and returns ErrNotLeader.
func (r *Replica) ProposeChange(change *pb.MembershipChange) (*pb.LogPosition, error) {
	if r.drainRaft(); !r.isLeader {
		return nil, ErrNotLeader
	}
	before, id := r.applied.GetConfiguration(), change.GetMember().GetId()
	after, err := applyChange(before, change, nil)
	if err != nil {
		return nil, err
	}
	if !r.hasActiveMajority(after) {
		return nil, fmt.Errorf("%w: a majority of the resulting voters is not running", ErrNotReady)
	}
	if findMember(after, r.id) == nil {
		r.HandOverLeadership()
		return nil, ErrNotLeader
	}
	if member := findMember(after, id); isVoter(member) && !isVoter(findMember(before, id)) {
		if !r.isCaughtUp(id) || member.GetBootId() != r.getPeer(id).bootID {
			return nil, fmt.Errorf("%w: member %q has not caught up with the log", ErrNotReady, member.GetName())
		}
		change = &pb.MembershipChange{Kind: change.GetKind(), Member: member} // polls need its address
	}
	entry, err := newChangeEntry(change)
	if err != nil {
		return nil, err
	}
	position, err := r.Propose([]*raftpb.Entry{entry})
	if err != nil {
		return nil, err
	}
	// Raft replaces the change by an empty entry while an earlier one may be unapplied.
	if r.drainRaft(); len(r.log.tail[len(r.log.tail)-1].GetData()) == 0 {
		return nil, fmt.Errorf("%w: another change is in progress", ErrNotReady)
	}
	return position, nil
}

func (r *Replica) isCaughtUp(id uint64) bool {
	progress := r.raft.Status().Progress[id]
	return r.isActive(id) && progress.State == tracker.StateReplicate &&
		progress.Match >= r.election.termStartIndex && progress.Match+maxPromotionLag >= r.log.last.GetIndex()
}

// findLostMember returns a member of the applied configuration that was declared lost, or nil.
func (r *Replica) findLostMember() *pb.Member {
	for _, id := range r.known.GetLostIds() {
		if member := findMember(r.applied.GetConfiguration(), id); member != nil {
			return member
		}
	}
	return nil
}

// removeLostMember brings the replicated membership in line with the operator's override.
func (r *Replica) removeLostMember() {
	if member := r.findLostMember(); member != nil {
		change := &pb.MembershipChange{Kind: pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REMOVE_LOST, Member: member, Nonce: r.bootID}
		_, _ = r.ProposeChange(change) // repeated on a later tick
	}
}

// buildConfState returns Raft's configuration: the applied members that are not declared lost.
func (r *Replica) buildConfState(applied *pb.AppliedState) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range applied.GetConfiguration().GetMembership().GetMembers() {
		switch {
		case r.isLost(member.GetId()):
		case isVoter(member):
			state.Voters = append(state.Voters, member.GetId())
		default:
			state.Learners = append(state.Learners, member.GetId())
		}
	}
	if len(state.Voters) == 0 {
		state.Learners = nil // Raft accepts no configuration of learners alone
	}
	return state
}

// reconfigureRaft makes Raft's configuration equal to buildConfState.
func (r *Replica) reconfigureRaft() {
	expected := r.buildConfState(r.applied)
	if r.raft == nil || len(expected.GetVoters()) == 0 {
		return
	}
	change := func(kind raftpb.ConfChangeType, id uint64) {
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	var obsoleteIDs []uint64
	isLearner := map[uint64]bool{}
	r.raft.WithProgress(func(id uint64, kind raft.ProgressType, _ tracker.Progress) {
		isLearner[id] = kind == raft.ProgressTypeLearner
		if !slices.Contains(expected.GetVoters(), id) && !slices.Contains(expected.GetLearners(), id) {
			obsoleteIDs = append(obsoleteIDs, id)
		}
	})
	for _, id := range expected.GetVoters() {
		if wasLearner, exists := isLearner[id]; wasLearner || !exists {
			change(raftpb.ConfChangeAddNode, id)
		}
	}
	for _, id := range expected.GetLearners() {
		if !isLearner[id] {
			change(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range obsoleteIDs {
		change(raftpb.ConfChangeRemoveNode, id)
	}
}

func (r *Replica) setApplied(applied *pb.AppliedState) {
	r.drainRaft()
	before, after := r.applied.GetConfiguration(), applied.GetConfiguration()
	r.applied = applied
	r.changes = slices.DeleteFunc(r.changes, func(change pendingChange) bool { return change.index <= applied.GetPosition().GetIndex() })
	if before == after {
		return
	}
	r.mergeKnown(&pb.KnownConfiguration{Configuration: after})
	r.reconfigureRaft()
	if !r.isLeader {
		return
	}
	for _, member := range before.GetMembership().GetMembers() {
		id := member.GetId()
		if current := findMember(after, id); id != r.id && (current == nil || current.GetBootId() != member.GetBootId()) {
			r.sendReport(id, 0) // completes rule (a), or announces the removal
		}
	}
}

// mergeKnown adopts a newer configuration and any members that other declares lost.
func (r *Replica) mergeKnown(other *pb.KnownConfiguration) {
	configuration := r.known.GetConfiguration()
	isNewer := ComparePositions(other.GetConfiguration().GetPosition(), configuration.GetPosition()) > 0
	hasNewLost := slices.ContainsFunc(other.GetLostIds(), func(id uint64) bool { return !r.isLost(id) })
	if !isNewer && !hasNewLost {
		return
	}
	if isNewer {
		configuration = other.GetConfiguration()
	}
	r.drainRaft()
	wasRemoved := r.isRemoved(r.id)
	lostIDs := slices.Concat(r.known.GetLostIds(), other.GetLostIds())
	slices.Sort(lostIDs)
	r.known = &pb.KnownConfiguration{Configuration: configuration, LostIds: slices.Compact(lostIDs)}
	r.enqueueWrite(&Write{Known: r.known})
	// An answer counts only if its sender knew this configuration, and so refuses removed candidates.
	r.startPoll()
	if r.isRemoved(r.id) && !wasRemoved {
		r.logger.Warn("this node was removed from the cluster and can be stopped")
	}
	if r.isLost(r.id) {
		r.raft, r.leaderID, r.isLeader = nil, 0, false
	} else if hasNewLost {
		r.logger.Warn("members were declared lost; commits that only they held are gone", "lost_member_ids", r.known.GetLostIds())
		r.recovery.fence = &pb.LogPosition{Term: math.MaxUint64} // until every survivor has answered
		r.reconfigureRaft()
	}
}

// commitKnownConfiguration commits the log up to the known configuration when there is no leader to
// do so. Otherwise the member with the longest log could take itself for a learner and never
// campaign, while the recovery fence holds back every other candidate.
func (r *Replica) commitKnownConfiguration() {
	position := r.known.GetConfiguration().GetPosition()
	if r.leaderID != 0 || position.GetIndex() <= r.log.commit {
		return
	}
	if term, err := r.log.Term(position.GetIndex()); err == nil && term == position.GetTerm() {
		r.submit(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(raft.None), Term: new(r.log.term), Commit: new(position.GetIndex())})
	}
}

// pendingChange is a membership change in the log that is not applied.
type pendingChange struct {
	*pb.MembershipChange
	index uint64
}

// trackChanges records the membership changes among entries, which replace any at their indexes.
func (r *Replica) trackChanges(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	r.changes = slices.DeleteFunc(r.changes, func(change pendingChange) bool { return change.index >= entries[0].GetIndex() })
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, change, _ := decodeEntry(entry) // An entry that does not decode stops the node when it is applied.
			r.changes = append(r.changes, pendingChange{change, entry.GetIndex()})
		}
	}
}

func (r *Replica) listPendingChanges() (changes []*pb.PendingChange) {
	for _, change := range r.changes {
		changes = append(changes, &pb.PendingChange{Index: change.index, Kind: change.GetKind(), MemberId: change.GetMember().GetId()})
	}
	return changes
}
