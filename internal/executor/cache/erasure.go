package cache

import (
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// An Erasure removes from one Workspace what purged generations may have left there.
//
// The cache does not record which manifest a chunk came from, and a fork's manifest may be outdated or its workspace gone.
// So an Erasure keeps only the members that have a pin, and the root unless its newest manifest was purged. It then
// replaces each segment that has any other chunk. That set of segments is fixed, so later dead chunks do not prolong it.
type Erasure struct {
	// MayHaveLostGenerations keeps only pinned manifests. One that storage has lost can have purged content, whatever its number.
	MayHaveLostGenerations bool

	cache       *Cache
	workspaceID id.Workspace
	// end is the first generation of its member that was not purged. The zero value stands for unknown purges.
	end TreeKey
	// segmentPaths is nil until the manifests are dropped.
	segmentPaths map[string]bool
}

// NewErasure covers the generations before end in the Workspace with this ID.
func (c *Cache) NewErasure(workspaceID id.Workspace, end TreeKey) *Erasure {
	return &Erasure{cache: c, workspaceID: workspaceID, end: end}
}

// NewFullErasure covers every Workspace, for an executor that has missed purges.
func (c *Cache) NewFullErasure() (erasures []*Erasure) {
	for _, s := range c.listSlots() {
		erasures = append(erasures, c.NewErasure(s.id, TreeKey{}))
	}
	return erasures
}

// WorkspaceID returns the ID under which the content is cached.
func (e *Erasure) WorkspaceID() id.Workspace { return e.workspaceID }

func (e *Erasure) isPurged(key TreeKey) bool {
	return key.ForkID == e.end.ForkID && key.Generation < e.end.Generation
}

// Advance erases what no pin holds, and reports whether nothing is left.
func (e *Erasure) Advance() (isDone bool, err error) {
	if !e.cache.HasWorkspace(e.workspaceID) {
		return true, nil
	}
	w, err := e.cache.Acquire(e.workspaceID)
	if err != nil {
		return false, err
	}
	defer w.Release()
	w.slot.loadMutex.Lock() // It keeps maintenance from rewriting a log at the same time.
	defer w.slot.loadMutex.Unlock()
	if e.segmentPaths == nil {
		if !e.dropMembers(w) {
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

// dropMembers does nothing and returns false while a purged generation has a pin.
func (e *Erasure) dropMembers(w *Workspace) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	root := w.findMember(id.Workspace{})
	isKept := map[id.Workspace]bool{{}: root != nil && e.end.Generation != 0 && !e.isPurged(root.latest)}
	newestPinned := map[id.Workspace]manifest.Generation{}
	for key := range w.pinCounts {
		if e.isPurged(key) {
			return false
		}
		isKept[key.ForkID] = true
		if _, found := w.trees[key]; found {
			newestPinned[key.ForkID] = max(newestPinned[key.ForkID], key.Generation)
		}
	}
	if e.MayHaveLostGenerations {
		for _, m := range w.members {
			m.latest.Generation = newestPinned[m.latest.ForkID]
			isKept[m.latest.ForkID] = m.latest.Generation != 0
		}
	}
	w.members = slices.DeleteFunc(w.members, func(m *member) bool { return !isKept[m.latest.ForkID] })
	w.cache.retainSummaries(w.slot, func(forkID id.Workspace) bool { return isKept[forkID] })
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
