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
	// isNew has the chunks that the base may lack.
	isNew    map[chunk.Hash]bool
	isShared map[string]bool
	// hasFailed is set once storage could not locate a part, for example because the lease has expired.
	hasFailed bool
}

func (l *CommitState) newPackSharing(tree manifest.Tree) *packSharing {
	s := &packSharing{CommitState: l, isNew: map[chunk.Hash]bool{}, isShared: map[string]bool{}}
	for before, after := range manifest.Diff(l.base.Tree(), tree) {
		for _, hash := range after.Chunks {
			if _, isListed := s.isNew[hash]; !isListed {
				s.isNew[hash] = true
			}
		}
		for _, hash := range before.Chunks {
			s.isNew[hash] = false
		}
	}
	return s
}

// sharePacks replaces missing chunks of p by the packs that have them. It does nothing on a nil packSharing.
func (s *packSharing) sharePacks(ctx context.Context, p *part) {
	if s == nil || s.hasFailed {
		return
	}
	var refs []chunk.Ref
	for _, m := range p.missing {
		if ref := m.getRef(); !s.isNew[ref.Hash] {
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
