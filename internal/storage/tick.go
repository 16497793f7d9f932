package storage

import (
	"context"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/format"
)

const (
	tickInterval = time.Second
	// leadershipCheckInterval bounds how long queued writers wait on a node that stopped leading.
	leadershipCheckInterval = 100 * time.Millisecond
	// maxElapsed is the most that one entry advances the log clock, so a paused leader expires no lease.
	maxElapsed = 2 * tickInterval
)

// clockSource measures the monotonic time between a leader's proposals.
type clockSource struct {
	mutex    sync.Mutex
	term     uint64
	previous time.Time
}

// takeElapsed returns 0 for the first proposal of a term: time without a leader does not count.
func (c *clockSource) takeElapsed(term uint64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	elapsed := min(now.Sub(c.previous), maxElapsed)
	if c.previous = now; term != c.term {
		c.term = term
		return 0
	}
	return elapsed
}

// runLeaderTasks proposes ticks while this node leads, and drops its reservations when it does not.
func (s *service) runLeaderTasks(ctx context.Context) error {
	ticker := time.NewTicker(leadershipCheckInterval)
	defer ticker.Stop()
	var lastTick time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		status := s.replica.Status()
		if !status.IsLeader || !status.IsRecovered { // A leader that is catching up accepts no renewal.
			s.reservations.Clear()
		} else {
			s.reservations.BeginTerm(status.Term)
		}
		if !status.IsLeader || !s.replica.isActive(format.OldestStateVersion) {
			continue
		}
		for isDue := time.Since(lastTick) >= tickInterval; isDue; {
			isDue, lastTick = s.proposeTick(ctx, nil), time.Now()
		}
	}
}
