package overlay

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	maxCachedWorkspaces = 1024
	// maxCachedEntries bounds the disk space of the images, which take about 140 bytes for each entry.
	maxCachedEntries = 2_000_000
	idleTimeout      = 10 * time.Minute

	// maxLayerCount keeps the lowerdir option within 255 bytes, with an index layer. It is reached only while merges lag.
	maxLayerCount = 9
	// minDeltaEntries is the size below which the next mount replaces a delta: writing its entries again costs less than a merge.
	minDeltaEntries = 64
	// mergeRatio is how many times larger than all layers above it a layer must be to stay out of a merge.
	mergeRatio = 8
	// minMergeCount spreads the fixed cost of a merge over several mounts.
	minMergeCount = 3
	// minBaseEntries is the least size that a base counts as, because a new one starts with a cold page cache.
	minBaseEntries = 8192
)

// layerCache shares layers between the mounts of a workspace. Each workspace has a
// stack: a base image of a whole generation, and above it deltas to later ones.
//
// A mount adds only its difference from the top, so its cost does not depend on the
// size of the workspace or the age of the base. As in a log-structured merge tree, layers
// of similar size are merged in the background, which keeps the depth logarithmic.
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
	mutex sync.Mutex
	// preparedLayout is that of a base for the tree with preparedDigest, or nil. The next build takes it.
	preparedLayout *erofs.Layout
	preparedDigest manifest.Digest
	// stack starts with the base.
	stack       []*layer
	indexLayers map[owner]*indexLayer
	isMerging   bool
	isEvicted   bool
}

func newLayerCache(factory *layerFactory) *layerCache {
	workspaces, _ := simplelru.NewLRU[id.Workspace, *workspaceLayers](maxCachedWorkspaces+1, nil) // The size is positive.
	return &layerCache{layerFactory: factory, workspaces: workspaces}
}

// PrepareTree implements snapshot.TreePreparer.
func (b *Backend) PrepareTree(workspaceID id.Workspace, tree manifest.Tree) {
	w := b.layers.lockWorkspace(workspaceID, tree.Len())
	defer w.mutex.Unlock()
	if len(w.stack) == 0 && (w.preparedLayout == nil || w.preparedDigest != tree.Digest()) {
		entries, _ := snapshot.NewLayer(manifest.Tree{}, tree)
		w.preparedLayout, w.preparedDigest = erofs.NewLayout(entries), tree.Digest()
	}
}

// Prepare implements snapshot.Backend.
func (b *Backend) Prepare(base snapshot.Base) {
	layers, _ := b.layers.acquireLayers(base) // The next mount reports a failure.
	b.layers.prepareIndexLayers(layers, base)
	b.layers.release(layers...)
}

// acquireLayers returns the layers that show base, lowest first. The caller releases them.
func (c *layerCache) acquireLayers(base snapshot.Base) ([]*layer, error) {
	tree := base.Tree()
	w := c.lockWorkspace(base.WorkspaceID(), tree.Len())
	defer w.mutex.Unlock()
	depth := 0
	for depth < len(w.stack) && w.stack[depth].isUsableFor(base) {
		if depth++; w.stack[depth-1].digest == tree.Digest() {
			return acquire(w.stack[:depth]), nil
		}
	}
	depth, below := findTopTree(w.stack[:min(depth, maxLayerCount-1)], base)
	if depth > 1 && w.stack[depth-1].entryCount < minDeltaEntries && !w.stack[depth-1].table.isShown.Load() {
		if lower, ok := base.FindTree(w.stack[depth-2].digest); ok {
			depth, below = depth-1, lower
		}
	}
	layout := w.preparedLayout
	if w.preparedLayout = nil; layout == nil || depth > 0 || w.preparedDigest != tree.Digest() {
		entries, entryCount := snapshot.NewLayer(below, tree)
		if depth > 0 && entryCount > tree.Len()/2+64 { // The stack holds too little of this generation.
			depth = 0
			entries, _ = snapshot.NewLayer(manifest.Tree{}, tree)
		}
		layout = erofs.NewLayout(entries)
	}
	top, err := c.createLayer(layout, tree.Digest(), base)
	if err != nil {
		return nil, err
	}
	imageEntriesTotal.WithLabelValues("mount").Add(float64(top.entryCount))
	c.replaceLayers(w, depth, len(w.stack), top)
	if start := findMergeStart(w.stack); len(w.stack)-start >= minMergeCount && !w.isMerging {
		layers := slices.Clone(w.stack)
		w.isMerging = c.background.merges.TryGo(func() error {
			c.merge(w, layers, start, base)
			return nil
		})
	}
	return acquire(w.stack), nil
}

// findTopTree returns the longest prefix of layers whose content is still a cached manifest, and that manifest.
func findTopTree(layers []*layer, base snapshot.Base) (depth int, tree manifest.Tree) {
	for index, l := range slices.Backward(layers) {
		if tree, ok := base.FindTree(l.digest); ok {
			return index + 1, tree
		}
	}
	return 0, manifest.Tree{}
}

// findMergeStart returns the index of the lowest layer that is not much larger than the layers above it.
func findMergeStart(stack []*layer) int {
	start, entriesAbove := len(stack)-1, 0
	for index, l := range slices.Backward(stack) {
		if l.entryCount <= mergeRatio*entriesAbove && (index > 0 || minBaseEntries <= mergeRatio*entriesAbove) {
			start = index
		}
		entriesAbove += l.entryCount
	}
	return start
}

// merge replaces at least layers[start:], whose top shows base, by one layer. Layers that
// were added meanwhile stay valid, because they depend only on the content below them.
func (c *layerCache) merge(w *workspaceLayers, layers []*layer, start int, base snapshot.Base) {
	start, below := findTopTree(layers[:start], base)
	entries, _ := snapshot.NewLayer(below, base.Tree())
	merged, err := c.createLayer(erofs.NewLayout(entries), base.Tree().Digest(), base)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isMerging = false
	if err != nil { // The mount may have ended and released base. The next mount tries again.
		slog.Debug("cannot merge layers", "workspace", base.WorkspaceID(), "error", err)
		return
	}
	imageEntriesTotal.WithLabelValues("merge").Add(float64(merged.entryCount))
	switch {
	case len(layers) <= len(w.stack) && slices.Equal(w.stack[:len(layers)], layers):
		c.replaceLayers(w, start, len(layers), merged)
	case start < len(w.stack) && slices.Equal(w.stack[:start+1], layers[:start+1]): // The full stack's top was replaced.
		c.replaceLayers(w, start, len(w.stack), merged)
	default:
		c.release(merged)
	}
}

func (c *layerCache) replaceLayers(w *workspaceLayers, start, end int, replacement ...*layer) {
	c.release(w.stack[start:end]...)
	w.stack = slices.Replace(w.stack, start, end, replacement...)
}

func (c *layerCache) lockWorkspace(workspaceID id.Workspace, entryCount int) *workspaceLayers {
	for {
		c.mutex.Lock()
		w, ok := c.workspaces.Get(workspaceID)
		if !ok {
			w = &workspaceLayers{indexLayers: map[owner]*indexLayer{}}
			c.workspaces.Add(workspaceID, w)
		}
		w.lastUse, w.entryCount = time.Now(), entryCount
		c.mutex.Unlock()
		if !ok {
			c.evict(time.Now())
		}
		if w.mutex.Lock(); !w.isEvicted {
			return w
		}
		w.mutex.Unlock()
	}
}

// evict drops the workspaces that are idle or beyond the bounds.
func (c *layerCache) evict(now time.Time) {
	c.mutex.Lock()
	var evicted []*workspaceLayers
	entryCount := 0
	for _, w := range c.workspaces.Values() {
		entryCount += w.entryCount
	}
	for _, w := range c.workspaces.Values() {
		count := c.workspaces.Len()
		if now.Sub(w.lastUse) < idleTimeout && count < maxCachedWorkspaces && (entryCount <= maxCachedEntries || count == 1) {
			break
		}
		c.workspaces.RemoveOldest()
		evicted, entryCount = append(evicted, w), entryCount-w.entryCount
	}
	c.mutex.Unlock()
	for _, w := range evicted {
		w.mutex.Lock()
		w.isEvicted = true
		c.dropIndexLayers(w, w.listIndexOwners()...)
		c.replaceLayers(w, 0, len(w.stack))
		w.mutex.Unlock()
	}
}

// retireSegment drops the layers that read from a segment, so that its disk space is freed with their last mount.
func (c *layerCache) retireSegment(path string) {
	c.mutex.Lock()
	workspaces := c.workspaces.Values()
	c.mutex.Unlock()
	for _, w := range workspaces {
		if !w.mutex.TryLock() {
			continue // Eviction must not wait for a build. The workspace's next mount, or its timeout, drops the layer.
		}
		if index := slices.IndexFunc(w.stack, func(l *layer) bool { return slices.Contains(l.segments, path) }); index >= 0 {
			c.replaceLayers(w, index, len(w.stack))
		}
		w.mutex.Unlock()
	}
}
