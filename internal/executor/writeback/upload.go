package writeback

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/internal/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxInlineCandidateBytes bounds the uncompressed chunks that are encoded to see whether they fit inline.
	maxInlineCandidateBytes = 4 * manifest.MaxInlineBytes
	// uploadSliceBytes is uploaded and then staged as a unit, so that receipts reach the log long before they expire.
	uploadSliceBytes = 512 << 20
	// maxSeedBytes is the largest upload that is also written to the cache.
	maxSeedBytes = 64 << 20
	// maxChangeSources bounds the rows that apply reads for one change.
	maxChangeSources = 8
)

// write is one change of a delta.
type write struct {
	entry          manifest.Entry
	baseGeneration manifest.Generation
	// replaced is the entry that storage has at the path if it accepts the write. Its chunks need no source.
	replaced manifest.Entry
	// source, if set, has all chunks of entry.
	source *pb.Source
}

// missingChunk is a chunk that storage must receive. writeIndex is the first write that has it.
type missingChunk struct {
	ref                    chunk.Ref
	writeIndex, chunkIndex int
}

// packSet is the result of one upload.
type packSet struct{ packs []*pb.Pack }

// uploader builds the payloads of one request. What it encoded or uploaded for a refused attempt serves the next one.
type uploader struct {
	*Writer
	workspaceID id.Workspace
	// mountID is nil for a new workspace.
	mountID []byte
	sources map[chunk.Hash]*pb.Source

	encoded  map[chunk.Hash][]byte
	uploaded map[chunk.Hash]*packSet
	// uploadedMutex orders the writes of overlapping slices to uploaded.
	uploadedMutex sync.Mutex
	// stageID is the last stage, which the session holds until releaseStage.
	stageID id.Stage
}

func (w *Writer) newUploader(workspaceID id.Workspace, mountID []byte) *uploader {
	return &uploader{
		Writer: w, workspaceID: workspaceID, mountID: mountID,
		sources: map[chunk.Hash]*pb.Source{}, encoded: map[chunk.Hash][]byte{}, uploaded: map[chunk.Hash]*packSet{},
	}
}

// addSource lets changes reuse the chunks of an entry of a pinned generation.
func (u *uploader) addSource(generation manifest.Generation, entry manifest.Entry) {
	var source *pb.Source
	for _, hash := range entry.Chunks {
		if u.sources[hash] == nil {
			if source == nil {
				source = &pb.Source{Generation: uint64(generation), Path: []byte(entry.Path)}
			}
			u.sources[hash] = source
		}
	}
}

func (u *uploader) hasStage() bool { return !u.stageID.IsZero() }

// releaseStage ends the uploader's hold on its stage. The next renewal aborts a stage that was not published.
func (u *uploader) releaseStage() {
	if u.hasStage() {
		u.session.Release(u.stageID)
		u.stageID = id.Stage{}
	}
}

// buildPayload makes every chunk of writes available to storage. A delta that does not fit one log entry is staged.
func (u *uploader) buildPayload(ctx context.Context, writes []write, read snapshot.ChunkReader) (*pb.Payload, error) {
	u.releaseStage()
	delta, missing := u.planDelta(writes)
	var missingBytes int64
	for _, m := range missing {
		missingBytes += int64(m.ref.Size)
	}
	if countBatchChanges(delta.GetChanges()) < len(writes) || missingBytes > uploadSliceBytes {
		return u.stageDelta(ctx, delta, missing, missingBytes, writes, read)
	}
	if missingBytes <= maxInlineCandidateBytes {
		inline, err := u.encodeInline(ctx, missing, writes, read)
		if err != nil {
			return nil, err
		}
		if len(inline) == len(missing) {
			delta.InlineChunks = inline
			return &pb.Payload{Delta: delta}, nil
		}
	}
	progress.From(ctx).Begin("upload", missingBytes)
	packs, err := u.uploadSlice(ctx, missing, missingBytes <= maxSeedBytes, writes, read)
	delta.Packs = append(delta.Packs, packs...)
	return &pb.Payload{Delta: delta}, err
}

// planDelta returns the changes with their sources and the earlier packs that they use, and the chunks that are in neither.
func (u *uploader) planDelta(writes []write) (*pb.Delta, []missingChunk) {
	delta := &pb.Delta{Changes: make([]*pb.Change, len(writes))}
	var missing []missingChunk
	isMissing, isUsed := map[chunk.Hash]bool{}, map[*packSet]bool{}
	for writeIndex, w := range writes {
		change := &pb.Change{Entry: w.entry.ToProto(), BaseGeneration: uint64(w.baseGeneration)}
		delta.Changes[writeIndex] = change
		var isReplaced map[chunk.Hash]bool
		if len(w.entry.Chunks) > 0 && len(w.replaced.Chunks) > 0 {
			isReplaced = make(map[chunk.Hash]bool, len(w.replaced.Chunks))
			for _, hash := range w.replaced.Chunks {
				isReplaced[hash] = true
			}
		}
		for chunkIndex, ref := range w.entry.AllChunks() {
			source, set := cmp.Or(w.source, u.sources[ref.Hash]), u.uploaded[ref.Hash]
			switch {
			case isReplaced[ref.Hash], source != nil && slices.Contains(change.Sources, source):
			case source != nil && len(change.Sources) < maxChangeSources:
				change.Sources = append(change.Sources, source)
			case set != nil:
				if !isUsed[set] {
					isUsed[set], delta.Packs = true, append(delta.Packs, set.packs...)
				}
			case !isMissing[ref.Hash]:
				isMissing[ref.Hash], missing = true, append(missing, missingChunk{ref: ref, writeIndex: writeIndex, chunkIndex: chunkIndex})
			}
		}
	}
	return delta, missing
}

// countBatchChanges returns how many of the first changes fit one log entry.
func countBatchChanges(changes []*pb.Change) int {
	const fieldOverhead = 6
	byteCount := 0
	for count, change := range changes {
		if byteCount += proto.Size(change) + fieldOverhead; count == manifest.MaxBatchChanges || count > 0 && byteCount > manifest.MaxBatchBytes {
			return count
		}
	}
	return len(changes)
}

// encodeInline returns as many of the missing chunks as fit inline.
func (u *uploader) encodeInline(ctx context.Context, missing []missingChunk, writes []write, read snapshot.ChunkReader) ([]*pb.InlineChunk, error) {
	var inline []*pb.InlineChunk
	byteCount := 0
	for _, m := range missing {
		encoded := u.encoded[m.ref.Hash]
		if encoded == nil {
			data, err := read(ctx, writes[m.writeIndex].entry, m.chunkIndex, nil)
			if err != nil {
				return nil, err
			}
			encoded = chunk.Encode(nil, data)
			u.encoded[m.ref.Hash] = encoded
		}
		message := &pb.InlineChunk{Hash: m.ref.Hash[:], Data: encoded}
		if byteCount += proto.Size(message); byteCount > manifest.MaxInlineBytes {
			break
		}
		inline = append(inline, message)
	}
	return inline, nil
}

// uploadSlice stores chunks in packs that satisfy I1. With seed it also adds them to the cache,
// so that the next mount on this executor need not fetch them.
func (u *uploader) uploadSlice(ctx context.Context, missing []missingChunk, seed bool, writes []write, read snapshot.ChunkReader) ([]*pb.Pack, error) {
	refs := make([]chunk.Ref, len(missing))
	var byteCount int64
	for index, m := range missing {
		refs[index] = m.ref
		byteCount += int64(m.ref.Size)
	}
	if err := u.uploadBytes.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	defer u.uploadBytes.Release(byteCount)
	packs, err := u.packs.Upload(ctx, refs, func(index int, buffer []byte) ([]byte, error) {
		m := missing[index]
		data, err := read(ctx, writes[m.writeIndex].entry, m.chunkIndex, buffer)
		if err == nil && seed {
			if err := u.fetcher.AddChunk(u.workspaceID, m.ref.Hash, data); err != nil {
				slog.Debug("cannot seed the cache", "error", err)
			}
		}
		progress.From(ctx).Add(int64(len(data)))
		return data, err
	})
	if err != nil {
		return nil, err
	}
	uploadedBytes.Add(float64(byteCount))
	set := &packSet{packs: packs}
	u.uploadedMutex.Lock()
	defer u.uploadedMutex.Unlock()
	for _, ref := range refs {
		u.uploaded[ref.Hash] = set
	}
	return packs, nil
}

// stagePart is a part of a delta that can be staged once isUploaded is closed.
type stagePart struct {
	*pb.Delta
	isUploaded chan struct{}
}

// startSlice uploads the chunks of part in group. It returns when the last one is being read,
// so that the next slice is compressed while the last packs of this one are sent and synced.
func (u *uploader) startSlice(ctx context.Context, group *errgroup.Group, part stagePart, missing []missingChunk, seed bool, writes []write, read snapshot.ChunkReader) {
	reading, endReading := context.WithCancel(ctx)
	var readCount atomic.Int64
	group.Go(func() error {
		defer endReading()
		packs, err := u.uploadSlice(ctx, missing, seed, writes, func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
			if readCount.Add(1) == int64(len(missing)) {
				endReading()
			}
			return read(ctx, entry, index, buffer)
		})
		if err == nil {
			part.Packs = append(part.Packs, packs...)
			close(part.isUploaded)
		}
		return err
	})
	<-reading.Done()
}

// stageDelta uploads the missing chunks in slices, and meanwhile stages the changes whose chunks are complete.
func (u *uploader) stageDelta(ctx context.Context, delta *pb.Delta, missing []missingChunk, missingBytes int64, writes []write, read snapshot.ChunkReader) (*pb.Payload, error) {
	u.stageID = id.New[id.Stage]()
	u.session.Hold(u.stageID)
	progress.From(ctx).Begin("upload", missingBytes)
	group, ctx := errgroup.WithContext(ctx)
	parts := make(chan stagePart, 1)
	group.Go(func() error {
		defer close(parts)
		for packs, start := delta.GetPacks(), 0; start < len(writes); packs = nil {
			part := stagePart{&pb.Delta{Packs: packs}, make(chan struct{})}
			count, byteCount := 0, 0
			for ; count < len(missing) && byteCount+missing[count].ref.Size <= uploadSliceBytes; count++ {
				byteCount += missing[count].ref.Size
			}
			if count > 0 {
				u.startSlice(ctx, group, part, missing[:count], missingBytes <= maxSeedBytes, writes, read)
				missing = missing[count:]
			} else {
				close(part.isUploaded)
			}
			end := len(writes)
			if len(missing) > 0 {
				end = missing[0].writeIndex
			}
			part.Changes, start = delta.GetChanges()[start:end], end
			select {
			case parts <- part:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	payload := &pb.Payload{StageId: u.stageID.Bytes()}
	group.Go(func() error {
		for part := range parts {
			select {
			case <-part.isUploaded:
			case <-ctx.Done():
				return ctx.Err()
			}
			for packs, changes := part.GetPacks(), part.GetChanges(); len(packs)+len(changes) > 0; payload.BatchCount++ {
				count := countBatchChanges(changes)
				stage := &pb.StageDelta{
					StageId: payload.GetStageId(), BatchIndex: payload.GetBatchCount(), MountId: u.mountID, WorkspaceId: u.workspaceID.Bytes(),
					Delta: &pb.Delta{Changes: changes[:count], Packs: packs},
				}
				if _, err := u.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_StageDelta{StageDelta: stage}}); err != nil {
					return MarkUnapplied(err)
				}
				packs, changes = nil, changes[count:]
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		u.releaseStage()
		u.session.RenewSoon()
		return nil, err
	}
	return payload, nil
}

// ReadChunks reads committed chunks from storage into memory.
func (w *Writer) ReadChunks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref) (map[chunk.Hash][]byte, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	var mutex sync.Mutex
	chunks := make(map[chunk.Hash][]byte, len(refs))
	return chunks, w.packs.ReadChunks(ctx, workspaceID, minIndex, refs, func(hash chunk.Hash, data []byte) error {
		data = bytes.Clone(data)
		mutex.Lock()
		defer mutex.Unlock()
		chunks[hash] = data
		return nil
	})
}
