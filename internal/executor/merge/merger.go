package merge

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A Merger decides what a mount's changes become on top of one head. Its result holds if Unresolved is empty.
//
// A commit passes each change to MergeChange or MergeGitGroup, or puts it into Entries, and then calls Finish. A rebase calls only Rebase.
type Merger struct {
	*Mount
	Head manifest.Tree
	// YieldsOutputs lets upstream's version of a regenerable path win without a merge mode.
	YieldsOutputs bool

	// Entries go on top of Head.
	Entries map[string]manifest.Entry
	// Merged holds the content of the entries that a merge produced, which mergedBytes counts.
	Merged      map[string][]byte
	mergedBytes int64
	Skipped     []*pb.SkippedPath
	// DroppedRefreshes has the Git indexes whose entries are unchanged here, and which upstream wrote.
	DroppedRefreshes []string
	// Unresolved gives the reason for each remaining conflict.
	Unresolved map[string]string

	mode       pb.MergeMode
	readTheirs FileReader
	// isUpstreamOutput classifies the entries of Head.
	isUpstreamOutput func(manifest.Entry) bool
	// choices and isReplayed are those of a RebaseInput. mergeGroup adds the roots of groups to choices.
	choices    Choices
	isReplayed map[string]bool
	// hasChoices says that the caller made one.
	hasChoices bool
	// isRecreated has the directories that resolveMissingParent restored for one path, which decides nothing for its siblings.
	isRecreated map[string]bool
	// isOverridden has the regenerable paths that upstream changed, and that the mount deleted with their directory.
	isOverridden map[string]bool
	// deletedOutputs has the regenerable paths of upstream that resolveSurvivor deleted, for checkDeletedOutputs.
	deletedOutputs []string
	// isDeletedTwice has the files of MergeChange that both sides deleted. getMoveSources fills moveSources.
	isDeletedTwice map[string]bool
	moveSources    map[contentKey][]manifest.Entry
	// mergedPath is a file of which both sides changed the content, and that does not conflict, or empty.
	mergedPath string
}

// NewMerger returns a Merger for head, whose files readTheirs reads.
func (m *Mount) NewMerger(mode pb.MergeMode, head manifest.Tree, readTheirs FileReader) *Merger {
	return &Merger{
		Mount: m, mode: mode, Head: head, readTheirs: readTheirs, isDeletedTwice: map[string]bool{}, isRecreated: map[string]bool{},
		Entries: map[string]manifest.Entry{}, Merged: map[string][]byte{}, Unresolved: map[string]string{},
		isOverridden: map[string]bool{}, isUpstreamOutput: m.Optional.WithCacheDirectories(head),
	}
}

// GetResult returns the entry at path once Entries are applied to Head.
func (m *Merger) GetResult(path string) manifest.Entry {
	if entry, ok := m.Entries[path]; ok {
		return entry
	}
	return m.Head.Get(path)
}

// MergeChange resolves a path that both sides changed.
func (m *Merger) MergeChange(ctx context.Context, c changeset.Change) error {
	path := c.After.Path
	upstream := m.Head.Get(path)
	parent, _ := manifest.SplitPath(path)
	isParentDeleted := parent != "" && m.Own.Get(parent).Kind != manifest.Directory
	m.Entries[path] = c.After
	if c.Group == nil && c.IsDeletedOnBothSides(upstream) {
		m.isDeletedTwice[path] = true
	}
	isSourceDeletedTwice := m.isDeletedTwice[path] && !m.Optional.IsRegenerable(c.Before)
	switch choice := m.GetChoice(path); {
	case choice == Ours, c.After.Kind == manifest.Directory && c.After.HasSameContent(upstream) && !isSourceDeletedTwice:
	case choice == Theirs:
		delete(m.Entries, path)
	case c.Group != nil:
		m.Unresolved[path] = ReasonAtomic
	case isSourceDeletedTwice:
		m.Unresolved[path] = reasonDeletedTwice
	case m.Rules.GetMergeMode(path, m.mode) == pathrules.MergeNone && !m.isRegenerable(path):
		m.Unresolved[path] = m.explainMergeNone(path)
	case c.Before.HasSameContent(upstream), c.After.Kind != manifest.File && c.After.HasSameContent(upstream):
	case m.Optional.IsRequired(path) && c.After.HasSameContent(upstream) && m.Optional.IsRegenerable(c.After): // Both sides moved an output.
	case m.isRegenerable(path):
		if !isParentDeleted {
			m.skip(path)
		} else {
			m.isOverridden[path] = true
		}
	case !c.After.Exists():
		m.Unresolved[path] = "deleted here and changed upstream"
	case !upstream.Exists():
		m.Unresolved[path] = "changed here and deleted upstream"
	case c.After.Kind != manifest.File || upstream.Kind != manifest.File:
		m.Unresolved[path] = "the two sides differ in type, mode or link target"
	default:
		return m.mergeFile(ctx, c, upstream)
	}
	return nil
}

// Finish resolves the conflicts between paths, once each change has its own result.
func (m *Merger) Finish(ctx context.Context) error {
	m.mergeStructure()
	m.checkUnselectedDeletions()
	return m.checkDeletedOutputs(ctx)
}

// ListEntries returns Entries in path order.
func (m *Merger) ListEntries() []manifest.Entry {
	entries := make([]manifest.Entry, 0, len(m.Entries))
	for _, path := range sortKeys(m.Entries) {
		entries = append(entries, m.Entries[path])
	}
	return entries
}

// ReadChunk reads a file of Entries.
func (m *Merger) ReadChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	if content, ok := m.Merged[entry.Path]; ok {
		return append(buffer[:0], content[index*chunk.MaxSize:][:entry.GetChunk(index).Size]...), nil
	}
	return m.ReadOwnChunk(ctx, entry, index, buffer)
}

// Close frees the merged content.
func (m *Merger) Close() { m.releaseMemory(m.mergedBytes) }
