package merge

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// ResolveDeletions follows a rebase without conflicts, and refuses or undoes each loss of a file that decision does not accept.
// moves are those of the mount.
func (m *Merger) ResolveDeletions(ctx context.Context, decision pb.Deletions, moves changeset.Moves) error {
	if decision == pb.Deletions_DELETIONS_KEEP {
		return nil
	}
	isRequiredUpstream, err := m.findDroppedUpstreamTargets(ctx)
	if err != nil {
		return err
	}
	// isContent reports whether entry, which either side has, is more than an output, and is not protected by Git's own merge.
	isContent := func(entry manifest.Entry) bool {
		return hasContent(entry) && !m.Optional.IsInRepository(entry.Path) &&
			(!m.Optional.IsRegenerable(entry) || m.Optional.IsRequired(entry.Path) || isRequiredUpstream[entry.Path])
	}
	if m.hasChoices {
		if err := m.resolveDroppedSides(ctx, decision, isContent); err != nil {
			return err
		}
	}
	m.resolveLostContent(decision, moves, isContent)
	return nil
}

// findDroppedUpstreamTargets returns the regenerable files of the head that the result replaces, and that upstream wrote as more than outputs.
func (m *Merger) findDroppedUpstreamTargets(ctx context.Context) (isRequired map[string]bool, _ error) {
	var paths []string
	for _, path := range sortKeys(m.Entries) {
		if upstream := m.Head.Get(path); hasContent(upstream) && !upstream.HasSameContent(m.Saved.Get(path)) && m.Optional.IsRegenerable(upstream) {
			paths = append(paths, path)
		}
	}
	paths, err := m.ListRequiredUpstream(ctx, paths)
	isRequired = map[string]bool{}
	for _, path := range paths {
		isRequired[path] = true
	}
	return isRequired, err
}

// resolveLostContent finds each saved source whose content both sides still have, and the result does not.
// A side has it at the source's path, at a path that it wrote, or at the target of one of moves.
func (m *Merger) resolveLostContent(decision pb.Deletions, moves changeset.Moves, isContent func(manifest.Entry) bool) {
	result, sources := m.Head.Apply(m.ListEntries()), map[contentKey][]string{}
	for before, after := range manifest.Diff(m.Saved, result) {
		if key := getContentKey(before); hasContent(before) && key != getContentKey(after) && m.Merged[before.Path] == nil && m.Optional.IsSource(before) {
			sources[key] = append(sources[key], before.Path)
		}
	}
	if len(sources) == 0 {
		return
	}
	ownCopies, headCopies, isRetained := map[contentKey]string{}, map[contentKey]string{}, map[contentKey]bool{}
	addCopy := func(copies map[contentKey]string, entry manifest.Entry) {
		if key := getContentKey(entry); sources[key] != nil {
			if isContent(entry) {
				copies[key] = entry.Path
			}
			isRetained[key] = isRetained[key] || m.Merged[entry.Path] != nil || getContentKey(result.Get(entry.Path)) == key
		}
	}
	for _, after := range manifest.Diff(m.Saved, m.Own) {
		addCopy(ownCopies, after)
	}
	for _, move := range moves {
		addCopy(ownCopies, m.Own.Get(move.Target))
	}
	for _, after := range manifest.Diff(m.Saved, m.Head) {
		addCopy(headCopies, after)
	}
	for key, paths := range sources {
		for _, path := range paths {
			isInOwn, isInHead := getContentKey(m.Own.Get(path)) == key, getContentKey(m.Head.Get(path)) == key
			switch {
			case isRetained[key], m.Unresolved[path] != "", !isInOwn && ownCopies[key] == "", !isInHead && headCopies[key] == "":
			case decision != pb.Deletions_DELETIONS_RESTORE:
				m.Unresolved[path] = fmt.Sprintf("its content is at %q here and at %q upstream, and would be at no path",
					cmp.Or(ownCopies[key], path), cmp.Or(headCopies[key], path))
			case isInHead && m.restoreFile(path, m.Head), isInOwn && m.restoreFile(path, m.Own):
			default:
				m.Unresolved[path] = "it cannot be restored, because neither side has it at this path, or another entry is in the way; change a choice"
			}
		}
	}
}

// resolveDroppedSides is for choices. Content that one dropped may be the only copy of a file that its side edited, and then deleted or overwrote.
func (m *Merger) resolveDroppedSides(ctx context.Context, decision pb.Deletions, isContent func(manifest.Entry) bool) error {
	result, isInResult := m.Head.Apply(m.ListEntries()), map[contentKey]bool{}
	for before, after := range manifest.Diff(m.Saved, result) {
		if key := getContentKey(after); key != getContentKey(before) {
			isInResult[key] = true
		}
	}
	isLost := func(entry manifest.Entry) bool { return !isInResult[getContentKey(entry)] && isContent(entry) }
	own, upstream := fileVersion{m.Own, m.ReadOwnChunk}, newStoredVersion(m.Head, m.readTheirs)
	for _, sides := range [][2]fileVersion{{own, upstream}, {upstream, own}} {
		tree, other := sides[0].Tree, sides[1].Tree
		var droppedPath string
		var deletedPaths []string
		search := rotationSearch{saved: newStoredVersion(m.Saved, m.ReadSaved), side: sides[0], other: sides[1], getResult: result.Get}
		for before, after := range manifest.Diff(m.Saved, tree) {
			path := after.Path
			_, isMerged := m.Merged[path]
			if !isMerged && getContentKey(after) != getContentKey(before) && !result.Get(path).HasSameContent(after) && isLost(after) {
				droppedPath, search.droppedPaths = path, append(search.droppedPaths, path)
			} else if isOverwritten(before, after, other.Get(path)) && (isMerged || result.Get(path).HasSameContent(after)) && isLost(before) {
				search.overwrittenPaths = append(search.overwrittenPaths, path)
			}
			if after.Kind != before.Kind && result.Get(path).Kind != before.Kind && before.HasSameContent(other.Get(path)) && isLost(before) {
				deletedPaths = append(deletedPaths, path)
			}
		}
		for _, path := range deletedPaths {
			switch {
			case droppedPath == "":
			case decision != pb.Deletions_DELETIONS_RESTORE:
				m.Unresolved[path] = fmt.Sprintf("deleted by the side whose %q is dropped, to which it may have moved", droppedPath)
			case !m.restoreFile(path, other):
				m.Unresolved[path] = "it cannot be restored, because its path or one of its directories is now of another type"
			}
		}
		targets, err := search.findTargets(ctx)
		if err != nil {
			return err
		}
		for path, target := range targets {
			m.Unresolved[path] = fmt.Sprintf("overwritten by the side whose %q is dropped, which may have most of its lines; "+
				"--deletions restore cannot undo that, so copy %[1]q to another path, change a choice, or pass --deletions keep", target)
		}
	}
	return nil
}

// isOverwritten reports whether one side changed the file before to after, and the other side has another file there.
func isOverwritten(before, after, other manifest.Entry) bool {
	areFiles := before.Kind == manifest.File && after.Kind == manifest.File && other.Kind == manifest.File
	return areFiles && !slices.Equal(before.Chunks, after.Chunks) && !slices.Equal(other.Chunks, after.Chunks)
}

// restoreFile gives the result the entry of tree at path with its directories, and reports whether no other entry is in the way.
func (m *Merger) restoreFile(path string, tree manifest.Tree) bool {
	if m.GetResult(path).Exists() {
		return false
	}
	for ancestor := range manifest.Ancestors(path + "/") {
		if kind := m.GetResult(ancestor).Kind; ancestor != "" && kind == manifest.Absent {
			m.Entries[ancestor] = tree.Get(ancestor)
		} else if ancestor != "" && kind != manifest.Directory {
			return false
		}
	}
	return true
}
