package storage

import (
	"context"
	"time"
)

const stateCheckInterval = 2 * time.Second

// runStateChecks makes the replicas compare one range of their states after another, while this node leads.
func (s *service) runStateChecks(ctx context.Context) error {
	for ticks := time.Tick(stateCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if s.replica.Status().IsLeader {
			_ = s.replica.ProposeStateCheck(ctx) // The next check covers the same range.
		}
	}
}
