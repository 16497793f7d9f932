package writeback

import (
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// ListSavedTrees returns the saved content, followed by that after the pending commit, if there is one. With an error it still returns the first.
func (l *CommitState) ListSavedTrees() ([]manifest.Tree, error) {
	trees, pending := []manifest.Tree{l.savedTree}, l.state.GetPending()
	if pending == nil {
		return trees, nil
	}
	savedPaths := slices.Clone(pending.GetSavedPaths())
	for index := range pending.GetPageCount() {
		page, err := l.store.GetPendingPage(l.mountID, index)
		if err != nil {
			return trees, err
		}
		savedPaths = append(savedPaths, page...)
	}
	entries := make([]manifest.Entry, len(savedPaths))
	for index, saved := range savedPaths {
		var err error
		if entries[index], err = manifest.FromProto(saved.GetEntry()); err != nil {
			return trees, fmt.Errorf("pending path of mount %s: %w", l.mountID, err)
		}
	}
	return append(trees, l.savedTree.Apply(entries)), nil
}
