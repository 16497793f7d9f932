package manifest

import (
	"fmt"
	"hash/maphash"

	"github.com/cespare/xxhash/v2"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

// MaxPartCount bounds the parts in which a manifest is read.
const MaxPartCount = 16

// GetPartIndex returns which of partCount parts has path. It depends on nothing else, so storage nodes
// divide a manifest alike without coordination. Siblings share a part, which keeps their paths short when packed.
func GetPartIndex(path string, partCount uint32) uint32 {
	parent, _ := SplitPath(path)
	return uint32(xxhash.Sum64String(parent) % uint64(partCount))
}

// A Page is a sorted run of a tree's nodes, hashed but not yet linked. Pages can be prepared concurrently.
type Page struct {
	nodes      []node
	sums       digestSums
	totalBytes int64
}

// NewPage unpacks entries for a tree that maintains the keyed sum of key, which may be nil.
func NewPage(packed *pb.PackedEntries, key *DigestKey) (Page, error) {
	page := Page{nodes: make([]node, 0, min(packed.GetEntryCount(), MaxPackedCount))}
	err := visitPacked(packed, func(entry Entry) {
		page.nodes = append(page.nodes, node{entry: entry, priority: maphash.String(prioritySeed, entry.Path)})
		page.sums, page.totalBytes = page.sums.add(computeSums(entry, key)), page.totalBytes+entry.Size
	})
	return page, err
}

// partCursor iterates over the nodes of one part.
type partCursor struct {
	nodes []node
	pages []Page
}

// peekNode returns nil at the end.
func (c *partCursor) peekNode() *node {
	for len(c.nodes) == 0 {
		if len(c.pages) == 0 {
			return nil
		}
		c.nodes, c.pages = c.pages[0].nodes, c.pages[1:]
	}
	return &c.nodes[0]
}

// JoinParts merges disjoint parts, each in path order, in linear time. It consumes the pages, which were made with key.
func JoinParts(parts [][]Page, key *DigestKey) (Tree, error) {
	tree, cursors := Tree{key: key}, make([]partCursor, len(parts))
	for index, pages := range parts {
		cursors[index].pages = pages
		for _, page := range pages {
			tree.entryCount, tree.totalBytes, tree.sums = tree.entryCount+int64(len(page.nodes)), tree.totalBytes+page.totalBytes, tree.sums.add(page.sums)
		}
	}
	var spine rightSpine
	previousPath := ""
	for {
		// The cursor with the lowest path supplies nodes up to the lowest path of the others.
		var lowest *partCursor
		var next, limit *node
		for index := range cursors {
			switch n := cursors[index].peekNode(); {
			case n == nil:
			case next == nil || n.entry.Path < next.entry.Path:
				lowest, next, limit = &cursors[index], n, next
			case limit == nil || n.entry.Path < limit.entry.Path:
				limit = n
			}
		}
		if next == nil {
			tree.root = spine.getRoot()
			return tree, nil
		}
		for ; next != nil && (limit == nil || next.entry.Path <= limit.entry.Path); next = lowest.peekNode() {
			if next.entry.Path <= previousPath || !next.entry.Exists() {
				return Tree{}, fmt.Errorf("%w: entry %q is a deletion, or does not sort after %q", chunk.ErrCorrupt, next.entry.Path, previousPath)
			}
			spine, previousPath, lowest.nodes = spine.appendNode(next), next.entry.Path, lowest.nodes[1:]
		}
	}
}
