package writeback

import (
	"bytes"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A commit records a move as a deletion and an addition. A merge recognizes it by content, and only
// where both sides deleted the source: in every other case the source has a conflict of its own, or none.

// contentKey identifies the content of a file or symbolic link, whatever its mode.
type contentKey string

func getContentKey(entry manifest.Entry) contentKey {
	key := append([]byte{byte(entry.Kind)}, entry.Target...)
	for _, hash := range entry.Chunks {
		key = append(key, hash[:]...)
	}
	return contentKey(key)
}

// isDeletedOnBothSides reports whether c deletes a file or symbolic link, and upstream, the head's entry, is absent too.
func (c change) isDeletedOnBothSides(upstream manifest.Entry) bool {
	return c.before.Exists() && !c.isDirectory() && !c.after.Exists() && !upstream.Exists()
}

// getMoveSources returns the entries that both sides deleted, by content.
func (m *merger) getMoveSources() map[contentKey][]manifest.Entry {
	if m.moveSources == nil {
		m.moveSources, m.deletedFiles, m.isCompleteMove = map[contentKey][]manifest.Entry{}, map[side]deletedFiles{}, map[prefixMove]bool{}
		for before, after := range manifest.Diff(m.savedTree, m.capture.Tree) {
			if (change{before: before, after: after}).isDeletedOnBothSides(m.head.Get(before.Path)) && !m.isRegenerable(before.Path) {
				key := getContentKey(before)
				m.moveSources[key] = append(m.moveSources[key], before)
			}
		}
	}
	return m.moveSources
}

// findAncestor returns the entry from which both sides' files derive. That is the source of a move if both
// sides moved it here, or if one did and the other moved and edited it. Otherwise it is c.before.
// A rename keeps the inode, and the modification time unless storage advances it. Either tells it from a write of equal bytes.
func (m *merger) findAncestor(c change, upstream manifest.Entry) manifest.Entry {
	isEqual := slices.Equal(c.after.Chunks, upstream.Chunks)
	if c.before.Size > 0 && !isEqual {
		return c.before
	}
	for _, source := range m.getMoveSources()[getContentKey(c.after)] {
		if isEqual && source.Size == 0 ||
			(source.ModifiedNanos == c.after.ModifiedNanos || m.isRenamedFrom(c, source)) && (isEqual || m.isOnlyPossibleSource(theirs, source, upstream)) {
			return source
		}
	}
	for _, source := range m.getMoveSources()[getContentKey(upstream)] {
		if m.isRenamedFrom(c, source) || source.ModifiedNanos == upstream.ModifiedNanos && (isEqual || m.isOnlyPossibleSource(ours, source, c.after)) {
			return source
		}
	}
	return c.before
}

// A prefixMove is one side's move of a file or directory.
type prefixMove struct {
	side           side
	source, target string
}

// isOnlyPossibleSource reports whether target, an edited file of one side, can be the move of no file but source.
// Every other file that this side deleted must be elsewhere in it: unchanged, or moved with a directory of source.
func (m *merger) isOnlyPossibleSource(editedSide side, source, target manifest.Entry) bool {
	deleted := m.getDeletedFiles(editedSide)
	if deleted.hasContent[getContentKey(target)] {
		return false
	}
	move := prefixMove{editedSide, "/" + source.Path, "/" + target.Path}
	for move.source != move.target && path.Base(move.source) == path.Base(move.target) {
		move.source, move.target = path.Dir(move.source), path.Dir(move.target)
	}
	if _, ok := m.isCompleteMove[move]; !ok {
		m.isCompleteMove[move] = !slices.ContainsFunc(deleted.unmatchedPaths, func(other string) bool {
			relativePath, err := filepath.Rel(move.source, "/"+other)
			movedPath := path.Join(move.target, relativePath)[1:]
			moved := m.getSideTree(editedSide).Get(movedPath)
			return err != nil || !filepath.IsLocal(relativePath) || moved.Kind != manifest.File || getContentKey(moved) == getContentKey(m.savedTree.Get(movedPath))
		})
	}
	return m.isCompleteMove[move]
}

func (m *merger) getSideTree(s side) manifest.Tree {
	if s == ours {
		return m.capture.Tree
	}
	return m.head
}

// deletedFiles describes the non-empty files that one side deleted.
type deletedFiles struct {
	hasContent map[contentKey]bool
	// unmatchedPaths has those whose content the side has at no new path.
	unmatchedPaths []string
}

func (m *merger) getDeletedFiles(s side) deletedFiles {
	deleted, ok := m.deletedFiles[s]
	if ok {
		return deleted
	}
	paths, isAdded := map[contentKey][]string{}, map[contentKey]bool{}
	for before, after := range manifest.Diff(m.savedTree, m.getSideTree(s)) {
		if key := getContentKey(before); before.Kind == manifest.File && before.Size > 0 && after.Kind != manifest.File {
			paths[key] = append(paths[key], before.Path)
		} else if key != getContentKey(after) {
			isAdded[getContentKey(after)] = true
		}
	}
	deleted.hasContent = map[contentKey]bool{}
	for key := range paths {
		if deleted.hasContent[key] = true; !isAdded[key] {
			deleted.unmatchedPaths = append(deleted.unmatchedPaths, slices.DeleteFunc(paths[key], m.isRegenerable)...)
		}
	}
	m.deletedFiles[s] = deleted
	return deleted
}

// hasNonEmptyMoveSource reports whether both sides deleted a file that has content.
func (m *merger) hasNonEmptyMoveSource() bool {
	for _, sources := range m.getMoveSources() {
		if sources[0].Kind == manifest.File && sources[0].Size > 0 {
			return true
		}
	}
	return false
}

// isRenamedFrom reports whether the mount's new file of c has the inode of source.
func (m *merger) isRenamedFrom(c change, source manifest.Entry) bool {
	return !c.before.Exists() && source.Size > 0 && m.capture.FindFileOrigin(c.after.Path).Matches(m.getSavedDirectoryID(source.Path))
}

// isMoveTarget reports whether a side has moved a non-empty source to the path of c. For a path that existed, equal bytes alone do not count.
func (m *merger) isMoveTarget(c change, upstream manifest.Entry) bool {
	if len(m.getMoveSources()) == 0 {
		return false
	}
	origin := m.capture.FindFileOrigin(c.after.Path)
	for _, sources := range m.getMoveSources() {
		for _, source := range sources {
			isUnchanged := func(target manifest.Entry) bool {
				return slices.Equal(source.Chunks, target.Chunks) && (!c.before.Exists() || source.ModifiedNanos == target.ModifiedNanos)
			}
			if source.Kind == manifest.File && source.Size > 0 && (isUnchanged(c.after) || isUnchanged(upstream) || origin.Matches(m.getSavedDirectoryID(source.Path))) {
				return true
			}
		}
	}
	return false
}

// mayBeEditedMove reports whether both sides' files may be edits of a moved file, and not of sides.ancestor.
// A merge would then restore the lines that one side deleted, and a union would double the others.
func (m *merger) mayBeEditedMove(path string, sides ownSides, theirContent []byte, isUnion bool) bool {
	isNew := !m.savedTree.Get(path).Exists()
	if !isNew && !isUnion || !m.hasNonEmptyMoveSource() {
		return false
	}
	isOurLine := map[string]bool{}
	for line := range bytes.Lines(sides.ours) {
		isOurLine[string(bytes.TrimSpace(line))] = true
	}
	for line := range bytes.Lines(sides.ancestor) {
		delete(isOurLine, string(bytes.TrimSpace(line)))
	}
	for line := range bytes.Lines(theirContent) {
		if line = bytes.TrimSpace(line); len(line) > 0 && isOurLine[string(line)] {
			return true
		}
	}
	return isNew
}

// listMoveTargets returns, by content, the paths at which tree gained the content of a move's source.
func (m *merger) listMoveTargets(tree manifest.Tree) map[contentKey][]string {
	targets := map[contentKey][]string{}
	for before, after := range manifest.Diff(m.savedTree, tree) {
		if key := getContentKey(after); len(m.getMoveSources()[key]) > 0 && key != getContentKey(before) {
			targets[key] = append(targets[key], after.Path)
		}
	}
	return targets
}

// mergeMoves finds the files that the two sides moved to different paths. It needs the whole head if both sides deleted a file.
// It returns, by source, the target that must stay because a choice has dropped the other one.
func (m *merger) mergeMoves() map[string]string {
	if len(m.isDeletedTwice) == 0 {
		return nil
	}
	keptTargets := map[string]string{}
	ourTargets, theirTargets := m.listMoveTargets(m.capture.Tree), m.listMoveTargets(m.head)
	for key, sources := range m.getMoveSources() {
		onlyOurs, onlyTheirs := subtractPaths(ourTargets[key], theirTargets[key]), subtractPaths(theirTargets[key], ourTargets[key])
		if sharedCount := len(ourTargets[key]) - len(onlyOurs); len(onlyOurs) == 0 || len(onlyTheirs) == 0 || sharedCount >= len(sources) {
			continue
		}
		// A choice drops the other side's name only if the content and the time identify it, it is in no group, and it replaced no file.
		isRenamed := func(target manifest.Entry) bool {
			return target.ModifiedNanos == sources[0].ModifiedNanos && m.rules.FindAtomicGroup(target.Path) == nil
		}
		isUnambiguous := len(sources) == 1 && len(onlyOurs) == 1 && len(onlyTheirs) == 1 && (sources[0].Size > 0 || sources[0].Target != "") &&
			isRenamed(m.capture.Tree.Get(onlyOurs[0])) && isRenamed(m.head.Get(onlyTheirs[0]))
		for _, source := range sources {
			switch choice := m.getChoice(source.Path); {
			case !m.isDeletedTwice[source.Path]:
			case choice == neither:
				m.unresolved[source.Path] = fmt.Sprintf("moved to %q here and to %q upstream", onlyOurs[0], onlyTheirs[0])
			case !isUnambiguous:
			case choice == ours && !m.savedTree.Get(onlyTheirs[0]).Exists() && !m.capture.Tree.Get(onlyTheirs[0]).Exists():
				m.entries[onlyTheirs[0]], keptTargets[source.Path] = manifest.Entry{Path: onlyTheirs[0]}, onlyOurs[0]
			case choice == theirs && !m.savedTree.Get(onlyOurs[0]).Exists():
				delete(m.entries, onlyOurs[0])
				keptTargets[source.Path] = onlyTheirs[0]
			}
		}
	}
	return keptTargets
}

// subtractPaths returns the paths that are not in others, which is sorted.
func subtractPaths(paths, others []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, found := slices.BinarySearch(others, path)
		return found
	})
}
