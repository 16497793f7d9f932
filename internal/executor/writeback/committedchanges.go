package writeback

import (
	"cmp"
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	namedChoiceAdvice    = "keep it with --ours; --theirs drops it only if it names this path"
	reasonPossibleRename = "it begins with the content of a checkpointed file that another mount has committed, and may be its rename: " + namedChoiceAdvice
)

// mergeCommittedChanges applies --ours and --theirs to the conflicts of committed that a comparison of content misses:
// the change was committed, and the head has undone it or the mount has renamed it since. A Git directory is left to its own merge,
// in which no choice drops a ref or object that only one side has.
func (g groupMerger) mergeCommittedChanges(changes changeList, committed map[string]*pb.Conflict, requestedChoices map[string]side) {
	for _, path := range sortKeys(committed) {
		c, isChanged := changes.find(path)
		switch _, isGit := g.classifier.FindGitDirectory(path); {
		case !isChanged, isGit, g.isDecided[path], g.unresolved[path] != "":
		case g.getChoice(path) != theirs, !c.before.HasSameContent(g.head.Get(path)):
		case isHistoryCollected(committed[path]) && requestedChoices[path] != theirs:
			g.unresolved[path] = reasonPossibleCopy // The mount may have the only copy.
		case len(g.checkpointedFiles[path].GetFormerPaths()) > 0 && requestedChoices[path] != theirs:
			g.unresolved[path] = reasonPossibleRename // followRenamedChanges also matches an independent file.
		default:
			g.dropCommittedChange(c)
		}
	}
}

// dropCommittedChange takes the head's version of the path of c, and of its atomic group.
func (g groupMerger) dropCommittedChange(c change) {
	if g.isDecided[c.after.Path], g.isDroppedCopy[c.after.Path] = true, true; c.group == nil {
		return
	}
	_, ownPaths, _ := g.expandGroup(c.group)
	for _, path := range ownPaths {
		if _, isGit := g.classifier.FindGitDirectory(path); !isGit {
			g.isDecided[path], g.isDroppedCopy[path] = true, true
		}
	}
}

// isWithinDroppedCopy reports whether isDroppedCopy has path or one of its ancestors.
func (m *merger) isWithinDroppedCopy(path string) bool {
	for ancestor := range manifest.Ancestors(path) {
		if m.isDroppedCopy[ancestor] {
			return true
		}
	}
	return m.isDroppedCopy[path]
}

// checkDroppedMoveTargets adds a conflict for each file or link that dropCommittedChange dropped, if entries also remove its source from the head.
// A rewritten file can derive from any deleted or replaced one, so requestedChoices must then name its path.
func (m *merger) checkDroppedMoveTargets(ctx context.Context, changes changeList, requestedChoices map[string]side) error {
	if len(m.isDroppedCopy) == 0 {
		return nil
	}
	moves, err := m.findMoves(ctx, m.capture, changes, true)
	if err != nil {
		return err
	}
	isRemoved := func(entry manifest.Entry) bool {
		return entry.Exists() && entry.Kind != manifest.Directory && getContentKey(entry) != getContentKey(m.getResult(entry.Path))
	}
	removedPaths, deletedPath := map[contentKey]string{}, ""
	for c := range changes.all() {
		if upstream := m.head.Get(c.after.Path); isRemoved(upstream) && upstream.Size > 0 {
			removedPaths[getContentKey(upstream)] = upstream.Path
			deletedPath = cmp.Or(deletedPath, upstream.Path)
		}
	}
	for c := range changes.all() {
		path := c.after.Path
		if !m.isWithinDroppedCopy(path) || !isRemoved(c.after) {
			continue
		}
		source := moves[path]
		if source == "" || !isRemoved(m.head.Get(source)) {
			source = removedPaths[getContentKey(c.after)]
		}
		if source != "" {
			m.unresolved[path] = fmt.Sprintf("moved here from %q, and --theirs would drop both names: keep it with --ours, or undo its change in the mount", source)
		} else if deletedPath != "" && requestedChoices[path] != theirs {
			m.unresolved[path] = fmt.Sprintf("it may be an edited move of a deleted or replaced file, such as %q: %s", deletedPath, namedChoiceAdvice)
		}
	}
	return nil
}
