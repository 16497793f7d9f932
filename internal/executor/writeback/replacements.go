package writeback

import (
	"cmp"
	"context"
	"iter"
	"slices"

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

// listChangedDirectories returns, in path order, the directories of tree at or above the changes that isIncluded accepts.
// It omits those in an atomic group, which conflicts as a whole anyway.
func listChangedDirectories(tree manifest.Tree, changes changeList, isIncluded func(change) bool) []string {
	isListed := map[string]bool{}
	for c := range changes.all() {
		path := c.after.Path
		if c.group != nil {
			path = c.group.Directory
		} else if !c.isDirectory() {
			path, _ = manifest.SplitPath(path)
		}
		if isListed[path] || c.before.HasSameContent(c.after) || !isIncluded(c) {
			continue
		}
		for ; path != "" && !isListed[path]; path, _ = manifest.SplitPath(path) {
			isListed[path] = true
		}
	}
	return slices.DeleteFunc(sortKeys(isListed), func(path string) bool { return tree.Get(path).Kind != manifest.Directory })
}

// findReplacedDirectories returns the outermost replaced directories, in path order.
func (l *CommitState) findReplacedDirectories(capture *snapshot.Capture, changes changeList) []string {
	isReplaced := map[string]bool{}
	for _, path := range listChangedDirectories(capture.Tree, changes, func(c change) bool { return !l.isRegenerableIn(c.after.Path, capture.Tree) }) {
		switch _, isSaved := l.saved[path]; {
		case isBelowAny(path, isReplaced):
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

func isBelowAny(path string, directories map[string]bool) bool {
	for ancestor := range manifest.Ancestors(path) {
		if directories[ancestor] {
			return true
		}
	}
	return false
}

// addDirectoryIDs completes what a commit saves with the IDs of its directories, and of the unchanged ones that it replaces.
// Its files get IDs too, for findMoves.
func (c *commit) addDirectoryIDs(savedPaths iter.Seq[*pb.SavedPath]) iter.Seq[*pb.SavedPath] {
	return func(yield func(*pb.SavedPath) bool) {
		isYielded := map[string]bool{}
		yieldWithID := func(saved *pb.SavedPath) bool {
			path := string(saved.GetEntry().GetPath())
			if saved.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_DIRECTORY && c.capture.Tree.Get(path).Kind == manifest.Directory {
				saved.DirectoryId, isYielded[path] = uint64(c.capture.GetDirectoryID(path)), true
			} else if saved.GetEntry().GetKind() == pb.EntryKind_ENTRY_KIND_FILE {
				saved.DirectoryId = uint64(c.capture.FindFileOrigin(path).ID)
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
func (m *merger) listContendedReplacements(ctx context.Context, changes changeList, replacedHere []string) ([]string, error) {
	includeAll := func(change) bool { return true }
	changedUpstream := listChangedDirectories(m.savedTree, listContentChanges(m.savedTree, m.head), includeAll)
	contended := slices.DeleteFunc(listChangedDirectories(m.savedTree, changes, includeAll), func(path string) bool {
		_, isChanged := slices.BinarySearch(changedUpstream, path)
		return !isChanged
	})
	head, err := m.readHead(ctx, contended)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(contended, func(path string) bool {
		_, isReplacedHere := slices.BinarySearch(replacedHere, path)
		return !isReplacedHere && head.entries[path].replacedGeneration <= m.getBaseGeneration(path)
	}), nil
}

// KeepReplacements records in the stored commit state of a rebased mount which directories its changes still replace, and its retained paths.
func (l *CommitState) KeepReplacements(plan *RebasePlan) error {
	savedPaths := l.listRetainedPaths(plan)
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
