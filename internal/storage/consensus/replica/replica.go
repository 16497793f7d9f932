// Package replica is the deterministic core of one member of the Raft group: Raft itself, the
// recovery rule (I8), failure detection and membership changes. It starts no goroutine, reads no
// clock and draws only from the random source that it is given. A driver feeds it inputs and carries
// out its Output, over real disks and sockets or in a simulator.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/proto/pb"
)

// FormatVersion is the version of the log, the applied state, the identity file and the wire format.
const FormatVersion = 1

var (
	// ErrNotLeader reports that a proposal was not appended because this member does not lead.
	ErrNotLeader = errors.New("this storage node is not the leader")
	// ErrOverloaded reports that a proposal was not appended because too many are in progress.
	ErrOverloaded = errors.New("too many proposals are in progress")
)

// Limits bounds a replica's memory.
type Limits struct {
	MessageBytes  uint64 // entries in one append message
	InflightBytes uint64 // unacknowledged entries per follower; those of a whole zone share the link with heartbeats
	ApplyBytes    uint64 // entries being applied
	CacheBytes    int    // durable entries kept in memory
	UnsyncedBytes int    // entries that wait for fsync
}

// Options describes one boot of a member.
type Options struct {
	ID      uint64
	BootID  uint64 // nonzero, and never used by another boot
	Random  *rand.Rand
	Logger  *slog.Logger
	Limits  Limits
	Disk    EntryReader
	Log     *pb.LogState
	Applied *pb.AppliedState
	Known   *pb.KnownConfiguration
	// HasPacks says that the member stores data outside its log and state.
	HasPacks bool
	// MaxStaleDisks is the number of members that may have an older disk after a majority has stopped. nil stands for f.
	MaxStaleDisks *uint32
	// CheckOldEntries is set if other members may be unable to apply the entries that led to Applied. New then truncates those,
	// so that such members get a snapshot, and passes it the unapplied ones in order.
	CheckOldEntries func([]*raftpb.Entry) error
	// IsElectionPaused is nil except in tests. While it is set, the member does not campaign, and no timer ends its leadership.
	IsElectionPaused *atomic.Bool
}

// Message travels between members and may be lost, duplicated, delayed or reordered.
// Exactly one of Raft and Control is set.
type Message struct {
	From, To           uint64
	FromBoot, ToBoot   uint64
	Address            string // of the remote member
	Raft               *raftpb.Message
	Control            *pb.ConsensusControl
	IsFromFormerMember bool // the sender is removed, and may only learn that
}

// Write is one update of stable storage. The driver makes writes durable in order, each field in the
// order of declaration, and reports them with MarkSynced. Entries and State are written atomically.
type Write struct {
	Known           *pb.KnownConfiguration // if not nil, goes to the identity directory
	InstallSnapshot bool                   // replace the state with the fetched snapshot
	Entries         []*raftpb.Entry
	State           *pb.LogState

	responses []*raftpb.Message // sent once the write is durable
	byteCount int
}

// Output is the work that a replica requires of its driver. Its parts can run concurrently.
type Output struct {
	Messages  []Message
	Writes    []*Write
	Committed []*raftpb.Entry // to pass to ApplyEntries, then to MarkApplied
	// Every read up to ReadSequence is linearizable once the state reaches ReadIndex.
	ReadSequence, ReadIndex uint64
	// SnapshotSource, if not nil, is the member to download a snapshot from. See MarkFetched.
	SnapshotSource  *pb.Member
	DiscardSnapshot bool // the fetched snapshot is not needed
}

// Status is a replica's view as of the last TakeOutput.
type Status struct {
	Term, LeaderID uint64
	IsLeader       bool
	// IsChangingLeader is set briefly during a handover or a forced election. The entries that this
	// member proposed will probably still commit, and a leader will be known soon.
	IsChangingLeader bool
	IsRecovered      bool // caught up since this boot (I8), with this boot's ID in the membership
	IsRemoved        bool
}

// Replica is not safe for concurrent use. It never modifies a Protocol Buffers message that it has
// received or returned, and neither may the driver.
type Replica struct {
	id, bootID uint64
	random     *rand.Rand
	logger     *slog.Logger
	limits     Limits
	hasPacks   bool

	maxStaleDisks    *uint32
	demotionTicks    uint64 // 0 disables demotions
	isElectionPaused *atomic.Bool

	raft     *raft.RawNode // nil until recovery permits Raft to start
	log      *raftLog
	applied  *pb.AppliedState
	known    *pb.KnownConfiguration
	leaderID uint64
	isLeader bool
	tick     uint64

	peers     map[uint64]*peer
	addresses map[uint64]string // of members that the known configuration lacks
	changes   []pendingChange
	recovery  recovery
	election  election
	reads     reads
	snapshot  snapshotTransfer
	withheld  withheldAppends

	output Output
}

// New returns a replica whose Raft is stopped until the recovery rule lets it start.
func New(options Options) (*Replica, error) {
	r := &Replica{
		id: options.ID, bootID: options.BootID, random: options.Random, logger: options.Logger,
		limits: options.Limits, applied: options.Applied, known: options.Known, hasPacks: options.HasPacks,
		isElectionPaused: cmp.Or(options.IsElectionPaused, new(atomic.Bool)), maxStaleDisks: options.MaxStaleDisks,
		peers: map[uint64]*peer{}, addresses: map[uint64]string{},
	}
	var err error
	if r.log, err = openLog(options.Disk, options.Log, options.Applied.GetPosition()); err != nil {
		return nil, err
	}
	if options.CheckOldEntries != nil {
		r.log.compacted = r.applied.GetPosition()
	}
	for next := r.applied.GetPosition().GetIndex() + 1; next <= r.log.last.GetIndex(); {
		entries, err := r.log.Entries(next, r.log.last.GetIndex()+1, r.limits.ApplyBytes)
		if err != nil {
			return nil, fmt.Errorf("read the log at index %d: %w", next, err)
		}
		if options.CheckOldEntries != nil {
			if err := options.CheckOldEntries(entries); err != nil {
				return nil, err
			}
		}
		r.trackChanges(entries)
		next += uint64(len(entries))
	}
	r.mergeKnown(&pb.KnownConfiguration{Configuration: r.applied.GetConfiguration()})
	r.startPoll()
	return r, nil
}

// Tick advances the replica's clock by TickInterval.
func (r *Replica) Tick() {
	r.drainRaft()
	r.tickWithheld()
	r.tick++
	r.tickRecovery()
	if r.raft == nil {
		return
	}
	r.tickElection()
	r.tickSnapshot()
	r.tickDemotion()
	r.tickOmitted()
	if r.isLeader && r.tick%retryTicks == 0 {
		r.removeLostMember()
	}
}

// Step handles a message from another member.
func (r *Replica) Step(message Message) {
	if !r.authenticateBoot(message) {
		return
	}
	if message.IsFromFormerMember {
		if message.Raft != nil || message.Control.GetPoll() != nil {
			r.sendReport(message.From, 0) // tells the sender that it is no longer a member
		}
		return
	}
	if message.Raft != nil {
		r.stepRaft(message.Raft)
		return
	}
	switch kind := message.Control.GetKind().(type) {
	case *pb.ConsensusControl_Poll:
		r.handlePoll(message.From, kind.Poll)
	case *pb.ConsensusControl_Report:
		r.handleReport(message.From, kind.Report)
	case *pb.ConsensusControl_RejoinPreviousBootId:
		r.proposeRejoin(message.From, message.FromBoot, kind.RejoinPreviousBootId)
	case *pb.ConsensusControl_ResignedTerm:
		if kind.ResignedTerm == r.log.term {
			r.election.resignedTerm = kind.ResignedTerm
			r.SuspectMember(message.From)
		}
	}
}

func (r *Replica) stepRaft(message *raftpb.Message) {
	if r.raft == nil {
		return
	}
	from, kind := message.GetFrom(), message.GetType()
	isVoteRequest := kind == raftpb.MsgVote || kind == raftpb.MsgPreVote
	if r.isLost(from) || isVoteRequest && r.isRemoved(from) {
		r.sendReport(from, 0) // tells the sender that it is no longer a member
		return
	}
	if (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetTerm() == r.election.resignedTerm {
		return // the resignation overtook it
	}
	if r.isFromOmittedTerm(message) {
		return
	}
	r.observeMessage(message)
	if r.isUncountedResponse(message) {
		return
	}
	if kind == raftpb.MsgReadIndex {
		r.drainRaft()
		r.sendWithheld(from)
	} else if kind == raftpb.MsgAppResp && !message.GetReject() {
		r.peers[from].acknowledgedIndex = message.GetIndex()
	}
	switch {
	case isVoteRequest && !r.isPastFence(getCandidatePosition(message)):
	case kind == raftpb.MsgPreVoteResp && !message.GetReject() && !r.election.isCampaigning:
	case kind == raftpb.MsgTimeoutNow && !r.canCampaign():
	case kind == raftpb.MsgApp && r.log.unsyncedBytes > r.limits.UnsyncedBytes:
	case kind == raftpb.MsgReadIndex && !r.canConfirmReads():
	case kind == raftpb.MsgSnap:
		r.handleSnapshotOffer(message)
	case kind == raftpb.MsgAppResp && message.GetTerm() > r.log.term && r.peers[from].isRejoining:
		r.runForcedElection(message)
	case kind == raftpb.MsgAppResp && message.GetTerm() == r.log.term && !message.GetReject() && message.GetIndex() == 0:
		// It answers a message of an earlier term. Raft would take it for an empty log, and send a snapshot.
	default:
		r.submit(message)
	}
}

// submit passes a message to Raft, which refuses only messages that are safe to drop.
func (r *Replica) submit(message *raftpb.Message) {
	_ = r.raft.Step(message)
}

// Propose appends entries, made by NewCommandEntry, at consecutive indexes and returns the first
// position. An entry took effect if and only if ApplyEntries reports a result at its position.
func (r *Replica) Propose(entries []*raftpb.Entry) (*pb.LogPosition, error) {
	r.drainRaft()
	if !r.isLeader {
		return nil, ErrNotLeader
	}
	if r.log.unsyncedBytes > r.limits.UnsyncedBytes {
		return nil, ErrOverloaded
	}
	first := &pb.LogPosition{Term: r.log.term, Index: r.log.last.GetIndex() + 1}
	if r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: entries}) != nil {
		return nil, ErrNotLeader
	}
	return first, nil
}

// MarkSynced reports that the oldest writeCount outstanding writes are durable.
func (r *Replica) MarkSynced(writeCount int) {
	for _, write := range r.log.markSynced(writeCount, r.limits.CacheBytes) {
		if write.InstallSnapshot {
			r.finishInstall()
		}
		r.sendResponses(write.responses)
	}
	r.checkRecovered()
}

// MarkApplied reports that entries, taken in order from Output.Committed, led to applied.
func (r *Replica) MarkApplied(entries []*raftpb.Entry, applied *pb.AppliedState) {
	if applied.GetPosition().GetIndex() > r.applied.GetPosition().GetIndex() {
		r.setApplied(applied)
	}
	if r.raft != nil {
		r.submit(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
	}
	r.checkRecovered()
}

// TakeOutput returns the work that has accumulated since the last call.
func (r *Replica) TakeOutput() Output {
	r.drainRaft()
	r.issueRead()
	output := r.output
	r.output = Output{}
	return output
}

// Status returns the replica's view of leadership and of its own recovery.
func (r *Replica) Status() Status {
	return Status{
		Term: r.log.term, LeaderID: r.leaderID, IsLeader: r.isLeader, IsChangingLeader: r.isChangingLeader(),
		IsRecovered: r.recovery.isCaughtUp && r.isBootRecorded() && !r.isRemoved(r.id), IsRemoved: r.isRemoved(r.id),
	}
}

// drainRaft moves Raft's pending work into the log and the output.
func (r *Replica) drainRaft() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		if ready.GetTerm() > r.log.term {
			r.observeNewTerm()
		}
		if ready.SoftState != nil {
			r.observeLeader(ready.Lead, ready.RaftState == raft.StateLeader)
		}
		r.confirmReads(ready.ReadStates)
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.changes = nil
		}
		r.trackChanges(ready.Entries) // before they are sent: see demotion.go
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.appendToLog(ready, message.GetResponses())
			case raft.LocalApplyThread:
				r.dispatchCommitted(message.GetEntries())
			case raft.None: // the response to commitKnownConfiguration
			default:
				r.sendRaft(message)
			}
		}
	}
}

// appendToLog makes new entries readable from memory at once, so that neither replication nor apply
// waits for this member's disk. Only acknowledgements and votes wait for the fsync.
func (r *Replica) appendToLog(ready raft.Ready, responses []*raftpb.Message) {
	write := &Write{Entries: ready.Entries, InstallSnapshot: !raft.IsEmptySnap(ready.Snapshot)}
	if write.InstallSnapshot {
		r.log.reset(r.snapshot.fetched.GetPosition())
		r.snapshot.phase = snapshotInstalling
	}
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		if state.GetCommit() > r.log.commit {
			r.recordQuorum(state.GetCommit())
		}
		r.log.term, r.log.vote, r.log.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	r.log.appendEntries(ready.Entries)
	if ready.MustSync || write.InstallSnapshot { // a new commit index alone waits for the next write
		r.enqueueWrite(write)
	}
	if last := len(responses) - 1; last >= 0 && responses[last].GetType() == raftpb.MsgStorageAppendResp {
		r.submit(responses[last])
		responses = responses[:last]
	}
	if pending := r.log.pending; len(pending) > 0 {
		newest := pending[len(pending)-1]
		newest.responses = append(newest.responses, responses...)
	} else {
		r.sendResponses(responses)
	}
}

func (r *Replica) enqueueWrite(write *Write) {
	r.log.addPending(write)
	r.output.Writes = append(r.output.Writes, write)
}

func (r *Replica) sendResponses(responses []*raftpb.Message) {
	if r.raft == nil {
		return
	}
	for _, response := range responses {
		if response.GetTo() == r.id {
			r.submit(response)
		} else {
			r.send(Message{To: response.GetTo(), Raft: response})
		}
	}
}

// startRaft starts Raft in term, which it persists before it acknowledges or votes for anything.
func (r *Replica) startRaft(term uint64) {
	r.log.term, r.log.vote = term, raft.None
	r.enqueueWrite(&Write{})
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: raftStorage{r.log, r}, Applied: r.applied.GetPosition().GetIndex(),
		ElectionTick: raftElectionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: r.limits.MessageBytes, MaxCommittedSizePerReady: r.limits.ApplyBytes,
		MaxInflightMsgs: 1024, MaxInflightBytes: r.limits.InflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		DisableProposalForwarding: true, Logger: raftLogger{r.logger},
	})
	if err != nil {
		panic(err) // NewRawNode reports nothing but programming errors
	}
	r.raft = node
}
