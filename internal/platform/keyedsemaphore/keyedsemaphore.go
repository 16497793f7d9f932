// Package keyedsemaphore limits the use of a resource separately for each key, such as a workspace or a tenant.
package keyedsemaphore

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Semaphore has one FIFO semaphore for each key that has a holder or a waiter. It is safe for concurrent use.
type Semaphore[Key comparable] struct {
	capacity int64
	// mutex guards entries and their counts.
	mutex   sync.Mutex
	entries map[Key]*entry
}

type entry struct {
	*semaphore.Weighted
	referenceCount int
}

// New returns a Semaphore in which the weights of each key's holders sum to at most capacity.
func New[Key comparable](capacity int64) *Semaphore[Key] {
	return &Semaphore[Key]{capacity: capacity, entries: map[Key]*entry{}}
}

// Acquire waits until weight is free for key, or ctx ends. A weight above the capacity counts as the capacity.
func (s *Semaphore[Key]) Acquire(ctx context.Context, key Key, weight int64) (release func(), _ error) {
	weight, current := min(weight, s.capacity), s.addReference(key)
	if err := current.Acquire(ctx, weight); err != nil {
		s.removeReference(key, current)
		return nil, err
	}
	return func() { current.Release(weight); s.removeReference(key, current) }, nil
}

// TryAcquire is Acquire without waiting. release is nil unless isAcquired.
func (s *Semaphore[Key]) TryAcquire(key Key, weight int64) (release func(), isAcquired bool) {
	weight, current := min(weight, s.capacity), s.addReference(key)
	if !current.TryAcquire(weight) {
		s.removeReference(key, current)
		return nil, false
	}
	return func() { current.Release(weight); s.removeReference(key, current) }, true
}

// CountKeys returns the number of keys that have a holder or a waiter.
func (s *Semaphore[Key]) CountKeys() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.entries)
}

func (s *Semaphore[Key]) addReference(key Key) *entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.entries[key]
	if current == nil {
		current = &entry{Weighted: semaphore.NewWeighted(s.capacity)}
		s.entries[key] = current
	}
	current.referenceCount++
	return current
}

func (s *Semaphore[Key]) removeReference(key Key, current *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.referenceCount--; current.referenceCount == 0 {
		delete(s.entries, key)
	}
}
