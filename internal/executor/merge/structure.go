package merge

import (
	"github.com/quillfern/snapws/internal/format/manifest"
)

// mergeStructure resolves the conflicts between moves, and between a path and its directory, after MergeChange has resolved those of single paths.
func (m *Merger) mergeStructure() {
	m.mergeMoves()
	for _, path := range sortKeys(m.Entries) {
		entry, ok := m.Entries[path]
		if !ok {
			continue
		}
		parent, _ := manifest.SplitPath(path)
		hasParent := parent == "" || m.GetResult(parent).Kind == manifest.Directory
		if entry.Exists() && (!hasParent || m.isRecreated[parent] && !m.isRecreated[path]) {
			m.resolveMissingParent(path, parent)
		} else if hasParent && entry.Kind != manifest.Directory && !m.keepRewrittenDirectory(entry) {
			for descendant := range m.Head.Descendants(path) {
				if m.GetResult(descendant.Path).Exists() || m.isOverridden[descendant.Path] {
					m.resolveSurvivor(descendant.Path, path)
				}
			}
		}
	}
}

// resolveMissingParent handles an entry whose directory upstream deleted or replaced.
func (m *Merger) resolveMissingParent(path, parent string) {
	switch choice := m.GetChoice(path); {
	case choice == Ours:
		for ancestor := range manifest.Ancestors(path) {
			if result := m.GetResult(ancestor); ancestor == "" || result.Kind == manifest.Directory {
				continue
			} else if result.Exists() && m.GetChoice(ancestor) != Ours {
				m.Unresolved[ancestor] = "a directory here and a file or link upstream; --ours for a path below it needs --ours for it too"
			} else {
				m.Entries[ancestor], m.isRecreated[ancestor] = m.Own.Get(ancestor), true
			}
		}
	case choice == Theirs:
		delete(m.Entries, path)
	case m.isRegenerable(path):
		m.skip(path)
	default:
		m.Unresolved[path] = "upstream deleted its directory"
	}
}

// resolveSurvivor handles an entry of the head below directory, which the mount deleted or replaced.
func (m *Merger) resolveSurvivor(path, directory string) {
	switch choice := m.GetChoice(path); {
	case choice == Theirs && m.Entries[directory].Exists() && m.GetChoice(directory) != Theirs:
		m.Unresolved[directory] = "a file or link here and a directory upstream; --theirs for a path below it needs --theirs for it too"
	case choice == Theirs:
		for ancestor := range manifest.Ancestors(path) {
			if manifest.IsWithin(ancestor, directory) {
				delete(m.Entries, ancestor)
			}
		}
	case choice == Ours:
		m.Entries[path] = manifest.Entry{Path: path}
	case m.isRegenerable(path):
		m.Entries[path], m.deletedOutputs = manifest.Entry{Path: path}, append(m.deletedOutputs, path)
	case m.isOverridden[path]:
		m.Unresolved[path] = "deleted here and changed upstream"
	default:
		m.Unresolved[path] = "added upstream to a directory that was deleted here"
	}
}
