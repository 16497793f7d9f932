package overlay

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/descriptorlimit"
)

const (
	maxCachedWorkspaces, maxCachedForks = 1024, 256
	// Each count is also at most 1/descriptorDivisor of RLIMIT_NOFILE. A stack keeps about three descriptors for each of its layers.
	descriptorDivisor = 64
	// maxCachedBytes bounds the disk space of the base images.
	maxCachedBytes = 2 << 30
	idleTimeout    = 10 * time.Minute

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
//
// Forks share their root's stack for their first mount. Each then continues a copy of it, so that forks
// which diverge neither replace each other's deltas nor wait for each other's builds.
type layerCache struct {
	*layerFactory
	maxCount int
	// forks has those copies, by fork. It is nil in that cache itself.
	forks *layerCache
	// dropCount counts the calls of DropLayers, after which no earlier stack may be copied.
	dropCount atomic.Int64

	mutex      sync.Mutex
	workspaces *simplelru.LRU[id.Workspace, *workspaceLayers]
}

type workspaceLayers struct {
	// lastUse and imageBytes, an estimate, are guarded by the cache's mutex.
	lastUse    time.Time
	imageBytes int64

	// mutex guards the remaining fields. It is held during a build, so that concurrent mounts share the result.
	mutex sync.Mutex
	// preparedLayout is that of a base for the tree with preparedDigest, or nil. The next build takes it.
	preparedLayout *erofs.Layout
	preparedDigest manifest.Digest
	// rootID is set in the stack of a fork.
	rootID id.Workspace
	// stack starts with the base.
	stack       []*layer
	indexLayers map[owner]*indexLayer
	isMerging   bool
	isEvicted   bool
}

func newLayerCache(factory *layerFactory) *layerCache {
	newCache := func(maxCount int, forks *layerCache) *layerCache {
		workspaces, _ := simplelru.NewLRU[id.Workspace, *workspaceLayers](math.MaxInt, nil) // The size is positive. evict applies the bound.
		maxCount = min(maxCount, descriptorlimit.Get()/descriptorDivisor)
		return &layerCache{layerFactory: factory, maxCount: maxCount, forks: forks, workspaces: workspaces}
	}
	return newCache(maxCachedWorkspaces, newCache(maxCachedForks, nil))
}

// PrepareTree implements snapshot.Backend.
func (b *Backend) PrepareTree(workspaceID id.Workspace, tree manifest.Tree) {
	w := b.layers.lockWorkspace(workspaceID, tree.Len())
	defer w.mutex.Unlock()
	if len(w.stack) == 0 && (w.preparedLayout == nil || w.preparedDigest != tree.Digest()) {
		entries, entryCount := snapshot.NewLayer(manifest.Tree{}, tree)
		w.preparedLayout, w.preparedDigest = b.layers.newLayout(entries, entryCount, true), tree.Digest()
	}
}

// Prepare implements snapshot.Backend. At the end of a download it keeps the layers whose devices are about to switch, with their page cache.
func (b *Backend) Prepare(base snapshot.Base) {
	layers, _ := b.layers.acquireLayers(base, base.GetDeviceServer().IsZero()) // The next mount reports a failure.
	b.layers.prepareIndexLayers(layers, base)
	b.layers.release(layers...)
}

// acquireLayers returns the layers that show base, lowest first. The caller releases them, and may not mount them with awaitsSwitch.
func (c *layerCache) acquireLayers(base snapshot.Base, awaitsSwitch bool) ([]*layer, error) {
	if base.ForkID().IsZero() {
		return c.acquireRootLayers(base, awaitsSwitch)
	}
	w := c.forks.lockWorkspace(base.ForkID(), 0)
	layers, err := c.forks.extendStack(w, base, awaitsSwitch)
	if w.mutex.Unlock(); !errors.Is(err, errNeedsBase) {
		return layers, err
	}
	dropCount := c.dropCount.Load()
	if layers, err = c.acquireRootLayers(base, awaitsSwitch); err != nil {
		return nil, err
	}
	w = c.forks.lockWorkspace(base.ForkID(), 0)
	defer w.mutex.Unlock()
	if w.rootID = base.WorkspaceID(); c.dropCount.Load() == dropCount {
		c.replaceLayers(w, 0, len(w.stack), acquire(layers)...)
	}
	return layers, nil
}

func (c *layerCache) acquireRootLayers(base snapshot.Base, awaitsSwitch bool) ([]*layer, error) {
	w := c.lockWorkspace(base.WorkspaceID(), base.Tree().Len())
	defer w.mutex.Unlock()
	return c.extendStack(w, base, awaitsSwitch)
}

// errNeedsBase reports that a fork's stack cannot show a tree without a new base image, which belongs in its root's.
var errNeedsBase = errors.New("the stack needs a new base image")

// extendStack is acquireLayers for one stack, whose mutex the caller holds.
func (c *layerCache) extendStack(w *workspaceLayers, base snapshot.Base, awaitsSwitch bool) ([]*layer, error) {
	tree, isFork := base.Tree(), c.forks == nil
	depth := 0
	for depth < len(w.stack) && w.stack[depth].isUsableFor(base, awaitsSwitch) {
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
	if isFork && depth == 0 {
		return nil, errNeedsBase
	}
	layout := w.preparedLayout
	if w.preparedLayout = nil; layout == nil || depth > 0 || w.preparedDigest != tree.Digest() {
		entries, entryCount := snapshot.NewLayer(below, tree)
		if depth > 0 && entryCount > tree.Len()/2+64 { // The stack holds too little of this generation.
			if isFork {
				return nil, errNeedsBase
			}
			depth = 0
			entries, entryCount = snapshot.NewLayer(manifest.Tree{}, tree)
		}
		layout = c.newLayout(entries, entryCount, depth == 0)
	}
	top, err := c.createLayer(layout, tree.Digest(), base)
	if err != nil {
		return nil, err
	}
	imageEntriesTotal.WithLabelValues("mount").Add(float64(top.entryCount))
	c.replaceLayers(w, depth, len(w.stack), top)
	start := findMergeStart(w.stack)
	if isFork {
		start = max(start, 1)
	}
	if len(w.stack)-start >= minMergeCount && !w.isMerging {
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
	entries, entryCount := snapshot.NewLayer(below, base.Tree())
	merged, err := c.createLayer(c.newLayout(entries, entryCount, start == 0), base.Tree().Digest(), base)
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
		if w.lastUse, w.imageBytes = time.Now(), int64(entryCount)*erofs.BlockSize; c.isCompact(entryCount) {
			w.imageBytes /= 4
		}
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
	if c.forks != nil {
		c.forks.evict(now)
	}
	c.mutex.Lock()
	var evicted []*workspaceLayers
	var imageBytes int64
	for _, w := range c.workspaces.Values() {
		imageBytes += w.imageBytes
	}
	for _, w := range c.workspaces.Values() {
		count := c.workspaces.Len()
		if now.Sub(w.lastUse) < idleTimeout && count < c.maxCount && (imageBytes <= maxCachedBytes || count == 1) {
			break
		}
		c.workspaces.RemoveOldest()
		evicted, imageBytes = append(evicted, w), imageBytes-w.imageBytes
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
	for _, w := range append(c.listWorkspaces(), c.forks.listWorkspaces()...) {
		if !w.mutex.TryLock() {
			continue // Eviction must not wait for a build. The workspace's next mount, or its timeout, drops the layer.
		}
		if index := slices.IndexFunc(w.stack, func(l *layer) bool { return slices.Contains(l.segments, path) }); index >= 0 {
			c.replaceLayers(w, index, len(w.stack))
		}
		w.mutex.Unlock()
	}
}

func (c *layerCache) listWorkspaces() []*workspaceLayers {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.workspaces.Values()
}
