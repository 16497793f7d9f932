package backup

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/apierror"
)

func TestScratchStateFailsWhenItsDiskIsFull(t *testing.T) {
	scratch, err := openScratchState(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	require.NoError(t, err)
	value, writtenBytes := make([]byte, 64<<10), 0
	for ; err == nil && writtenBytes < 2*scratchFlushBytes; writtenBytes += len(value) {
		err = scratch.set(t.Context(), fmt.Append(nil, "s", writtenBytes), value)
	}
	require.Equal(t, apierror.NoSpace, apierror.From(err).Code, err)
	scratch.close()
	require.NoDirExists(t, scratch.directory)
}

// Pebble checks its invariants in a race build, where it panics on a range deletion that starts at the empty key.
func TestScratchStateDeletesOnlyRows(t *testing.T) {
	scratch, err := openScratchState(vfs.Default)
	require.NoError(t, err)
	defer scratch.close()
	require.NoError(t, scratch.saveIndex(t.Context(), "pack", nil))
	for index := range 200 {
		require.NoError(t, scratch.deleteRows())
		key := fmt.Sprint("s", index)
		require.NoError(t, scratch.set(t.Context(), []byte(key), nil))
		require.NoError(t, scratch.database.Flush())
		iterator, err := scratch.database.NewIter(&pebble.IterOptions{})
		require.NoError(t, err)
		var keys []string
		for iterator.SeekGE([]byte("s")); iterator.Valid(); iterator.Next() {
			keys = append(keys, string(iterator.Key()))
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, []string{key, indexKeyPrefix + "pack"}, keys)
	}
}
