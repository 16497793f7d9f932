package writeback

import (
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

func (l *CommitState) newPackSharing(tree manifest.Tree) *upload.Sharing {
	isNew, committed := map[chunk.Hash]bool{}, l.newCommittedSharing()
	for before, after := range manifest.Diff(l.base.Tree(), tree) {
		for _, hash := range after.Chunks {
			if _, isListed := isNew[hash]; !isListed {
				isNew[hash] = true
			}
		}
		for _, hash := range before.Chunks {
			isNew[hash] = false
		}
	}
	isStored := func(hash chunk.Hash) bool { return !isNew[hash] || committed != nil && committed.IsStored(hash) }
	return upload.NewSharing(l.workspaceID, l.getMinIndex, isStored)
}

// newCommittedSharing is for a fork that inherits the base, and shares only what the mount has committed. It returns nil if that would fit inline.
func (l *CommitState) newCommittedSharing() *upload.Sharing {
	isCommitted, byteCount := map[chunk.Hash]bool{}, int64(0)
	for _, saved := range manifest.Diff(l.base.Tree(), l.savedTree) {
		if !l.saved[saved.Path].diverged {
			for _, ref := range saved.AllChunks() {
				isCommitted[ref.Hash], byteCount = true, byteCount+int64(ref.Size)
			}
		}
	}
	if byteCount <= manifest.MaxInlineBytes {
		return nil
	}
	return upload.NewSharing(l.workspaceID, l.getMinIndex, func(hash chunk.Hash) bool { return isCommitted[hash] })
}
