package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quillfern/snapws/proto/pb"
)

// maxHeldCheckpoints bounds how far a slow follower can hold back truncation.
const maxHeldCheckpoints = 256

type snapshotPhase int

const (
	snapshotIdle snapshotPhase = iota
	snapshotFetching
	snapshotFetched
	snapshotInstalling
)

// snapshotTransfer is the follower's side of a state snapshot. The leader only repeats an offer; the
// follower downloads the state, which is committed and so stays valid across leader changes.
type snapshotTransfer struct {
	phase   snapshotPhase
	offer   *raftpb.Message // the newest
	fetched *pb.AppliedState
	held    []*raftpb.Entry // committed entries that follow a snapshot that is being installed
}

func (r *Replica) describeSnapshot(applied *pb.AppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(applied.GetPosition().GetIndex()), Term: new(applied.GetPosition().GetTerm()), ConfState: r.buildConfState(applied),
	}}
}

func (r *Replica) handleSnapshotOffer(offer *raftpb.Message) {
	if r.drainRaft(); offer.GetTerm() < r.log.term {
		return
	}
	r.snapshot.offer = offer
	switch {
	case offer.GetSnapshot().GetMetadata().GetIndex() <= r.log.commit:
		r.submit(offer) // Raft answers with its commit index
	case r.snapshot.phase == snapshotIdle:
		r.snapshot.phase = snapshotFetching
		r.output.SnapshotSource = &pb.Member{Id: offer.GetFrom(), Address: r.getAddress(offer.GetFrom())}
	case r.snapshot.phase == snapshotFetched:
		r.restoreSnapshot()
	}
}

// MarkFetched ends the download that Output.SnapshotSource began. fetched is nil if it failed.
func (r *Replica) MarkFetched(fetched *pb.AppliedState) {
	r.snapshot.phase, r.snapshot.fetched = snapshotIdle, fetched
	if fetched != nil {
		r.snapshot.phase = snapshotFetched
		r.restoreSnapshot()
	}
}

// restoreSnapshot hands the fetched snapshot to Raft in the name of the offering leader. The offer
// must cover it: otherwise the acknowledgement could name an index where that leader's log differs.
func (r *Replica) restoreSnapshot() {
	r.drainRaft()
	offer, fetched := r.snapshot.offer, r.snapshot.fetched
	if r.raft == nil || offer.GetTerm() < r.log.term || offer.GetSnapshot().GetMetadata().GetIndex() < fetched.GetPosition().GetIndex() {
		return
	}
	r.submit(&raftpb.Message{Type: offer.Type, From: offer.From, To: offer.To, Term: offer.Term, Snapshot: r.describeSnapshot(fetched)})
	if r.drainRaft(); r.snapshot.phase == snapshotInstalling {
		r.setApplied(fetched)
	} else {
		r.discardSnapshot()
	}
}

func (r *Replica) discardSnapshot() {
	r.snapshot, r.output.DiscardSnapshot = snapshotTransfer{}, true
}

func (r *Replica) dispatchCommitted(entries []*raftpb.Entry) {
	if r.snapshot.phase == snapshotInstalling {
		r.snapshot.held = append(r.snapshot.held, entries...)
	} else {
		r.output.Committed = append(r.output.Committed, entries...)
	}
}

func (r *Replica) finishInstall() {
	r.logger.Info("installed a snapshot", "index", r.snapshot.fetched.GetPosition().GetIndex())
	r.output.Committed = append(r.output.Committed, r.snapshot.held...)
	r.snapshot = snapshotTransfer{}
}

func (r *Replica) tickSnapshot() {
	if r.snapshot.phase == snapshotFetched && r.snapshot.fetched.GetPosition().GetIndex() <= r.log.commit {
		r.discardSnapshot()
	}
	if r.isLeader && r.tick%retryTicks == 0 {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.State == tracker.StateSnapshot {
				r.raft.ReportSnapshot(id, raft.SnapshotFailure) // Raft probes, and offers again
			}
		})
	}
}

// MarkCheckpoint reports that the state is durable up to index, and truncates the log. It keeps the
// entries of the last retainedCount checkpoint intervals, those after holdIndex, and those that an
// advancing follower still needs.
func (r *Replica) MarkCheckpoint(index uint64, retainedCount int, holdIndex uint64) {
	r.drainRaft()
	l := r.log
	if index <= l.checkpoints[len(l.checkpoints)-1] {
		return
	}
	l.checkpoints = append(l.checkpoints, index)
	if r.isLeader && len(l.checkpoints) <= retainedCount+maxHeldCheckpoints {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if follower := r.peers[id]; follower != nil && progress.State == tracker.StateReplicate && progress.Match > follower.checkpointMatch {
				follower.checkpointMatch, holdIndex = progress.Match, min(holdIndex, progress.Match)
			}
		})
	}
	for len(l.checkpoints) > retainedCount+1 && l.checkpoints[1] <= holdIndex {
		l.checkpoints = l.checkpoints[1:]
	}
	target := l.checkpoints[0]
	if len(l.checkpoints) <= retainedCount || target > holdIndex || target <= l.compacted.GetIndex() {
		return
	}
	term, err := l.Term(target)
	if err != nil {
		r.logger.Error("cannot truncate the log", "index", target, "error", err)
		return
	}
	l.compacted = &pb.LogPosition{Term: term, Index: target}
	r.enqueueWrite(&Write{})
}
