package merge

import (
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// A commit records a move as a deletion and an addition. A file that both sides deleted conflicts, so a merge looks for moves only
// where a choice has resolved that, and compares only whole digests.

// contentKey identifies the content of a file or symbolic link, whatever its mode.
type contentKey string

func getContentKey(entry manifest.Entry) contentKey {
	key := append([]byte{byte(entry.Kind)}, entry.Target...)
	for _, hash := range entry.Chunks {
		key = append(key, hash[:]...)
	}
	return contentKey(key)
}

// hasContent reports whether entry is a non-empty file or a symbolic link.
func hasContent(entry manifest.Entry) bool { return entry.Size > 0 || entry.Kind == manifest.Symlink }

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

// checkUnselectedDeletions is for a commit of some paths, which can save the target of a move and leave its source. If it has merged a file,
// each unselected one that both sides deleted conflicts: a merge against another ancestor would restore the lines that one side removed.
func (m *Merger) checkUnselectedDeletions() {
	if m.IsSelected == nil || m.mergedPath == "" {
		return
	}
	for before, after := range manifest.Diff(m.Saved, m.Own) {
		path := after.Path
		isDeletedTwice := changeset.Change{Before: before, After: after}.IsDeletedOnBothSides(m.Head.Get(path))
		if isDeletedTwice && before.Size > 0 && !m.IsSelected(path) && m.Optional.IsSource(before) {
			m.Unresolved[path] = fmt.Sprintf("both sides deleted it, and may have moved it into the merged file %q; "+
				"if they have not, rebase with --theirs for it and the same --merge", m.mergedPath)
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

// mergeMoves applies the choice for each file that the two sides moved to different paths, by dropping the other side's name.
func (m *Merger) mergeMoves() {
	if len(m.isDeletedTwice) == 0 || !m.hasChoices {
		return
	}
	ourTargets, theirTargets := m.listMoveTargets(m.Own), m.listMoveTargets(m.Head)
	for key, sources := range m.getMoveSources() {
		onlyOurs, onlyTheirs := subtractPaths(ourTargets[key], theirTargets[key]), subtractPaths(theirTargets[key], ourTargets[key])
		if hasSharedTarget := len(onlyOurs) < len(ourTargets[key]); hasSharedTarget || len(sources) != 1 || len(onlyOurs) != 1 || len(onlyTheirs) != 1 {
			continue
		}
		// A choice drops the other side's name only if the content and the time identify it, it is in no group, and it replaced no file.
		isRenamed := func(target manifest.Entry) bool {
			return target.ModifiedNanos == sources[0].ModifiedNanos && m.Rules.FindAtomicGroup(target.Path) == nil
		}
		isUnambiguous := hasContent(sources[0]) && isRenamed(m.Own.Get(onlyOurs[0])) && isRenamed(m.Head.Get(onlyTheirs[0]))
		switch choice := m.GetChoice(sources[0].Path); {
		case !isUnambiguous || !m.isDeletedTwice[sources[0].Path]:
		case choice == Ours && !m.Saved.Get(onlyTheirs[0]).Exists() && !m.Own.Get(onlyTheirs[0]).Exists():
			m.Entries[onlyTheirs[0]] = manifest.Entry{Path: onlyTheirs[0]}
		case choice == Theirs && !m.Saved.Get(onlyOurs[0]).Exists():
			delete(m.Entries, onlyOurs[0])
		}
	}
}

// subtractPaths returns the paths that are not in others, which is sorted.
func subtractPaths(paths, others []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		_, found := slices.BinarySearch(others, path)
		return found
	})
}
