package changeset

import (
	"slices"

	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A PathSelection is what `commit --path` saves: the named paths with their descendants, and the atomic groups that they need.
// Everything else keeps its saved entry, and so stays a change of the mount.
type PathSelection struct {
	isNamed    map[string]bool
	isAncestor map[string]bool
	// groups holds, by directory, the union of the groups that reach beyond the named paths.
	groups map[string]*pathrules.Group
}

// NewPathSelection selects paths, which are normalized.
func NewPathSelection(paths [][]byte) *PathSelection {
	s := &PathSelection{isNamed: map[string]bool{}, isAncestor: map[string]bool{}, groups: map[string]*pathrules.Group{}}
	for _, path := range paths {
		s.isNamed[string(path)] = true
		for ancestor := range manifest.Ancestors(string(path)) {
			s.isAncestor[ancestor] = true
		}
	}
	return s
}

// IsAncestor implements snapshot.Selection.
func (s *PathSelection) IsAncestor(path string) bool { return s.isAncestor[path] }

// Contains implements snapshot.Selection.
func (s *PathSelection) Contains(path string) bool {
	for ancestor := range manifest.Ancestors(path) {
		if group := s.groups[ancestor]; s.isNamed[ancestor] || group != nil && group.Contains(path) {
			return true
		}
	}
	return s.isNamed[path]
}

// AddGroup selects group, and reports whether that added a path.
func (s *PathSelection) AddGroup(group *pathrules.Group) bool {
	isUnselected := func(name string) bool { return !s.Contains(manifest.JoinPath(group.Directory, name)) }
	if s.Contains(group.Directory) || len(group.Globs) == 0 && !slices.ContainsFunc(group.Names, isUnselected) {
		return false
	}
	known := s.groups[group.Directory]
	s.groups[group.Directory] = known.Join(group)
	return known == nil || known.GetKey() != s.groups[group.Directory].GetKey()
}

// HasNamedRoot reports whether a named path is a root of group, such as a database of which only the log has changed.
func (s *PathSelection) HasNamedRoot(group *pathrules.Group) bool {
	for path := range s.isNamed {
		if path != "" && group.FindRoot(path) == path {
			return true
		}
	}
	return false
}

// FindLinkedAncestor returns a symbolic link of tree above a named path, or "".
func (s *PathSelection) FindLinkedAncestor(tree manifest.Tree) string {
	for ancestor := range s.isAncestor {
		if tree.Get(ancestor).Kind == manifest.Symlink {
			return ancestor
		}
	}
	return ""
}

// IsSelected reports whether the commit of capture saves path.
func IsSelected(capture *snapshot.Capture, path string) bool {
	return capture.Selection == nil || capture.Selection.Contains(path)
}

// KeepSelected reduces changes and skipped to the selection of capture, and the new directories that its entries need.
func KeepSelected(capture *snapshot.Capture, changes List, skipped []*pb.SkippedPath) (List, []*pb.SkippedPath) {
	if capture.Selection == nil {
		return changes, skipped
	}
	isParent := map[string]bool{}
	for c := range changes.All() {
		if c.After.Exists() && IsSelected(capture, c.After.Path) {
			for ancestor := range manifest.Ancestors(c.After.Path) {
				isParent[ancestor] = true
			}
		}
	}
	changes = slices.DeleteFunc(changes, func(listed ListedChange) bool {
		isNeeded := isParent[listed.GetPath()] && listed.Expand().Before.Kind != manifest.Directory
		return !isNeeded && !IsSelected(capture, listed.GetPath())
	})
	return changes, slices.DeleteFunc(skipped, func(entry *pb.SkippedPath) bool {
		return !IsSelected(capture, string(entry.GetPath())) && !capture.Selection.IsAncestor(string(entry.GetPath()))
	})
}
