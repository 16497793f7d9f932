package changeset

import (
	"iter"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A Change is a path whose captured content differs from what the mount last saved.
type Change struct {
	Before, After manifest.Entry
	// Group is the path's atomic group, or nil.
	Group *pathrules.Group
}

// IsDirectory reports whether either entry is one.
func (c Change) IsDirectory() bool {
	return c.Before.Kind == manifest.Directory || c.After.Kind == manifest.Directory
}

// List holds changes in path order, in 24 bytes each.
type List []ListedChange

// A ListedChange is the compact form of a Change.
type ListedChange struct {
	manifest.Difference
	Group *pathrules.Group
}

// Expand returns the Change of c.
func (c ListedChange) Expand() (expanded Change) {
	expanded.Before, expanded.After = c.GetEntries()
	expanded.Group = c.Group
	return expanded
}

// All iterates over the changes.
func (l List) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for _, listed := range l {
			if !yield(listed.Expand()) {
				return
			}
		}
	}
}

// Find returns the change of path, if there is one.
func (l List) Find(path string) (Change, bool) {
	index, found := slices.BinarySearchFunc(l, path, func(c ListedChange, path string) int { return strings.Compare(c.GetPath(), path) })
	if !found {
		return Change{}, false
	}
	return l[index].Expand(), true
}

// ListDeletedPaths returns the files and links that the changes remove, in path order.
func (l List) ListDeletedPaths() (paths []string) {
	for c := range l.All() {
		if isFileOrLink(c.Before) && c.After.Kind != c.Before.Kind {
			paths = append(paths, c.Before.Path)
		}
	}
	return paths
}

// HasFileOrLink reports whether either entry is one.
func (c Change) HasFileOrLink() bool {
	return c.Before.Exists() && c.Before.Kind != manifest.Directory || c.After.Exists() && c.After.Kind != manifest.Directory
}

// ListContentChanges returns the differences of two trees, other than those of times alone.
func ListContentChanges(from, to manifest.Tree) (changes List) {
	for difference := range manifest.AllDifferences(from, to) {
		if before, after := difference.GetEntries(); !before.HasSameContent(after) {
			changes = append(changes, ListedChange{Difference: difference})
		}
	}
	return changes
}

// ListChangedDirectories returns, in path order, the directories of tree at or above the changes that isIncluded accepts.
// It omits those in an atomic group, which conflicts as a whole anyway.
func ListChangedDirectories(tree manifest.Tree, changes List, isIncluded func(Change) bool) []string {
	isListed := map[string]bool{}
	for c := range changes.All() {
		path := c.After.Path
		if c.Group != nil {
			path = c.Group.Directory
		} else if !c.IsDirectory() {
			path, _ = manifest.SplitPath(path)
		}
		if isListed[path] || c.Before.HasSameContent(c.After) || !isIncluded(c) {
			continue
		}
		for ; path != "" && !isListed[path]; path, _ = manifest.SplitPath(path) {
			isListed[path] = true
		}
	}
	return slices.DeleteFunc(sortKeys(isListed), func(path string) bool { return tree.Get(path).Kind != manifest.Directory })
}

// IsBelowAny reports whether one of directories is an ancestor of path.
func IsBelowAny(path string, directories map[string]bool) bool {
	for ancestor := range manifest.Ancestors(path) {
		if directories[ancestor] {
			return true
		}
	}
	return false
}

// IsDeletedOnBothSides reports whether c removes a file or symbolic link, and upstream, the head's entry, lacks it too.
// An entry of another kind may have taken its path.
func (c Change) IsDeletedOnBothSides(upstream manifest.Entry) bool {
	return isFileOrLink(c.Before) && c.After.Kind != c.Before.Kind && upstream.Kind != c.Before.Kind
}
