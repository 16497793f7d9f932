package writeback

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// maxMergeFileBytes is the size of the largest file that is merged.
const maxMergeFileBytes = 64 << 20

const (
	reasonRegenerable = "regenerable, and upstream changed it or deleted its directory"
	reasonAtomic      = "part of an atomic group, which is never merged"
)

// side says whose version of a conflicting path the user chose.
type side int

const (
	neither side = iota
	ours
	theirs
)

// contentCache holds the files that the merges of one request have read, within the Writer's memory bound.
type contentCache struct {
	*CommitState
	capture   *snapshot.Capture
	sides     map[string]ownSides
	heldBytes int64
	// looseRefs holds the content of Git's files of one ref. isGitRefresh says of an index or packed-refs whether it has the saved one's entries.
	looseRefs    map[contentKey]string
	isGitRefresh map[manifest.Digest]bool
}

// ownSides are the inputs of a merge that do not depend on the head.
type ownSides struct{ ancestor, ours []byte }

func (l *CommitState) newContentCache(capture *snapshot.Capture) *contentCache {
	return &contentCache{
		CommitState: l, capture: capture, sides: map[string]ownSides{}, looseRefs: map[contentKey]string{}, isGitRefresh: map[manifest.Digest]bool{},
	}
}

func (c *contentCache) reserveMemory(byteCount int64) error {
	maxMergeBytes := getMaxMergeBytes()
	if c.heldBytes+byteCount > maxMergeBytes {
		return apierror.New(apierror.LimitExceeded, "the files to merge need more than %d bytes of memory; rebase with --ours or --theirs for the large ones",
			maxMergeBytes)
	}
	if !c.mergeBytes.TryAcquire(byteCount) {
		return apierror.New(apierror.Busy, "running merges hold the executor's limit of %d bytes", maxMergeBytes)
	}
	c.heldBytes += byteCount
	return nil
}

func (c *contentCache) releaseMemory(byteCount int64) {
	c.mergeBytes.Release(byteCount)
	c.heldBytes -= byteCount
}

func (c *contentCache) close() { c.releaseMemory(c.heldBytes) }

func (c *contentCache) readOwnSides(ctx context.Context, change change) (sides ownSides, err error) {
	sides, ok := c.sides[change.after.Path]
	if ok {
		return sides, nil
	}
	if err = c.reserveMemory(change.before.Size + change.after.Size); err != nil {
		return sides, err
	}
	if sides.ancestor, err = c.readSaved(ctx, change.before); err != nil {
		return sides, err
	}
	if sides.ours, err = readFile(change.after, func(index int) ([]byte, error) { return c.capture.ReadChunk(ctx, change.after, index, nil) }); err == nil {
		c.sides[change.after.Path] = sides
	}
	return sides, err
}

// merger decides what a mount's changes become on top of a newer head.
type merger struct {
	*contentCache
	mode       pb.MergeMode
	head       manifest.Tree
	readTheirs func(context.Context, manifest.Entry) ([]byte, error)
	// choices holds the --ours and --theirs paths. The nearest one at or above a path decides.
	choices map[string]side

	// entries go on top of head.
	entries map[string]manifest.Entry
	// merged holds the content of the entries that a merge produced, which mergedBytes counts.
	merged      map[string][]byte
	mergedBytes int64
	skipped     []*pb.SkippedPath
	// droppedRefreshes has the Git indexes whose entries are unchanged here, and which upstream wrote.
	droppedRefreshes []string
	// isRecreated has the directories that resolveMissingParent restored for one path, which decides nothing for its siblings.
	isRecreated map[string]bool
	// isOverridden has the regenerable paths that upstream changed, and that the mount deleted with their directory.
	isOverridden map[string]bool
	// isDroppedCopy has the paths whose changes dropCommittedChange dropped.
	isDroppedCopy map[string]bool
	// deletedOutputs has the regenerable paths of upstream that resolveSurvivor deleted, for checkDeletedOutputs.
	deletedOutputs []string
	// upstreamSources is filled by mayBeUpstreamMove.
	upstreamSources *upstreamSources
	// unresolved gives the reason for each remaining conflict.
	unresolved map[string]string
	// isDeletedTwice has the files of mergeChange that both sides deleted. getMoveSources fills moveSources.
	isDeletedTwice map[string]bool
	moveSources    map[contentKey][]manifest.Entry
	// deletedFiles and isCompleteMove cache the results of getDeletedFiles and isOnlyPossibleSource.
	deletedFiles   map[side]deletedFiles
	isCompleteMove map[prefixMove]bool
}

func (c *contentCache) newMerger(mode pb.MergeMode, head manifest.Tree, readTheirs func(context.Context, manifest.Entry) ([]byte, error)) *merger {
	return &merger{
		contentCache: c, mode: mode, head: head, readTheirs: readTheirs, isDeletedTwice: map[string]bool{}, isRecreated: map[string]bool{},
		choices: map[string]side{}, entries: map[string]manifest.Entry{}, merged: map[string][]byte{}, unresolved: map[string]string{},
		isOverridden: map[string]bool{}, isDroppedCopy: map[string]bool{},
	}
}

func (m *merger) getChoice(path string) side {
	choice := m.choices[path]
	for ancestor := range manifest.Ancestors(path) {
		choice = cmp.Or(choice, m.choices[ancestor])
	}
	return choice
}

// getResult returns the entry at path once entries are applied to head.
func (m *merger) getResult(path string) manifest.Entry {
	if entry, ok := m.entries[path]; ok {
		return entry
	}
	return m.head.Get(path)
}

// isRegenerable reports whether upstream's version of path wins without a conflict.
func (m *merger) isRegenerable(path string) bool {
	return !m.isRequiredOutput[path] && (m.mode != pb.MergeMode_MERGE_MODE_NONE || m.wasOmitted(path)) && m.isRegenerableIn(path, m.capture.Tree, m.head)
}

// wasOmitted reports whether storage left a regenerable path, or a directory above it, out of an earlier commit of the mount.
// The head then differs from what the mount saved, although nobody changed it.
func (m *merger) wasOmitted(path string) bool {
	for ; path != "" && m.isRegenerableIn(path, m.capture.Tree, m.savedTree); path, _ = manifest.SplitPath(path) {
		if m.saved[path].diverged {
			return true
		}
	}
	return false
}

func (m *merger) skip(path string) {
	delete(m.entries, path)
	m.skipped = append(m.skipped, &pb.SkippedPath{Path: []byte(path), Reason: reasonRegenerable})
}

// mergeChange resolves a path that both sides changed.
func (m *merger) mergeChange(ctx context.Context, c change) error {
	path := c.after.Path
	upstream := m.head.Get(path)
	parent, _ := manifest.SplitPath(path)
	isParentDeleted := parent != "" && m.capture.Tree.Get(parent).Kind != manifest.Directory
	m.entries[path] = c.after
	if c.group == nil && c.isDeletedOnBothSides(upstream) {
		m.isDeletedTwice[path] = true
	}
	switch choice := m.getChoice(path); {
	case choice == ours, c.after.Kind == manifest.Directory && c.after.HasSameContent(upstream):
	case choice == theirs:
		delete(m.entries, path)
	case c.group != nil:
		m.unresolved[path] = reasonAtomic
	case m.rules.GetMergeMode(path, m.mode) == pathrules.MergeNone && (!m.wasOmitted(path) || !m.isRegenerable(path)):
		m.unresolved[path] = m.explainMergeNone(path)
	case c.before.HasSameContent(upstream), c.after.Kind != manifest.File && c.after.HasSameContent(upstream):
	case m.isRequiredOutput[path] && c.after.HasSameContent(upstream) && m.isRegenerableIn(path, m.capture.Tree): // Both sides moved an output.
	case m.isRegenerable(path):
		if !isParentDeleted {
			m.skip(path)
		} else {
			m.isOverridden[path] = true
		}
	case !c.after.Exists():
		m.unresolved[path] = "deleted here and changed upstream"
	case !upstream.Exists():
		m.unresolved[path] = "changed here and deleted upstream"
	case c.after.Kind != manifest.File || upstream.Kind != manifest.File:
		m.unresolved[path] = "the two sides differ in type, mode or link target"
	default:
		return m.mergeFile(ctx, c, upstream)
	}
	return nil
}

func (m *merger) mergeFile(ctx context.Context, c change, upstream manifest.Entry) error {
	path, result := c.after.Path, c.after
	ancestor := m.findAncestor(c, upstream)
	wasFile := ancestor.Kind == manifest.File
	if wasFile && c.after.Mode == ancestor.Mode {
		result.Mode = upstream.Mode
	} else if upstream.Mode != c.after.Mode && (!wasFile || upstream.Mode != ancestor.Mode) {
		m.unresolved[path] = fmt.Sprintf("the mode is %04o here and %04o upstream", c.after.Mode, upstream.Mode)
		return nil
	}
	if ancestor.Path != path && slices.Equal(c.after.Chunks, upstream.Chunks) { // The same move, of any size.
		m.entries[path] = result
		return nil
	}
	if max(c.before.Size, c.after.Size, upstream.Size) > maxMergeFileBytes {
		m.unresolved[path] = fmt.Sprintf("only files of up to %d bytes are merged", maxMergeFileBytes)
		return nil
	}
	sides, err := m.readOwnSides(ctx, c)
	if apierror.HasCode(err, apierror.NotFound) {
		m.unresolved[path] = "the common ancestor was collected after the lease expired"
		return nil
	} else if err != nil {
		return err
	}
	if err := m.reserveMemory(upstream.Size + c.after.Size); err != nil {
		return err
	}
	m.mergedBytes += upstream.Size + c.after.Size
	content, err := m.readTheirs(ctx, upstream)
	switch {
	case err != nil:
		return err
	case ancestor.Path == path && m.isMoveTarget(c, upstream):
		m.unresolved[path] = "one side moved a file here, and the other side's file may have another source"
		return nil
	case wasFile && slices.Equal(ancestor.Chunks, c.after.Chunks): // Only the mode or the name changed here.
	case wasFile && slices.Equal(ancestor.Chunks, upstream.Chunks):
		content = sides.ours
	default:
		if content, err = m.mergeContent(path, sides, content); err != nil {
			m.unresolved[path] = err.Error()
			return nil //nolint:nilerr // The error is the reason for a conflict.
		}
	}
	result.Size, result.Chunks = int64(len(content)), chunk.Split(content)
	if !slices.Equal(result.Chunks, c.after.Chunks) {
		result.ModifiedNanos = time.Now().UnixNano() // Build tools must see content that neither side had as new.
	}
	m.entries[path], m.merged[path] = result, content
	return nil
}

// mergeStructure resolves the conflicts between moves, and between a path and its directory, after mergeChange has resolved those of single paths.
func (m *merger) mergeStructure() {
	keptTargets := m.mergeMoves()
	for _, path := range sortKeys(m.entries) {
		entry, ok := m.entries[path]
		if !ok {
			continue
		}
		parent, _ := manifest.SplitPath(path)
		hasParent := parent == "" || m.getResult(parent).Kind == manifest.Directory
		if entry.Exists() && (!hasParent || m.isRecreated[parent] && !m.isRecreated[path]) {
			m.resolveMissingParent(path, parent)
		} else if hasParent && entry.Kind != manifest.Directory && !m.keepRewrittenDirectory(entry) {
			for descendant := range m.head.Descendants(path) {
				if m.getResult(descendant.Path).Exists() || m.isOverridden[descendant.Path] {
					m.resolveSurvivor(descendant.Path, path)
				}
			}
		}
	}
	for source, target := range keptTargets {
		if !m.getResult(target).Exists() {
			m.unresolved[source] = fmt.Sprintf("its choice keeps only the new name %q, which another choice drops", target)
		}
	}
}

// resolveMissingParent handles an entry whose directory upstream deleted or replaced.
func (m *merger) resolveMissingParent(path, parent string) {
	switch choice := m.getChoice(path); {
	case choice == ours, choice == neither && m.isRequiredOutput[path] && m.wasOmitted(parent):
		for ancestor := range manifest.Ancestors(path) {
			if result := m.getResult(ancestor); ancestor == "" || result.Kind == manifest.Directory {
				continue
			} else if result.Exists() && m.getChoice(ancestor) != ours {
				m.unresolved[ancestor] = "a directory here and a file or link upstream; --ours for a path below it needs --ours for it too"
			} else {
				m.entries[ancestor], m.isRecreated[ancestor] = m.capture.Tree.Get(ancestor), true
			}
		}
	case choice == theirs:
		delete(m.entries, path)
	case m.isRegenerable(path):
		m.skip(path)
	default:
		m.unresolved[path] = "upstream deleted its directory"
	}
}

// resolveSurvivor handles an entry of the head below directory, which the mount deleted or replaced.
func (m *merger) resolveSurvivor(path, directory string) {
	switch choice := m.getChoice(path); {
	case choice == theirs && m.entries[directory].Exists() && m.getChoice(directory) != theirs:
		m.unresolved[directory] = "a file or link here and a directory upstream; --theirs for a path below it needs --theirs for it too"
	case choice == theirs:
		for ancestor := range manifest.Ancestors(path) {
			if manifest.IsWithin(ancestor, directory) {
				delete(m.entries, ancestor)
			}
		}
	case choice == ours:
		m.entries[path] = manifest.Entry{Path: path}
	case m.isRegenerable(path) && !m.mayBeUpstreamMove(path):
		m.entries[path], m.deletedOutputs = manifest.Entry{Path: path}, append(m.deletedOutputs, path)
	case m.isOverridden[path]:
		m.unresolved[path] = "deleted here and changed upstream"
	default:
		m.unresolved[path] = "added upstream to a directory that was deleted here"
	}
}

// listEntries returns entries in path order.
func (m *merger) listEntries() []manifest.Entry {
	entries := make([]manifest.Entry, 0, len(m.entries))
	for _, path := range sortKeys(m.entries) {
		entries = append(entries, m.entries[path])
	}
	return entries
}

// readChunk reads a file of entries.
func (m *merger) readChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	if content, ok := m.merged[entry.Path]; ok {
		return append(buffer[:0], content[index*chunk.MaxSize:][:entry.GetChunk(index).Size]...), nil
	}
	return m.capture.ReadChunk(ctx, entry, index, buffer)
}

// close frees the merged content.
func (m *merger) close() { m.releaseMemory(m.mergedBytes) }
