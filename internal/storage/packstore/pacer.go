package packstore

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	minBackgroundRate = 2 << 20
	// maxQueueDelay is how much a probe may exceed its member's lowest latency. It is far below the election timeout.
	maxQueueDelay = 40 * time.Millisecond
	pacerBurst    = 256 << 10
)

// backgroundPacer gives re-encoding only the bandwidth that the links can spare. A full link delays
// Raft's heartbeats, and no fixed rate suits every link, so the rate follows the latency of the probes.
type backgroundPacer struct {
	limiter *rate.Limiter
	maxRate rate.Limit
	wasUsed atomic.Bool
	// waiterCount is the number of callers that wait for the paced work to end. While there is one, it is not paced.
	waiterCount atomic.Int32
}

func newBackgroundPacer(maxRate int64) *backgroundPacer {
	return &backgroundPacer{limiter: rate.NewLimiter(rate.Limit(min(maxRate, 2*minBackgroundRate)), pacerBurst), maxRate: rate.Limit(maxRate)}
}

// waitForBytes is a packclient.Pacer.
func (p *backgroundPacer) waitForBytes(ctx context.Context, byteCount int) error {
	for ; byteCount > 0 && p.waiterCount.Load() == 0; byteCount -= pacerBurst {
		p.wasUsed.Store(true)
		if err := p.limiter.WaitN(ctx, min(byteCount, pacerBurst)); err != nil {
			return err
		}
	}
	return nil
}

// adjustRate takes one round of probes. It raises the rate only while that is in use, and so tested.
func (p *backgroundPacer) adjustRate(queueDelay time.Duration) {
	limit, wasUsed := p.limiter.Limit(), p.wasUsed.Swap(false)
	if queueDelay > maxQueueDelay {
		limit /= 2
	} else if wasUsed {
		limit *= 1.1
	}
	p.limiter.SetLimit(min(max(limit, minBackgroundRate), p.maxRate))
}
