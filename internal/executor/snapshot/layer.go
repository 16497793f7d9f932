package snapshot

import (
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// Layer is what must be written over one tree to obtain another: for each
// directory that contains a change at any depth, its affected children in name
// order. An Absent entry removes a path with all of its descendants. The root is "".
// The entries belong to the tree, and must not be modified.
type Layer map[string][]*manifest.Entry

// NewLayer returns the layer that turns from into to, and its number of entries.
func NewLayer(from, to manifest.Tree) (layer Layer, entryCount int) {
	b := layerBuilder{layer: Layer{}, to: to, open: []openDirectory{{}}}
	for entry := range manifest.AllChanges(from, to) {
		b.addEntry(entry)
	}
	for len(b.open) > 0 {
		b.closeDirectory()
	}
	return b.layer, b.entryCount
}

// layerBuilder uses that a directory's descendants are contiguous in path order: it collects
// the children of the open directories on one stack, and copies each list once, at its final length.
type layerBuilder struct {
	layer      Layer
	to         manifest.Tree
	entryCount int
	// open has the ancestors of the last entry, from the root down.
	open     []openDirectory
	children []*manifest.Entry
}

// openDirectory is a directory whose children start at firstChild on the stack.
type openDirectory struct {
	path       string
	firstChild int
}

// addEntry reports false if an ancestor's entry already removes the path.
func (b *layerBuilder) addEntry(entry *manifest.Entry) bool {
	parent, _ := manifest.SplitPath(entry.Path)
	for !manifest.IsWithin(parent, b.open[len(b.open)-1].path) {
		b.closeDirectory()
	}
	if b.open[len(b.open)-1].path != parent {
		if _, isAdded := b.layer[parent]; !isAdded {
			if directory := b.to.Get(parent); directory.Kind != manifest.Directory || !b.addEntry(&directory) {
				return false
			}
		}
		b.open = append(b.open, openDirectory{path: parent, firstChild: len(b.children)})
	}
	b.children = append(b.children, entry)
	if b.entryCount++; entry.Kind == manifest.Directory {
		b.layer[entry.Path] = nil
	}
	return true
}

func compareChildren(a, b *manifest.Entry) int { return strings.Compare(a.Path, b.Path) }

func (b *layerBuilder) closeDirectory() {
	directory := b.open[len(b.open)-1]
	children := append([]*manifest.Entry(nil), b.children[directory.firstChild:]...)
	if !slices.IsSortedFunc(children, compareChildren) { // "a.txt" precedes "a/b", which brings in the unchanged "a".
		slices.SortFunc(children, compareChildren)
	}
	b.layer[directory.path], b.open, b.children = children, b.open[:len(b.open)-1], b.children[:directory.firstChild]
}
