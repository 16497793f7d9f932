package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// Storage knows nothing of Git. Every attempt of a commit requires that no other mount has changed any of its Git directories:
// the first one after the mount's base, and a merged one after the head that it was merged with. So each merge is judged
// against exactly the repository that it is applied to, whichever release made the other commits.

// findGitGroups maps each changed group that merges as a Git directory to that directory.
func (c *commit) findGitGroups() map[*pathrules.Group]string {
	directories, isVisited := map[*pathrules.Group]string{}, map[*pathrules.Group]bool{nil: true}
	for _, listed := range c.changes {
		if !isVisited[listed.Group] {
			isVisited[listed.Group] = true
			if directory, ok := listed.Group.FindGitDirectory(c.savedTree, c.capture.Tree); ok {
				directories[listed.Group] = directory
			}
		}
	}
	return directories
}

func (c *commit) isGitChange(change changeset.Change) bool {
	_, ok := c.gitGroups[change.Group]
	return ok
}

// hasGitConflict reports whether refusal names a path that a merge of a Git directory may resolve.
func (l *CommitState) hasGitConflict(refusal error) bool {
	if !apierror.HasCode(refusal, apierror.Conflict) {
		return false
	}
	classifier := l.rules.NewClassifier(func(manifest.Entry) []byte { return nil }, l.savedTree)
	for _, conflict := range apierror.From(refusal).Conflicts {
		if _, ok := classifier.FindGitDirectory(string(conflict.GetPath())); ok {
			return true
		}
	}
	return false
}

// listGitReservations returns paths whose reservation orders the writers of the commit's Git directories.
// A bare repository shares its directory with other files.
func (c *commit) listGitReservations() (paths []string) {
	for group, directory := range c.gitGroups {
		if directory == group.Directory {
			paths = append(paths, manifest.JoinPath(directory, "objects"), manifest.JoinPath(directory, "refs"))
		} else {
			paths = append(paths, directory)
		}
	}
	slices.Sort(paths)
	return paths
}

// checkMergeable merges without a reservation, so that a commit which must conflict does not wait in the queue first.
// It also reads what the merge under the reservation will need.
func (l *mergeLoop) checkMergeable(ctx context.Context) error {
	head, err := l.readHead(ctx, l.listPaths())
	if err != nil {
		return err
	}
	m, err := l.mergeWithHead(ctx, head)
	if err != nil {
		return err
	}
	defer m.Close()
	if len(m.Unresolved) > 0 {
		return l.newUnresolvedError(ctx, m, head.lastGeneration, l.getMergeAdvice())
	}
	return nil
}

// mergeGitGroups merges the commit's Git directories into m, whose head must be complete.
func (l *mergeLoop) mergeGitGroups(ctx context.Context, m *merge.Merger, head *headReading) error {
	if len(l.gitGroups) == 0 {
		return nil
	}
	classifier := newClassifier(ctx, l.rules, l.capture, l.capture.Tree, l.savedTree, m.Head)
	ownPaths, revertedPaths := map[*pathrules.Group][]string{}, map[*pathrules.Group][]string{}
	for change := range l.changes.All() {
		if path := change.After.Path; l.isGitChange(change) {
			ownPaths[change.Group] = append(ownPaths[change.Group], path)
			// A path that was changed and changed back conflicts too (P3).
			if !change.IsDirectory() && l.isStale(head, path) && !l.saved[path].diverged {
				revertedPaths[change.Group] = append(revertedPaths[change.Group], path)
			}
		}
	}
	for group, paths := range ownPaths {
		upstreamPaths := append(merge.ListDifferences(l.savedTree, m.Head, group), revertedPaths[group]...)
		if err := m.MergeGitGroup(ctx, classifier.Classifier, group, paths, upstreamPaths, merge.Neither); err != nil {
			return markHeadMoved(err)
		}
	}
	return classifier.readErr
}

// adoptGitMerge prepares the attempt that sends m, which was merged with generation.
func (l *mergeLoop) adoptGitMerge(m *merge.Merger, generation manifest.Generation) {
	for _, precondition := range l.gitPreconditions {
		precondition.BaseGeneration = max(precondition.BaseGeneration, uint64(generation))
	}
	// The mount keeps its saved entries of these, and so needs no copy of their content.
	l.unlistedPaths = append(l.unlistedPaths, m.DroppedRefreshes...)
	l.changes = slices.DeleteFunc(l.changes, func(listed changeset.ListedChange) bool { return slices.Contains(m.DroppedRefreshes, listed.GetPath()) })
}
