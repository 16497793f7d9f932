package upload

import (
	"context"
	"log/slog"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/progress"
)

// Sharing lets a new workspace reference the packs of a mount's base, as a fork does, so that
// their chunks are not uploaded again. Apply refuses a pack that was collected meanwhile as expired.
type Sharing struct {
	workspaceID id.Workspace
	getMinIndex func() uint64
	isStored    func(chunk.Hash) bool
	isShared    map[string]bool
	// hasFailed is set once storage could not locate a part, for example because the lease has expired.
	hasFailed bool
}

// NewSharing shares the chunks of workspaceID that isStored selects. getMinIndex returns a log index at which storage has them.
func NewSharing(workspaceID id.Workspace, getMinIndex func() uint64, isStored func(chunk.Hash) bool) *Sharing {
	return &Sharing{workspaceID: workspaceID, getMinIndex: getMinIndex, isStored: isStored, isShared: map[string]bool{}}
}

// IsStored reports whether s shares the chunk hash.
func (s *Sharing) IsStored(hash chunk.Hash) bool { return s.isStored(hash) }

// sharePacks replaces missing chunks of p by the packs that have them. It does nothing on a nil Sharing.
func (s *Sharing) sharePacks(ctx context.Context, locator Packs, p *part) {
	if s == nil || s.hasFailed {
		return
	}
	var refs []chunk.Ref
	for _, m := range p.missing {
		if ref := m.getRef(); s.isStored(ref.Hash) {
			refs = append(refs, ref)
		}
	}
	packs, err := locator.LocatePacks(ctx, s.workspaceID, s.getMinIndex(), refs)
	if s.hasFailed = err != nil; s.hasFailed {
		slog.Info("uploading the chunks of the base again", "workspace_id", s.workspaceID, "cause", err)
	}
	p.missing = slices.DeleteFunc(p.missing, func(m Chunk) bool {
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
