package cache

import (
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// ListUnpinnedNeighbors returns the missing chunks that share an attached segment with a chunk of the tree,
// and are neither in the tree nor in that of a mount. Storage may collect those at any time.
func (p *Pin) ListUnpinnedNeighbors() (neighbors []chunk.Ref) {
	isPinned := make(map[chunk.Hash]bool, p.tree.Len())
	addDifference := func(previous, tree manifest.Tree) {
		for _, entry := range manifest.Diff(previous, tree) {
			for _, hash := range entry.Chunks {
				isPinned[hash] = true
			}
		}
	}
	addDifference(manifest.Tree{}, p.tree)
	for _, segment := range p.segments {
		if !segment.IsIncomplete() || !slices.ContainsFunc(segment.extents, func(e extent) bool { return isPinned[e.hash] }) {
			continue
		}
		for _, e := range segment.listMissingExtents() {
			if !isPinned[e.hash] {
				neighbors = append(neighbors, e.getRef())
			}
		}
	}
	if len(neighbors) == 0 {
		return nil
	}
	for key := range p.workspace.listMountedKeys() {
		if tree, found := p.workspace.GetTree(key); found {
			addDifference(p.tree, tree)
		}
	}
	return slices.DeleteFunc(neighbors, func(ref chunk.Ref) bool { return isPinned[ref.Hash] })
}

// listMountedKeys returns the keys of the pins that have a holder.
func (w *Workspace) listMountedKeys() map[TreeKey]struct{} {
	w.cache.mutex.Lock()
	defer w.cache.mutex.Unlock()
	keys := map[TreeKey]struct{}{}
	for _, h := range w.cache.holders {
		if h.pin.workspaceID == w.ID() {
			keys[h.pin.key] = struct{}{}
		}
	}
	return keys
}
