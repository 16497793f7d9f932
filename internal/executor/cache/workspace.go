package cache

import (
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
)

// ErrMissing reports a chunk that the cache has no intact copy of.
var ErrMissing = errors.New("chunk is not cached")

// Workspace is the loaded part of the cache that belongs to one workspace. It is
// neither evicted nor unloaded between Cache.Acquire and Release.
//
// Lock order: rewriteMutex, flushMutex, tailMutex, mutex, a segment's mutex, a log's mutex.
type Workspace struct {
	cache                 *Cache
	slot                  *slot
	directory             string
	indexLog, manifestLog recordLog

	// rewriteMutex serializes the replacement of segments.
	rewriteMutex sync.Mutex
	// flushMutex keeps the manifest log in the order of unlogged.
	flushMutex sync.Mutex
	// unlogged changes under unloggedMutex, or under both flushMutex and mutex.
	unloggedMutex sync.Mutex
	unlogged      []treeChange
	// changeWeight counts the entries that old manifests keep alive.
	changeWeight atomic.Int64

	tailMutex sync.Mutex
	tail      *Segment

	mutex         sync.RWMutex
	segments      []*Segment // The current segments. Pins share the slice, so it is never modified in place.
	retired       []*Segment // Kept for the pins that use them.
	index         index
	downloadLanes *laneSet
	// complete is a tree whose chunks are all in index, which makes ListMissing incremental.
	complete           manifest.Tree
	completeGeneration manifest.Generation
	watchers           map[chunk.Hash][]*Watcher
	trees              map[manifest.Generation]manifest.Tree
	latest             manifest.Generation
	pinCounts          map[manifest.Generation]int
	// compactedUsage is the disk usage after the last search for dead chunks.
	compactedUsage int64
}

func loadWorkspace(c *Cache, s *slot) (*Workspace, error) {
	w := &Workspace{
		cache: c, slot: s, directory: c.getDirectory(s.id), watchers: make(map[chunk.Hash][]*Watcher),
		trees: make(map[manifest.Generation]manifest.Tree), pinCounts: make(map[manifest.Generation]int),
	}
	w.indexLog = recordLog{path: filepath.Join(w.directory, "index"), addUsage: s.addUsage}
	w.manifestLog = recordLog{path: filepath.Join(w.directory, "manifests"), addUsage: s.addUsage}
	var group sync.WaitGroup
	group.Go(w.loadManifests)
	err := errors.Join(makeDirectory(w.directory), w.loadSegments())
	if group.Wait(); err != nil {
		w.closeFiles()
		return nil, fmt.Errorf("load the cache of workspace %s: %w", s.id, err)
	}
	w.removeLeftovers()
	for _, holder := range c.listInherited(s.id) {
		holder.adopt(w)
	}
	w.removeUnpinned()
	if w.latest != 0 {
		w.MarkComplete(w.latest)
	}
	return w, nil
}

// ID returns the workspace's identifier.
func (w *Workspace) ID() id.Workspace { return w.slot.id }

// Retain adds a reference, which needs its own Release.
func (w *Workspace) Retain() {
	w.cache.mutex.Lock()
	defer w.cache.mutex.Unlock()
	w.slot.referenceCount++
}

// Release ends one Acquire or Retain.
func (w *Workspace) Release() { w.cache.releaseSlot(w.slot) }

func (w *Workspace) listSegments() []*Segment {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return slices.Concat(w.segments, w.retired)
}

func (w *Workspace) listCurrentSegments() []*Segment {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.segments
}

// flush writes everything that is only in memory.
func (w *Workspace) flush() error {
	var err error
	for _, segment := range w.listCurrentSegments() {
		err = errors.Join(err, segment.publish())
	}
	w.flushIndex()
	w.FlushManifests()
	return err
}

func (w *Workspace) closeFiles() {
	for _, segment := range w.listSegments() {
		segment.seal(stateCurrent)
		_ = segment.file.Close()
	}
}

// HasChunk reports whether the chunk is cached.
func (w *Workspace) HasChunk(hash chunk.Hash) bool {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	_, found := w.index[hash]
	return found
}

// ListMissing returns the distinct chunks of tree that are not cached, in path order.
// Its cost is the difference between tree and the last complete one.
func (w *Workspace) ListMissing(tree manifest.Tree) []chunk.Ref {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	expectedCount := 0
	if len(w.index) == 0 {
		expectedCount = tree.Len()
	}
	missing, listed := slices.Grow([]chunk.Ref(nil), expectedCount), make(map[chunk.Hash]struct{}, expectedCount)
	for ref := range w.findMissing(tree) {
		if _, repeated := listed[ref.Hash]; !repeated {
			listed[ref.Hash], missing = struct{}{}, append(missing, ref)
		}
	}
	return missing
}

// findMissing iterates over the chunks of tree that are not cached. The caller holds the mutex.
func (w *Workspace) findMissing(tree manifest.Tree) iter.Seq[chunk.Ref] {
	return func(yield func(chunk.Ref) bool) {
		for _, entry := range manifest.Diff(w.complete, tree) {
			for position, hash := range entry.Chunks { // AllChunks would allocate for each entry here.
				if _, cached := w.index[hash]; !cached && !yield(entry.GetChunk(position)) {
					return
				}
			}
		}
	}
}

// GetCompleteGeneration returns the newest generation that was found complete, or 0.
func (w *Workspace) GetCompleteGeneration() manifest.Generation {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.completeGeneration
}

// MarkComplete reports whether all chunks of a cached generation are present, and records it.
func (w *Workspace) MarkComplete(generation manifest.Generation) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tree, found := w.trees[generation]
	return found && w.markComplete(generation, tree)
}

func (w *Workspace) markComplete(generation manifest.Generation, tree manifest.Tree) bool {
	for range w.findMissing(tree) {
		return false
	}
	if generation >= w.completeGeneration {
		w.complete, w.completeGeneration = tree, generation
		w.cache.setSummary(w.slot, generation, true)
	}
	return true
}

// ReadChunk returns a verified chunk in buffer, which it grows if needed, or ErrMissing.
func (w *Workspace) ReadChunk(hash chunk.Hash, buffer []byte) ([]byte, error) {
	for range 2 { // The second attempt finds a chunk that has just moved to another segment.
		w.mutex.RLock()
		entry, found := w.index[hash]
		w.mutex.RUnlock()
		if !found {
			break
		}
		if data, err := entry.segment.read(extent{hash: hash, block: entry.block, size: entry.size}, buffer); err == nil {
			return data, nil
		}
		w.CheckSegments()
	}
	return nil, ErrMissing
}

// Watcher reports the arrival of a set of chunks.
type Watcher struct {
	workspace    *Workspace
	missing      []chunk.Hash
	missingCount int
	notify       func()
}

// Watch calls notify once, as soon as all chunks are cached. notify must neither block nor use the workspace.
func (w *Workspace) Watch(hashes []chunk.Hash, notify func()) *Watcher {
	watcher := &Watcher{workspace: w, notify: notify}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, hash := range hashes {
		if _, found := w.index[hash]; !found {
			watcher.missing, w.watchers[hash] = append(watcher.missing, hash), append(w.watchers[hash], watcher)
		}
	}
	if watcher.missingCount = len(watcher.missing); watcher.missingCount == 0 {
		notify()
	}
	return watcher
}

// Stop cancels the call of notify, and reports whether it was still to come.
func (watcher *Watcher) Stop() bool {
	w := watcher.workspace
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if watcher.missingCount == 0 {
		return false
	}
	for _, hash := range watcher.missing {
		if w.watchers[hash] = slices.DeleteFunc(w.watchers[hash], func(other *Watcher) bool { return other == watcher }); len(w.watchers[hash]) == 0 {
			delete(w.watchers, hash)
		}
	}
	watcher.missingCount = 0
	return true
}

// addToIndex makes written chunks visible. It fails if the segment was retired meanwhile.
func (w *Workspace) addToIndex(segment *Segment, extents []extent) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !slices.Contains(w.segments, segment) {
		return false
	}
	for _, e := range extents {
		w.index.add(segment, e)
		for _, watcher := range w.watchers[e.hash] {
			if watcher.missingCount--; watcher.missingCount == 0 {
				watcher.notify()
			}
		}
		delete(w.watchers, e.hash)
	}
	return true
}
