package pathrules

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/format/pathglob"
)

// A Group is a set of paths that conflict together: some entries of one directory, called its roots, with their descendants.
// It is defined by names and globs, so it includes paths that do not exist yet. It is immutable.
type Group struct {
	Directory string
	// Names and Globs select the roots by name. Both are sorted.
	Names []string
	Globs []GroupGlob
}

// A GroupGlob selects roots of a group.
type GroupGlob struct {
	// Name matches the name of every root.
	Name *pathglob.Glob
	// path, if set, must match the root's whole path as well. That is for a glob whose braces enclose a slash.
	path *pathglob.Glob
}

func (g GroupGlob) String() string { return fmt.Sprintf("%q%v", g.Name, g.path) }

// NewSubtreeGroup returns the group of root and its descendants.
func NewSubtreeGroup(root string) *Group {
	directory, name := manifest.SplitPath(root)
	return &Group{Directory: directory, Names: []string{name}}
}

// GetKey returns a string that exactly the equal groups share.
func (g *Group) GetKey() string { return fmt.Sprintf("%q%q%v", g.Directory, g.Names, g.Globs) }

// Join returns the union of two groups of one directory. Either may be nil.
func (g *Group) Join(other *Group) *Group {
	if g == nil {
		return other
	} else if other == nil {
		return g
	}
	globs := slices.Concat(g.Globs, other.Globs)
	slices.SortFunc(globs, func(a, b GroupGlob) int { return strings.Compare(a.String(), b.String()) })
	return &Group{Directory: g.Directory, Names: slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.Names, other.Names)))), Globs: slices.Compact(globs)}
}

// FindRoot returns the root at or above target, or "" if target is not in the group.
func (g *Group) FindRoot(target string) string {
	rest, ok := strings.CutPrefix(target, manifest.GetPrefix(g.Directory))
	if !ok || rest == "" {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	root := target[:len(target)-len(rest)+len(name)]
	isMatch := func(glob GroupGlob) bool { return glob.Name.Match(name) && (glob.path == nil || glob.path.Match(root)) }
	if slices.Contains(g.Names, name) || slices.ContainsFunc(g.Globs, isMatch) {
		return root
	}
	return ""
}

// Contains reports whether target is in the group.
func (g *Group) Contains(target string) bool { return g.FindRoot(target) != "" }

// AllRoots iterates over the roots that exist in tree.
func (g *Group) AllRoots(tree manifest.Tree) iter.Seq[manifest.Entry] {
	return func(yield func(manifest.Entry) bool) {
		if len(g.Globs) == 0 {
			for _, name := range g.Names {
				if entry := tree.Get(manifest.JoinPath(g.Directory, name)); entry.Exists() && !yield(entry) {
					return
				}
			}
			return
		}
		for entry := range tree.Children(g.Directory) {
			if g.Contains(entry.Path) && !yield(entry) {
				return
			}
		}
	}
}
