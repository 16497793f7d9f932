package writeback

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A directory is replaced if the run deleted it and created it again, or moved another to its name, and its content differs.
// Content alone cannot tell that from edits of its files, so each saved directory has the snapshot.DirectoryID that it was saved from.
// A replaced directory conflicts with every other change below it: a precondition refuses this commit if it is the
// later one, and marks the directory so that storage refuses the other commit otherwise.

// noDirectoryID is saved for a directory that was replaced before a rebase, and so differs from whatever the mount has.
const noDirectoryID = 1

func (l *CommitState) getSavedDirectoryID(path string) snapshot.DirectoryID {
	return cmp.Or(l.saved[path].directoryID, snapshot.GetBaseDirectoryID(path))
}

// lacksDirectoryID reports whether the mount committed path under the release that saved no IDs, so that no replacement of it can be told.
func (l *CommitState) lacksDirectoryID(path string) bool {
	if len(l.record.GetKeyedDigest()) > 0 || l.saved[path].directoryID != 0 {
		return false
	}
	// The commit of a directory that was deleted and created again has only its children.
	areChildrenSaved := false
	for child := range l.base.Tree().Children(path) {
		if areChildrenSaved = l.saved[child.Path].baseGeneration != 0; !areChildrenSaved {
			break
		}
	}
	return areChildrenSaved || l.saved[path].baseGeneration != 0
}

// getCreationBase returns the generation after which a creation of directory makes it another one than the mount's, or 0 if none does.
// Storage may lack a diverged directory, and tools recreate regenerable ones at will.
func (l *CommitState) getCreationBase(directory string) manifest.Generation {
	if l.savedTree.Get(directory).Kind != manifest.Directory || l.saved[directory].diverged || l.outputs.IsRegenerable(l.savedTree.Get(directory)) {
		return 0
	}
	return l.getBaseGeneration(directory)
}

// getParentBase returns pb.Change.ParentBaseGeneration. Git removes and recreates its empty directories, and each group has a precondition.
func (c *commit) getParentBase(change changeset.Change) manifest.Generation {
	parent, _ := manifest.SplitPath(change.After.Path)
	if change.Before.Exists() || parent == "" || change.Group != nil && change.Group.Contains(parent) {
		return 0
	}
	return c.getCreationBase(parent)
}

// findReplacedDirectories returns the outermost replaced directories, in path order.
func (l *CommitState) findReplacedDirectories(capture *snapshot.Capture, changes changeset.List) []string {
	isReplaced := map[string]bool{}
	isSource := func(c changeset.Change) bool { return !l.outputs.IsRegenerableChange(c) }
	for _, path := range changeset.ListChangedDirectories(capture.Tree, changes, isSource) {
		switch _, isSaved := l.saved[path]; {
		case changeset.IsBelowAny(path, isReplaced):
		case l.savedTree.Get(path).Kind == manifest.Directory:
			if capture.GetDirectoryID(path) != l.getSavedDirectoryID(path) && !l.lacksDirectoryID(path) {
				isReplaced[path] = true
			}
		case isSaved && l.wasShownAsDirectory(path):
			isReplaced[path] = true // An earlier commit of this mount saved the deletion.
		}
	}
	return sortKeys(isReplaced)
}

// addDirectoryIDs completes what a commit saves with the IDs of its directories, and of the unchanged ones that it replaces.
// Its files get IDs too, for changeset.FindMoves.
func (c *commit) addDirectoryIDs(savedPaths iter.Seq[*pb.SavedPath]) iter.Seq[*pb.SavedPath] {
	return func(yield func(*pb.SavedPath) bool) {
		isYielded := map[string]bool{}
		yieldWithID := func(saved *pb.SavedPath) bool {
			path := string(saved.GetEntry().GetPath())
			if saved.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_DIRECTORY && c.capture.Tree.Get(path).Kind == manifest.Directory {
				saved.DirectoryId, isYielded[path] = uint64(c.capture.GetDirectoryID(path)), true
			} else if saved.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_FILE {
				saved.DirectoryId = uint64(c.capture.GetFileID(path))
			}
			return yield(saved)
		}
		for saved := range savedPaths {
			if !yieldWithID(saved) {
				return
			}
		}
		for _, directory := range c.replacedDirectories {
			if c.hasUnselectedChange(directory) {
				continue // The commit that saves the rest replaces it too.
			}
			entries := []manifest.Entry{c.savedTree.Get(directory)}
			for entry := range c.savedTree.Descendants(directory) {
				if entry.Kind == manifest.Directory {
					entries = append(entries, entry)
				}
			}
			for _, entry := range entries {
				earlier := c.saved[entry.Path]
				isUnchanged := !isYielded[entry.Path] && entry.Exists() && c.capture.Tree.Get(entry.Path).Kind == manifest.Directory
				if isUnchanged && !yieldWithID(&pb.SavedPath{Entry: entry.ToProto(), Diverged: earlier.diverged, BaseGeneration: uint64(earlier.baseGeneration)}) {
					return
				}
			}
		}
	}
}

// listContendedReplacements returns, in path order, the directories that both sides of a rebase changed and that either replaced.
func (l *CommitState) listContendedReplacements(ctx context.Context, changes changeset.List, replacedHere []string, headTree manifest.Tree) ([]string, error) {
	includeAll := func(changeset.Change) bool { return true }
	changedUpstream := changeset.ListChangedDirectories(l.savedTree, changeset.ListContentChanges(l.savedTree, headTree), includeAll)
	contended := slices.DeleteFunc(changeset.ListChangedDirectories(l.savedTree, changes, includeAll), func(path string) bool {
		_, isChanged := slices.BinarySearch(changedUpstream, path)
		return !isChanged
	})
	head, err := l.readHead(ctx, contended)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(contended, func(path string) bool {
		_, isReplacedHere := slices.BinarySearch(replacedHere, path)
		isRecreated := l.getCreationBase(path) != 0 && head.entries[path].createdGeneration > l.getCreationBase(path)
		return !isReplacedHere && !isRecreated && head.entries[path].replacedGeneration <= l.getBaseGeneration(path)
	}), nil
}

// KeepReplacements records in the stored commit state of a rebased mount which directories its changes still replace, and its moves.
func (l *CommitState) KeepReplacements(plan *RebasePlan) error {
	if err := storeMoves(l, plan.moves); err != nil {
		return err
	}
	var savedPaths []*pb.SavedPath
	for _, directory := range plan.replacedDirectories {
		entry := l.savedTree.Get(directory)
		if entry.Kind == manifest.Directory && slices.ContainsFunc(plan.Changes, func(c manifest.Entry) bool { return manifest.IsWithin(c.Path, directory) }) {
			savedPaths = append(savedPaths, &pb.SavedPath{Entry: entry.ToProto(), DirectoryId: noDirectoryID})
		}
	}
	if len(savedPaths) == 0 {
		return nil
	}
	return l.update(mountstore.Update{State: l.state, SavedPaths: savedPaths}, mountstore.Synced)
}
