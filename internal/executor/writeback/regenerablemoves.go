package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// findRegenerableMoves returns the regenerable paths to which the run moved other saved files.
// No tool can make those again, so they never yield to another commit: that would save only the deletion.
func (l *CommitState) findRegenerableMoves(ctx context.Context, capture *snapshot.Capture, changes changeList) (map[string]bool, error) {
	missing := map[manifest.Digest][]manifest.Entry{}
	for c := range changes.all() {
		isDeleted := c.before.Exists() && c.before.Kind != manifest.Directory && c.after.Kind != c.before.Kind
		if isDeleted && c.group == nil && !l.isRegenerableIn(c.before.Path, l.savedTree) {
			missing[digestData(c.before)] = append(missing[digestData(c.before)], c.before)
		}
	}
	if len(missing) == 0 {
		return nil, nil
	}
	isMoved, isFound := map[string]bool{}, map[manifest.Digest]bool{}
	var targets []manifest.Entry
	for c := range changes.all() {
		if !c.after.Exists() || c.after.Kind == manifest.Directory {
			continue
		}
		digest, isRegenerable := digestData(c.after), l.isRegenerableIn(c.after.Path, capture.Tree)
		// Only its time tells an empty file from the others.
		isSource := func(source manifest.Entry) bool {
			return source.Kind != manifest.File || source.Size > 0 || source.ModifiedNanos == c.after.ModifiedNanos
		}
		if slices.ContainsFunc(missing[digest], isSource) {
			isMoved[c.after.Path], isFound[digest] = isRegenerable, true
		} else if isRegenerable && c.after.Kind == manifest.File && !c.before.Exists() {
			targets = append(targets, c.after)
		}
	}
	var sources []manifest.Entry
	for digest, entries := range missing {
		if !isFound[digest] && entries[0].Kind == manifest.File {
			sources = append(sources, entries...)
		}
	}
	if len(sources) == 0 || len(targets) == 0 {
		return isMoved, nil
	}
	edited, err := l.findEditedMoves(ctx, capture, sources, targets)
	for _, path := range edited {
		isMoved[path] = true
	}
	return isMoved, err
}
