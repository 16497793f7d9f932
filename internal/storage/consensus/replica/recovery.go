package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	pollTicks    = 2
	waitLogTicks = 200
	// A voter that has not answered a poll after pollWaitTicks is reported as awaited, or omitted if maxStaleDisks allows that.
	pollWaitTicks = 40
)

// recovery implements I8. A member cannot tell an intact disk from an old copy, so after every boot
// its Raft stays stopped until it learns a term T and a position P that cover whatever an earlier
// boot promised, in one of two ways:
//
//   - (a) the other members commit its boot ID, and the leader reports its term and applied position;
//   - (b) every other voter answers a poll, and T and P are the highest of the answers. demotion.go
//     and partialpoll.go have the two exceptions to "every".
//
// It then starts in a term above T, so it never votes twice in a term, never follows a deposed
// leader, and forces an election that resets the leader's record of its log. Until it applies an
// entry of a term above T, neither it nor any candidate that it votes for may be behind P.
type recovery struct {
	term       uint64          // T
	fence      *pb.LogPosition // P
	isCaughtUp bool

	nonce      uint64
	pollTick   uint64                        // when nonce was drawn
	reports    map[uint64]*pb.RecoveryReport // answers to nonce, by member
	omittedIDs []uint64                      // see pb.RecoveryPoll

	// awaitedIDs has the voters for which this member, or one that polls it, waited at awaitedTick.
	awaitedIDs  []uint64
	awaitedTick uint64
}

// isFenced also holds from an override until the lost members are removed: a majority of the
// survivors need not include the one survivor that holds, and has applied, some committed entry.
func (r *Replica) isFenced() bool { return !r.recovery.isCaughtUp || r.findLostMember() != nil }

func (r *Replica) isPastFence(position *pb.LogPosition) bool {
	return !r.isFenced() || ComparePositions(position, r.recovery.fence) >= 0
}

func (r *Replica) isBootRecorded() bool {
	return findMember(r.applied.GetConfiguration(), r.id).GetBootId() == r.bootID
}

// checkRecovered ends the fence. The entry must also be durable, since apply does not wait for fsync.
func (r *Replica) checkRecovered() {
	term := min(r.applied.GetPosition().GetTerm(), r.log.durable.GetTerm())
	if r.raft != nil && !r.recovery.isCaughtUp && term > r.recovery.term {
		r.recovery.isCaughtUp = true
		if r.log.isIncomplete {
			r.log.isIncomplete = false
			r.enqueueWrite(&Write{})
		}
		r.logger.Info("caught up with the log", "term", r.log.term, "index", r.applied.GetPosition().GetIndex())
	}
}

func (r *Replica) startPoll() {
	r.recovery.nonce, r.recovery.pollTick, r.recovery.omittedIDs = r.random.Uint64()|1, r.tick, nil
	r.recovery.reports = map[uint64]*pb.RecoveryReport{}
}

// needsPoll reports whether rule (b) is in progress. It is repeated while there is no leader,
// because P may be an uncommitted position whose only holder has since lost it.
func (r *Replica) needsPoll() bool {
	return r.isFenced() && r.leaderID == 0 && !r.isLost(r.id)
}

// listPolledMembers returns the other members that may be voters, and those of them that certainly
// are. The known configuration can lag: any log may hold a promotion that nobody has applied since.
func (r *Replica) listPolledMembers() (possibleIDs, certainIDs []uint64) {
	configuration := r.known.GetConfiguration()
	for _, member := range configuration.GetMembership().GetMembers() {
		if isVoter(member) && !r.isExemptFromPolls(member.GetId()) {
			certainIDs = append(certainIDs, member.GetId())
		}
	}
	promotions := r.listPromotions()
	for _, report := range r.recovery.reports {
		promotions = append(promotions, report.GetPromotions()...)
	}
	for _, promotion := range promotions {
		if id := promotion.GetMember().GetId(); promotion.GetIndex() > configuration.GetPosition().GetIndex() {
			if possibleIDs = append(possibleIDs, id); promotion.GetIsCommitted() {
				certainIDs = append(certainIDs, id)
			}
			r.addresses[id] = promotion.GetMember().GetAddress()
		}
	}
	// A configured list may name only voters that have been removed since. Every node that it lists or that has made contact can replace it.
	if configuration.GetPosition().GetIndex() == 0 {
		possibleIDs = slices.AppendSeq(possibleIDs, maps.Keys(r.addresses))
		for _, member := range configuration.GetMembership().GetMembers() {
			possibleIDs = append(possibleIDs, member.GetId())
		}
	}
	possibleIDs = append(possibleIDs, certainIDs...)
	slices.Sort(possibleIDs)
	return slices.DeleteFunc(slices.Compact(possibleIDs), func(id uint64) bool { return id == r.id || r.isRemoved(id) }), certainIDs
}

func (r *Replica) listPromotions() (promotions []*pb.PendingPromotion) {
	for _, change := range r.changes {
		if change.GetKind() == pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_PROMOTE && change.GetMember().GetAddress() != "" {
			promotions = append(promotions, &pb.PendingPromotion{Index: change.index, Member: change.GetMember(), IsCommitted: change.index <= r.log.commit})
		}
	}
	return promotions
}

// hasReportedChange reports whether this log or that of a member that has answered has a change of kind for id after the known configuration.
func (r *Replica) hasReportedChange(kind pb.MembershipChangeKind, id uint64) bool {
	changes := r.listPendingChanges()
	for _, report := range r.recovery.reports {
		changes = append(changes, report.GetPendingChanges()...)
	}
	return slices.ContainsFunc(changes, func(change *pb.PendingChange) bool {
		return change.GetKind() == kind && change.GetMemberId() == id && change.GetIndex() > r.known.GetConfiguration().GetPosition().GetIndex()
	})
}

// listUnansweredMembers returns the polled members that have not answered.
func (r *Replica) listUnansweredMembers() []uint64 {
	possibleIDs, _ := r.listPolledMembers()
	return slices.DeleteFunc(possibleIDs, func(id uint64) bool { return r.recovery.reports[id] != nil })
}

// ListAwaitedMembers returns the voters without which this member, or one that polls it, cannot start. It is empty while there is a leader.
func (r *Replica) ListAwaitedMembers() []uint64 {
	if r.leaderID != 0 || r.tick >= r.recovery.awaitedTick+pollWaitTicks {
		return nil
	}
	return r.recovery.awaitedIDs
}

// listOwnAwaitedMembers is ListAwaitedMembers without those of other members.
func (r *Replica) listOwnAwaitedMembers() []uint64 {
	if r.raft != nil || r.tick < r.recovery.pollTick+pollWaitTicks {
		return nil
	}
	return r.listUnansweredMembers()
}

func (r *Replica) recordAwaitedMembers(ids []uint64) {
	if len(ids) > 0 {
		r.recovery.awaitedIDs, r.recovery.awaitedTick = ids, r.tick
	}
}

func (r *Replica) tickRecovery() {
	if r.tick%pollTicks != 1 {
		return
	}
	if r.raft != nil && !r.isBootRecorded() {
		if r.isLeader {
			r.proposeRejoin(r.id, r.bootID, findMember(r.applied.GetConfiguration(), r.id).GetBootId())
		} else if r.leaderID != 0 {
			r.sendPoll(r.leaderID)
		}
	}
	if !r.needsPoll() {
		return
	}
	r.finishPoll()
	r.startPartialPoll()
	possibleIDs, _ := r.listPolledMembers()
	for _, id := range possibleIDs {
		r.sendPoll(id) // also to those that answered: one of them may have become the leader
	}
	r.recordAwaitedMembers(r.listOwnAwaitedMembers())
	if r.raft == nil && r.tick%waitLogTicks == waitLogTicks-1 {
		r.logger.Warn("recovery needs a running majority or an answer from every voter", "silent_member_ids", r.listUnansweredMembers())
	}
}

func (r *Replica) sendPoll(to uint64) {
	if r.isFenced() || !r.isBootRecorded() {
		poll := &pb.RecoveryPoll{Nonce: r.recovery.nonce, Known: r.known, AwaitedIds: r.listOwnAwaitedMembers(), OmittedIds: r.recovery.omittedIDs}
		r.send(Message{To: to, Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_Poll{Poll: poll}}})
	}
}

// requestReport sends a poll that is no part of this member's recovery.
func (r *Replica) requestReport(to, nonce uint64) {
	r.send(Message{To: to, Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_Poll{Poll: &pb.RecoveryPoll{Nonce: nonce, Known: r.known}}}})
}

func (r *Replica) handlePoll(from uint64, poll *pb.RecoveryPoll) {
	r.mergeKnown(poll.GetKnown())
	if r.raft != nil && !slices.Contains(poll.GetAwaitedIds(), r.id) {
		r.recordAwaitedMembers(poll.GetAwaitedIds())
	}
	r.fenceOmittedMembers(from, poll)
	r.sendReport(from, poll.GetNonce())
}

// sendReport includes a term and entries that are not durable yet, since others may have seen them.
func (r *Replica) sendReport(to, nonce uint64) {
	r.drainRaft()
	r.send(Message{To: to, Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_Report{Report: &pb.RecoveryReport{
		Nonce: nonce, Term: r.log.term, Last: r.log.last, Applied: r.applied.GetPosition(), Known: r.known,
		Promotions: r.listPromotions(), IsLeader: r.isLeader,
		RecordedBootId: findMember(r.applied.GetConfiguration(), to).GetBootId(),
		PendingChanges: r.listPendingChanges(), Vote: new(r.log.vote), HasLeader: r.leaderID != 0,
		IsLogIncomplete: r.log.isIncomplete, MaxStaleDisks: r.maxStaleDisks,
	}}}})
}

func (r *Replica) handleReport(from uint64, report *pb.RecoveryReport) {
	r.mergeKnown(report.GetKnown())
	if r.isLost(r.id) || r.isLost(from) {
		return
	}
	r.endTermFence(from, report)
	r.recordAppliedIndex(from, report.GetApplied().GetIndex())
	if report.GetIsLeader() && report.GetRecordedBootId() != r.bootID {
		request := &pb.ConsensusControl_RejoinPreviousBootId{RejoinPreviousBootId: report.GetRecordedBootId()}
		r.send(Message{To: from, Control: &pb.ConsensusControl{Kind: request}})
	} else if report.GetIsLeader() && r.raft == nil {
		r.setFence(report.GetTerm(), report.GetApplied(), true) // rule (a)
		return
	}
	if report.GetNonce() == r.recovery.nonce && r.needsPoll() {
		r.recovery.reports[from] = report
		r.finishPoll()
	}
}

// finishPoll applies rule (b) if every polled member has answered or can be omitted.
func (r *Replica) finishPoll() {
	if r.known.GetConfiguration().GetPosition().GetIndex() == 0 {
		return // the configured membership is only a list of addresses to ask
	}
	unansweredIDs := r.listUnansweredMembers()
	if len(unansweredIDs) > 0 && !r.canFinishPartialPoll(unansweredIDs) {
		return
	}
	var term uint64
	var position *pb.LogPosition
	hasLeader := false
	possibleIDs, certainIDs := r.listPolledMembers()
	for _, id := range possibleIDs {
		report := r.recovery.reports[id]
		term, hasLeader = max(term, report.GetTerm()), hasLeader || report.GetIsLeader()
		// A member that may still be a learner cannot campaign, so nobody might ever reach its position.
		// Without it, a majority of one more voter still includes a certain voter that kept its data.
		if slices.Contains(certainIDs, id) && ComparePositions(report.GetLast(), position) > 0 {
			position = report.GetLast()
		}
	}
	if len(unansweredIDs) == 0 && r.hasEmptyMajority(certainIDs) {
		if r.tick%waitLogTicks == 1 {
			r.logger.Error("this node has no data, and a majority of the voters has no log, so commits may be lost; " +
				"stop the nodes that report this, and name them in 'cluster declare-lost' on one that has its log")
		}
		return
	}
	if len(unansweredIDs) > 0 && r.raft == nil {
		r.logger.Warn("starting without every voter, as --max-stale-disks allows", "omitted_member_ids", unansweredIDs)
	}
	r.setFence(term, position, hasLeader)
}

// hasEmptyMajority reports whether this member and most of the other voters, which have all answered, have no log. That exceeds the fault
// model. Starting would reuse the generations of lost commits without the fence that the override sets for earlier mounts.
// A member that has packs starts all the same, because the override would discard them.
func (r *Replica) hasEmptyMajority(voterIDs []uint64) bool {
	voterIDs = slices.Compact(slices.Sorted(slices.Values(voterIDs)))
	voterIDs = slices.DeleteFunc(voterIDs, r.isRemoved)
	emptyCount := 0
	for _, id := range voterIDs {
		if id == r.id || r.recovery.reports[id].GetLast().GetIndex() == 0 {
			emptyCount++
		}
	}
	return r.raft == nil && !r.hasPacks && r.log.last.GetIndex() == 0 && 2*emptyCount > len(voterIDs)
}

// setFence sets P, and starts Raft in a term above T if it is stopped.
func (r *Replica) setFence(term uint64, position *pb.LogPosition, hasLeader bool) {
	r.recovery.fence = position
	r.startPoll()
	if r.raft != nil {
		return
	}
	r.recovery.term = max(term, r.log.term, r.known.GetConfiguration().GetPosition().GetTerm())
	r.startRaft(r.recovery.term + 1)
	r.logger.Info("starting Raft", "term", r.log.term, "fence_term", position.GetTerm(), "fence_index", position.GetIndex(),
		"last_term", r.log.last.GetTerm(), "last_index", r.log.last.GetIndex())
	if hasLeader {
		r.scheduleCampaign(electionTicks)
	} else {
		r.scheduleCampaign(1)
	}
}

// proposeRejoin records a member's boot ID. The member saw previousBootID recorded during its own
// boot, so the condition keeps a delayed request from replacing the ID of a later boot.
func (r *Replica) proposeRejoin(id, bootID, previousBootID uint64) {
	if member := findMember(r.applied.GetConfiguration(), id); member != nil && member.GetBootId() == previousBootID {
		change := &pb.MembershipChange{
			Kind:   pb.MembershipChangeKind_MEMBERSHIP_CHANGE_KIND_REJOIN,
			Member: &pb.Member{Id: id, BootId: bootID}, PreviousBootId: previousBootID,
		}
		if entry, err := newChangeEntry(change); err == nil {
			_, _ = r.Propose([]*raftpb.Entry{entry}) // the member repeats its request
		}
	}
}
