package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
)

func TestRecordCacheFollowsTheDatabase(t *testing.T) {
	t.Parallel()
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	batch := database.NewIndexedBatch()
	defer batch.Close()
	storedMount, newMount := makeKey(tableMount, id.New[id.Mount]().Bytes()), makeKey(tableMount, id.New[id.Mount]().Bytes())
	require.NoError(t, batch.Set(storedMount, []byte("mount"), nil))
	tx := NewMachine().beginTransaction(batch, nil)
	_, isKnown := tx.cache.get(newMount)
	require.True(t, isKnown, "a new mount ID must need no read")
	require.Equal(t, "mount", string(tx.get(storedMount)))

	for _, value := range [][]byte{[]byte("small"), make([]byte, maxCachedRecordBytes), {}, nil} {
		tx.pending[string(newMount)] = value
		tx.flush()
		require.Equal(t, value, tx.get(newMount))
	}

	for _, keyCount := range []uint64{3, maxEvictedKeys + 2} {
		prefix := makeKey(tableGeneration, id.New[id.Workspace]().Bytes())
		for generation := range keyCount {
			tx.set(append(prefix, encodeNumber(generation)...), []byte("generation"))
		}
		tx.flush()
		tx.deletePrefix(prefix)
		tx.flush()
		for generation := range keyCount {
			require.Nil(t, tx.get(append(prefix, encodeNumber(generation)...)))
		}
		_, isKnown = tx.cache.get(storedMount)
		require.Equal(t, keyCount <= maxEvictedKeys, isKnown, "only the deletion of a large prefix may clear the cache")
	}
}
