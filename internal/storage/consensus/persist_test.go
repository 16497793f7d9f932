package consensus

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

// amplifyingMachine writes a third of maxApplyBatchBytes for each command, and counts the commands that found their batch full.
type amplifyingMachine struct {
	journalMachine
	overflowCount *atomic.Int64
}

func (m *amplifyingMachine) Apply(batch *pebble.Batch, index uint64, membership *pb.Membership, command []byte) (any, error) {
	if batch.Len() >= maxApplyBatchBytes {
		m.overflowCount.Add(1)
	}
	if err := batch.Set(encodeJournalKey(0), make([]byte, maxApplyBatchBytes/3), nil); err != nil {
		return nil, err
	}
	return m.journalMachine.Apply(batch, index, membership, command)
}

func TestApplyBatchIsBoundedByItsWrites(t *testing.T) {
	t.Parallel()
	var overflowCount atomic.Int64
	c := newTestCluster(t, 3, func(config *Config) { config.StateMachine = &amplifyingMachine{overflowCount: &overflowCount} })
	follower := c.listFollowers()[0]
	c.kill(follower)
	c.propose(8)
	c.start(follower) // It receives all entries at once.
	c.checkState(c.members...)
	require.Zero(t, overflowCount.Load())
}
