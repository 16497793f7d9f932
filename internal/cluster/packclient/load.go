package packclient

import (
	"context"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/cluster/hedge"
)

const (
	minHedgeDelay = 20 * time.Millisecond
	// On a saturated link a healthy node can be silent for over a second, and hedges only add to the queue.
	maxHedgeDelay = 4 * time.Second

	// Reads avoid a suspect by reconstruction, at several times the bytes. A busy network delays a healthy node now and then, so a lost hedge counts less.
	lostReadHedgePeriod = 200 * time.Millisecond

	overloadPeriod = 30 * time.Second

	// initialReadLatency allows for TLS handshakes behind the traffic of the first connections.
	initialReadLatency = 50 * time.Millisecond
)

// loadEstimate describes the cluster as a whole, and sets the delay of hedges.
type loadEstimate struct {
	mutex sync.Mutex
	// readLatency is a moving average over range reads.
	readLatency time.Duration
	// extractLatency is a moving average over the successful attempts of extractChunks.
	extractLatency time.Duration
	// busyTime is when a node last refused an upload as busy.
	busyTime time.Time
}

func (l *loadEstimate) recordBusyUpload() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.busyTime = time.Now()
}

// isOverloaded reports whether a node refused an upload as busy within overloadPeriod.
func (l *loadEstimate) isOverloaded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.busyTime) < overloadPeriod
}

func (l *loadEstimate) recordReadLatency(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readLatency += (latency - l.readLatency) / 8
}

func (l *loadEstimate) getReadHedgeDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return min(minHedgeDelay+4*l.readLatency, maxHedgeDelay)
}

func (l *loadEstimate) recordExtractLatency(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.extractLatency += (latency - l.extractLatency) / 4
}

// getExtractHedgeDelay exceeds extractHedgeDelay only while such reads are slow. A hedge reads k shards and closes
// the loser's connection, so a fixed delay would multiply the load of nodes that are all overloaded.
func (l *loadEstimate) getExtractHedgeDelay() time.Duration {
	delay := min(l.getReadHedgeDelay(), extractHedgeDelay)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(delay, min(4*l.extractLatency, maxHedgeDelay))
}

func (c *Client) runHedged(ctx context.Context, request hedge.Request) ([]int, error) {
	if request.Hedges = hedgeCount; request.HedgeBytes > 0 {
		request.LostHedgePeriod = lostReadHedgePeriod
	}
	return hedge.RunRequest(ctx, c.health, request)
}
