package writeback

import (
	"context"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// findRequiredOutputs returns the changed files that never yield to another commit, even if they are regenerable:
// the members of atomic groups, the retained paths, and the targets of moves, for which only the deletion would be saved.
func (l *CommitState) findRequiredOutputs(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	isRequired := map[string]bool{}
	for c := range changes.all() {
		if c.after.Exists() && c.after.Kind != manifest.Directory && (c.group != nil || l.isRetained(c.after.Path)) {
			isRequired[c.after.Path] = true
		}
	}
	if !slices.ContainsFunc(changes, func(listed listedChange) bool { return l.isRegenerableIn(listed.GetPath(), capture.Tree) }) {
		return isRequired, nil
	}
	moves, err := l.findMoves(ctx, capture, changes, true)
	l.removeOmittedMoves(capture, changes, moves)
	for target := range moves {
		isRequired[target] = true
	}
	return isRequired, err
}

// removeOmittedMoves removes from moves those of an output to a regenerable path, if the run has rebuilt the output's directory.
// Storage omits the deletion of such a source together with its target (see classifyChanges).
func (l *CommitState) removeOmittedMoves(capture *snapshot.Capture, changes changeList, moves map[string]string) {
	if len(moves) == 0 || capture.Selection != nil {
		return
	}
	classifier, isRebuilt := l.newBuildClassifier(capture.Tree, capture.ReadChunk), map[string]bool{}
	for c := range changes.all() {
		_, isMoved := moves[c.after.Path]
		isSavable := c.group == nil && !l.isRetained(c.after.Path) && !l.isCoveredByExclude(c)
		if root := classifier.findRegenerableRoot(c.after); root != "" && !isMoved && isSavable && c.after.Exists() && c.after.Kind != manifest.Directory {
			isRebuilt[root] = true
		}
	}
	maps.DeleteFunc(moves, func(target, source string) bool {
		c, _ := changes.find(source)
		isOmittedSource := c.before.Exists() && c.group == nil && !l.isRetained(source) && isRebuilt[classifier.findRegenerableRoot(c.before)]
		return isOmittedSource && l.isRegenerableIn(source, l.savedTree) && l.isRegenerableIn(target, capture.Tree) && !l.rules.IsExcluded(target, false)
	})
}
