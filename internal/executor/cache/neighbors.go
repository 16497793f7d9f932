package cache

import (
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// ListMissingNeighbors returns the missing chunks that are not in the tree, and share an attached segment with one that is.
// The tree's mount does not pin them, so storage may collect them while it is open.
func (p *Pin) ListMissingNeighbors() (neighbors []chunk.Ref) {
	digest := p.tree.Digest()
	if !slices.ContainsFunc(p.segments, func(s *Segment) bool { return s.IsIncomplete() && s.plan.treeDigest != digest }) {
		return nil // The search takes O(tree), and a cold mount has only segments that were planned for it.
	}
	isInTree := make(map[chunk.Hash]bool, p.tree.Len())
	for _, entry := range manifest.Diff(manifest.Tree{}, p.tree) {
		for _, hash := range entry.Chunks {
			isInTree[hash] = true
		}
	}
	for _, segment := range p.segments {
		if !segment.IsIncomplete() || !slices.ContainsFunc(segment.extents, func(e extent) bool { return isInTree[e.hash] }) {
			continue
		}
		for _, e := range segment.listMissingExtents() {
			if !isInTree[e.hash] {
				neighbors = append(neighbors, e.getRef())
			}
		}
	}
	return neighbors
}
