package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// NewInstantMount returns mount as one whose captures hold one instant, whatever the run writes afterwards.
func (l *CommitState) NewInstantMount(mount snapshot.Mount, freeze snapshot.FreezeFunc, spool snapshot.SpoolConfig) snapshot.Mount {
	return snapshot.InstantMount{Mount: mount, Freeze: freeze, Spool: spool, ReadSaved: l.readSavedChunk}
}

// readSavedChunk is the ChunkReader for the entries of savedTree.
func (l *CommitState) readSavedChunk(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
	ref := entry.GetChunk(index)
	if l.saved[entry.Path].diverged {
		content, err := l.readSaved(ctx, entry)
		if err != nil {
			return nil, err
		}
		return content[index*chunk.MaxSize:][:ref.Size], nil
	}
	for _, base := range []Base{l.base, l.rebasedBase} {
		if base != nil && slices.Contains(base.Tree().Get(entry.Path).Chunks, ref.Hash) {
			return base.ReadChunk(ctx, ref, buffer)
		}
	}
	return l.readStored(ctx, manifest.Entry{Size: int64(ref.Size), Chunks: []chunk.Hash{ref.Hash}}, l.getMinIndex(), nil)
}
