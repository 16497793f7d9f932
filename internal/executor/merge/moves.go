package merge

import (
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A commit records a move as a deletion and an addition. A merge compares only whole digests, and only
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

// getMoveSources returns the entries that both sides deleted, by content.
func (m *Merger) getMoveSources() map[contentKey][]manifest.Entry {
	if m.moveSources == nil {
		m.moveSources = map[contentKey][]manifest.Entry{}
		for before, after := range manifest.Diff(m.Saved, m.Own) {
			if (changeset.Change{Before: before, After: after}).IsDeletedOnBothSides(m.Head.Get(before.Path)) && !m.isRegenerable(before.Path) {
				key := getContentKey(before)
				m.moveSources[key] = append(m.moveSources[key], before)
			}
		}
	}
	return m.moveSources
}

// findCommonMove returns the file that both sides deleted, and whose content both have at the path of c.
// Equal edits of an existing file are two edits, so that must also have the source's modification time.
func (m *Merger) findCommonMove(c changeset.Change, upstream manifest.Entry) (source manifest.Entry, exists bool) {
	if !slices.Equal(c.After.Chunks, upstream.Chunks) {
		return source, false
	}
	for _, source := range m.getMoveSources()[getContentKey(c.After)] {
		if !c.Before.Exists() || source.ModifiedNanos == c.After.ModifiedNanos {
			return source, true
		}
	}
	return source, false
}

// checkCommonDeletions makes each non-empty file that both sides deleted a conflict, if the content of a file was merged.
// That file may be the deleted one, whose merge against another ancestor would restore the lines that one side removed.
func (m *Merger) checkCommonDeletions() {
	for path := range m.isDeletedTwice {
		if m.mergedPath != "" && m.Saved.Get(path).Size > 0 && m.Saved.Get(path).Kind == manifest.File && m.GetChoice(path) == Neither &&
			!m.Optional.IsRegenerablePath(path) {
			m.Unresolved[path] = fmt.Sprintf("both sides deleted it, and may have moved it into the merged file %q; "+
				"if they have not, rebase with --theirs for it and the same --merge", m.mergedPath)
		}
	}
}

// addUnselectedChanges lets checkCommonDeletions see both halves of a move, of which a commit of some paths may save one.
func (m *Merger) addUnselectedChanges() {
	if m.IsSelected == nil {
		return
	}
	for before, after := range manifest.Diff(m.Saved, m.Own) {
		path, upstream := after.Path, m.Head.Get(after.Path)
		if m.IsSelected(path) || m.Rules.FindAtomicGroup(path) != nil || before.HasSameContent(after) || before.HasSameContent(upstream) {
			continue
		}
		if c := (changeset.Change{Before: before, After: after}); c.IsDeletedOnBothSides(upstream) {
			m.isDeletedTwice[path] = true
		} else if after.Kind == manifest.File && upstream.Kind == manifest.File && !m.Optional.IsRegenerable(after) {
			m.mergedPath = path
		}
	}
}

// listMoveTargets returns, by content, the paths at which tree gained the content of a move's source.
func (m *Merger) listMoveTargets(tree manifest.Tree) map[contentKey][]string {
	targets := map[contentKey][]string{}
	for before, after := range manifest.Diff(m.Saved, tree) {
		if key := getContentKey(after); len(m.getMoveSources()[key]) > 0 && key != getContentKey(before) {
			targets[key] = append(targets[key], after.Path)
		}
	}
	return targets
}

// mergeMoves finds the files that the two sides moved to different paths. It needs the whole head if both sides deleted a file.
// It returns, by source, the target that must stay because a choice has dropped the other one.
func (m *Merger) mergeMoves() map[string]string {
	if len(m.isDeletedTwice) == 0 {
		return nil
	}
	keptTargets := map[string]string{}
	ourTargets, theirTargets := m.listMoveTargets(m.Own), m.listMoveTargets(m.Head)
	for key, sources := range m.getMoveSources() {
		onlyOurs, onlyTheirs := subtractPaths(ourTargets[key], theirTargets[key]), subtractPaths(theirTargets[key], ourTargets[key])
		if sharedCount := len(ourTargets[key]) - len(onlyOurs); len(onlyOurs) == 0 || len(onlyTheirs) == 0 || sharedCount >= len(sources) {
			continue
		}
		// A choice drops the other side's name only if the content and the time identify it, it is in no group, and it replaced no file.
		isRenamed := func(target manifest.Entry) bool {
			return target.ModifiedNanos == sources[0].ModifiedNanos && m.Rules.FindAtomicGroup(target.Path) == nil
		}
		isUnambiguous := len(sources) == 1 && len(onlyOurs) == 1 && len(onlyTheirs) == 1 && (sources[0].Size > 0 || sources[0].Target != "") &&
			isRenamed(m.Own.Get(onlyOurs[0])) && isRenamed(m.Head.Get(onlyTheirs[0]))
		for _, source := range sources {
			switch choice := m.GetChoice(source.Path); {
			case !m.isDeletedTwice[source.Path]:
			case choice == Neither:
				m.Unresolved[source.Path] = fmt.Sprintf("moved to %q here and to %q upstream", onlyOurs[0], onlyTheirs[0])
			case !isUnambiguous:
			case choice == Ours && !m.Saved.Get(onlyTheirs[0]).Exists() && !m.Own.Get(onlyTheirs[0]).Exists():
				m.Entries[onlyTheirs[0]], keptTargets[source.Path] = manifest.Entry{Path: onlyTheirs[0]}, onlyOurs[0]
			case choice == Theirs && !m.Saved.Get(onlyOurs[0]).Exists():
				delete(m.Entries, onlyOurs[0])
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
