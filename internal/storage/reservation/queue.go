// Package reservation serializes the writers of a contended path, so that
// each needs two attempts at most where blind retries need O(writers).
//
// Reservations are soft state on the leader and give liveness only: apply judges
// every commit whatever happens here.
//
// A holder that renews its reservation is slow, so the tickets that wait for it are parked, and commits and merges of their other
// paths pass them. A rerun passes no earlier reservation, which keeps slow holders from starving a parked one.
// A short merge is not expected to be slow, and loses its reservation instead: see revocation.go.
package reservation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// Timeout ends a reservation that is not renewed.
	Timeout = 2 * time.Second
	// MaxDuration ends a reservation even if it is renewed.
	MaxDuration = format.MaxReservationDuration
	// maxCommitWait is how long one attempt to commit waits for reserved paths before it is answered with busy.
	maxCommitWait   = time.Second
	maxReservations = 20_000
	// maxClaims bounds the paths and ancestors of all reservations, each of which takes about 600 bytes.
	maxClaims = 1 << 19
)

var (
	reservationCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_reservations", Help: "Reservations that are held or queued on this node."})
	timeoutCount     = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_reservation_timeouts_total", Help: "Reservations whose holder stopped renewing them.",
	})
)

type reservation struct {
	id        id.Reservation
	session   string
	workspace id.Workspace
	// ticket is in locks, which is Queue.locks or a slow session's table, and arrival is in Queue.arrivals.
	ticket, arrival *ticket
	locks           lockTable
	// merge is nil unless the kind is a short merge.
	merge *shortMerge
	// ended is closed when the reservation leaves the queue.
	ended       chan struct{}
	callerCount int
	// timer and limit are set when the reservation is granted.
	timer    *deadlineTimer
	deadline time.Time
	limit    time.Time
	// isCommitting suspends the timeout while the holder's commit is in the log.
	isCommitting bool
}

// Queue holds the reservations of all workspaces.
type Queue struct {
	mutex sync.Mutex
	locks lockTable
	// arrivals has every reservation, and parks none. A rerun enters locks once it is granted here.
	arrivals     lockTable
	globs        globTable
	ticketCount  uint64
	claimCount   int
	reservations map[id.Reservation]*reservation
	// released keeps a renewal that was overtaken by its release from queueing again, with nobody to end it.
	released *simplelru.LRU[id.Reservation, struct{}]
	revoked  *simplelru.LRU[id.Reservation, *shortMerge]
	// paces is by session. referencePaces has the sessions that committed last, the newest at the end.
	paces          *simplelru.LRU[string, *sessionPace]
	referencePaces []*sessionPace
	// term is the Raft term of the reservations, or 0 while this node does not lead. renewed is described at BeginTerm.
	term    uint64
	renewed chan struct{}
}

// NewQueue returns an empty queue.
func NewQueue() *Queue {
	released, _ := simplelru.NewLRU[id.Reservation, struct{}](maxReservations, nil) // It fails only for a size below 1.
	revoked, _ := simplelru.NewLRU[id.Reservation, *shortMerge](maxReservations, nil)
	paces, _ := simplelru.NewLRU[string, *sessionPace](maxSessions, nil)
	return &Queue{
		locks: lockTable{}, arrivals: lockTable{}, globs: globTable{}, reservations: map[id.Reservation]*reservation{},
		released: released, revoked: revoked, paces: paces,
	}
}

// Reserve waits until all paths are reserved for session. For a reservation that is held already, it renews it.
// With appended, it shares that one of the paths with other appenders.
func (q *Queue) Reserve(
	ctx context.Context, reservationID id.Reservation, session string, workspace id.Workspace, paths []string, appended *Append, kind pb.ReservationKind,
) error {
	q.mutex.Lock()
	current := q.reservations[reservationID]
	if current == nil {
		if q.released.Contains(reservationID) {
			q.mutex.Unlock()
			return apierror.New(apierror.NotFound, "reservation %s was released", reservationID)
		}
		if q.revoked.Contains(reservationID) {
			q.mutex.Unlock()
			return nil // Its holder goes on without a lock.
		}
		if len(q.reservations) >= maxReservations || q.claimCount >= maxClaims {
			defer q.mutex.Unlock()
			return apierror.New(apierror.Busy, "%d writers are queued already, for %d paths and their ancestors", len(q.reservations), q.claimCount)
		}
		current = q.addReservation(reservationID, session, workspace, paths, appended, kind)
	} else if current.timer != nil {
		current.deadline = time.Now().Add(min(Timeout, time.Until(current.limit)))
		current.locks.parkWaiters(current.ticket)
	}
	current.callerCount++
	q.mutex.Unlock()

	var err error
	select {
	case <-current.ticket.granted:
	case <-current.ended:
		err = apierror.New(apierror.Busy, "reservation %s left the queue before it was granted", reservationID)
	case <-ctx.Done():
		err = ctx.Err()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil && q.reservations[reservationID] != current && !q.revoked.Contains(reservationID) {
		// Clear removes one reservation after another, and each removal can grant the next.
		err = apierror.New(apierror.Busy, "reservation %s ended as it was granted", reservationID)
	}
	if current.callerCount--; current.timer == nil && current.callerCount == 0 && q.reservations[reservationID] == current {
		q.remove(reservationID)
	}
	return err
}

// addReservation queues a new reservation, and may grant it at once. It requires the mutex.
func (q *Queue) addReservation(
	reservationID id.Reservation, session string, workspace id.Workspace, paths []string, appended *Append, kind pb.ReservationKind,
) *reservation {
	added := &reservation{id: reservationID, session: session, workspace: workspace, locks: q.locks, ended: make(chan struct{})}
	q.reservations[reservationID] = added
	reservationCount.Inc()
	arrivalPaths := paths
	if kind == pb.ReservationKind_RESERVATION_KIND_SHORT_MERGE {
		if added.merge = q.newShortMerge(session); added.merge.isPrivate {
			added.locks, appended, arrivalPaths = added.merge.pace.privateLocks, nil, nil
		}
	}
	modes := q.globs.addClaims(workspace, listModes(paths, appended))
	if kind == pb.ReservationKind_RESERVATION_KIND_RESTORE {
		modes[stageLockPath] = modeExclusive
	}
	added.ticket = q.newTicket(workspace, modes, appended, func() {
		added.deadline, added.limit = time.Now().Add(Timeout), time.Now().Add(MaxDuration)
		if added.timer = startTimer(Timeout, func() { q.expire(reservationID, added) }); added.merge != nil {
			q.startMerge(added)
		}
	})
	added.ticket.reservationID = reservationID
	added.arrival = newTicket(workspace, q.globs.addClaims(workspace, listModes(arrivalPaths, nil)), nil, func() {})
	q.globs.add(workspace, reservationID, paths)
	if q.claimCount += len(added.ticket.claims); kind == pb.ReservationKind_RESERVATION_KIND_RERUN {
		added.arrival.onGrant = func() { q.locks.enqueue(added.ticket) }
	} else {
		added.locks.enqueue(added.ticket)
	}
	q.arrivals.enqueue(added.arrival)
	return added
}

// newTicket requires the mutex.
func (q *Queue) newTicket(workspace id.Workspace, modes map[string]lockMode, appended *Append, onGrant func()) *ticket {
	result := newTicket(workspace, modes, appended, onGrant)
	q.ticketCount++
	result.sequence = q.ticketCount
	return result
}

// IsHeld reports whether the reservation is granted.
func (q *Queue) IsHeld(reservationID id.Reservation) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	held := q.reservations[reservationID]
	return held != nil && held.timer != nil
}

func (q *Queue) expire(reservationID id.Reservation, expired *reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reservations[reservationID] != expired || expired.isCommitting {
		return
	}
	if expired.timer.postpone(expired.deadline) {
		return
	}
	timeoutCount.Inc()
	if !time.Now().Before(expired.limit) {
		q.released.Add(reservationID, struct{}{})
		q.remove(reservationID)
		return
	}
	// The executor is probably paused. Each of its queued writers would cost the others one more
	// timeout, so they leave too, and a live one joins again.
	q.removeQueued(func(other *reservation) bool { return other.session == expired.session })
	if expired.merge != nil {
		q.revoke(expired)
	} else {
		q.remove(reservationID)
	}
}

// removeQueued removes the selected reservations that are not granted. It requires the mutex.
func (q *Queue) removeQueued(isSelected func(*reservation) bool) {
	var removed []*reservation
	for _, other := range q.reservations {
		if other.timer == nil && isSelected(other) {
			removed = append(removed, other)
		}
	}
	// From the last, so that no removal grants another of them.
	slices.SortFunc(removed, func(a, b *reservation) int { return cmp.Compare(b.ticket.sequence, a.ticket.sequence) })
	for _, other := range removed {
		q.remove(other.id)
	}
}

// remove requires the mutex.
func (q *Queue) remove(reservationID id.Reservation) {
	removed := q.reservations[reservationID]
	if removed == nil {
		return
	}
	delete(q.reservations, reservationID)
	reservationCount.Dec()
	if removed.timer != nil {
		removed.timer.Stop()
	}
	if removed.merge != nil && removed.merge.timer != nil {
		removed.merge.timer.Stop()
	}
	close(removed.ended)
	q.claimCount -= len(removed.ticket.claims)
	q.globs.remove(removed.workspace, reservationID)
	removed.locks.remove(removed.ticket)
	q.arrivals.remove(removed.arrival)
}

// Release ends a reservation for good, also one whose request has not arrived yet.
func (q *Queue) Release(reservationID id.Reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.released.Add(reservationID, struct{}{})
	q.remove(reservationID)
}

// Withdraw ends a reservation whose holder may ask for it again.
func (q *Queue) Withdraw(reservationID id.Reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.remove(reservationID)
}

// AdmitCommit waits until a commit to paths cannot invalidate what a holder has read: it has
// the reservation, or it has acquired its locks, or willConflict reports that apply will refuse it.
// The caller calls finish once the commit is applied, which ends the reservation. After ErrRevoked it records that refusal instead.
func (q *Queue) AdmitCommit(
	ctx context.Context, reservationID id.Reservation, workspace id.Workspace, paths []string, willConflict func() bool,
) (finish func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxCommitWait)
	defer cancel()
	q.mutex.Lock()
	merge := q.findShortMerge(reservationID)
	q.recordCommit(merge)
	if m := q.findMember(reservationID); m.hasPredecessor() {
		q.mutex.Unlock()
		select {
		case <-m.predecessorProposed:
		case <-ctx.Done():
			return nil, apierror.New(apierror.Busy, "an earlier writer of a path of this commit has not sent its own")
		}
		q.mutex.Lock()
	}
	if merge != nil && (merge.isRevoked || merge.isPrivate) {
		q.mutex.Unlock()
		return q.admitUnprotected(ctx, reservationID, merge.isPredicted, workspace, paths, willConflict)
	}
	if held := q.reservations[reservationID]; held != nil && held.timer != nil {
		held.isCommitting = true
		q.mutex.Unlock()
		return func() { q.Release(reservationID) }, nil
	}
	q.mutex.Unlock()
	return q.acquireLocks(ctx, workspace, listModes(paths, nil), willConflict)
}

// AdmitStage is AdmitCommit for one step of a staged commit, which waits only for a restore.
func (q *Queue) AdmitStage(ctx context.Context, workspace id.Workspace) (finish func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, maxCommitWait)
	defer cancel()
	return q.acquireLocks(ctx, workspace, map[string]lockMode{stageLockPath: modeShared}, func() bool { return false })
}

func (q *Queue) acquireLocks(ctx context.Context, workspace id.Workspace, modes map[string]lockMode, willConflict func() bool) (finish func(), err error) {
	q.mutex.Lock()
	request := q.newTicket(workspace, q.globs.addClaims(workspace, modes), nil, func() {})
	q.locks.enqueue(request)
	isGranted := request.waitingCount == 0
	q.mutex.Unlock()
	finish = func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.locks.remove(request)
	}
	if isGranted {
		return finish, nil
	}
	for interval := time.Millisecond; !willConflict(); interval *= 2 {
		if isGranted {
			return finish, nil
		}
		select {
		case <-request.granted:
			isGranted = true
		case <-time.After(interval):
		case <-ctx.Done():
			finish()
			return nil, apierror.New(apierror.Busy, "another run has reserved a path of this commit")
		}
	}
	finish()
	return func() {}, nil
}
