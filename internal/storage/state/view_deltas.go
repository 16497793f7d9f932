package state

import (
	"iter"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxCachedDifferenceChanges keeps one large difference from displacing the deltas of busy workspaces.
	maxCachedDifferenceChanges = 4096
	maxCachedDeltaBytes        = 64 << 20
	maxCachedChunkBytes        = 64 << 20
	// cacheItemBytes estimates the memory of a change, a delta or a chunk, beyond its encoding.
	cacheItemBytes = 512
)

// A DeltaCache holds what recent generations changed. Each executor that has cached a busy workspace lacks the commits
// of all others, so many differences cover each generation. See journal/request-path.md.
//
// It holds only what a history never changes, and so needs no invalidation: the view decides which generations are readable.
// It is safe for concurrent use.
type DeltaCache struct {
	deltas *boundedCache[deltaKey, []pathChange]
	// chunks has nil for a chunk that was not inline. A reader asks for those by hash.
	chunks *boundedCache[chunkKey, []byte]
}

type deltaKey struct {
	workspaceID id.Workspace
	generation  uint64
	// After a loss, another commit can have the same generation.
	fenceIndex   uint64
	clusterEpoch string
}

type chunkKey struct {
	workspaceID id.Workspace
	hash        chunk.Hash
}

// A pathChange has a path's rows in a generation and in the previous one. Each has only an entry, with the path.
type pathChange struct {
	path          string
	before, after *pb.RowRecord
}

// NewDeltaCache returns an empty cache.
func NewDeltaCache() *DeltaCache {
	return &DeltaCache{newBoundedCache[deltaKey, []pathChange](maxCachedDeltaBytes), newBoundedCache[chunkKey, []byte](maxCachedChunkBytes)}
}

// UseDeltaCache makes the view read small differences through cache. The caller must then not modify their entries or chunks.
func (v *View) UseDeltaCache(cache *DeltaCache) *View {
	v.deltaCache = cache
	return v
}

// mergeDeltas is planDifference from an older generation to a newer one. It returns false if one between them is neither cached nor retained.
func (v *View) mergeDeltas(workspace *pb.WorkspaceRecord, older, newer uint64, changeCount int64) (iter.Seq2[*pb.Entry, row], bool) {
	global, rows := v.getGlobal(), v.openRows(workspace)
	defer rows.close()
	key := deltaKey{workspaceID: id.Workspace(workspace.Id), fenceIndex: global.FenceIndex, clusterEpoch: string(global.ClusterEpoch)}
	merged, indexes := make([]pathChange, 0, changeCount), make(map[string]int, changeCount)
	for key.generation = older + 1; key.generation <= newer; key.generation++ {
		delta, isCached := v.deltaCache.deltas.get(key)
		if !isCached {
			record := v.getGeneration(workspace, key.generation)
			if record == nil {
				return nil, false
			}
			var byteCount int
			delta, byteCount = rows.readDelta(record)
			v.deltaCache.deltas.add(key, delta, byteCount)
		}
		for _, change := range delta {
			if index, isListed := indexes[change.path]; isListed {
				merged[index].after = change.after
			} else {
				indexes[change.path], merged = len(merged), append(merged, change)
			}
		}
	}
	slices.SortFunc(merged, func(a, b pathChange) int { return strings.Compare(a.path, b.path) })
	return func(yield func(*pb.Entry, row) bool) {
		for _, change := range merged {
			if before := (row{RowRecord: change.before}); !before.hasSameEntry(row{RowRecord: change.after}) && !yield(change.after.Entry, before) {
				return
			}
		}
	}, true
}

// readDelta can misread the row before a change if the previous generation was collected.
// That row is then in no retained generation, and so no difference starts with it.
func (r *rowReader) readDelta(record *pb.GenerationRecord) (delta []pathChange, byteCount int) {
	generation := record.Info.Generation
	r.visitChangedPaths(r.workspace, record, func(pathBytes []byte) bool {
		path := string(pathBytes)
		after := r.findVersion(path, generation).getEntry(path)
		replaced, _ := r.advance(path, generation-1)
		before := replaced.getEntry(path)
		delta = append(delta, pathChange{path, &pb.RowRecord{Entry: before}, &pb.RowRecord{Entry: after}})
		byteCount += cacheItemBytes + len(path) + proto.Size(before) + proto.Size(after)
		return true
	})
	return delta, byteCount
}

// getInlineChunk is that of store. The first of ownerIDs is the workspace.
func (c *DeltaCache) getInlineChunk(s *store, ownerIDs [][]byte, hash []byte) []byte {
	key := chunkKey{id.Workspace(ownerIDs[0]), chunk.Hash(hash)}
	data, isCached := c.chunks.get(key)
	if !isCached {
		data = s.getInlineChunk(ownerIDs, hash)
		c.chunks.add(key, data, len(data))
	}
	return data
}

// A boundedCache is an LRU cache with a limit in bytes.
type boundedCache[Key comparable, Value any] struct {
	mutex     sync.Mutex
	items     *simplelru.LRU[Key, cacheItem[Value]]
	freeBytes int
}

type cacheItem[Value any] struct {
	value     Value
	byteCount int
}

func newBoundedCache[Key comparable, Value any](maxBytes int) *boundedCache[Key, Value] {
	cache := &boundedCache[Key, Value]{freeBytes: maxBytes}
	cache.items, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, item cacheItem[Value]) { cache.freeBytes += item.byteCount }) // The size is positive.
	return cache
}

func (c *boundedCache[Key, Value]) get(key Key) (Value, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, isCached := c.items.Get(key)
	return item.value, isCached
}

func (c *boundedCache[Key, Value]) add(key Key, value Value, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items.Remove(key)
	c.items.Add(key, cacheItem[Value]{value, cacheItemBytes + byteCount})
	for c.freeBytes -= cacheItemBytes + byteCount; c.freeBytes < 0; {
		c.items.RemoveOldest()
	}
}
