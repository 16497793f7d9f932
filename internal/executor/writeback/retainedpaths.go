package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A path is retained if an exclude or regenerable rule covers it and a commit saves it all the same, as after a move.
// A rebase and a resume give every changed file a new inode, which erases the evidence of a move, so they record the verdict until the path is saved.

// retainedID is the directory ID of the absent saved entry of a retained path.
const retainedID = 2

func (l *CommitState) isRetained(path string) bool { return l.saved[path].directoryID == retainedID }

// hasLostRetainedPath reports whether the run has deleted a retained path, or moved it again.
func (l *CommitState) hasLostRetainedPath(capture *snapshot.Capture) bool {
	for path := range l.saved {
		if l.isRetained(path) && !capture.Tree.Get(path).Exists() {
			return true
		}
	}
	return false
}

// findRetainedPaths returns the retained paths among changes, which may include excluded ones.
func (l *CommitState) findRetainedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	savable, _, err := l.removeExcluded(ctx, capture, slices.Clone(changes))
	if err != nil {
		return nil, err
	}
	isRetained, err := l.findRegenerableMoves(ctx, capture, savable)
	for c := range savable.all() {
		if path := c.after.Path; c.after.Exists() && (l.isRetained(path) || l.rules.IsExcluded(path, c.after.Kind == manifest.Directory)) {
			isRetained[path] = true
		}
	}
	return isRetained, err
}

// listRetainedPaths returns the records of the retained paths that are new in the rebased mount of l.
func (l *CommitState) listRetainedPaths(plan *RebasePlan) (savedPaths []*pb.SavedPath) {
	for _, entry := range plan.Changes {
		if saved := l.savedTree.Get(entry.Path); plan.isRetained[entry.Path] && !saved.Exists() {
			savedPaths = append(savedPaths, &pb.SavedPath{Entry: saved.ToProto(), DirectoryId: retainedID})
		}
	}
	return savedPaths
}

// markRetainedPaths records the new retained paths among changes in the saved paths of a checkpoint.
func (l *CommitState) markRetainedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList, savedPaths map[string]*pb.SavedPath) error {
	paths, err := l.findRetainedPaths(ctx, capture, changes)
	for path, isRetained := range paths {
		if isRetained && !l.savedTree.Get(path).Exists() {
			l.getSavedMessage(savedPaths, path).DirectoryId = retainedID
		}
	}
	return err
}
