package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A pathSelection is what `commit --path` saves: the named paths with their descendants, and the atomic groups that they need.
// Everything else keeps its saved entry, and so stays a change of the mount.
type pathSelection struct {
	isNamed    map[string]bool
	isAncestor map[string]bool
	// groups holds, by directory, the union of the groups that reach beyond the named paths.
	groups map[string]*pathrules.Group
}

func newPathSelection(paths [][]byte) *pathSelection {
	s := &pathSelection{isNamed: map[string]bool{}, isAncestor: map[string]bool{}, groups: map[string]*pathrules.Group{}}
	for _, path := range paths {
		s.isNamed[string(path)] = true
		for ancestor := range manifest.Ancestors(string(path)) {
			s.isAncestor[ancestor] = true
		}
	}
	return s
}

func (s *pathSelection) IsAncestor(path string) bool { return s.isAncestor[path] }

func (s *pathSelection) Contains(path string) bool {
	for ancestor := range manifest.Ancestors(path) {
		if group := s.groups[ancestor]; s.isNamed[ancestor] || group != nil && group.Contains(path) {
			return true
		}
	}
	return s.isNamed[path]
}

// addGroup selects group, and reports whether that added a path.
func (s *pathSelection) addGroup(group *pathrules.Group) bool {
	isUnselected := func(name string) bool { return !s.Contains(manifest.JoinPath(group.Directory, name)) }
	if s.Contains(group.Directory) || len(group.Globs) == 0 && !slices.ContainsFunc(group.Names, isUnselected) {
		return false
	}
	known := s.groups[group.Directory]
	s.groups[group.Directory] = known.Join(group)
	return known == nil || known.GetKey() != s.groups[group.Directory].GetKey()
}

// hasNamedRoot reports whether a named path is a root of group, such as a database of which only the log has changed.
func (s *pathSelection) hasNamedRoot(group *pathrules.Group) bool {
	for path := range s.isNamed {
		if path != "" && group.FindRoot(path) == path {
			return true
		}
	}
	return false
}

// CapturePaths is Capture for a commit that saves only paths, or everything if there are none.
// Only a capture tells which atomic groups they need, so it is repeated if one reaches beyond them.
func (l *CommitState) CapturePaths(ctx context.Context, mount snapshot.Mount, options snapshot.CaptureOptions, paths [][]byte) (*snapshot.Capture, error) {
	selection := newPathSelection(paths)
	if len(paths) == 0 || selection.isNamed[""] {
		return l.Capture(ctx, mount, options)
	}
	options.Selection = selection
	for {
		capture, err := l.Capture(ctx, mount, options)
		if err != nil {
			return nil, err
		}
		isExtended, err := l.extendSelection(ctx, capture, selection)
		if err == nil && !isExtended {
			return capture, nil
		}
		capture.Close()
		if err != nil {
			return nil, err
		}
	}
}

// extendSelection adds the groups that the selected changes of capture need.
func (l *CommitState) extendSelection(ctx context.Context, capture *snapshot.Capture, selection *pathSelection) (isExtended bool, _ error) {
	for ancestor := range selection.isAncestor {
		if capture.Tree.Get(ancestor).Kind == manifest.Symlink {
			return false, apierror.New(apierror.InvalidArgument, "a path to commit leads through the symbolic link %q: name its target instead", ancestor)
		}
	}
	classifier := newClassifier(ctx, l.rules, capture, capture.Tree, l.savedTree)
	isAdded := map[*pathrules.Group]bool{nil: true}
	for _, listed := range listContentChanges(l.savedTree, capture.Tree) {
		// A group that is needed lies in a selected directory, or in one above a selected path.
		group := classifier.Classify(listed.GetPath()).Group
		if !isAdded[group] && selection.isAncestor[group.Directory] && (selection.Contains(listed.GetPath()) || selection.hasNamedRoot(group)) {
			isAdded[group], isExtended = true, selection.addGroup(group) || isExtended
		}
	}
	return isExtended, classifier.readErr
}

func isSelected(capture *snapshot.Capture, path string) bool {
	return capture.Selection == nil || capture.Selection.Contains(path)
}

// removeUnselectedIndexes spares the conversion of the Git indexes that will not be saved.
func removeUnselectedIndexes(capture *snapshot.Capture, changes changeList) changeList {
	if capture.Selection == nil {
		return changes
	}
	return slices.DeleteFunc(changes, func(listed listedChange) bool {
		return gitindex.IsIndex(capture.Tree, listed.expand().after) && !isSelected(capture, listed.GetPath())
	})
}

// keepSelected reduces changes and skipped to the selection of capture, and the new directories that its entries need.
func keepSelected(capture *snapshot.Capture, changes changeList, skipped []*pb.SkippedPath) (changeList, []*pb.SkippedPath) {
	if capture.Selection == nil {
		return changes, skipped
	}
	isParent := map[string]bool{}
	for c := range changes.all() {
		if c.after.Exists() && isSelected(capture, c.after.Path) {
			for ancestor := range manifest.Ancestors(c.after.Path) {
				isParent[ancestor] = true
			}
		}
	}
	changes = slices.DeleteFunc(changes, func(listed listedChange) bool {
		isNeeded := isParent[listed.GetPath()] && listed.expand().before.Kind != manifest.Directory
		return !isNeeded && !isSelected(capture, listed.GetPath())
	})
	return changes, slices.DeleteFunc(skipped, func(entry *pb.SkippedPath) bool {
		return !isSelected(capture, string(entry.GetPath())) && !capture.Selection.IsAncestor(string(entry.GetPath()))
	})
}

// hasUnselectedChange reports whether the commit leaves a change below directory unsaved.
func (c *commit) hasUnselectedChange(directory string) bool {
	return !isSelected(c.capture, directory) && slices.ContainsFunc(listContentChanges(c.savedTree, c.capture.Tree), func(listed listedChange) bool {
		_, isSaved := c.changes.find(listed.GetPath())
		return !isSaved && manifest.IsWithin(listed.GetPath(), directory)
	})
}
