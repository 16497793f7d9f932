package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quillfern/snapws/proto/pb"
)

// TickInterval is the real time that one Tick stands for.
const TickInterval = 25 * time.Millisecond

// Timeouts, in ticks. See journal/failover.md.
const (
	heartbeatTicks = 2
	// After leaseTicks without a message from the leader, a follower grants pre-votes.
	leaseTicks = 14
	// After electionTicks a follower campaigns, and a leader that has not heard a majority resigns.
	electionTicks = 16
	// Followers campaign staggerTicks apart, in member order, so that they rarely split the vote.
	staggerTicks = 2
	yieldTicks   = 6
	retryTicks   = 8
	maxBackoff   = 4
	// A leader change counts as in progress for at most changeTicks.
	changeTicks = 20
	// A leader whose log or state makes no progress for stallTicks hands over leadership.
	stallTicks = 80
	// If only its state does, the successor must have applied the same entries stallFactor times as fast.
	stallFactor = 3
	// A leader that resigns, because its handover took resignTicks, does not campaign for abstainTicks.
	resignTicks, abstainTicks = 8, 80
	// raftElectionTicks drives only the library's own quorum check and its limit on a handover.
	raftElectionTicks = 20
)

// election replaces the Raft library's election timer, which draws from a global random source and
// cannot be shortened when the leader is known to be gone. Only a leader's Raft is ticked.
type election struct {
	silentTicks     int // since the last message from a leader, or the last campaign
	campaignTicks   int
	leaderlessTerms int
	leaderSinceTick uint64
	termStartIndex  uint64 // a leader's first entry
	changeEndTick   uint64
	isHandingOver   bool
	resignTick      uint64 // if not 0, when this leader gives up its handover and resigns
	stalledTicks    int
	stalledIndex    uint64
	stalledCommit   uint64         // the commit index when the stall began
	passedTicks     map[uint64]int // by member, stalledTicks when it reported that it has applied stalledCommit
	isCampaigning   bool
	hasYielded      bool   // to another candidate, since the last term or leader
	resignedTerm    uint64 // its leader has stepped down
}

func (r *Replica) tickElection() {
	if r.isElectionPaused.Load() {
		if r.isLeader && r.tick%heartbeatTicks == 0 { // Without heartbeats, a lost append is never sent again.
			r.submit(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)})
		}
		return
	}
	if r.isLeader {
		r.raft.Tick()
		r.checkQuorum()
		r.checkStall()
		r.checkHandover()
		return
	}
	if r.leaderID == 0 && len(r.log.pending) > 0 {
		return // a vote may be waiting for a slow disk, and a new campaign would void it
	}
	r.commitKnownConfiguration()
	e := &r.election
	if e.silentTicks++; e.silentTicks >= leaseTicks && r.leaderID != 0 {
		_ = r.raft.ForgetLeader()
	}
	if e.silentTicks >= e.campaignTicks {
		r.scheduleRetry(retryTicks / 2)
		if e.isCampaigning = r.canCampaign(); e.isCampaigning {
			_ = r.raft.Campaign()
		}
	}
}

func (r *Replica) canCampaign() bool {
	r.drainRaft()
	return r.isPastFence(r.log.last) && isVoter(findMember(r.applied.GetConfiguration(), r.id)) && !r.isRemoved(r.id) && !r.isElectionPaused.Load()
}

// scheduleCampaign sets the first campaign for delayTicks from now, plus this member's stagger.
func (r *Replica) scheduleCampaign(delayTicks int) {
	for _, member := range r.applied.GetConfiguration().GetMembership().GetMembers() {
		if member.GetId() < r.id && member.GetId() != r.leaderID && isVoter(member) {
			delayTicks += staggerTicks
		}
	}
	r.election.silentTicks, r.election.campaignTicks = 0, delayTicks
}

// scheduleRetry backs off with each term that elects nobody, so that elections finish on slow links.
func (r *Replica) scheduleRetry(delayTicks int) {
	r.election.silentTicks = 0
	r.election.campaignTicks = (delayTicks + r.random.IntN(retryTicks)) << min(max(r.election.leaderlessTerms-1, 0), maxBackoff)
}

func (r *Replica) observeMessage(message *raftpb.Message) {
	sender := r.peers[message.GetFrom()]
	switch kind := message.GetType(); {
	case message.GetTerm() < r.log.term:
	case kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat:
		r.election.leaderlessTerms, r.election.isCampaigning, r.election.hasYielded = 0, false, false
		r.scheduleCampaign(electionTicks)
	case kind == raftpb.MsgPreVote:
		r.yieldToCandidate(message)
	case (kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp) && message.GetTerm() == r.log.term:
		sender.heardTick, sender.isRejoining = r.tick, false
	}
}

// yieldToCandidate postpones or withdraws this member's campaign, so that two pre-votes in flight do
// not split the vote. It yields only once, since the candidate may be unable to win.
func (r *Replica) yieldToCandidate(request *raftpb.Message) {
	r.drainRaft()
	e, order := &r.election, ComparePositions(getCandidatePosition(request), r.log.last)
	if r.leaderID == 0 && !e.hasYielded && (order > 0 || order == 0 && (!e.isCampaigning || request.GetFrom() < r.id)) {
		e.isCampaigning, e.hasYielded = false, true
		e.campaignTicks = max(e.campaignTicks, e.silentTicks+yieldTicks+r.random.IntN(yieldTicks))
	}
}

func getCandidatePosition(request *raftpb.Message) *pb.LogPosition {
	return &pb.LogPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

func (r *Replica) observeNewTerm() {
	r.election.isCampaigning, r.election.hasYielded = false, false
	r.election.leaderlessTerms++
	r.scheduleRetry(retryTicks)
}

func (r *Replica) observeLeader(leaderID uint64, isLeader bool) {
	if leaderID != 0 && leaderID != r.leaderID {
		r.logger.Info("leader elected", "leader_id", leaderID, "term", r.raft.BasicStatus().GetTerm())
	}
	e := &r.election
	if isLeader {
		e.leaderSinceTick, e.termStartIndex, e.stalledTicks, e.passedTicks = r.tick, r.log.last.GetIndex()+1, 0, nil
	} else if r.isLeader {
		e.changeEndTick = r.tick + changeTicks
	}
	r.leaderID, r.isLeader, e.isHandingOver, e.resignTick = leaderID, isLeader, false, 0
	if leaderID != 0 {
		e.leaderlessTerms = 0
		r.scheduleCampaign(electionTicks)
	}
}

func (r *Replica) isChangingLeader() bool {
	e := &r.election
	return r.tick < e.changeEndTick && (e.isHandingOver || !r.isLeader && r.applied.GetPosition().GetTerm() < r.log.term)
}

// SuspectMember reports a hint that a member has stopped, such as its connection closing. If it is
// the leader, an election starts without the usual timeout. A wrong hint is harmless: members that
// still hear the leader refuse the pre-vote.
func (r *Replica) SuspectMember(id uint64) {
	if r.drainRaft(); r.raft != nil && id == r.leaderID && !r.isLeader {
		r.scheduleCampaign(1)
		_ = r.raft.ForgetLeader()
	}
}

// runForcedElection handles the higher term of a rejoining member. The deposed leader is healthy
// and has the longest log, so it campaigns at once, with no pre-vote.
func (r *Replica) runForcedElection(response *raftpb.Message) {
	r.drainRaft()
	wasLeader := r.isLeader && response.GetTerm() > r.log.term
	r.submit(response)
	if wasLeader && r.canCampaign() {
		r.submit(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	}
}

// isActive reports whether a member has answered this leader within the election timeout.
func (r *Replica) isActive(id uint64) bool {
	return id == r.id || r.peers[id] != nil && r.peers[id].heardTick > 0 && r.tick < r.peers[id].heardTick+electionTicks
}

func (r *Replica) hasActiveMajority(configuration *pb.Configuration) bool {
	balance := 0
	for _, member := range configuration.GetMembership().GetMembers() {
		switch {
		case !isVoter(member) || r.isLost(member.GetId()):
		case r.isActive(member.GetId()) && !r.isDemoted(member.GetId()):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// checkQuorum resigns after electionTicks without a majority. The library's own check samples fixed
// windows, and so takes up to twice its timeout.
func (r *Replica) checkQuorum() {
	if r.tick >= r.election.leaderSinceTick+electionTicks && !r.hasActiveMajority(r.applied.GetConfiguration()) {
		r.resign()
	}
}

func (r *Replica) resign() {
	for range 2 { // the first check clears the library's record of activity
		r.submit(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)})
	}
	r.drainRaft()
	r.election.changeEndTick = 0
	r.scheduleRetry(retryTicks)
	for _, member := range r.applied.GetConfiguration().GetMembership().GetMembers() {
		if member.GetId() != r.id {
			r.send(Message{To: member.GetId(), Control: &pb.ConsensusControl{Kind: &pb.ConsensusControl_ResignedTerm{ResignedTerm: r.log.term}}})
		}
	}
}

// checkStall hands over leadership when this member's disk hangs. Heartbeats do not depend on the
// disk, so the followers would never notice. An entry that every member applies slowly causes no handover.
func (r *Replica) checkStall() {
	e, index := &r.election, min(r.log.durable.GetIndex(), r.applied.GetPosition().GetIndex())
	if index >= r.log.commit || index != e.stalledIndex {
		e.stalledIndex, e.stalledTicks, e.passedTicks = index, 0, nil
		return
	}
	if e.stalledTicks++; e.stalledTicks == 1 {
		e.stalledCommit = r.log.commit
	}
	if e.stalledTicks%retryTicks != 0 {
		return
	}
	var slowIDs []uint64
	for _, member := range r.applied.GetConfiguration().GetMembership().GetMembers() {
		id := member.GetId()
		passedTicks, hasPassed := e.passedTicks[id]
		if !hasPassed && id != r.id {
			r.requestReport(id, 0)
		}
		if index < r.log.durable.GetIndex() && (!hasPassed || e.stalledTicks < stallFactor*passedTicks) {
			slowIDs = append(slowIDs, id)
		}
	}
	if e.stalledTicks%stallTicks == 0 && r.HandOverLeadership(slowIDs...) {
		r.logger.Warn("handing over leadership because the disk makes no progress", "index", index, "commit_index", r.log.commit)
	}
}

// recordAppliedIndex gives checkStall a follower's progress.
func (r *Replica) recordAppliedIndex(id, index uint64) {
	e := &r.election
	if _, hasPassed := e.passedTicks[id]; !hasPassed && r.isLeader && e.stalledTicks > 0 && index >= e.stalledCommit {
		if e.passedTicks == nil {
			e.passedTicks = map[uint64]int{}
		}
		e.passedTicks[id] = e.stalledTicks
	}
}

// GiveUpLeadership is HandOverLeadership for a leader that may be too slow to bring its successor up to date. It then resigns.
func (r *Replica) GiveUpLeadership(excludedIDs ...uint64) {
	if r.HandOverLeadership(excludedIDs...) && r.election.resignTick == 0 {
		r.election.resignTick = r.tick + resignTicks
	}
}

// checkHandover resigns only if the other voters can elect a leader without this one, whose log is the longest.
func (r *Replica) checkHandover() {
	e := &r.election
	if r.drainRaft(); e.resignTick == 0 || r.tick < e.resignTick {
		return
	}
	e.resignTick = 0
	voterIDs := r.buildConfState(r.applied).GetVoters()
	quorum := len(voterIDs)/2 + 1
	if len(slices.DeleteFunc(voterIDs, func(id uint64) bool { return id == r.id || !r.isActive(id) || r.isDemoted(id) })) >= quorum {
		r.resign()
		e.campaignTicks = abstainTicks
	}
}

// HandOverLeadership starts a transfer to the best other voter that is not in excludedIDs, and reports whether there is one.
func (r *Replica) HandOverLeadership(excludedIDs ...uint64) bool {
	if r.drainRaft(); !r.isLeader {
		return false
	}
	var bestID, bestScore uint64
	r.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if id == r.id || kind == raft.ProgressTypeLearner || !r.isActive(id) || r.isDemoted(id) || slices.Contains(excludedIDs, id) {
			return
		}
		// A member that was just stopped still counts as active, so recent silence lowers the score.
		score := progress.Match
		if r.tick <= r.peers[id].heardTick+2*heartbeatTicks && progress.State == tracker.StateReplicate {
			score |= 1 << 63
		}
		if findMember(r.applied.GetConfiguration(), id).GetStatus() == pb.MemberStatus_MEMBER_STATUS_VOTER {
			score |= 1 << 62
		}
		if score > bestScore {
			bestID, bestScore = id, score
		}
	})
	if bestID != 0 {
		r.raft.TransferLeader(bestID)
		r.election.isHandingOver, r.election.changeEndTick = true, r.tick+changeTicks
	}
	return bestID != 0
}
