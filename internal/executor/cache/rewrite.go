package cache

import (
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

const (
	// minDeadBytes is the least amount of dead chunks that background compaction looks for.
	minDeadBytes = 32 << 20
	// compactionGrace protects chunks that a commit has added before a manifest lists them.
	compactionGrace = time.Minute
)

// A spacePolicy says what a replacement of segments does if the cache has no room for the copy.
type spacePolicy int

const (
	skipReplacement spacePolicy = iota
	// evictOrSkipReplacement needs a reference to the workspace, which could otherwise be evicted itself.
	evictOrSkipReplacement
	dropChunks
)

// CheckSegments retires every current segment that is damaged or no longer has its
// name, and copies its intact chunks to a new one. It costs two stat calls per unchanged segment.
func (w *Workspace) CheckSegments() {
	isBad := func(segment *Segment) bool {
		return segment.findHiddenChange(&w.cache.writeWatcher) || !segment.check() || !segment.isShareable()
	}
	if !slices.ContainsFunc(w.listCurrentSegments(), isBad) {
		return
	}
	w.rewriteMutex.Lock()
	defer w.rewriteMutex.Unlock()
	var bad []*Segment
	for _, segment := range w.listCurrentSegments() {
		if isBad(segment) {
			slog.Warn("replacing a cache segment that was changed or deleted", "path", segment.path, "damaged", segment.getState() == stateDamaged)
			damagedSegments.Inc()
			bad = append(bad, segment)
		}
	}
	w.replaceSegments(bad, func(chunk.Hash) bool { return true }, dropChunks)
}

// listLiveChunks returns the chunks of the newest manifest and of all pins.
func (w *Workspace) listLiveChunks() map[chunk.Hash]struct{} {
	w.mutex.RLock()
	trees := w.getLiveTrees()
	w.mutex.RUnlock()
	live := make(map[chunk.Hash]struct{})
	var previous manifest.Tree
	for _, tree := range trees {
		for _, entry := range manifest.Diff(previous, tree) {
			for _, hash := range entry.Chunks {
				live[hash] = struct{}{}
			}
		}
		previous = tree
	}
	return live
}

// compact replaces the segments that are mostly dead. Copying at most as much as it
// frees keeps the amortized cost at one more write per fetched byte.
func (w *Workspace) compact(now time.Time) {
	w.mutex.Lock()
	usage, tree := w.slot.usage.Load(), w.trees[w.getRecentKey()]
	w.compactedUsage = min(w.compactedUsage, usage)
	// Without the padding, a first download of small files would look like dead chunks, and the search would stall it.
	due := len(w.members) > 0 && usage > max(w.compactedUsage, EstimateSize(tree))*5/4+minDeadBytes
	w.mutex.Unlock()
	if !due {
		return
	}
	skippedRecent := false
	w.replaceSparse(skipReplacement, func(segment *Segment, liveBytes int64) bool {
		sparse, recent := liveBytes*2 <= segment.size, now.Sub(segment.appendTime) < compactionGrace
		skippedRecent = skippedRecent || sparse && recent
		return sparse && !recent && !segment.IsIncomplete()
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !skippedRecent {
		w.compactedUsage = w.slot.usage.Load()
	}
}

// hasExcess reports whether the current segments exceed neededBytes by a quarter and by a sixteenth of the cache. The caller holds the mutex.
// A pin that held them all would then keep much space from the next mounts, and from its own rebase.
func (w *Workspace) hasExcess(neededBytes int64) bool {
	return sumSegmentSizes(w.segments) > neededBytes*5/4+w.cache.config.SizeLimit/16
}

func sumSegmentSizes(segments []*Segment) (byteCount int64) {
	for _, segment := range segments {
		byteCount += segment.getSize()
	}
	return byteCount
}

// CompactExcess precedes Attach. If the workspace has an excess, it replaces the segments that are mostly dead, before the pin can hold them.
func (p *Pin) CompactExcess() {
	w := p.workspace
	w.mutex.Lock()
	w.compactedSize = min(w.compactedSize, sumSegmentSizes(w.segments))
	isDue := w.hasExcess(max(w.compactedSize, EstimateSize(p.tree)))
	w.mutex.Unlock()
	if !isDue {
		return
	}
	w.replaceSparse(evictOrSkipReplacement, func(segment *Segment, liveBytes int64) bool {
		return liveBytes*2 <= segment.size && !segment.IsIncomplete()
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.compactedSize = sumSegmentSizes(w.segments)
}

// Reclaim frees dead manifests, and the dead chunks of segments that no mount uses, for a mount that does not
// fit otherwise. It drops live chunks that it has no room to copy. It reports whether it freed any.
func (w *Workspace) Reclaim() bool {
	w.removeIdleMembers()
	hasFreedManifests := w.reclaimManifests()
	return w.replaceSparse(dropChunks, func(segment *Segment, liveBytes int64) bool {
		return segment.pinCount == 0 && liveBytes < segment.size
	}) || hasFreedManifests
}

// replaceSparse replaces the segments that isSelected accepts, which it calls with all locks held.
func (w *Workspace) replaceSparse(policy spacePolicy, isSelected func(segment *Segment, liveBytes int64) bool) bool {
	w.rewriteMutex.Lock()
	defer w.rewriteMutex.Unlock()
	live := w.listLiveChunks()
	isLive := func(hash chunk.Hash) bool { _, found := live[hash]; return found }
	var selected []*Segment
	w.mutex.RLock()
	for _, segment := range w.segments {
		segment.mutex.Lock()
		var liveBytes int64
		for _, e := range segment.extents {
			if entry := w.index.getEntry(e.hash); isLive(e.hash) && entry.segment == segment && entry.block == e.block {
				liveBytes += alignSize(int(e.size))
			}
		}
		if segment.size > 0 && isSelected(segment, liveBytes) {
			selected = append(selected, segment)
		}
		segment.mutex.Unlock()
	}
	w.mutex.RUnlock()
	return w.replaceSegments(selected, isLive, policy)
}

// replaceSegments copies the intact chunks that keep accepts, then retires the segments.
// The caller holds rewriteMutex.
func (w *Workspace) replaceSegments(segments []*Segment, keep func(chunk.Hash) bool, policy spacePolicy) bool {
	if len(segments) == 0 {
		return false
	}
	var byteCount int64
	for _, segment := range segments {
		segment.seal(stateCurrent)
		for _, e := range segment.getExtents() {
			if keep(e.hash) {
				byteCount += getDiskCost(int(e.size))
			}
		}
	}
	if w.cache.tryReserve(byteCount) || policy == evictOrSkipReplacement && w.cache.reserve(byteCount) == nil {
		writer := w.newReservedWriter(byteCount, new(appendTarget))
		if err := copyChunks(writer, segments, keep); err != nil {
			slog.Warn("cannot copy cached chunks, which will be fetched again", "workspace", w.ID(), "error", err)
		}
		writer.Close()
	} else if policy != dropChunks {
		return false
	}

	w.mutex.Lock()
	for _, segment := range segments {
		segment.seal(stateRetired)
	}
	w.retired = append(w.retired, segments...)
	w.segments = slices.DeleteFunc(slices.Clone(w.segments), func(segment *Segment) bool { return slices.Contains(segments, segment) })
	w.index, w.indexVersion = buildIndex(w.segments), w.indexVersion+1
	w.recheckMembers()
	w.mutex.Unlock()

	for _, segment := range segments {
		w.cache.notifyRetired(segment.path)
	}
	if err := w.flush(); err != nil {
		slog.Warn("cannot publish a cache segment", "error", err)
	}
	w.removeUnpinned()
	return true
}

func copyChunks(writer *Writer, segments []*Segment, keep func(chunk.Hash) bool) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxLaneCount))
	for _, segment := range segments {
		for batch := range slices.Chunk(segment.getExtents(), 64) {
			group.Go(func() error {
				buffer := bufferPool.Get().(*[chunk.MaxSize]byte)
				defer bufferPool.Put(buffer)
				for _, e := range batch {
					if !keep(e.hash) {
						continue
					}
					if data, err := segment.read(e, buffer[:]); err == nil {
						if err := writer.write(chunk.Content{Hash: e.hash, Data: data}); err != nil {
							return err
						}
						copiedBytes.Add(float64(len(data)))
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// removeUnpinned deletes the retired segments that no pin uses.
func (w *Workspace) removeUnpinned() {
	var unpinned []*Segment
	w.mutex.Lock()
	w.retired = slices.DeleteFunc(w.retired, func(segment *Segment) bool {
		if segment.pinCount == 0 {
			unpinned = append(unpinned, segment)
		}
		return segment.pinCount == 0
	})
	w.mutex.Unlock()
	for _, segment := range unpinned {
		w.cache.notifyRetired(segment.path) // A pin may have built a layer over it since its retirement.
		_ = os.Remove(segment.path)         // A leftover is deleted when the workspace is next loaded.
		segment.close()
		w.slot.addUsage(-segment.getSize())
	}
}
