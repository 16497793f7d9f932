package storage

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/proto/pb"
)

const (
	tickInterval = time.Second
	// leadershipCheckInterval bounds how long queued writers wait on a node that stopped leading.
	leadershipCheckInterval = 100 * time.Millisecond
	// maxElapsed is the most that one entry advances the log clock, so a paused leader expires no lease.
	maxElapsed = 2 * tickInterval
	// The free space below which the leader refuses new data, so that the log can still collect garbage.
	minFreeBytes    = 256 << 20
	minFreeFraction = 0.03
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

// runLeaderDuties proposes ticks while this node leads, and drops its reservations when it does not.
func (s *service) runLeaderDuties(ctx context.Context) error {
	ticker := time.NewTicker(leadershipCheckInterval)
	defer ticker.Stop()
	var lastTick time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := s.measureDisk(); err != nil {
			return err
		}
		if !s.replica.Status().IsLeader {
			s.reservations.Clear()
			continue
		}
		for isDue := time.Since(lastTick) >= tickInterval; isDue; {
			command := s.replica.client.NewCommand()
			command.Session = s.self.Name
			command.Operation = &pb.Command_Tick{Tick: &pb.Tick{RetentionNs: int64(s.config.Retention), LeaseTtlNs: int64(s.config.LeaseTTL)}}
			result, _ := s.appendCommand(ctx, command) // The next tick makes up for a lost one.
			isDue, lastTick = result.GetInProgress(), time.Now()
		}
	}
}

func (s *service) measureDisk() error {
	var disk unix.Statfs_t
	if err := unix.Statfs(s.config.DataDirectory, &disk); err != nil {
		return fmt.Errorf("measure the free space of %q: %w", s.config.DataDirectory, err)
	}
	freeBytes, totalBytes := float64(disk.Bavail)*float64(disk.Bsize), float64(disk.Blocks)*float64(disk.Bsize)
	s.isDiskFull.Store(freeBytes < min(minFreeBytes, minFreeFraction*totalBytes))
	diskFreeBytes.Set(freeBytes)
	diskSizeBytes.Set(totalBytes)
	return nil
}
