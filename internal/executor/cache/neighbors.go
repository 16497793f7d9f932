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
	var treeChunks chunk.Map[struct{}]
	for _, entry := range manifest.Diff(manifest.Tree{}, p.tree) {
		for _, hash := range entry.Chunks {
			treeChunks.Add(hash, struct{}{})
		}
	}
	isInTree := func(e extent) bool { _, found := treeChunks.Get(e.hash); return found }
	for _, segment := range p.segments {
		if !segment.IsIncomplete() || !slices.ContainsFunc(segment.extents, isInTree) {
			continue
		}
		for _, e := range segment.listMissingExtents() {
			if !isInTree(e) {
				neighbors = append(neighbors, e.getRef())
			}
		}
	}
	return neighbors
}
