package cache

import (
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// ErrMissing reports a chunk that the cache has no intact copy of.
var ErrMissing = errors.New("chunk is not cached")

// Workspace is the loaded part of the cache that belongs to one root workspace and its forks (see forks.go). It is
// neither evicted nor unloaded between Cache.Acquire and Release.
//
// Lock order: rewriteMutex, planMutex, a plan's writeMutex, flushMutex, the tail's mutex, mutex, a segment's mutex, a log's mutex.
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

	// planMutex keeps two plans from having the same chunk.
	planMutex sync.Mutex
	tail      appendTarget

	mutex    sync.RWMutex
	segments []*Segment // The current segments. Pins share the slice, so it is never modified in place.
	retired  []*Segment // Kept for the pins that use them.
	index    *index
	// indexVersion changes when index may lose chunks.
	indexVersion uint64
	// All chunks of planned are in index, and those of complete in complete segments. That makes the searches for others incremental.
	planned, complete manifest.Tree
	completeKey       TreeKey
	watchers          map[chunk.Hash][]*Watcher
	trees             map[TreeKey]manifest.Tree
	isMemoryOnly      map[TreeKey]bool // The keys of trees that the manifest log had no room for.
	members           []*member        // The one that was used last is last.
	pinCounts         map[TreeKey]int
	// compactedUsage is the disk usage after the last search for dead chunks.
	compactedUsage int64
	// compactedSize is that of the current segments after the last Pin.CompactExcess.
	compactedSize int64
}

func loadWorkspace(c *Cache, s *slot) (*Workspace, error) {
	w := &Workspace{
		cache: c, slot: s, directory: c.getDirectory(s.id), watchers: make(map[chunk.Hash][]*Watcher),
		trees: make(map[TreeKey]manifest.Tree), pinCounts: make(map[TreeKey]int), isMemoryOnly: make(map[TreeKey]bool),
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
	w.summarizeMembers()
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

// ReleaseUnused is Release, but does not postpone the workspace's eviction.
func (w *Workspace) ReleaseUnused() {
	w.cache.mutex.Lock()
	defer w.cache.mutex.Unlock()
	w.slot.referenceCount--
}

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

// unload leaves the workspace on disk for a later load.
func (w *Workspace) unload() error {
	err := w.flush()
	for _, segment := range w.listSegments() {
		segment.scrub(anyTime)
		segment.syncWrites()
	}
	w.flushIndex()
	w.closeFiles()
	return err
}

func (w *Workspace) closeFiles() {
	for _, segment := range w.listSegments() {
		segment.seal(stateCurrent)
		if segment.close(); segment.IsIncomplete() {
			w.slot.addUsage(-segment.size)
		}
	}
}

// HasChunk reports whether the chunk is cached.
func (w *Workspace) HasChunk(hash chunk.Hash) bool {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.index.getEntry(hash).isPresent
}

// ListMissing returns the distinct chunks of tree that are not cached, in path order.
// Its cost is the difference between tree and the last complete one.
func (w *Workspace) ListMissing(tree manifest.Tree) []chunk.Ref {
	return w.listChunks(&w.complete, tree, func(entry indexEntry) bool { return !entry.isPresent })
}

// PlanTree is planChunks for the chunks of tree, and also returns the size of those that had no position.
// Its cost is the difference from the last planned tree.
func (w *Workspace) PlanTree(tree manifest.Tree, minBytes int64) (unplanned []chunk.Ref, byteCount int64, err error) {
	w.mutex.RLock()
	indexVersion := w.indexVersion
	w.mutex.RUnlock()
	refs := w.listChunks(&w.planned, tree, isUnplanned)
	for _, ref := range refs {
		byteCount += int64(ref.Size)
	}
	if unplanned, err = w.planChunks(refs, minBytes, tree.Digest()); err == nil && len(unplanned) == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.indexVersion == indexVersion { // AttachPlanned need not look up each chunk again.
			w.planned = tree
		}
	}
	return unplanned, byteCount, err
}

// ListAwaited returns the chunks that the current incomplete segments lack.
func (w *Workspace) ListAwaited() (refs []chunk.Ref) {
	for _, segment := range w.listCurrentSegments() {
		for _, e := range segment.listMissingExtents() {
			refs = append(refs, e.getRef())
		}
	}
	return refs
}

// SummarizeAwaited returns the total size and the smallest of the chunks that ListAwaited would return.
func (w *Workspace) SummarizeAwaited() (byteCount int64, smallest chunk.Ref) {
	for _, segment := range w.listCurrentSegments() {
		if !segment.IsIncomplete() {
			continue
		}
		segment.mutex.Lock()
		for index, isPresent := range segment.plan.isPresent {
			if e := &segment.extents[index]; !isPresent {
				if byteCount += int64(e.size); smallest.Size == 0 || int(e.size) < smallest.Size {
					smallest = e.getRef()
				}
			}
		}
		segment.mutex.Unlock()
	}
	return byteCount, smallest
}

func isUnplanned(entry indexEntry) bool { return entry.segment == nil }

func (w *Workspace) listChunks(known *manifest.Tree, tree manifest.Tree, isSelected func(indexEntry) bool) []chunk.Ref {
	w.mutex.RLock()
	from := *known
	w.mutex.RUnlock()
	var refs []chunk.Ref
	if from.Len() == 0 { // Most chunks are a whole file, or have the maximum size.
		refs = make([]chunk.Ref, 0, tree.Len()+int(tree.TotalBytes()/chunk.MaxSize))
	}
	for entry := range manifest.AllChanges(from, tree) {
		for position := range entry.Chunks {
			refs = append(refs, entry.GetChunk(position))
		}
	}
	return removeDuplicates(w.appendSelected(refs[:0], refs, isSelected))
}

// appendSelected appends those of refs whose index entries isSelected accepts. It holds the mutex only
// briefly, because a writer that waited for a long search would block every other reader meanwhile.
func (w *Workspace) appendSelected(selected, refs []chunk.Ref, isSelected func(indexEntry) bool) []chunk.Ref {
	const lookupsPerLock = 256
	for batch := range slices.Chunk(refs, lookupsPerLock) {
		w.mutex.RLock()
		for _, ref := range batch {
			if isSelected(w.index.getEntry(ref.Hash)) {
				selected = append(selected, ref)
			}
		}
		w.mutex.RUnlock()
	}
	return selected
}

// findChunks iterates over the selected chunks of the entries in which tree differs from known. The caller holds the mutex.
func (w *Workspace) findChunks(known, tree manifest.Tree, isSelected func(indexEntry) bool) iter.Seq[chunk.Ref] {
	return func(yield func(chunk.Ref) bool) {
		for entry := range manifest.AllChanges(known, tree) {
			for position, hash := range entry.Chunks { // AllChunks would allocate for each entry here.
				if isSelected(w.index.getEntry(hash)) && !yield(entry.GetChunk(position)) {
					return
				}
			}
		}
	}
}

// GetCompleteKey returns the last manifest that was found complete, unless its workspace had a newer one. It is zero if there is none.
func (w *Workspace) GetCompleteKey() TreeKey {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.completeKey
}

// GetCompleteGeneration returns the root generation of GetCompleteKey.
func (w *Workspace) GetCompleteGeneration() manifest.Generation {
	return w.GetCompleteKey().GetRootGeneration()
}

// MarkComplete reports whether all chunks of a cached manifest are in complete segments, and records it.
func (w *Workspace) MarkComplete(key TreeKey) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tree, found := w.trees[key]
	return found && w.markComplete(key, tree)
}

func (w *Workspace) markComplete(key TreeKey, tree manifest.Tree) bool {
	for range w.findChunks(w.complete, tree, func(entry indexEntry) bool { return !entry.isPresent || entry.segment.IsIncomplete() }) {
		return false
	}
	if m := w.findMember(key.ForkID); m != nil && key.Generation >= m.completeGeneration {
		w.planned, w.complete, w.completeKey, m.completeGeneration = tree, tree, key, key.Generation
		w.cache.setSummary(w.slot, key, true)
	}
	return true
}

// ReadChunk returns a verified chunk in buffer, which it grows if needed, or ErrMissing.
func (w *Workspace) ReadChunk(hash chunk.Hash, buffer []byte) ([]byte, error) {
	for range 2 { // The second attempt finds a chunk that has just moved to another segment.
		w.mutex.RLock()
		entry := w.index.getEntry(hash)
		w.mutex.RUnlock()
		if !entry.isPresent {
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
		if !w.index.getEntry(hash).isPresent {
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
		// An appended chunk may have been planned meanwhile. It counts once it is at that position.
		if w.index.add(segment, e, true); !w.index.getEntry(e.hash).isPresent {
			continue
		}
		for _, watcher := range w.watchers[e.hash] {
			if watcher.missingCount--; watcher.missingCount == 0 {
				watcher.notify()
			}
		}
		delete(w.watchers, e.hash)
	}
	return true
}
