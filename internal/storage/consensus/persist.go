package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxApplyBatchCount bounds how long the first proposer in a batch waits for the others.
	maxApplyBatchCount = 128
	// maxApplyBatchBytes ends a batch after the entry that exceeds it. An entry can write far more than its own size, and Pebble panics at 4 GB.
	maxApplyBatchBytes = 16 << 20
	// minEntryBytes is the least that an entry counts towards a checkpoint, which bounds the number
	// of entries to apply again after a crash.
	minEntryBytes = 1024
	// The log is kept for a quarter of the state's size, within these numbers of checkpoint
	// intervals: the larger the state, the longer an outage for which a snapshot is not worthwhile.
	minRetainedCheckpoints = 3
	maxRetainedCheckpoints = 128
)

// persistWrites makes all queued writes durable, with one fsync unless they install a snapshot.
func (n *Node) persistWrites(ctx context.Context, writes []*replica.Write) error {
	start := time.Now()
	n.logWriteTime.Store(&start)
	defer n.logWriteTime.Store(nil)
	failpoint.Reach("consensus.write-log")
	for _, write := range writes {
		if write.Known != nil {
			// A copy-on-write file system needs space even to overwrite.
			if err := n.space.RetryWrite(func() error { return writeKnown(n.config.IdentityDirectory, n.config.NodeID, write.Known) }); err != nil {
				return fmt.Errorf("save the membership: %w", err)
			}
			n.known.Store(write.Known)
		}
		if write.InstallSnapshot {
			if err := n.installSnapshot(); err != nil {
				return fmt.Errorf("install a snapshot: %w", err)
			}
		}
	}
	if err := n.store.WriteLog(writes); err != nil {
		return fmt.Errorf("write the Raft log: %w", err)
	}
	logSyncSeconds.Observe(time.Since(start).Seconds())
	n.post(ctx, func() { n.core.MarkSynced(len(writes)) })
	return nil
}

// GetLogWriteDuration returns for how long the current write of the log has been running, or 0. Heartbeats and apply do not wait for that write.
func (n *Node) GetLogWriteDuration() time.Duration {
	if start := n.logWriteTime.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

func (n *Node) installSnapshot() error {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	applied, err := n.store.InstallDownload()
	if err != nil {
		return err
	}
	if err := n.config.StateMachine.Reload(n.store.State()); err != nil {
		return err
	}
	n.publishApplied(applied)
	n.waiters.failAll()
	installedSnapshots.Inc()
	return nil
}

func (n *Node) applyCommitted(ctx context.Context, committed []*raftpb.Entry) error {
	for len(committed) > 0 {
		entries := committed[:min(len(committed), maxApplyBatchCount)]
		// A check needs the state at exactly its index, so it ends a batch.
		if index := slices.IndexFunc(entries, isCheckEntry); index >= 0 {
			entries = entries[:index+1]
		}
		applied, entries, err := n.applyBatch(entries)
		if err != nil {
			return err
		}
		committed = committed[len(entries):]
		n.post(ctx, func() { n.core.MarkApplied(entries, applied) })
	}
	return nil
}

func isCheckEntry(entry *raftpb.Entry) bool {
	_, isCheck := replica.DecodeCheckEntry(entry)
	return isCheck
}

// applyBatch applies at least one of the first candidates, and returns those.
func (n *Node) applyBatch(candidates []*raftpb.Entry) (applied *pb.AppliedState, entries []*raftpb.Entry, _ error) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	start := time.Now()
	batch := n.store.State().NewIndexedBatch()
	defer batch.Close()
	applied = n.applied.Load().AppliedState
	var results []replica.Result
	stopPrefetch := replica.StartPrefetch(n.config.StateMachine, n.store.State(), candidates)
	defer stopPrefetch()
	for len(entries) < len(candidates) && batch.Len() < maxApplyBatchBytes {
		entries = candidates[:len(entries)+1]
		next, entryResults, err := replica.ApplyEntries(n.config.StateMachine, batch, applied, entries[len(entries)-1:])
		if err != nil {
			return nil, nil, err
		}
		applied, results = next, append(results, entryResults...)
	}
	stopPrefetch()
	if err := n.store.CommitState(batch, applied); err != nil {
		return nil, nil, fmt.Errorf("write the state: %w", err)
	}
	n.publishApplied(applied)
	n.waiters.resolve(results)
	if startKey, isCheck := replica.DecodeCheckEntry(entries[len(entries)-1]); isCheck && len(results) > 0 {
		n.queueStateCheck(applied, startKey)
	}
	applySeconds.Observe(time.Since(start).Seconds())
	for _, entry := range entries {
		n.unflushedBytes += max(len(entry.GetData()), minEntryBytes)
	}
	if n.unflushedBytes >= n.config.CheckpointBytes {
		n.unflushedBytes = n.drawCheckpointOffset()
		n.flushes.push(applied.GetPosition().GetIndex())
	}
	return applied, entries, nil
}

// drawCheckpointOffset varies the distance between checkpoints by a quarter, so that members do not flush at the same index.
func (n *Node) drawCheckpointOffset() int {
	return rand.IntN(n.config.CheckpointBytes/2+1) - n.config.CheckpointBytes/4
}

func (n *Node) publishApplied(applied *pb.AppliedState) {
	previous, next := n.applied.Load(), &appliedVersion{AppliedState: applied, superseded: make(chan struct{})}
	if previous != nil && previous.GetConfiguration().GetPosition().GetIndex() == applied.GetConfiguration().GetPosition().GetIndex() {
		next.reconfigured = previous.reconfigured
	} else {
		next.reconfigured = make(chan struct{})
	}
	if n.applied.Store(next); previous != nil {
		close(previous.superseded)
		if previous.reconfigured != next.reconfigured {
			close(previous.reconfigured)
		}
	}
	appliedIndex.Set(float64(applied.GetPosition().GetIndex()))
}

// flushState makes the state durable up to the last of indexes, which lets the core truncate the log.
func (n *Node) flushState(ctx context.Context, indexes []uint64) error {
	if err := n.waitForFlush(ctx); err != nil {
		return err
	}
	stateBytes := n.store.State().Metrics().DiskSpaceUsage()
	retainedCount := min(max(int(stateBytes/4)/n.config.CheckpointBytes, minRetainedCheckpoints), maxRetainedCheckpoints)
	n.post(ctx, func() { n.core.MarkCheckpoint(indexes[len(indexes)-1], retainedCount, n.sessions.getHoldIndex()) })
	return nil
}

// waitForFlush can be canceled, since Pebble retries a failing flush forever.
func (n *Node) waitForFlush(ctx context.Context) error {
	flushed, err := n.store.State().AsyncFlush()
	if err == nil {
		_, err = receive(ctx, n, flushed)
	}
	return err
}
