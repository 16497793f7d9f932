package packclient

import (
	"sync"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	minHedgeDelay = 20 * time.Millisecond
	// On a saturated link a healthy node can be silent for over a second, and hedges only add to the queue.
	maxHedgeDelay = 4 * time.Second

	minSuspicionPeriod = 2 * time.Second
	maxSuspicionPeriod = 16 * time.Second

	// initialReadLatency allows for TLS handshakes behind the traffic of the first connections.
	initialReadLatency = 50 * time.Millisecond

	// Hedges against nodes that are slow but sending may cost 1/hedgeBudgetDivisor of the bytes received.
	hedgeBudgetDivisor = 32
	maxHedgeBudget     = 8 << 20
)

// healthTracker remembers which nodes recently failed or lost to a hedge, so that
// only the first requests pay for a slow node. It affects only the order and timing of attempts.
type healthTracker struct {
	mutex    sync.Mutex
	suspects map[uint64]suspicion
	// readLatency is a moving average over range reads.
	readLatency  time.Duration
	receiveTimes map[uint64]time.Time
	hedgeBudget  int
}

type suspicion struct {
	expiry time.Time
	period time.Duration
}

func (h *healthTracker) isSuspect(member *pb.Member) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Now().Before(h.suspects[member.GetId()].expiry)
}

// recordFailure doubles the period for a node that fails again after its last period ended.
func (h *healthTracker) recordFailure(member *pb.Member) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous, now := h.suspects[member.GetId()], time.Now(); member != nil && now.After(previous.expiry) {
		period := min(max(2*previous.period, minSuspicionPeriod), maxSuspicionPeriod)
		h.suspects[member.GetId()] = suspicion{expiry: now.Add(period), period: period}
	}
}

func (h *healthTracker) recordSuccess(member *pb.Member) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.suspects, member.GetId())
}

func (h *healthTracker) recordReadLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.readLatency += (latency - h.readLatency) / 8
}

func (h *healthTracker) getReadHedgeDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(minHedgeDelay+4*h.readLatency, maxHedgeDelay)
}

// recordReceived notes that member is sending, and adds to the hedge budget.
func (h *healthTracker) recordReceived(member *pb.Member, byteCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.receiveTimes[member.GetId()] = time.Now()
	h.hedgeBudget = min(h.hedgeBudget+byteCount/hedgeBudgetDivisor, maxHedgeBudget)
}

// isSilent reports whether member has sent nothing, on any connection, for period.
func (h *healthTracker) isSilent(member *pb.Member, period time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return member != nil && time.Since(h.receiveTimes[member.GetId()]) >= period
}

// takeHedgeBudget reports whether byteCount duplicate bytes are affordable.
func (h *healthTracker) takeHedgeBudget(byteCount int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if byteCount > h.hedgeBudget {
		return false
	}
	h.hedgeBudget -= byteCount
	return true
}
