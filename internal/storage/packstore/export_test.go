package packstore

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
)

// SetLargeUploadLimit must be called before the first upload.
func (s *Store) SetLargeUploadLimit(limit int64) {
	s.admission.largeUploads.limit, s.admission.largeUploads.slots = limit, semaphore.NewWeighted(limit)
}

// SetExecutorReadLimit must be called before the first read.
func (s *Store) SetExecutorReadLimit(limit int64) {
	s.admission.executorReads.limit, s.admission.executorReads.slots = limit, semaphore.NewWeighted(limit)
}

// SetDiskTimeout sets the duration from which a file operation is overdue.
func (s *Store) SetDiskTimeout(timeout time.Duration) {
	s.shards.monitor.mutex.Lock()
	defer s.shards.monitor.mutex.Unlock()
	s.shards.monitor.timeout = timeout
}

// RunPeriodicProbe takes one step of monitorPeers, and reports whether the shards of nodeID then count.
func (s *Store) RunPeriodicProbe(ctx context.Context, nodeID uint64) (isCounted bool) {
	return s.probeAndPublish(ctx).isCounted[nodeID]
}

// BackdateProbes moves each member's last success into the past.
func (s *Store) BackdateProbes(age time.Duration) {
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	for nodeID, state := range s.peers.states {
		state.seenTime = state.seenTime.Add(-age)
		s.peers.states[nodeID] = state
	}
}

// ReclaimSpace takes one step of reclaimWhileBlocked.
func (s *Store) ReclaimSpace(ctx context.Context, bootID uint64) error {
	s.probePeers(ctx)
	return s.reclaimSpace(ctx, bootID)
}

// OccupyExecutorReads takes every slot for the reads of executors, until release is called.
func (s *Store) OccupyExecutorReads() (release func()) {
	class := s.admission.executorReads
	_ = class.slots.Acquire(context.Background(), class.limit) // It fails only with its context.
	return func() { class.slots.Release(class.limit) }
}

// RunPeriodicPasses runs each pass once, and returns the least time until the next.
func (s *Store) RunPeriodicPasses(ctx context.Context) (time.Duration, error) {
	err := errors.Join(s.maintainLocalShards(ctx), s.maintainPlacement(ctx))
	return s.getPassInterval(), err
}
