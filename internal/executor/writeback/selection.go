package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// CapturePaths is Capture for a commit that saves only paths, or everything if there are none.
// Only a capture tells which atomic groups they need, so it is repeated if one reaches beyond them.
func (l *CommitState) CapturePaths(ctx context.Context, mount snapshot.Mount, options snapshot.CaptureOptions, paths [][]byte) (*snapshot.Capture, error) {
	selection := changeset.NewPathSelection(paths)
	if len(paths) == 0 || selection.Contains("") {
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
func (l *CommitState) extendSelection(ctx context.Context, capture *snapshot.Capture, selection *changeset.PathSelection) (isExtended bool, _ error) {
	if link := selection.FindLinkedAncestor(capture.Tree); link != "" {
		return false, apierror.New(apierror.InvalidArgument, "a path to commit leads through the symbolic link %q: name its target instead", link)
	}
	classifier := newClassifier(ctx, l.rules, capture, capture.Tree, l.savedTree)
	isAdded := map[*pathrules.Group]bool{nil: true}
	for _, listed := range changeset.ListContentChanges(l.savedTree, capture.Tree) {
		// A group that is needed lies in a selected directory, or in one above a selected path.
		group := classifier.Classify(listed.GetPath()).Group
		if !isAdded[group] && selection.IsAncestor(group.Directory) && (selection.Contains(listed.GetPath()) || selection.HasNamedRoot(group)) {
			isAdded[group], isExtended = true, selection.AddGroup(group) || isExtended
		}
	}
	return isExtended, classifier.readErr
}

// removeUnselectedIndexes spares the conversion of the Git indexes that will not be saved.
func removeUnselectedIndexes(capture *snapshot.Capture, changes changeset.List) changeset.List {
	if capture.Selection == nil {
		return changes
	}
	return slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool {
		return gitindex.IsIndex(capture.Tree, listed.Expand().After) && !changeset.IsSelected(capture, listed.GetPath())
	})
}

// isPartial reports whether the commit leaves changes for a later one: the unselected ones, or a private checkout.
func (c *commit) isPartial() bool { return c.capture.Selection != nil || len(c.private.WorkTrees) > 0 }

// isLeftUnsaved reports whether the change of path is one of those.
func (c *commit) isLeftUnsaved(path string) bool {
	return !changeset.IsSelected(c.capture, path) || c.private.Reasons[path] != ""
}

// hasUnselectedChange reports whether the commit leaves a change below directory unsaved.
func (c *commit) hasUnselectedChange(directory string) bool {
	if changeset.IsSelected(c.capture, directory) {
		return false
	}
	return slices.ContainsFunc(changeset.ListContentChanges(c.savedTree, c.capture.Tree), func(listed changeset.ListedChange) bool {
		_, isSaved := c.changes.Find(listed.GetPath())
		return !isSaved && manifest.IsWithin(listed.GetPath(), directory)
	})
}
