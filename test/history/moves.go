package history

import (
	"slices"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
)

// conflictsOnlyOnMoveTargets reports whether each conflict of the commit p is on an unchanged path to which a file that p deletes may have moved.
// Such a path is a dependency. The record has no renames, so the checker allows that conflict and does not require it.
func (p proposal) conflictsOnlyOnMoveTargets() bool {
	return p.Kind == Commit && !slices.ContainsFunc(p.Conflicts, func(conflict client.Conflict) bool { return !p.mayBeMoveTarget(conflict.Path) })
}

// mayBeMoveTarget needs a new time or equal content: a file that the run has edited before the move has no saved content, but a new time.
func (p proposal) mayBeMoveTarget(targetPath string) bool {
	target := p.saved[targetPath]
	if _, isChanged := p.delta[targetPath]; isChanged || !isFileOrLink(target) {
		return false
	}
	for _, change := range p.delta {
		source := change[0]
		isDeleted := isFileOrLink(source) && (!change[1].Exists() || change[1].Mode.Type() != source.Mode.Type())
		if isDeleted && (p.touches[targetPath].Exists() || source.Hash == target.Hash && source.Target == target.Target) {
			return true
		}
	}
	return false
}

func isFileOrLink(entry tree.Entry) bool { return entry.Exists() && !entry.Mode.IsDir() }
