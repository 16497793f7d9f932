package packstore

import (
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/quillfern/snapws/internal/format/pack"
)

const (
	indexCacheBytes = 192 << 20
	// indexIdleTimeout removes the indexes of deleted packs, which would otherwise fill the cache.
	indexIdleTimeout = 15 * time.Minute
)

// indexCache holds the pack indexes that were used recently. An entry shows that its layout, not only its pack, was readable.
type indexCache struct {
	*ttlcache.Cache[pack.Layout, *pack.Index]
}

func newIndexCache() indexCache {
	return indexCache{ttlcache.New(ttlcache.WithMaxCost(indexCacheBytes, func(item ttlcache.CostItem[pack.Layout, *pack.Index]) uint64 {
		return uint64(item.Value.GetMemorySize()) + 256
	}))}
}

func (c indexCache) add(layout pack.Layout, index *pack.Index) {
	c.DeleteExpired()
	c.Set(layout, index, indexIdleTimeout)
}
