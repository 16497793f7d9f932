package merge

import (
	"context"

	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// isRegenerable reports whether upstream's version of path wins without a conflict.
func (m *Merger) isRegenerable(path string) bool {
	if m.mode == pb.MergeMode_MERGE_MODE_NONE && !m.YieldsOutputs {
		return false
	} else if !m.Own.Get(path).Exists() && !m.Saved.Get(path).Exists() {
		return m.isUpstreamOutput(m.Head.Get(path)) // checkDeletedOutputs asks storage how upstream decided.
	}
	return m.Optional.MayYield(path)
}

func (m *Merger) skip(path string) {
	delete(m.Entries, path)
	m.Skipped = append(m.Skipped, &pb.SkippedPath{Path: []byte(path), Reason: reasonRegenerable})
}

// keepRewrittenDirectory drops the deletion of a regenerable directory in which upstream wrote a file, and reports whether it did.
// The whole directory stays, because a part of a build may lack its CACHEDIR.TAG or mislead its tool.
func (m *Merger) keepRewrittenDirectory(deletion manifest.Entry) bool {
	if deletion.Exists() || !m.isRegenerable(deletion.Path) || m.GetChoice(deletion.Path) != Neither {
		return false
	}
	isRewritten := false
	for entry := range m.Head.Descendants(deletion.Path) {
		if m.GetChoice(entry.Path) != Neither {
			return false
		}
		isRewritten = isRewritten || entry.Kind != manifest.Directory && !entry.HasSameContent(m.Saved.Get(entry.Path))
	}
	if !isRewritten {
		return false
	}
	m.skip(deletion.Path)
	for entry := range m.Head.Descendants(deletion.Path) {
		if _, isDeleted := m.Entries[entry.Path]; isDeleted && m.isRegenerable(entry.Path) {
			m.skip(entry.Path)
		}
	}
	return true
}

// checkDeletedOutputs follows mergeStructure. Each deleted file that upstream wrote as more than an output, such as the target of a move, conflicts.
func (m *Merger) checkDeletedOutputs(ctx context.Context) error {
	paths, err := m.ListRequiredUpstream(ctx, m.deletedOutputs)
	for _, path := range paths {
		m.Unresolved[path] = "moved or put upstream into a directory that was deleted here"
	}
	return err
}

// undoDroppedMoves follows mergeStructure in a rebase, which decides each path alone. Where it dropped the target of one of omittedMoves, it keeps the source.
func (m *Merger) undoDroppedMoves(omittedMoves map[string]string) {
	for _, target := range sortKeys(omittedMoves) {
		for source := omittedMoves[target]; source != ""; target, source = source, omittedMoves[source] {
			_, isTargetKept := m.Entries[target]
			if _, isSourceChanged := m.Entries[source]; isTargetKept || !isSourceChanged || m.GetChoice(target) != Neither || !m.restoreSource(source) {
				break
			}
		}
	}
}

// restoreSource drops the mount's change of the file at source, and the deletions of its directories. It reports false if that needs more.
func (m *Merger) restoreSource(source string) bool {
	if m.Head.Get(source).Kind != m.Saved.Get(source).Kind || m.Entries[source].Kind == manifest.Directory || m.GetChoice(source) != Neither {
		return false
	}
	paths := []string{source}
	for ancestor := range manifest.Ancestors(source) {
		if entry, isChanged := m.Entries[ancestor]; isChanged && !entry.Exists() {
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
