package mount

import (
	"context"
	"time"
)

// ReservationTimeout is how long a reservation keeps other calls waiting for the next call of its ticket.
const ReservationTimeout = 2 * time.Second

// Lock is held by one call at a time, and never outlives that call. A reservation only orders calls: nothing is wrong after its timeout.
type Lock struct {
	isHeld chan struct{}
	// isHeld guards reservation, which may be nil.
	reservation *reservation
}

type reservation struct {
	ticket   string
	deadline time.Time
	// ended is closed when a call with ticket acquires the lock.
	ended chan struct{}
}

// NewLock returns a free Lock.
func NewLock() *Lock { return &Lock{isHeld: make(chan struct{}, 1)} }

// Acquire waits until the lock is free and not reserved for another ticket than the given one, which may be empty. It fails only if ctx ends.
func (l *Lock) Acquire(ctx context.Context, ticket string) error {
	for {
		select {
		case l.isHeld <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		blocking := l.consumeReservation(ticket)
		if blocking == nil {
			return nil
		}
		l.Release()
		select {
		case <-blocking.ended:
		case <-time.After(time.Until(blocking.deadline)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// TryAcquire acquires the lock if it is free and not reserved.
func (l *Lock) TryAcquire() bool {
	select {
	case l.isHeld <- struct{}{}:
	default:
		return false
	}
	if l.consumeReservation("") != nil {
		l.Release()
		return false
	}
	return true
}

// consumeReservation returns the reservation that ticket must wait for, or else ends any reservation. It needs the lock.
func (l *Lock) consumeReservation(ticket string) *reservation {
	if current := l.reservation; current != nil {
		if current.ticket != ticket && time.Now().Before(current.deadline) {
			return current
		}
		close(current.ended)
		l.reservation = nil
	}
	return nil
}

// Reserve lets only ticket, which is not empty, acquire the lock next, until ReservationTimeout has passed. It needs the lock.
func (l *Lock) Reserve(ticket string) {
	l.reservation = &reservation{ticket: ticket, deadline: time.Now().Add(ReservationTimeout), ended: make(chan struct{})}
}

// Release frees the lock.
func (l *Lock) Release() { <-l.isHeld }
