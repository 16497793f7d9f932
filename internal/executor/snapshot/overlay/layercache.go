package overlay

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
)

const (
	maxCachedWorkspaces = 1024
	// maxCachedEntries bounds the trees that base layers keep in memory.
	maxCachedEntries = 2_000_000
	// maxCachedDeltas covers concurrent mounts that arrive out of generation order.
	maxCachedDeltas = 3
	idleTimeout     = 10 * time.Minute
	// minRebuildCost is a small base's cost in entries: a new image also starts with a cold page cache.
	minRebuildCost = 16384
)

// layerCache shares layers between the mounts of a workspace: one base image of a
// whole generation, and deltas from it to the generations that were mounted last.
//
// A delta grows with every commit, so the base is rebuilt in the background once
// its deltas have together cost as much as a rebuild. That is within a factor of
// two of the best schedule, whatever the traffic.
type layerCache struct {
	*layerFactory

	mutex      sync.Mutex
	workspaces *simplelru.LRU[id.Workspace, *workspaceLayers]
}

type workspaceLayers struct {
	// lastUse and entryCount are guarded by the cache's mutex.
	lastUse    time.Time
	entryCount int

	// mutex guards the remaining fields. It is held during a build, so that concurrent mounts share the result.
	mutex  sync.Mutex
	base   *layer
	deltas []*layer
	// deltaCost is the number of entries in all deltas that were built on base.
	deltaCost    int
	isRebuilding bool
	isEvicted    bool
}

func newLayerCache(factory *layerFactory) *layerCache {
	workspaces, _ := simplelru.NewLRU[id.Workspace, *workspaceLayers](maxCachedWorkspaces+1, nil) // The size is positive.
	return &layerCache{layerFactory: factory, workspaces: workspaces}
}

// acquireLayers returns the layers that show base, topmost first. The caller releases them.
func (c *layerCache) acquireLayers(base snapshot.Base) ([]*layer, error) {
	tree := base.Tree()
	w := c.lockWorkspace(base.WorkspaceID(), tree.Len())
	defer w.mutex.Unlock()
	if w.base.isUsableFor(base) {
		if w.base.tree.Digest() == tree.Digest() {
			return []*layer{w.base.acquire()}, nil
		}
		delta, err := c.findDelta(w, base)
		if err != nil {
			return nil, err
		} else if delta != nil {
			return []*layer{delta.acquire(), w.base.acquire()}, nil
		}
	}
	image, err := c.createBase(base)
	if err != nil {
		return nil, err
	}
	c.replaceBase(w, image)
	return []*layer{image.acquire()}, nil
}

// findDelta returns a cached or new delta, or nil if a new base is no more expensive.
func (c *layerCache) findDelta(w *workspaceLayers, base snapshot.Base) (*layer, error) {
	tree := base.Tree()
	for _, delta := range w.deltas {
		if delta.tree.Digest() == tree.Digest() && delta.isUsableFor(base) {
			return delta, nil
		}
	}
	entries, entryCount := snapshot.NewLayer(w.base.tree, tree)
	if entryCount > tree.Len()/2+64 {
		return nil, nil
	}
	delta, err := c.createLayer(entries, tree, base.LocateChunkFile)
	if err != nil {
		return nil, err
	}
	imageEntriesTotal.WithLabelValues("delta").Add(float64(entryCount))
	if w.deltas = append(w.deltas, delta); len(w.deltas) > maxCachedDeltas {
		c.release(w.deltas[0])
		w.deltas = slices.Delete(w.deltas, 0, 1)
	}
	if w.deltaCost += entryCount; w.deltaCost >= max(tree.Len(), minRebuildCost) && !w.isRebuilding {
		oldBase := w.base
		w.isRebuilding = c.background.builds.TryGo(func() error {
			c.rebuildBase(w, oldBase, base)
			return nil
		})
	}
	return delta, nil
}

func (c *layerCache) createBase(base snapshot.Base) (*layer, error) {
	entries, entryCount := snapshot.NewLayer(manifest.Tree{}, base.Tree())
	imageEntriesTotal.WithLabelValues("base").Add(float64(entryCount))
	return c.createLayer(entries, base.Tree(), base.LocateChunkFile)
}

func (c *layerCache) rebuildBase(w *workspaceLayers, oldBase *layer, base snapshot.Base) {
	image, err := c.createBase(base)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRebuilding = false
	switch {
	case err != nil: // The mount may have ended and released base. The next delta tries again.
		slog.Debug("cannot rebuild a base image", "workspace", base.WorkspaceID(), "error", err)
	case w.base != oldBase:
		c.release(image)
	default:
		c.replaceBase(w, image)
	}
}

func (c *layerCache) replaceBase(w *workspaceLayers, image *layer) {
	c.release(append(w.deltas, w.base)...)
	w.base, w.deltas, w.deltaCost = image, nil, 0
}

func (c *layerCache) lockWorkspace(workspaceID id.Workspace, entryCount int) *workspaceLayers {
	for {
		c.mutex.Lock()
		w, ok := c.workspaces.Get(workspaceID)
		if !ok {
			w = &workspaceLayers{}
			c.workspaces.Add(workspaceID, w)
		}
		w.lastUse, w.entryCount = time.Now(), entryCount
		c.mutex.Unlock()
		if !ok {
			c.evict(time.Time{})
		}
		if w.mutex.Lock(); !w.isEvicted {
			return w
		}
		w.mutex.Unlock()
	}
}

// evict drops the workspaces that were last used before the given time, and those beyond the bounds.
func (c *layerCache) evict(usedBefore time.Time) {
	c.mutex.Lock()
	var evicted []*workspaceLayers
	entryCount := 0
	for _, w := range c.workspaces.Values() {
		entryCount += w.entryCount
	}
	for _, w := range c.workspaces.Values() {
		count := c.workspaces.Len()
		if !w.lastUse.Before(usedBefore) && count < maxCachedWorkspaces && (entryCount <= maxCachedEntries || count == 1) {
			break
		}
		c.workspaces.RemoveOldest()
		evicted, entryCount = append(evicted, w), entryCount-w.entryCount
	}
	c.mutex.Unlock()
	for _, w := range evicted {
		w.mutex.Lock()
		w.isEvicted = true
		c.replaceBase(w, nil)
		w.mutex.Unlock()
	}
}

// retireSegment drops the layers that read from a segment, so that its disk space is freed with their last mount.
func (c *layerCache) retireSegment(path string) {
	c.mutex.Lock()
	workspaces := c.workspaces.Values()
	c.mutex.Unlock()
	isRetired := func(l *layer) bool { return l != nil && slices.Contains(l.segments, path) }
	for _, w := range workspaces {
		w.mutex.Lock()
		if isRetired(w.base) || slices.ContainsFunc(w.deltas, isRetired) {
			c.replaceBase(w, nil)
		}
		w.mutex.Unlock()
	}
}
