package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// HasSameGitIndex reports whether an index of the pinned generation has the entries of the one in capture. Fingerprints depend on the files' times.
func (w *Writer) HasSameGitIndex(ctx context.Context, mountID id.Mount, pinned *pb.Result, index manifest.Entry, capture *snapshot.Capture) (bool, error) {
	state, err := w.openTransientState(mountID, pinned, pinned.GetGeneration().GetGeneration())
	if err != nil {
		return false, err
	}
	defer state.Close()
	saved, err := state.readStored(ctx, index, state.getMinIndex(), nil)
	if err != nil {
		return false, err
	}
	source := gitindex.Source{Tree: capture.Tree, ReadChunk: capture.ReadChunk}
	captured, err := source.ReadFile(ctx, capture.Tree.Get(index.Path))
	if err != nil {
		return false, err
	}
	return gitindex.HasSameEntries(saved, captured, gitindex.NewSharedIndexReader(ctx, capture.Tree, index.Path, source.ReadFile))
}
