package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A path is retained if the run moved a saved file there. Until a commit saves it, no exclude or regenerable rule applies to it.
//
// A rebase and a resume give every changed file a new inode, and a commit of some paths may save only the source's deletion.
// Each erases the evidence of a move, so it records the retained paths, whatever the rules are, and the inodes for the run's next move.

// releasedRetainedID is the directory ID by which release 9f07e9e marked the absent saved entry of a retained path.
const releasedRetainedID = 2

func (l *CommitState) isRetained(path string) bool { return l.saved[path].isRetained }

// findRetainedPaths returns the retained paths among changes, which may include excluded ones.
func (l *CommitState) findRetainedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	moves, err := l.findMoves(ctx, capture, changes, true)
	l.removeOmittedMoves(capture, changes, moves)
	isMoved, isRetained := l.listMovedPaths(capture, changes, moves), map[string]bool{}
	for c := range changes.all() {
		path := c.after.Path
		// A directory is retained only against exclude rules, which cover no saved path. What moved along in an output directory stays regenerable.
		_, isTarget := moves[path]
		if isOutput := l.isRegenerableIn(path, capture.Tree) && !l.isCoveredByExclude(c); isMoved[path] && (isTarget || !isOutput) || l.isRetained(path) {
			isRetained[path] = c.after.Exists() && (c.after.Kind != manifest.Directory || !c.before.Exists())
		}
	}
	return isRetained, err
}

// listRetainedPaths returns the records of the retained paths that are changes of the rebased mount of l.
func (l *CommitState) listRetainedPaths(plan *RebasePlan) (savedPaths []*pb.SavedPath) {
	for _, entry := range plan.Changes {
		saved := l.savedTree.Get(entry.Path)
		if plan.isRetained[entry.Path] && entry.Exists() && (entry.Kind != manifest.Directory || !saved.Exists()) {
			savedPaths = append(savedPaths, &pb.SavedPath{Entry: saved.ToProto(), IsRetained: true})
		}
	}
	return savedPaths
}

// markRetainedPaths records the retained paths among changes in the saved paths of a checkpoint.
func (l *CommitState) markRetainedPaths(ctx context.Context, capture *snapshot.Capture, changes changeList, savedPaths map[string]*pb.SavedPath) error {
	paths, err := l.findRetainedPaths(ctx, capture, changes)
	for path, isRetained := range paths {
		if isRetained {
			l.getSavedMessage(savedPaths, path).IsRetained = true
		}
	}
	return err
}

// retainMoves precedes a commit. One of some paths may save one half of a move.
// And a restored file needs its new inode recorded for its next move, which erases the evidence of its last one.
func (c *commit) retainMoves(ctx context.Context) error {
	restored := c.listRestoredFiles(c.capture, nil)
	if len(restored) == 0 && (c.capture.Selection == nil || len(c.changes) == 0) {
		return nil
	}
	retained, err := c.findRetainedPaths(ctx, c.capture, listContentChanges(c.savedTree, c.capture.Tree))
	if err != nil {
		return err
	}
	var paths []string
	for _, path := range sortKeys(retained) {
		if retained[path] && !c.isRetained(path) {
			paths = append(paths, path)
		}
	}
	for _, file := range restored {
		paths = append(paths, file.Path)
	}
	return c.storeFileIDs(c.capture, paths, func(path string) bool { return retained[path] || c.isRetained(path) })
}

// RecordFileIDs follows the rebase or resume that wrote changes to the mount of l. It records the new inodes of the saved and retained files,
// and calls captureMount only if there are any.
func (l *CommitState) RecordFileIDs(ctx context.Context, changes []manifest.Entry, captureMount CaptureFunc) error {
	var paths []string
	for _, entry := range changes {
		isRewritten := !entry.HasSameContent(l.base.Tree().Get(entry.Path)) || l.saved[entry.Path].directoryID != 0
		if entry.Kind == manifest.File && isRewritten && (l.isRetained(entry.Path) || l.savedTree.Get(entry.Path).Kind == manifest.File) {
			paths = append(paths, entry.Path)
		}
	}
	if len(paths) == 0 {
		return nil
	}
	capture, err := captureMount(ctx)
	if err != nil {
		return err
	}
	defer capture.Close()
	return l.storeFileIDs(capture, paths, l.isRetained)
}

// clearBaseFileIDs clears the IDs that a checkpoint has for the files that a resumed mount takes from its base. changes has the other paths.
func clearBaseFileIDs(savedPaths []*pb.SavedPath, base manifest.Tree, changes []manifest.Entry) {
	isChanged := map[string]bool{}
	for _, entry := range changes {
		isChanged[entry.Path] = true
	}
	for _, saved := range savedPaths {
		path := string(saved.GetEntry().GetPath())
		if saved.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_FILE && base.Get(path).Kind == manifest.File && !isChanged[path] {
			saved.DirectoryId = 0
		}
	}
}

// storeFileIDs stores, for each of paths, the inode of the file that capture has there, and whether it is retained. The rest of its state stays.
func (l *CommitState) storeFileIDs(capture *snapshot.Capture, paths []string, isRetained func(path string) bool) error {
	if len(paths) == 0 {
		return nil
	}
	savedPaths, err := l.store.ReadSavedPaths(l.mountID)
	if err != nil {
		return err
	}
	update := mountstore.Update{State: l.state}
	for _, path := range paths {
		saved := l.getSavedMessage(savedPaths, path)
		if capture.Tree.Get(path).Kind == manifest.File && l.savedTree.Get(path).Kind != manifest.Directory {
			saved.DirectoryId = uint64(capture.FindFileOrigin(path).ID)
		}
		saved.IsRetained, update.SavedPaths = isRetained(path), append(update.SavedPaths, saved)
	}
	return l.update(update, mountstore.Synced)
}
