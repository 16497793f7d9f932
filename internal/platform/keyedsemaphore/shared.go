package keyedsemaphore

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Shared is one resource of which each key may hold or wait for only a share. So a key's backlog delays others by that share at most.
// It is safe for concurrent use.
type Shared struct {
	capacity int64
	total    *semaphore.Weighted
	shares   *Semaphore[string]
}

// NewShared returns a Shared. The empty key is bound only by capacity.
func NewShared(capacity, share int64) *Shared {
	return &Shared{capacity, semaphore.NewWeighted(capacity), New[string](share)}
}

// Acquire waits until weight is free for key, or ctx ends. A weight above the share or the capacity takes the whole of that.
func (s *Shared) Acquire(ctx context.Context, key string, weight int64) (release func(), err error) {
	releaseShare := func() {}
	if key != "" {
		if releaseShare, err = s.shares.Acquire(ctx, key, weight); err != nil {
			return nil, err
		}
	}
	if weight = min(weight, s.capacity); s.total.Acquire(ctx, weight) != nil {
		releaseShare()
		return nil, ctx.Err()
	}
	return func() { s.total.Release(weight); releaseShare() }, nil
}

// TryAcquire is Acquire without waiting. release is nil unless isAcquired.
func (s *Shared) TryAcquire(key string, weight int64) (release func(), isAcquired bool) {
	releaseShare := func() {}
	if key != "" {
		if releaseShare, isAcquired = s.shares.TryAcquire(key, weight); !isAcquired {
			return nil, false
		}
	}
	if weight = min(weight, s.capacity); !s.total.TryAcquire(weight) {
		releaseShare()
		return nil, false
	}
	return func() { s.total.Release(weight); releaseShare() }, true
}

// Overdraw is for a caller that must not wait. It returns at once, and holds weight from the time it is free, so later callers wait for it.
func (s *Shared) Overdraw(key string, weight int64) (release func()) {
	if release, isAcquired := s.TryAcquire(key, weight); isAcquired {
		return release
	}
	ctx, cancel := context.WithCancel(context.Background())
	var holder sync.WaitGroup
	holder.Go(func() {
		if release, err := s.Acquire(ctx, key, weight); err == nil {
			<-ctx.Done()
			release()
		}
	})
	return func() { cancel(); holder.Wait() }
}

// CountKeys returns the number of keys that have a holder or a waiter, without the empty one.
func (s *Shared) CountKeys() int { return s.shares.CountKeys() }
