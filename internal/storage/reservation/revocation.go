package reservation

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

// A short merge costs every healthy executor about the same time, so the queue revokes the reservation of one that is far slower than
// the others. That session's merges then lock nothing that another session needs, until enough of them have been timely.
// An overload of all executors raises the deadline instead. See journal/slow-executors.md.

const (
	// A session is late once it has sent no commit for graceFactor times the others' median merge time, and for minGracePeriod.
	graceFactor    = 4
	minGracePeriod = 40 * time.Millisecond
	// defaultGracePeriod applies while no other session has merged.
	defaultGracePeriod = time.Second
	// referenceSessionCount is the number of sessions, the latest to merge, whose times give the median.
	referenceSessionCount = 8
	// maxProbationCount bounds the timely merges after which a late session locks paths again.
	maxProbationCount = 16
	// A slow session gets one irrevocable reservation in exemptionFactor times its merge time, and in maxExemptionInterval.
	// So it commits to a file that is never idle, and delays the other writers for well under a hundredth of the time.
	exemptionFactor      = 250
	maxExemptionInterval = time.Minute
	maxSessions          = 4096
)

// ErrRevoked refuses a short merge's commit that another writer has overtaken. It is no verdict on the delta, and the sender merges again.
var ErrRevoked = apierror.New(apierror.Busy, "another writer has changed a path since the reservation of this commit was revoked")

var revocationCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_reservation_revocations_total", Help: "Reservations that were revoked because their executor was far slower than the others.",
})

// sessionPace is what the queue has measured of one executor's short merges.
type sessionPace struct {
	// mergeTime is a moving average of the time from a grant to its commit.
	mergeTime      time.Duration
	lastCommitTime time.Time
	// probationCount is the number of timely merges that the session owes. It is slow unless that is 0.
	probationCount    int
	lastExemptionTime time.Time
	// privateLocks orders a slow session's merges among themselves.
	privateLocks lockTable
}

// shortMerge is the state of a reservation of that kind. It outlives a revocation.
type shortMerge struct {
	pace      *sessionPace
	grantTime time.Time
	timer     *deadlineTimer
	// isPrivate says that the ticket is in privateLocks. isExempt says that only Timeout revokes it.
	isPrivate, isExempt bool
	// isPredicted says that the holder merged with what its predecessors in a chain announced.
	isPredicted          bool
	isRevoked, hasCommit bool
}

// The methods of this file require the mutex, except those that take a context or run from a timer.

func (q *Queue) newShortMerge(session string) *shortMerge {
	pace, isKnown := q.paces.Get(session)
	if !isKnown {
		pace = &sessionPace{privateLocks: lockTable{}}
		q.paces.Add(session, pace)
	}
	merge := &shortMerge{pace: pace}
	if pace.probationCount > 0 {
		interval := min(exemptionFactor*max(pace.mergeTime, q.getGracePeriod(pace)), maxExemptionInterval)
		if merge.isPrivate = time.Since(pace.lastExemptionTime) < interval; !merge.isPrivate {
			merge.isExempt, pace.lastExemptionTime = true, time.Now()
		}
	}
	return merge
}

func (q *Queue) getGracePeriod(own *sessionPace) time.Duration {
	var mergeTimes []time.Duration
	for _, other := range q.referencePaces {
		if other != own {
			mergeTimes = append(mergeTimes, other.mergeTime)
		}
	}
	if len(mergeTimes) == 0 {
		return defaultGracePeriod
	}
	slices.Sort(mergeTimes)
	return max(graceFactor*mergeTimes[(len(mergeTimes)-1)/2], minGracePeriod)
}

// getMergeDeadline counts from the session's last commit, because a busy executor works through many reservations at once.
func (q *Queue) getMergeDeadline(merge *shortMerge) time.Time {
	backlog := min(max(merge.pace.lastCommitTime.Sub(merge.grantTime), 0), Timeout)
	return merge.grantTime.Add(backlog + q.getGracePeriod(merge.pace))
}

// startMerge follows the grant of a short merge's reservation.
func (q *Queue) startMerge(granted *reservation) {
	merge := granted.merge
	merge.grantTime, merge.isPredicted = time.Now(), granted.ticket.member.hasPredecessor()
	if !merge.isPrivate {
		merge.timer = startTimer(minGracePeriod, func() { q.revokeIfLate(granted) })
	}
}

func (q *Queue) revokeIfLate(held *reservation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	merge := held.merge
	if q.reservations[held.id] != held || merge.hasCommit {
		return
	}
	deadline := q.getMergeDeadline(merge)
	if merge.isExempt {
		deadline = merge.grantTime.Add(Timeout)
	}
	if merge.timer.postpone(deadline) {
		return
	}
	revocationCount.Inc()
	merge.pace.extendProbation()
	// The session's queued merges join again, in its private table.
	q.removeQueued(func(other *reservation) bool {
		return other.merge != nil && other.merge.pace == merge.pace && !other.merge.isPrivate && !other.merge.isExempt
	})
	q.revoke(held)
}

func (p *sessionPace) extendProbation() {
	if p.probationCount == 0 {
		p.lastExemptionTime = time.Now()
	}
	p.probationCount = min(2*p.probationCount+2, maxProbationCount)
}

// revoke ends a granted short merge's reservation, and those of the later members of its chain, which rely on its append.
func (q *Queue) revoke(held *reservation) {
	revoked := []*reservation{held}
	for successor := held.ticket.member.getSuccessor(); successor != nil; successor = successor.successor {
		if other := q.reservations[successor.reservationID]; other != nil && other.merge != nil {
			revoked = append(revoked, other)
		}
	}
	for _, r := range revoked {
		r.merge.isRevoked = true
		q.revoked.Add(r.id, r.merge)
		q.remove(r.id)
	}
}

// findShortMerge returns nil unless the reservation is a short merge's, and was granted.
func (q *Queue) findShortMerge(reservationID id.Reservation) *shortMerge {
	if held := q.reservations[reservationID]; held != nil && held.timer != nil {
		return held.merge
	}
	merge, _ := q.revoked.Peek(reservationID)
	return merge
}

// recordCommit measures a merge at the first arrival of its commit. merge may be nil.
func (q *Queue) recordCommit(merge *shortMerge) {
	if merge == nil || merge.hasCommit {
		return
	}
	pace, now := merge.pace, time.Now()
	if pace.probationCount > 0 && !merge.isRevoked {
		if now.After(q.getMergeDeadline(merge)) {
			pace.extendProbation()
		} else {
			pace.probationCount--
		}
	}
	if pace.lastCommitTime.IsZero() {
		pace.mergeTime = now.Sub(merge.grantTime)
	}
	pace.mergeTime += (now.Sub(merge.grantTime) - pace.mergeTime) / 4
	merge.hasCommit, pace.lastCommitTime = true, now
	q.referencePaces = append(slices.DeleteFunc(q.referencePaces, func(other *sessionPace) bool { return other == pace }), pace)
	q.referencePaces = q.referencePaces[max(0, len(q.referencePaces)-referenceSessionCount):]
}

// admitUnprotected is AdmitCommit for a short merge that other writers can have overtaken. It succeeds if none has.
func (q *Queue) admitUnprotected(
	ctx context.Context, reservationID id.Reservation, isPredicted bool, workspace id.Workspace, paths []string, willConflict func() bool,
) (finish func(), err error) {
	if !isPredicted {
		unlock, err := q.acquireLocks(ctx, workspace, listModes(paths, nil), willConflict)
		if err != nil {
			return nil, err
		} else if !willConflict() {
			return func() { unlock(); q.Release(reservationID) }, nil
		}
		unlock()
	}
	q.Release(reservationID)
	return nil, ErrRevoked
}
