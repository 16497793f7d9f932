package history

import (
	"slices"
	"unique"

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
		if isDeleted && (p.touches[targetPath].Exists() || hasSameData(source, target)) {
			return true
		}
	}
	return false
}

// conflictsOnlyOnLostContent reports whether, at some head up to latest, each conflict of the rebase p is on saved data
// of which each side would drop the copy of the other.
// One side may have moved a file over an equal one, so the checker allows that conflict too.
func (m *model) conflictsOnlyOnLostContent(p proposal, latest uint64) bool {
	for head := latest; p.Kind == Rebase && len(p.Conflicts) > 0 && head > p.mountGeneration; head-- {
		result := m.applyDelta(p, head)
		losesCopy := func(side Snapshot, saved tree.Entry) bool {
			return slices.ContainsFunc(side, func(handle unique.Handle[tree.Entry]) bool {
				return hasSameData(handle.Value(), saved) && !hasSameData(result[handle.Value().Path], saved)
			})
		}
		if !slices.ContainsFunc(p.Conflicts, func(conflict client.Conflict) bool {
			return !losesCopy(p.Content, p.saved[conflict.Path]) || !losesCopy(m.generations[head].content, p.saved[conflict.Path])
		}) {
			return true
		}
	}
	return false
}

func hasSameData(left, right tree.Entry) bool {
	return isFileOrLink(left) && isFileOrLink(right) && left.Hash == right.Hash && left.Target == right.Target
}

func isFileOrLink(entry tree.Entry) bool { return entry.Exists() && !entry.Mode.IsDir() }
