package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quillfern/snapws/proto/pb"
)

// TruncateLog drops the entries up to index, at which the state is durable, and any abandoned download.
// It does nothing while a snapshot is arriving or a running follower needs those entries, so the caller repeats it.
func (r *Replica) TruncateLog(index uint64) {
	r.drainRaft()
	isNeeded := r.snapshot.phase != snapshotIdle || r.applied.GetPosition().GetIndex() < index
	if r.isLeader {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			isNeeded = isNeeded || r.isActive(id) && progress.Match < index
		})
	}
	if isNeeded {
		return
	}
	r.discardSnapshot()
	if index > r.log.compacted.GetIndex() {
		term, err := r.log.Term(index)
		if err != nil {
			r.logger.Error("cannot truncate the log", "index", index, "error", err)
			return
		}
		r.log.compacted = &pb.LogPosition{Term: term, Index: index}
	}
	r.enqueueWrite(&Write{})
}
