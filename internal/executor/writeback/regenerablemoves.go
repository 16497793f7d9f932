package writeback

import (
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// maxRemovedOutputs and maxRemovedOutputBytes bound pb.Commit.RemovedOutputs. Beyond them, the root stands for its paths.
const (
	maxRemovedOutputs     = 256
	maxRemovedOutputBytes = 64 << 10
)

// findRequiredOutputs returns the changed files that never yield to another commit, even if they are regenerable:
// the members of atomic groups, the paths of --save, and the targets of moves, for which only the deletion would be saved.
// It also returns the result of removeOmittedMoves.
func (l *CommitState) findRequiredOutputs(
	capture *snapshot.Capture, changes changeset.List, recorded changeset.Moves,
) (isRequired map[string]bool, omittedMoves map[string]string) {
	isRequired, moves := map[string]bool{}, map[string]string{}
	for c := range changes.All() {
		if c.After.Exists() && c.After.Kind != manifest.Directory && (c.Group != nil || capture.Included != nil && capture.Included.Contains(c.After.Path)) {
			isRequired[c.After.Path] = true
		}
	}
	for _, move := range recorded {
		if move.Target != "" && (moves[move.Target] == "" || !changeset.IsRegenerable(l.rules, move.Source, l.savedTree)) {
			moves[move.Target] = move.Source
		}
	}
	omittedMoves = l.removeOmittedMoves(capture, changes, moves)
	for target := range moves {
		isRequired[target] = true
	}
	return isRequired, omittedMoves
}

// removeOmittedMoves removes from moves, and returns, those of an output to a regenerable path, if the run has rebuilt the output's directory.
// Storage omits the deletion of such a source together with its target (see classifyChanges).
func (l *CommitState) removeOmittedMoves(capture *snapshot.Capture, changes changeset.List, moves map[string]string) map[string]string {
	if len(moves) == 0 {
		return nil
	}
	classifier, isRebuilt := changeset.NewBuildClassifier(l.rules, capture.Tree, capture.ReadChunk), map[string]bool{}
	for c := range changes.All() {
		_, isMoved := moves[c.After.Path]
		isSavable := c.Group == nil && (c.Before.Exists() || !l.rules.IsExcluded(c.After.Path, false))
		if root := classifier.FindRegenerableRoot(c.After); root != "" && !isMoved && isSavable && c.After.Exists() && c.After.Kind != manifest.Directory {
			isRebuilt[root] = true
		}
	}
	wasOutput, isOutput := changeset.MemoizeRegenerable(l.rules, l.savedTree), changeset.MemoizeRegenerable(l.rules, capture.Tree)
	omitted, targetsBySource := map[string]string{}, map[string][]string{}
	for target, source := range moves {
		// A commit of some paths may save one half of a move. If it selects neither, a later commit decides.
		if capture.Selection != nil && (changeset.IsSelected(capture, source) || changeset.IsSelected(capture, target) || capture.Selection.IsAncestor(source)) {
			continue
		}
		c, _ := changes.Find(source)
		isOmittedSource := c.Before.Exists() && c.Group == nil && isRebuilt[classifier.FindRegenerableRoot(c.Before)]
		if isOmittedSource && wasOutput(source) && isOutput(target) && !l.rules.IsExcluded(target, false) {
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

// listRemovedOutputs returns pb.Commit.RemovedOutputs: the sources of omittedMoves, and the deleted outputs, whose moves may be unrecorded.
func (c *commit) listRemovedOutputs(omittedMoves map[string]string) (paths [][]byte) {
	isMoveSource, byteCount, isOutput := map[string]bool{}, 0, changeset.MemoizeRegenerable(c.rules, c.savedTree)
	for _, source := range omittedMoves {
		isMoveSource[source] = true
	}
	for change := range c.changes.All() {
		saved := change.Before
		isRemoved := saved.Exists() && saved.Kind != manifest.Directory && (change.After.Kind != saved.Kind || isMoveSource[saved.Path])
		if !isRemoved || !isOutput(saved.Path) {
			continue
		}
		if byteCount += len(saved.Path); len(paths) == maxRemovedOutputs || byteCount > maxRemovedOutputBytes {
			return [][]byte{{}}
		}
		paths = append(paths, []byte(saved.Path))
	}
	return paths
}
