package writeback

import (
	"context"
	"path"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// findRequiredOutputs returns the changed files that never yield to another commit, even if they are regenerable:
// the members of atomic groups, the retained paths, and the targets of moves, for which only the deletion would be saved.
func (l *CommitState) findRequiredOutputs(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	isRequired, err := l.findRegenerableMoves(ctx, capture, changes)
	for c := range changes.all() {
		if c.after.Exists() && c.after.Kind != manifest.Directory && (c.group != nil || l.isRetained(c.after.Path)) {
			isRequired[c.after.Path] = true
		}
	}
	return isRequired, err
}

// findRegenerableMoves returns the regenerable paths to which the run moved other saved files. No tool can make those again.
func (l *CommitState) findRegenerableMoves(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	isDeletedName := map[string]bool{}
	// rotated has the files that the run may have moved away and created again, as in a rotation.
	rotated := map[contentKey]manifest.Entry{}
	missing := map[contentKey][]manifest.Entry{}
	for c := range changes.all() {
		isDeleted := c.before.Exists() && c.before.Kind != manifest.Directory && c.after.Kind != c.before.Kind
		if isDeleted && !l.isRegenerableIn(c.before.Path, l.savedTree) {
			missing[getContentKey(c.before)] = append(missing[getContentKey(c.before)], c.before)
			isDeletedName[path.Base(c.before.Path)] = true
		} else if !isDeleted && c.before.Size > 0 && !l.isRegenerableIn(c.before.Path, l.savedTree) {
			rotated[getContentKey(c.before)] = c.before
		}
	}
	isMoved, isFound := map[string]bool{}, map[contentKey]bool{}
	if len(missing)+len(rotated) == 0 {
		return isMoved, nil
	}
	var targets, overwritten []manifest.Entry
	for c := range changes.all() {
		if !c.after.Exists() || c.after.Kind == manifest.Directory {
			continue
		}
		key, isRegenerable := getContentKey(c.after), l.isRegenerableIn(c.after.Path, capture.Tree)
		// Only its time tells an empty file from the others.
		isSource := func(source manifest.Entry) bool {
			return source.Kind != manifest.File || source.Size > 0 || source.ModifiedNanos == c.after.ModifiedNanos
		}
		if slices.ContainsFunc(missing[key], isSource) {
			isMoved[c.after.Path], isFound[key] = isRegenerable, true
		} else if source, ok := rotated[key]; ok && isRegenerable && source.ModifiedNanos == c.after.ModifiedNanos {
			// A build's cp -p has the same bytes and time, and another inode.
			origin := capture.FindFileOrigin(c.after.Path)
			isMoved[c.after.Path] = origin.ID == l.getSavedDirectoryID(source.Path) || origin.IsCopiedUp && !c.before.Exists()
		} else if !isRegenerable || c.after.Kind != manifest.File || path.Ext(c.after.Path) == ".pyc" {
			continue // Bytecode has the text of its module.
		} else if !c.before.Exists() {
			targets = append(targets, c.after)
		} else if isDeletedName[path.Base(c.after.Path)] {
			overwritten = append(overwritten, c.after) // Its inode says nothing, because an edited output is copied up too.
		}
	}
	var sources []manifest.Entry
	for key, entries := range missing {
		if !isFound[key] && entries[0].Kind == manifest.File {
			sources = append(sources, entries...)
		}
	}
	if len(sources) == 0 {
		return isMoved, nil
	}
	edited, err := l.findEditedMoves(ctx, capture, slices.Clone(sources), targets)
	if err != nil {
		return isMoved, err
	}
	similar, err := l.findSimilarFiles(ctx, capture, slices.DeleteFunc(sources, func(source manifest.Entry) bool { return source.Size == 0 }), overwritten)
	for _, target := range slices.Concat(edited, similar) {
		isMoved[target] = true
	}
	return isMoved, err
}
