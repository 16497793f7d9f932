package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestDeletedRowsLeaveTheMemtable(t *testing.T) {
	const rowCount = 20000
	s := openStore(t, vfs.NewMem(), "data")
	defer s.Close()
	for _, write := range []func(*pebble.Batch, []byte) error{
		func(batch *pebble.Batch, key []byte) error { return batch.Set(key, []byte("row"), nil) },
		func(batch *pebble.Batch, key []byte) error { return batch.Delete(key, nil) },
	} {
		batch := s.State().NewIndexedBatch()
		for index := range rowCount {
			require.NoError(t, write(batch, fmt.Appendf(nil, "s%08d", index)))
		}
		require.NoError(t, s.CommitState(batch, &pb.AppliedState{Version: 1}))
		require.NoError(t, batch.Close())
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		iterator, err := s.State().NewIter(&pebble.IterOptions{LowerBound: []byte("s")})
		require.NoError(t, err)
		defer iterator.Close()
		require.False(t, iterator.First())
		require.Zero(t, iterator.Stats().InternalStats.ValueBytes, "the iterator has read the values of deleted rows")
	}, time.Minute, 10*time.Millisecond)
}
