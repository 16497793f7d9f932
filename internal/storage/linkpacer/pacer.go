// Package linkpacer keeps a storage node's bulk transfers from filling the queue of its network link, behind
// which Raft's heartbeats would miss the election timeout. See journal/link-pacing.md.
//
// The signal is how long the peers' kernels take to acknowledge Raft's bytes. It covers both directions and
// packet loss, needs no probe, and does not depend on either node's processors.
package linkpacer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/platform/metrics"
)

const (
	tickInterval = 20 * time.Millisecond
	// idleTicks without a transfer stop the ticks.
	idleTicks = 50

	// The rates are in bytes a second, and apply to each direction.
	initialRate    = 32 << 20
	minRate        = 4 << 20
	pausedCallRate = 1 << 20
	// congestedDecay bounds the reduction from one pause to the next. A pause can be due to the
	// links of the peers, and halving each time would leave an uncongested node at minRate.
	congestedDecay = 0.9
	// The rate grows by slowGrowth a tick for slowGrowthPeriod after congestion, and otherwise by fastGrowth.
	slowGrowth       = 1.025
	fastGrowth       = 1.1
	slowGrowthPeriod = 1500 * time.Millisecond

	pieceBytes    = 64 << 10
	minBurstBytes = 8 * pieceBytes
	// maxPrepaidBytes is about what a sender transmits before the receiver's reads limit it.
	maxPrepaidBytes = 4 * pieceBytes
	// The first freeEgressBytes of a body count but never wait, so results and errors keep their latency.
	freeEgressBytes = 4 << 10
)

// A class of transfers gets a share of the rate in proportion to its waiterCounts, so none starves another.
type class int

const (
	// callClass has the first piece of each body that is no shard. A pause only slows it to pausedCallRate.
	callClass class = iota
	// waitingReadClass has the responses to reads that a run waits for.
	waitingReadClass
	bulkClass
)

var waiterCounts = [...]int64{callClass: 4, waitingReadClass: 4, bulkClass: 1}

var (
	rateGauge = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_link_rate_bytes", Help: "The current limit on bulk bytes a second, in each direction.",
	})
	congestionCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_link_congestions_total", Help: "Times that bulk transfers paused because Raft's bytes were delayed.",
	})
)

// Pacer pauses bulk transfers while Raft's bytes are delayed, and then resumes them at half the throughput.
// It does nothing while no Raft stream leaves the machine.
type Pacer struct {
	streams           streamMonitor
	egress, ingress   direction
	isPaused          atomic.Bool
	wakeup            chan struct{}
	logCongestionTime atomic.Pointer[time.Time]
	// pauseTime is when the last pause began, or nil.
	pauseTime atomic.Pointer[time.Time]
	// congestionTime and congestedThroughput are used only by Run.
	congestionTime      time.Time
	congestedThroughput float64
}

type direction struct {
	// waiterSlots admits few waiters of each class to the limiter, so that a new rate or a pause applies to all others.
	waiterSlots [len(waiterCounts)]*semaphore.Weighted
	// freeBytes of each body never wait.
	freeBytes                  int
	limiter, pausedCallLimiter *rate.Limiter
	byteCount                  atomic.Int64
	// totalBytes has the byteCount of all past ticks.
	totalBytes atomic.Int64
	// throughput is a moving average. It is used only by Run.
	throughput float64
}

// New returns a Pacer, whose Run method must be called.
func New() *Pacer {
	p := &Pacer{wakeup: make(chan struct{}, 1)}
	for _, d := range []*direction{&p.egress, &p.ingress} {
		d.limiter, d.pausedCallLimiter = rate.NewLimiter(initialRate, minBurstBytes), rate.NewLimiter(pausedCallRate, 4*pieceBytes)
		for index, count := range waiterCounts {
			d.waiterSlots[index] = semaphore.NewWeighted(count)
		}
	}
	// The first piece of a received body has crossed the link before it is read.
	p.egress.freeBytes, p.ingress.freeBytes = freeEgressBytes, pieceBytes
	return p
}

// Run adjusts the rate until ctx ends.
func (p *Pacer) Run(ctx context.Context) error {
	defer p.isPaused.Store(false)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.wakeup:
		}
		for idleCount := 0; ctx.Err() == nil && (idleCount < idleTicks || p.isPaused.Load()); idleCount++ {
			start := time.Now()
			time.Sleep(tickInterval)
			if p.adjustRate(p.streams.checkCongestion(time.Now()), time.Since(start)) > 0 {
				idleCount = 0
			}
		}
	}
}

// adjustRate takes one tick, and returns its throughput in the busier direction.
func (p *Pacer) adjustRate(isCongested bool, elapsed time.Duration) (throughput float64) {
	for _, d := range []*direction{&p.egress, &p.ingress} {
		byteCount := d.byteCount.Swap(0)
		d.totalBytes.Add(byteCount)
		current := float64(byteCount) / elapsed.Seconds()
		d.throughput += (current - d.throughput) / 4
		throughput = max(throughput, current)
	}
	limit, wasPaused := float64(p.egress.limiter.Limit()), p.isPaused.Swap(isCongested)
	switch {
	case isCongested:
		if p.congestionTime = time.Now(); !wasPaused {
			congestionCount.Inc()
			p.pauseTime.Store(new(time.Now()))
			p.prolongLogCongestion()
			if average := max(p.egress.throughput, p.ingress.throughput); average > minRate/2 {
				p.congestedThroughput = max(average, congestedDecay*p.congestedThroughput)
				limit = max(min(limit, p.congestedThroughput/2), minRate)
			}
		}
	case throughput < 0.8*limit: // A rate that is not in use has not been tested.
	case time.Since(p.congestionTime) < slowGrowthPeriod:
		limit *= slowGrowth
	default:
		limit *= fastGrowth
	}
	rateGauge.Set(limit)
	for _, d := range []*direction{&p.egress, &p.ingress} {
		d.limiter.SetLimit(rate.Limit(limit))
		d.limiter.SetBurst(max(int(limit*tickInterval.Seconds()/4), minBurstBytes))
	}
	return throughput
}

func (p *Pacer) startTicks() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// CountSentBytes returns the paced bytes that this node has sent, plus those that peers have acknowledged on its open Raft streams.
func (p *Pacer) CountSentBytes() int64 {
	return p.egress.totalBytes.Load() + p.streams.countAcknowledgedBytes()
}

// TryReserveEgress admits bytes that cannot wait and need not be sent. It refuses them while other transfers wait or are paused.
func (p *Pacer) TryReserveEgress(byteCount int) bool {
	if byteCount <= freeEgressBytes || !p.streams.hasStreams.Load() {
		return true
	} else if p.isPaused.Load() || p.egress.limiter.Tokens() <= 0 {
		return false
	}
	p.startTicks()
	p.egress.byteCount.Add(int64(byteCount))
	for ; byteCount > 0; byteCount -= minBurstBytes {
		p.egress.limiter.ReserveN(time.Now(), min(byteCount, minBurstBytes))
	}
	return true
}

// transfer is one request's or response's body.
type transfer struct {
	ctx       context.Context
	pacer     *Pacer
	direction *direction
	class     class
	// The limiter has been charged for the first prepaidBytes of byteCount.
	byteCount, prepaidBytes int
}

// waitForPiece takes at most pieceBytes.
func (t *transfer) waitForPiece(byteCount int) error {
	d := t.direction
	t.pacer.startTicks()
	defer d.byteCount.Add(int64(byteCount))
	if t.byteCount += byteCount; t.byteCount <= t.prepaidBytes {
		return nil
	} else if t.byteCount <= d.freeBytes {
		d.limiter.AllowN(time.Now(), byteCount)
		return nil
	}
	if t.class == callClass && t.byteCount > pieceBytes {
		t.class = bulkClass
	}
	return t.waitForLimiter(byteCount)
}

// prepay waits for the start of a body that its sender holds back until it is read.
func (t *transfer) prepay(contentLength int64) error {
	t.pacer.startTicks()
	defer t.pacer.recordUploadWait(time.Now())
	t.class, t.prepaidBytes = bulkClass, int(min(contentLength, maxPrepaidBytes))
	return t.waitForLimiter(t.prepaidBytes)
}

func (t *transfer) waitForLimiter(byteCount int) error {
	d := t.direction
	if err := d.waiterSlots[t.class].Acquire(t.ctx, 1); err != nil {
		return err
	}
	defer d.waiterSlots[t.class].Release(1)
	for t.pacer.isPaused.Load() && t.ctx.Err() == nil {
		if t.class == callClass && d.pausedCallLimiter.AllowN(time.Now(), byteCount) {
			return nil
		}
		time.Sleep(tickInterval / 4)
	}
	return d.limiter.WaitN(t.ctx, byteCount)
}
