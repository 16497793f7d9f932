package consensus

import (
	"context"
	"sync"
)

// queue hands batches of work to one consumer and never blocks the producer. The replica's limits
// on unsynced and unapplied entries bound its length.
type queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	signal chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{signal: make(chan struct{}, 1)} }

func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

// consume passes everything queued to handle, repeatedly, until ctx ends or handle fails.
func (q *queue[T]) consume(ctx context.Context, handle func(context.Context, []T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.signal:
		}
		q.mutex.Lock()
		items := q.items
		q.items = nil
		q.mutex.Unlock()
		if len(items) > 0 {
			if err := handle(ctx, items); err != nil {
				return err
			}
		}
	}
}
