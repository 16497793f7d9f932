package reservation

import "time"

// Clear ends all reservations, because this node does not lead.
func (q *Queue) Clear() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.clear()
}

func (q *Queue) clear() {
	for reservationID := range q.reservations {
		q.remove(reservationID)
	}
	q.released.Purge() // A commit that failed with the leadership has released its reservation, which its sender still renews.
	q.term = 0
}

// BeginTerm ends the reservations of any earlier term than that in which this node leads. It returns a channel
// that is closed once each reservation of an earlier leader is renewed here, or would have timed out.
func (q *Queue) BeginTerm(term uint64) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if term <= q.term {
		return q.renewed
	}
	q.clear()
	renewed, deadline := make(chan struct{}), time.Now().Add(Timeout)
	q.term, q.renewed = term, renewed
	var timer *deadlineTimer
	timer = startTimer(Timeout, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if q.term != term || !timer.postpone(deadline) {
			close(renewed)
		}
	})
	return renewed
}
