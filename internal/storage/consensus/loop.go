package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/internal/storage/consensus/store"
)

// runLoop is the only goroutine that uses the core. It never waits for the disk or the network,
// except to read old entries for a follower that lags. Once shutdown is closed it hands over
// leadership and returns ErrStopped.
func (n *Node) runLoop(ctx context.Context, shutdown <-chan struct{}) error {
	defer func() {
		if errors.Is(context.Cause(n.lifetime), store.ErrCorrupt) {
			_ = recover() // Raft panics at a failed read of the log, which has stopped the node already.
		}
	}()
	ticker := time.NewTicker(replica.TickInterval) // it drops ticks while the process is paused
	defer ticker.Stop()
	var handoverDeadline <-chan time.Time
	n.core.Tick()
	for {
		status := n.dispatchOutput()
		if handoverDeadline != nil && !status.IsChangingLeader {
			if !n.core.HandOverLeadership() {
				return n.finishShutdown(ctx)
			}
			status = n.dispatchOutput()
		}
		proposals := n.proposals
		if status.IsChangingLeader && (status.IsLeader || status.LeaderID == 0) {
			proposals = nil // they wait until they can be appended, or redirected to a known leader
		}
		select {
		case <-ctx.Done():
			return nil
		case <-shutdown:
			shutdown, handoverDeadline = nil, time.After(handoverTimeout)
		case <-handoverDeadline:
			return n.finishShutdown(ctx)
		case event := <-n.events:
			event()
			n.runQueuedEvents()
		case p := <-proposals:
			n.proposeBatch(p)
		case <-ticker.C:
			n.runQueuedEvents() // a timeout must not fire ahead of the messages that prevent it
			n.core.Tick()
			n.downIDs.Store(new(n.core.ListDownMembers()))
			if ids := n.core.ListAwaitedMembers(); !slices.Equal(ids, n.ListAwaitedMembers()) {
				n.awaitedIDs.Store(&ids)
				recordAwaitedMembers(n.known.Load().GetConfiguration().GetMembership(), ids)
			}
			n.reads = slices.DeleteFunc(n.reads, func(r *read) bool { return r.ctx.Err() != nil })
		}
	}
}

// ListDownMembers is that of the core, as of the last tick. The caller must not modify the result.
func (n *Node) ListDownMembers() []uint64 {
	if ids := n.downIDs.Load(); ids != nil {
		return *ids
	}
	return nil
}

// ListAwaitedMembers is that of the core, as of the last tick. The caller must not modify the result.
func (n *Node) ListAwaitedMembers() []uint64 { return *n.awaitedIDs.Load() }

func (n *Node) runQueuedEvents() {
	for range len(n.events) {
		(<-n.events)()
	}
}

// finishShutdown refuses the queued proposals, and flushes the state so that the next boot has
// little to apply again.
func (n *Node) finishShutdown(ctx context.Context) error {
	n.publishStatus(replica.Status{LeaderID: n.core.Status().LeaderID})
	for range len(n.proposals) {
		(<-n.proposals).finish(nil, ErrNotLeader)
	}
	// The flush can wait for disk space, and also block before it starts.
	timeout := time.AfterFunc(shutdownFlushTimeout, func() { n.stop(ErrStopped) })
	defer timeout.Stop()
	if err := n.waitForFlush(ctx); err != nil {
		return err
	}
	return ErrStopped
}

// dispatchOutput hands the core's work to the other goroutines and publishes its status.
func (n *Node) dispatchOutput() replica.Status {
	output, status := n.core.TakeOutput(), n.core.Status()
	// The goroutine that is woken last runs next on this thread, and a proposer waits longest for a write.
	n.committed.push(output.Committed...)
	n.writes.push(output.Writes...)
	for _, message := range output.Messages {
		n.transport.send(message)
	}
	if output.DiscardSnapshot {
		n.downloads.push(nil)
	}
	if output.SnapshotSource != nil {
		n.downloads.push(output.SnapshotSource)
	}
	for len(n.reads) > 0 && n.reads[0].sequence <= output.ReadSequence {
		n.reads[0].index <- output.ReadIndex
		n.reads = n.reads[1:]
	}
	if status != n.status.Load().Status {
		n.publishStatus(status)
		recordStatus(status)
		if !status.IsLeader && !status.IsChangingLeader {
			n.waiters.failAll()
		}
	}
	return status
}
