package consensus

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The replay of the log's write-ahead log needs a new table.
func TestOpenOnAFullDiskEndsWithItsContext(t *testing.T) {
	t.Parallel()
	var failingID atomic.Uint64
	c := newTestCluster(t, 1, failOperations(&failingID, isWriteOf(".sst"), syscall.EDQUOT))
	m := c.members[0]
	c.propose(1)
	c.kill(m)
	failingID.Store(m.config.NodeID)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Open(ctx, m.config)
	require.ErrorIs(t, err, syscall.ENOSPC)

	failingID.Store(0)
	var node *Node
	c.waitUntil("the abandoned open has released the databases", func() bool {
		node, err = Open(t.Context(), m.config)
		return err == nil
	})
	require.NoError(t, node.store.Close())
}
