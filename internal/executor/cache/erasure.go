package cache

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An Erasure removes from one Workspace everything but the live generations that may stay.
//
// The cache does not record which manifest a chunk came from. So an Erasure drops manifests first, and then replaces each segment
// that has a chunk which no remaining manifest has. That set of segments is fixed, so later dead chunks do not prolong it.
type Erasure struct {
	cache       *Cache
	workspaceID id.Workspace
	// segmentPaths is nil until the manifests are dropped.
	segmentPaths map[string]bool
}

// A GenerationCheck reports for each generation whether it must be erased.
type GenerationCheck func([]*pb.CachedGeneration) (isDropped []bool, _ error)

// NewErasure covers the Workspace with this ID.
func (c *Cache) NewErasure(workspaceID id.Workspace) *Erasure {
	return &Erasure{cache: c, workspaceID: workspaceID}
}

// ListWorkspaceIDs returns the ID of each Workspace that may have files. It loads none.
func (c *Cache) ListWorkspaceIDs() []id.Workspace {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.slots))
}

// WorkspaceID returns the ID under which the content is cached.
func (e *Erasure) WorkspaceID() id.Workspace { return e.workspaceID }

// Advance erases what no pin holds, and reports whether nothing is left.
func (e *Erasure) Advance(check GenerationCheck) (isDone bool, err error) {
	if !e.cache.HasWorkspace(e.workspaceID) {
		return true, nil
	}
	w, err := e.cache.Acquire(e.workspaceID)
	if err != nil {
		return false, err
	}
	defer w.Release()
	var dropped map[TreeKey]manifest.Digest
	if e.segmentPaths == nil {
		if dropped, err = w.findDroppedManifests(check); err != nil {
			return false, err
		}
	}
	w.slot.loadMutex.Lock() // It keeps maintenance from rewriting a log at the same time.
	defer w.slot.loadMutex.Unlock()
	if e.segmentPaths == nil {
		if !w.dropManifests(dropped) {
			return false, nil
		}
		if err := w.manifestLog.rewrite(w.pruneManifests); err != nil {
			return false, err
		}
		e.segmentPaths = w.listSegmentsWithDeadChunks()
	}
	isListed := func(segment *Segment) bool { return e.segmentPaths[segment.path] }
	if slices.ContainsFunc(w.listCurrentSegments(), isListed) {
		// The download of an incomplete segment goes on while a mount reads from it.
		w.replaceSparse(dropChunks, func(segment *Segment, _ int64) bool {
			return isListed(segment) && (segment.pinCount == 0 || !segment.IsIncomplete())
		})
	}
	if slices.ContainsFunc(w.listSegments(), isListed) {
		return false, nil
	}
	e.cache.waitForDeletions()
	err = w.indexLog.rewrite(w.encodeIndex)
	return err == nil, err
}

// findDroppedManifests passes the newest manifest of each member and those of all pins to check, and returns the digests of those that it selects.
func (w *Workspace) findDroppedManifests(check GenerationCheck) (map[TreeKey]manifest.Digest, error) {
	w.mutex.RLock()
	trees := w.getLiveTrees()
	keys := slices.AppendSeq(slices.Collect(maps.Keys(trees)), maps.Keys(w.pinCounts))
	w.mutex.RUnlock()
	slices.SortFunc(keys, compareKeys)
	keys = slices.Compact(keys)
	generations := make([]*pb.CachedGeneration, len(keys))
	for index, key := range keys {
		generations[index] = &pb.CachedGeneration{WorkspaceId: cmp.Or(key.ForkID, w.ID()).Bytes(), Generation: uint64(key.Generation)}
		if tree, isCached := trees[key]; isCached {
			digest := tree.PlainDigest()
			generations[index].Digest = digest[:]
		}
	}
	isDropped, err := check(generations)
	if err != nil {
		return nil, err
	}
	dropped := map[TreeKey]manifest.Digest{}
	for index, key := range keys {
		if isDropped[index] {
			dropped[key] = trees[key].PlainDigest()
		}
	}
	return dropped, nil
}

// dropManifests makes the manifests dead that still have these digests. It does nothing and returns false while one of them has a pin.
func (w *Workspace) dropManifests(dropped map[TreeKey]manifest.Digest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isDropped := func(key TreeKey) bool {
		digest, found := dropped[key]
		return found && digest == w.trees[key].PlainDigest()
	}
	newestPinned := map[id.Workspace]manifest.Generation{}
	for key := range w.pinCounts {
		if isDropped(key) {
			return false
		}
		if _, found := w.trees[key]; found {
			newestPinned[key.ForkID] = max(newestPinned[key.ForkID], key.Generation)
		}
	}
	for _, m := range w.members {
		if isDropped(m.latest) {
			m.latest.Generation, m.completeGeneration = newestPinned[m.latest.ForkID], 0
			w.cache.setSummary(w.slot, TreeKey{ForkID: m.latest.ForkID}, false)
		}
	}
	w.members = slices.DeleteFunc(w.members, func(m *member) bool { return m.latest.Generation == 0 })
	w.recheckMembers()
	return true
}

// listSegmentsWithDeadChunks also lists a segment with bytes that its index lacks, as after a crash.
func (w *Workspace) listSegmentsWithDeadChunks() map[string]bool {
	live, paths := w.listLiveChunks(), map[string]bool{}
	isLive := func(hash chunk.Hash) bool { _, found := live[hash]; return found }
	for _, segment := range w.listSegments() {
		var liveBytes int64
		segment.mutex.Lock()
		for _, e := range segment.extents {
			if isLive(e.hash) {
				liveBytes += alignSize(int(e.size))
			}
		}
		if liveBytes < segment.size {
			paths[segment.path] = true
		}
		segment.mutex.Unlock()
	}
	return paths
}
