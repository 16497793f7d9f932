package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A path is retained if an exclude rule covers it and a commit saves it all the same, as after a move. A rebase and a resume
// give every changed file a new inode, which erases the evidence of a move, so they record the verdict until the path is saved.

// retainedID is the directory ID of the absent saved entry of a retained path.
const retainedID = 2

func (l *CommitState) isRetained(path string) bool { return l.saved[path].directoryID == retainedID }

// findRetainedPaths returns the retained paths among changes, which may include excluded ones.
func (l *CommitState) findRetainedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	if !l.rules.HasExcludeRules() {
		return nil, nil
	}
	savable, _, err := l.removeExcluded(ctx, capture, slices.Clone(changes))
	return l.selectRetainedPaths(savable), err
}

func (l *CommitState) selectRetainedPaths(savable changeList) map[string]bool {
	isRetained := map[string]bool{}
	for c := range savable.all() {
		if c.after.Exists() && l.rules.IsExcluded(c.after.Path, c.after.Kind == manifest.Directory) {
			isRetained[c.after.Path] = true
		}
	}
	return isRetained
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

// markRetainedPaths records the new retained paths among savable in the saved paths of a checkpoint.
func (l *CommitState) markRetainedPaths(savedPaths map[string]*pb.SavedPath, savable changeList) {
	for path := range l.selectRetainedPaths(savable) {
		if !l.savedTree.Get(path).Exists() {
			l.getSavedMessage(savedPaths, path).DirectoryId = retainedID
		}
	}
}
