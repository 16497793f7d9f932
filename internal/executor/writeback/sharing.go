package writeback

import (
	"context"
	"log/slog"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
)

// packSharing lets a new workspace reference the packs of a mount's base, as a fork does, so that
// their chunks are not uploaded again. Apply refuses a pack that was collected meanwhile as expired.
type packSharing struct {
	*CommitState
	// isStored selects the chunks that the mount pins.
	isStored func(chunk.Hash) bool
	isShared map[string]bool
	// hasFailed is set once storage could not locate a part, for example because the lease has expired.
	hasFailed bool
}

func (l *CommitState) newPackSharing(tree manifest.Tree) *packSharing {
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
	isStored := func(hash chunk.Hash) bool { return !isNew[hash] || committed != nil && committed.isStored(hash) }
	return &packSharing{CommitState: l, isStored: isStored, isShared: map[string]bool{}}
}

// newCommittedSharing is for a fork that inherits the base, and shares only what the mount has committed. It returns nil if that would fit inline.
func (l *CommitState) newCommittedSharing() *packSharing {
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
	return &packSharing{CommitState: l, isStored: func(hash chunk.Hash) bool { return isCommitted[hash] }, isShared: map[string]bool{}}
}

// sharePacks replaces missing chunks of p by the packs that have them. It does nothing on a nil packSharing.
func (s *packSharing) sharePacks(ctx context.Context, p *part) {
	if s == nil || s.hasFailed {
		return
	}
	var refs []chunk.Ref
	for _, m := range p.missing {
		if ref := m.getRef(); s.isStored(ref.Hash) {
			refs = append(refs, ref)
		}
	}
	packs, err := s.packs.LocatePacks(ctx, s.workspaceID, s.getMinIndex(), refs)
	if s.hasFailed = err != nil; s.hasFailed {
		slog.Info("uploading the chunks of the base again", "directory", string(s.record.GetDirectory()), "cause", err)
	}
	p.missing = slices.DeleteFunc(p.missing, func(m missingChunk) bool {
		ref := m.getRef()
		pack := packs[ref.Hash]
		if pack == nil {
			return false
		}
		if packID := string(pack.GetId()); !s.isShared[packID] {
			s.isShared[packID], p.Packs = true, append(p.Packs, pack)
		}
		p.missingBytes -= int64(ref.Size)
		progress.From(ctx).Add(int64(ref.Size))
		return true
	})
}
