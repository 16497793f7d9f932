package packstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
)

func TestUnusedIndexLeavesTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, used, unused := newIndexCache(), pack.Layout{PackID: id.New[id.Pack]()}, pack.Layout{PackID: id.New[id.Pack]()}
		cache.add(used, &pack.Index{})
		cache.add(unused, &pack.Index{})
		for range 3 {
			time.Sleep(indexIdleTimeout / 2)
			require.NotNil(t, cache.Get(used))
		}
		cache.add(pack.Layout{PackID: id.New[id.Pack]()}, &pack.Index{})
		require.EqualValues(t, 1, cache.Metrics().Evictions)
		require.Nil(t, cache.Get(unused))
	})
}
