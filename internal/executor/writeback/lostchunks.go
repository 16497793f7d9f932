package writeback

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/cache"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Commits and checkpoints omit the chunks that a retained generation references. After declare-lost or a restore, storage
// may have no copy of such a chunk. So they first upload the lost chunks that the caller has supplied, even in a file that
// equals the base's and is no change. A file that was only renamed stays unreadable unless the cache has its bytes.

// repairCapturedChunks uploads the lost chunks of the base that capture has a copy of, and the cached ones of its changed files.
func (l *CommitState) repairCapturedChunks(ctx context.Context, capture *snapshot.Capture) error {
	stored := func(yield func(manifest.Entry) bool) {
		for _, saved := range manifest.Diff(l.base.Tree(), l.savedTree) {
			if !l.saved[saved.Path].diverged && !yield(saved) {
				return
			}
		}
		l.base.Tree().All()(yield)
	}
	if err := l.repairChunks(ctx, l.listLocalFiles(capture), capture.ReadChunk, stored); err != nil {
		return err
	}
	changed := func(yield func(manifest.Entry) bool) {
		for _, after := range manifest.Diff(l.savedTree, capture.Tree) {
			if !yield(after) {
				return
			}
		}
	}
	return l.repairChunks(ctx, changed, func(_ context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
		return l.base.ReadCachedChunk(entry.Chunks[index], buffer)
	}, stored)
}

// repairMergedChunks uploads the lost chunks that are in the results of m.
func (l *mergeLoop) repairMergedChunks(ctx context.Context, m *merge.Merger) error {
	var merged []manifest.Entry
	for path := range m.Merged {
		merged = append(merged, m.Entries[path])
	}
	for _, tree := range []manifest.Tree{m.Head, l.base.Tree()} {
		if err := l.repairChunks(ctx, slices.Values(merged), m.ReadChunk, tree.All()); err != nil {
			return err
		}
	}
	return nil
}

// repairRebasedChunks uploads the lost chunks of next's base that capture has a copy of, because a rebase drops a file that equals that base's.
func (l *CommitState) repairRebasedChunks(ctx context.Context, capture *snapshot.Capture, next *CommitState) error {
	pinHolder := next
	if l.isRebasingLive {
		pinHolder = l
	}
	return pinHolder.repairChunks(ctx, l.listLocalFiles(capture), capture.ReadChunk, next.base.Tree().All())
}

// RepairFromSource uploads the lost chunks of saved, the pinned generation, that capture has a copy of.
func (w *Writer) RepairFromSource(ctx context.Context, mountID id.Mount, pinned *pb.Result, saved manifest.Tree, capture *snapshot.Capture) error {
	l, err := w.openTransientState(mountID, pinned, pinned.GetGeneration().GetGeneration())
	if err != nil {
		return err
	}
	defer l.Close()
	return l.uploadLostChunks(ctx, capture.Tree.All(), capture.ReadChunk, saved.All())
}

// listLocalFiles returns the files that capture can read without storage.
func (l *CommitState) listLocalFiles(capture *snapshot.Capture) iter.Seq[manifest.Entry] {
	return func(yield func(manifest.Entry) bool) {
		for entry := range capture.Tree.All() {
			isLocal := l.sentPaths[entry.Path] || capture.HasLocalData(entry.Path) && changeset.IsSelected(capture, entry.Path)
			if isLocal && !yield(entry) {
				return
			}
		}
	}
}

// repairChunks is uploadLostChunks without base_expired, for a caller whose own command storage refuses likewise.
func (l *CommitState) repairChunks(ctx context.Context, local iter.Seq[manifest.Entry], read snapshot.ChunkReader, stored iter.Seq[manifest.Entry]) error {
	if err := l.uploadLostChunks(ctx, local, read, stored); !apierror.HasCode(err, apierror.BaseExpired) {
		return err
	}
	return nil
}

// uploadLostChunks uploads the lost chunks that are both in stored and in local. read serves the entries of local, or returns cache.ErrMissing.
func (l *CommitState) uploadLostChunks(ctx context.Context, local iter.Seq[manifest.Entry], read snapshot.ChunkReader, stored iter.Seq[manifest.Entry]) error {
	if !l.storage.MayHaveLostChunks() || l.record.GetReadOnly() {
		return nil
	}
	copies := map[chunk.Hash]upload.Chunk{}
	for entry := range local {
		for index, hash := range entry.Chunks {
			if !l.isChunkConfirmed[hash] {
				copies[hash] = upload.Chunk{Entry: &entry, Index: index}
			}
		}
	}
	if len(copies) == 0 {
		return nil
	}
	var shared []chunk.Hash
	isShared := map[chunk.Hash]bool{}
	for entry := range stored {
		for _, hash := range entry.Chunks {
			if copies[hash].Entry != nil && !isShared[hash] {
				isShared[hash], shared = true, append(shared, hash)
			}
		}
	}
	for hashes := range slices.Chunk(shared, min(packclient.MaxResolveCount, upload.GetMaxAttachedCount())) {
		lost, err := l.listLostChunks(ctx, hashes)
		if err != nil {
			return err
		}
		var available []upload.Chunk
		isUnavailable := map[chunk.Hash]bool{}
		for _, hash := range lost {
			m := copies[hash]
			if _, err := read(ctx, *m.Entry, m.Index, nil); errors.Is(err, cache.ErrMissing) {
				isUnavailable[hash] = true
			} else {
				available = append(available, m)
			}
		}
		if err := l.attachChunks(ctx, available, read); err != nil {
			return err
		}
		for _, hash := range hashes {
			l.isChunkConfirmed[hash] = !isUnavailable[hash]
		}
	}
	return nil
}

func (l *CommitState) listLostChunks(ctx context.Context, hashes []chunk.Hash) ([]chunk.Hash, error) {
	request := &pb.ListLostChunksRequest{WorkspaceId: l.workspaceID.Bytes(), Hashes: chunk.JoinHashes(hashes)}
	response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ListLostChunks, request)
	if err != nil {
		return nil, err
	}
	return chunk.ParseHashes(response.GetHashes())
}

func (l *CommitState) attachChunks(ctx context.Context, chunks []upload.Chunk, read snapshot.ChunkReader) error {
	if len(chunks) == 0 {
		return nil
	}
	u := l.uploads.NewUploader(l.workspaceID, l.mountID.Bytes())
	byteCount, err := retryExpired(func() (int64, error) { return u.AttachChunks(ctx, chunks, read) })
	if err == nil {
		slog.Info("uploaded lost chunks", "workspace", l.record.GetWorkspace().GetName(), "chunk_count", len(chunks), "byte_count", byteCount)
	}
	return err
}

func (storedBase) ReadCachedChunk(chunk.Hash, []byte) ([]byte, error) { return nil, cache.ErrMissing }
