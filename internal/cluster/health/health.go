// Package health tracks which storage nodes to try last. It affects only the order and timing of attempts.
package health

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	// DefaultPeriod is how long a node is a suspect after its first failure.
	DefaultPeriod = 2 * time.Second
	// UntilSuccess is the period for a service whose client probes its suspects in the background.
	UntilSuccess = 365 * 24 * time.Hour
	maxPeriod    = 16 * time.Second
	// reportLifetime is how long the leader's last report counts.
	reportLifetime = 10 * time.Second

	// Hedges against nodes that are slow but sending may cost 1/hedgeBudgetDivisor of the bytes received.
	hedgeBudgetDivisor = 32
	maxHedgeBudget     = 8 << 20
)

// Tracker has what a process knows about one service of the storage nodes. A node is a suspect for either of two reasons:
//
//   - Its service failed or lost to a hedge. That says little about its other services, so each has a Tracker.
//   - The leader reported it as down. All Trackers of a process share that report, which arrives with each mount and commit,
//     so no later request has to wait for a lost node to find that out. See journal/zone-loss.md.
type Tracker struct {
	report *atomic.Pointer[report]

	mutex        sync.Mutex
	suspects     map[nodeKey]suspicion
	receiveTimes map[nodeKey]time.Time
	hedgeBudget  int
}

type report struct {
	downIDs []uint64
	expiry  time.Time
}

// nodeKey has the address too, because a node that moves starts afresh.
type nodeKey struct {
	id      uint64
	address string
}

func getKey(member *pb.Member) nodeKey { return nodeKey{member.GetId(), member.GetAddress()} }

type suspicion struct {
	expiry time.Time
	period time.Duration
}

// NewTracker returns a Tracker without suspects. If source has a method GetHealth, the result shares the leader's reports with that Tracker.
func NewTracker(source any) *Tracker {
	t := &Tracker{report: new(atomic.Pointer[report]), suspects: map[nodeKey]suspicion{}, receiveTimes: map[nodeKey]time.Time{}}
	if owner, ok := source.(interface{ GetHealth() *Tracker }); ok {
		t.report = owner.GetHealth().report
	}
	return t
}

// RecordReport replaces the IDs of the members that the leader does not hear from.
func (t *Tracker) RecordReport(downIDs []uint64) {
	if len(downIDs) == 0 {
		t.report.Store(nil)
	} else {
		t.report.Store(&report{downIDs, time.Now().Add(reportLifetime)})
	}
}

// IsReportedDown reports whether the leader recently did not hear from member.
func (t *Tracker) IsReportedDown(member *pb.Member) bool {
	last := t.report.Load()
	return last != nil && slices.Contains(last.downIDs, member.GetId()) && time.Now().Before(last.expiry)
}

// IsSuspect is false for a nil member.
func (t *Tracker) IsSuspect(member *pb.Member) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Now().Before(t.suspects[getKey(member)].expiry) || t.IsReportedDown(member)
}

// RecordFailure makes member a suspect for minPeriod. It quadruples the period for a node that fails again after its last period ended.
func (t *Tracker) RecordFailure(member *pb.Member, minPeriod time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous, now := t.suspects[getKey(member)], time.Now(); member != nil && now.After(previous.expiry) {
		period := max(min(4*previous.period, maxPeriod), minPeriod)
		t.suspects[getKey(member)] = suspicion{expiry: now.Add(period), period: period}
	}
}

// RecordSuccess ends the suspicion that member's failures caused.
func (t *Tracker) RecordSuccess(member *pb.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.suspects, getKey(member))
}

// RecordReceived notes that member is sending, and adds to the hedge budget.
func (t *Tracker) RecordReceived(member *pb.Member, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receiveTimes[getKey(member)] = time.Now()
	t.hedgeBudget = min(t.hedgeBudget+byteCount/hedgeBudgetDivisor, maxHedgeBudget)
}

// IsSilent reports whether member has sent nothing, on any connection, for period.
func (t *Tracker) IsSilent(member *pb.Member, period time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return member != nil && time.Since(t.receiveTimes[getKey(member)]) >= period
}

// TakeHedgeBudget reports whether byteCount duplicate bytes are affordable.
func (t *Tracker) TakeHedgeBudget(byteCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if byteCount > t.hedgeBudget {
		return false
	}
	t.hedgeBudget -= byteCount
	return true
}
