package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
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
		if !isVisited[listed.group] {
			isVisited[listed.group] = true
			if directory, ok := listed.group.FindGitDirectory(c.savedTree, c.capture.Tree); ok {
				directories[listed.group] = directory
			}
		}
	}
	return directories
}

func (c *commit) isGitChange(change change) bool {
	_, ok := c.gitGroups[change.group]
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
	defer m.close()
	if len(m.unresolved) > 0 {
		return m.newUnresolvedError(ctx, head.lastGeneration, l.getMergeAdvice())
	}
	return nil
}

// mergeGitGroups merges the commit's Git directories into m, whose head must be complete.
func (l *mergeLoop) mergeGitGroups(ctx context.Context, m *merger, head *headReading) error {
	if len(l.gitGroups) == 0 {
		return nil
	}
	classifier := newClassifier(ctx, l.rules, l.capture, l.capture.Tree, l.savedTree, m.head)
	ownPaths, revertedPaths := map[*pathrules.Group][]string{}, map[*pathrules.Group][]string{}
	for change := range l.changes.all() {
		if path := change.after.Path; l.isGitChange(change) {
			ownPaths[change.group] = append(ownPaths[change.group], path)
			// A path that was changed and changed back conflicts too (P3).
			if !change.isDirectory() && l.isStale(head, path) && !l.saved[path].diverged {
				revertedPaths[change.group] = append(revertedPaths[change.group], path)
			}
		}
	}
	for group, paths := range ownPaths {
		if err := m.mergeGitGroup(ctx, classifier, group, paths, append(listDifferences(l.savedTree, m.head, group), revertedPaths[group]...), neither); err != nil {
			return markHeadMoved(err)
		}
	}
	return classifier.readErr
}

// adoptGitMerge prepares the attempt that sends m, which was merged with generation.
func (l *mergeLoop) adoptGitMerge(m *merger, generation manifest.Generation) {
	for _, precondition := range l.gitPreconditions {
		precondition.BaseGeneration = max(precondition.BaseGeneration, uint64(generation))
	}
	// The mount keeps its saved entries of these, and so needs no copy of their content.
	l.changes = slices.DeleteFunc(l.changes, func(listed listedChange) bool { return slices.Contains(m.droppedRefreshes, listed.GetPath()) })
}
