package state

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/coocood/freecache"

	"github.com/quillfern/snapws/internal/format/id"
)

const (
	// maxCachedRecordBytes bounds the key and value of a cached record.
	maxCachedRecordBytes = 2048
	// maxEvictedKeys bounds the keys that the deletion of a prefix evicts one by one. With more, it clears the cache.
	maxEvictedKeys = 1024
	// writesPerCacheTick is the resolution of the cache's access times.
	writesPerCacheTick = 1024
)

// A recordCache saves apply most point reads of Pebble. It mirrors the database, including batches that are not yet
// committed, and holds no pointer for each record, so its size costs the garbage collector nothing.
type recordCache struct {
	// values has recently used records of the tables with isCached. A value's first byte is 1 if the record exists.
	values *freecache.Cache
	// holdingKeys has every key of holdingTables. Each mount reads new keys of those, which no cache of values could answer.
	holdingKeys map[holdingKey]struct{}
	writeCount  uint64
	buffer      []byte
}

// holdingTables are bounded by the open mounts, checkpoints and stages.
var holdingTables = []table{tableMount, tableStage, tablePin}

// A holdingKey is a key of holdingTables, padded with zeros. All valid keys of one table have the same length.
type holdingKey [2 + id.Size + 8]byte

func newHoldingKey(key []byte) (padded holdingKey, isHolding bool) {
	copy(padded[:], key)
	switch table(key[1]) {
	case tableMount, tableStage, tablePin:
		return padded, true
	default:
		return padded, false
	}
}

func newRecordCache(byteCount int) *recordCache {
	c := &recordCache{buffer: make([]byte, 1, 1+maxCachedRecordBytes)}
	c.values = freecache.NewCacheCustomTimer(byteCount, c)
	return c
}

// Now implements freecache.Timer without a system clock.
func (c *recordCache) Now() uint32 { return uint32(c.writeCount / writesPerCacheTick) }

// load replaces the cache's content with the keys of holdingTables in s.
func (c *recordCache) load(s *store) {
	c.values.Clear()
	c.holdingKeys = map[holdingKey]struct{}{}
	for _, t := range holdingTables {
		for suffix := range s.scan(makeKey(t), nil) {
			padded, _ := newHoldingKey(makeKey(t, suffix))
			c.holdingKeys[padded] = struct{}{}
		}
	}
}

// get returns a nil value for a key that is known not to exist.
func (c *recordCache) get(key []byte) (value []byte, isKnown bool) {
	if padded, isHolding := newHoldingKey(key); isHolding {
		if _, exists := c.holdingKeys[padded]; !exists {
			return nil, true
		}
	}
	if !table(key[1]).isCached() {
		return nil, false
	}
	value, err := c.values.Get(key)
	if err != nil || value[0] == 0 {
		return nil, err == nil
	}
	return value[1:], true
}

// peek is get for any goroutine. It does not know holdingKeys.
func (c *recordCache) peek(key []byte) (value []byte, isKnown bool) {
	if !table(key[1]).isCached() {
		return nil, false
	}
	value, err := c.values.Peek(key)
	if err != nil || value[0] == 0 {
		return nil, err == nil
	}
	return value[1:], true
}

// recordRead follows a read of the database. A nil value is a missing key.
func (c *recordCache) recordRead(key, value []byte) {
	if !table(key[1]).isCached() {
		return
	}
	c.buffer[0] = 0
	if value != nil {
		c.buffer[0] = 1
	}
	c.writeCount++
	if len(key)+len(value) > maxCachedRecordBytes || c.values.Set(key, append(c.buffer, value...), 0) != nil {
		c.values.Del(key)
	}
}

// recordWrite follows a write to the batch. A nil value is a deletion.
func (c *recordCache) recordWrite(key, value []byte) {
	padded, isHolding := newHoldingKey(key)
	if isHolding && value == nil {
		delete(c.holdingKeys, padded)
		c.values.Del(key)
		return
	} else if isHolding {
		c.holdingKeys[padded] = struct{}{}
	}
	c.recordRead(key, value)
}

// evictPrefix precedes the deletion of prefix in batch. It may leave keys in holdingKeys, each of which only costs a read.
func (c *recordCache) evictPrefix(batch *pebble.Batch, prefix []byte) {
	if !table(prefix[1]).isCached() {
		return
	}
	keyCount := 0
	for suffix := range (&store{reader: batch, counts: &accessCounts{}}).scan(prefix, nil) {
		if keyCount++; keyCount > maxEvictedKeys {
			c.values.Clear()
			return
		}
		c.recordWrite(append(bytes.Clone(prefix), suffix...), nil)
	}
}
