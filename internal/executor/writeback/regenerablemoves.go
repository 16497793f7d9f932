package writeback

import (
	"context"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxRemovedOutputs and maxRemovedOutputBytes bound pb.Commit.RemovedOutputs. Beyond them, the root stands for its paths.
const (
	maxRemovedOutputs     = 256
	maxRemovedOutputBytes = 64 << 10
)

// findRequiredOutputs returns the changed files that never yield to another commit, even if they are regenerable:
// the members of atomic groups, the retained paths, and the targets of moves, for which only the deletion would be saved.
// It also returns the result of removeOmittedMoves.
func (l *CommitState) findRequiredOutputs(
	ctx context.Context, capture *snapshot.Capture, changes changeList,
) (isRequired map[string]bool, omittedMoves map[string]string, _ error) {
	isRequired = map[string]bool{}
	for c := range changes.all() {
		if c.after.Exists() && c.after.Kind != manifest.Directory && (c.group != nil || l.isRetained(c.after.Path)) {
			isRequired[c.after.Path] = true
		}
	}
	if !slices.ContainsFunc(changes, func(listed listedChange) bool { return l.isRegenerableIn(listed.GetPath(), capture.Tree) }) {
		return isRequired, nil, nil
	}
	moves, err := l.findMoves(ctx, capture, changes, true)
	omittedMoves = l.removeOmittedMoves(capture, changes, moves)
	for target := range moves {
		isRequired[target] = true
	}
	return isRequired, omittedMoves, err
}

// removeOmittedMoves removes from moves, and returns, those of an output to a regenerable path, if the run has rebuilt the output's directory.
// Storage omits the deletion of such a source together with its target (see classifyChanges).
func (l *CommitState) removeOmittedMoves(capture *snapshot.Capture, changes changeList, moves map[string]string) map[string]string {
	if len(moves) == 0 {
		return nil
	}
	classifier, isRebuilt := l.newBuildClassifier(capture.Tree, capture.ReadChunk), map[string]bool{}
	for c := range changes.all() {
		_, isMoved := moves[c.after.Path]
		isSavable := c.group == nil && !l.isRetained(c.after.Path) && !l.isCoveredByExclude(c)
		if root := classifier.findRegenerableRoot(c.after); root != "" && !isMoved && isSavable && c.after.Exists() && c.after.Kind != manifest.Directory {
			isRebuilt[root] = true
		}
	}
	omitted, targetsBySource := map[string]string{}, map[string][]string{}
	for target, source := range moves {
		// A commit of some paths may save one half of a move. If it selects neither, a later commit decides.
		if capture.Selection != nil && (isSelected(capture, source) || isSelected(capture, target) || capture.Selection.IsAncestor(source)) {
			continue
		}
		c, _ := changes.find(source)
		isOmittedSource := c.before.Exists() && c.group == nil && !l.isRetained(source) && isRebuilt[classifier.findRegenerableRoot(c.before)]
		if isOmittedSource && l.isRegenerableIn(source, l.savedTree) && l.isRegenerableIn(target, capture.Tree) && !l.rules.IsExcluded(target, false) {
			omitted[target], targetsBySource[source] = source, append(targetsBySource[source], target)
		}
	}
	// A move that is saved overwrites its target, so an earlier move of that file must be saved too.
	saved := slices.DeleteFunc(sortKeys(moves), func(target string) bool { return omitted[target] != "" })
	for index := 0; index < len(saved); index++ {
		saved = append(saved, targetsBySource[saved[index]]...)
		delete(targetsBySource, saved[index])
		delete(omitted, saved[index])
	}
	maps.DeleteFunc(moves, func(target, _ string) bool { return omitted[target] != "" })
	return omitted
}

// listRemovedOutputs returns pb.Commit.RemovedOutputs: the sources of omittedMoves, and the deleted outputs, whose moves findMoves can miss.
func (c *commit) listRemovedOutputs(omittedMoves map[string]string) (paths [][]byte) {
	isMoveSource, byteCount := map[string]bool{}, 0
	for _, source := range omittedMoves {
		isMoveSource[source] = true
	}
	for change := range c.changes.all() {
		saved := change.before
		isRemoved := saved.Exists() && saved.Kind != manifest.Directory && (change.after.Kind != saved.Kind || isMoveSource[saved.Path])
		if !isRemoved || !c.isRegenerableIn(saved.Path, c.savedTree) {
			continue
		}
		if byteCount += len(saved.Path); len(paths) == maxRemovedOutputs || byteCount > maxRemovedOutputBytes {
			return [][]byte{{}}
		}
		paths = append(paths, []byte(saved.Path))
	}
	return paths
}

// undoDroppedMoves follows mergeStructure in a rebase, which decides each path alone. Where it dropped the target of one of omittedMoves, it keeps the source.
func (m *merger) undoDroppedMoves(omittedMoves map[string]string) {
	for _, target := range sortKeys(omittedMoves) {
		for source := omittedMoves[target]; source != ""; target, source = source, omittedMoves[source] {
			_, isTargetKept := m.entries[target]
			if _, isSourceChanged := m.entries[source]; isTargetKept || !isSourceChanged || m.getChoice(target) != neither || !m.restoreSource(source) {
				break
			}
		}
	}
}

// restoreSource drops the mount's change of the file at source, and the deletions of its directories. It reports false if that needs more.
func (m *merger) restoreSource(source string) bool {
	if m.head.Get(source).Kind != m.savedTree.Get(source).Kind || m.entries[source].Kind == manifest.Directory || m.getChoice(source) != neither {
		return false
	}
	paths := []string{source}
	for ancestor := range manifest.Ancestors(source) {
		if entry, isChanged := m.entries[ancestor]; isChanged && !entry.Exists() {
			paths = append(paths, ancestor)
		} else if isChanged && entry.Kind != manifest.Directory {
			return false
		}
	}
	for _, path := range paths {
		m.skip(path)
	}
	return true
}
