package writeback

import (
	"context"
	"path"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// A file that upstream wrote to a regenerable path may be one that it moved there, which storage records only since format version 3.
// This file decides what a merge does with such a file if the mount deleted its directory.

// keepRewrittenDirectory drops the deletion of a regenerable directory in which upstream wrote a file, and reports whether it did.
// The whole directory stays, because a part of a build may lack its CACHEDIR.TAG or mislead its tool.
func (m *merger) keepRewrittenDirectory(deletion manifest.Entry) bool {
	if deletion.Exists() || !m.isRegenerable(deletion.Path) || m.getChoice(deletion.Path) != neither {
		return false
	}
	isRewritten := false
	for entry := range m.head.Descendants(deletion.Path) {
		if m.getChoice(entry.Path) != neither {
			return false
		}
		// The head also differs from savedTree where storage omitted a change of the mount.
		isOmitted := m.saved[entry.Path].diverged && entry.HasSameContent(m.base.Tree().Get(entry.Path))
		isRewritten = isRewritten || entry.Kind != manifest.Directory && !entry.HasSameContent(m.savedTree.Get(entry.Path)) && !isOmitted
	}
	if !isRewritten {
		return false
	}
	m.skip(deletion.Path)
	for entry := range m.head.Descendants(deletion.Path) {
		if _, isDeleted := m.entries[entry.Path]; isDeleted && m.isRegenerable(entry.Path) {
			m.skip(entry.Path)
		}
	}
	return true
}

// checkDeletedOutputs follows mergeStructure. Each deleted file that upstream wrote as more than an output, such as the target of a move, conflicts.
func (m *merger) checkDeletedOutputs(ctx context.Context) error {
	head, err := m.readHead(ctx, m.deletedOutputs)
	if err != nil {
		return err
	}
	for path, entry := range head.entries {
		if entry.requiredGeneration > m.getBaseGeneration(path) {
			m.unresolved[path] = "moved or put upstream into a directory that was deleted here"
		}
	}
	return nil
}

// upstreamSources describes the files, other than outputs, that upstream may have moved.
type upstreamSources struct {
	isReplacedContent map[contentKey]bool
	isDeletedName     map[string]bool
}

// mayBeUpstreamMove reports whether the head's entry at target has the bytes of a file that upstream deleted or replaced, or the name of a deleted one.
func (m *merger) mayBeUpstreamMove(target string) bool {
	if m.upstreamSources == nil {
		m.upstreamSources = &upstreamSources{map[contentKey]bool{}, map[string]bool{}}
		for c := range listContentChanges(m.savedTree, m.head).all() {
			if c.before.Exists() && c.before.Kind != manifest.Directory && !m.isRegenerableIn(c.before.Path, m.savedTree) {
				m.upstreamSources.isReplacedContent[getContentKey(c.before)] = c.before.Size > 0 || c.before.Kind == manifest.Symlink
				if c.after.Kind != c.before.Kind {
					m.upstreamSources.isDeletedName[path.Base(c.before.Path)] = true
				}
			}
		}
	}
	entry := m.head.Get(target)
	return entry.Kind != manifest.Directory && (m.upstreamSources.isReplacedContent[getContentKey(entry)] || m.upstreamSources.isDeletedName[path.Base(target)])
}
