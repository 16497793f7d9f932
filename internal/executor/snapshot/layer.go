package snapshot

import (
	"slices"

	"github.com/quillfern/snapws/internal/manifest"
)

// Layer is what must be written over one tree to obtain another: for each
// directory that contains a change at any depth, its affected children in name
// order. An Absent entry removes a path with all of its descendants. The root is "".
type Layer map[string][]manifest.Entry

// NewLayer returns the layer that turns from into to, and its number of entries.
func NewLayer(from, to manifest.Tree) (layer Layer, entryCount int) {
	layer = Layer{"": nil}
	var unsorted []string
	var addEntry func(entry manifest.Entry)
	addEntry = func(entry manifest.Entry) {
		parent, _ := manifest.SplitPath(entry.Path)
		siblings, ok := layer[parent]
		if !ok {
			directory := to.Get(parent)
			if directory.Kind != manifest.Directory {
				return // An ancestor's entry already removes this path.
			}
			addEntry(directory)
		}
		if len(siblings) > 0 && siblings[len(siblings)-1].Path > entry.Path {
			unsorted = append(unsorted, parent) // "a.txt" precedes "a/b", which brings in the unchanged "a".
		}
		layer[parent] = append(siblings, entry)
		if entryCount++; entry.Kind == manifest.Directory {
			layer[entry.Path] = nil
		}
	}
	for _, after := range manifest.Diff(from, to) {
		addEntry(after)
	}
	slices.Sort(unsorted)
	for _, directory := range slices.Compact(unsorted) {
		slices.SortFunc(layer[directory], comparePaths)
	}
	return layer, entryCount
}
