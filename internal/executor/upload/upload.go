package upload

import (
	"context"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxInlineCandidateBytes bounds the uncompressed chunks that are encoded to see whether they fit inline.
	maxInlineCandidateBytes = 4 * manifest.MaxInlineBytes
	// maxSeedBytes is the largest upload that is also written to the cache.
	maxSeedBytes = 64 << 20
)

// Uploader builds the payloads of one request. What it encoded or uploaded for a refused attempt serves the next one.
type Uploader struct {
	*Client
	WorkspaceID id.Workspace
	// Owner is the argument of packclient.WithOwner: for a checkpoint or a fork, the workspace that the content comes from.
	Owner []byte
	// mountID is nil for a new workspace.
	mountID []byte
	sources map[chunk.Hash]Source
	// ExpectedBytes is the size of the chunks that have no source, with repetitions.
	ExpectedBytes int64
	Sharing       *Sharing
	// Parent is the mount whose base a new workspace starts from, or nil.
	Parent *pb.LocalMount
	// Source is the origin of a new workspace without a Parent, or nil.
	Source *pb.CreationSource
	// IsCheckpoint says that the new workspace is never mounted, and that a run may wait for it.
	IsCheckpoint bool

	encoded map[chunk.Hash][]byte
	// Uploaded also has the chunks whose upload is only planned.
	Uploaded map[chunk.Hash]*PackSet
	// stageID is the last stage, which the session holds until ReleaseStage.
	stageID id.Stage
}

// NewUploader returns the Uploader of one request. mountID is nil for a new workspace.
func (c *Client) NewUploader(workspaceID id.Workspace, mountID []byte) *Uploader {
	return &Uploader{
		Owner:  workspaceID.Bytes(),
		Client: c, WorkspaceID: workspaceID, mountID: mountID,
		sources: map[chunk.Hash]Source{}, encoded: map[chunk.Hash][]byte{}, Uploaded: map[chunk.Hash]*PackSet{},
	}
}

// AddSource lets changes reuse the chunks of an entry of a pinned generation.
func (u *Uploader) AddSource(generation manifest.Generation, entry manifest.Entry) {
	for _, hash := range entry.Chunks {
		if _, isKnown := u.sources[hash]; !isKnown {
			u.sources[hash] = Source{generation, entry.Path}
		}
	}
}

// HasSource reports whether an entry that was passed to AddSource has the chunk hash.
func (u *Uploader) HasSource(hash chunk.Hash) bool {
	_, hasSource := u.sources[hash]
	return hasSource
}

// getSeededID returns the workspace whose cache gets the uploaded chunks. A fork shares that of its parent.
func (u *Uploader) getSeededID() id.Workspace {
	if u.Parent != nil {
		return id.Workspace(u.Parent.GetWorkspace().GetId())
	}
	return u.WorkspaceID
}

// BuildPayload makes every chunk of writes available to storage. A delta that does not fit one log entry is staged.
func (u *Uploader) BuildPayload(ctx context.Context, writes iter.Seq[Write], read snapshot.ChunkReader) (payload *pb.Payload, err error) {
	u.ReleaseStage()
	progress.From(ctx).Begin("upload", u.ExpectedBytes)
	nextPart, stop := iter.Pull(u.planParts(writes, progress.From(ctx)))
	defer stop()
	if first, _ := nextPart(); first.isLast && countBatchChanges(first.Changes) == len(first.Changes) {
		payload, err = &pb.Payload{Delta: first.Delta}, u.completeDirect(ctx, first, read)
		if err == nil && u.Parent != nil {
			payload, err = u.stageOnParent(ctx, first.Delta)
		}
	} else {
		payload, err = u.stageParts(ctx, first, nextPart, read)
	}
	if err != nil {
		clear(u.Uploaded)
	}
	return payload, err
}

// completeDirect adds the missing chunks to the only part of a delta, inline if they fit.
func (u *Uploader) completeDirect(ctx context.Context, p *part, read snapshot.ChunkReader) error {
	if u.Sharing.sharePacks(ctx, u.packs, p); p.missingBytes <= maxInlineCandidateBytes {
		inline, err := u.encodeInline(ctx, p.missing, read)
		if err != nil {
			return err
		}
		if len(inline) == len(p.missing) {
			p.InlineChunks = inline
			progress.From(ctx).AddUploadedBytes(p.missingBytes)
			for _, m := range p.missing {
				delete(u.Uploaded, m.getRef().Hash)
			}
			return nil
		}
	}
	return u.uploadPart(ctx, p, read)
}

// countBatchChanges returns how many of the first changes fit one log entry.
func countBatchChanges(changes []*pb.Change) int {
	const fieldOverhead = 6
	byteCount := 0
	var ancestors manifest.AncestorCounter
	for count, change := range changes {
		byteCount += proto.Size(change) + fieldOverhead
		isTooLarge := !ancestors.AddPath(string(change.GetEntry().GetPath())) || byteCount > manifest.MaxBatchBytes
		if count == manifest.MaxBatchChanges || count > 0 && isTooLarge {
			return count
		}
	}
	return len(changes)
}

// encodeInline returns as many of the missing chunks as fit inline.
func (u *Uploader) encodeInline(ctx context.Context, missing []Chunk, read snapshot.ChunkReader) ([]*pb.InlineChunk, error) {
	var inline []*pb.InlineChunk
	byteCount, maxBytes := 0, manifest.MaxInlineBytes
	if u.storage.IsLogCongested() {
		maxBytes = manifest.MaxCongestedInlineBytes
	}
	for _, m := range missing {
		hash := m.getRef().Hash
		encoded := u.encoded[hash]
		if encoded == nil {
			data, err := read(ctx, *m.Entry, m.Index, nil)
			if err != nil {
				return nil, err
			}
			encoded = chunk.Encode(nil, data)
			u.encoded[hash] = encoded
		}
		message := &pb.InlineChunk{Hash: hash[:], Data: encoded}
		if byteCount += proto.Size(message); byteCount > maxBytes {
			break
		}
		inline = append(inline, message)
	}
	return inline, nil
}

// uploadPart stores the missing chunks in packs that satisfy I1, and adds those to the part. The chunks
// of a small request also go into the cache, so that the next mount on this executor need not fetch them.
func (u *Uploader) uploadPart(ctx context.Context, p *part, read snapshot.ChunkReader) (err error) {
	refs := make([]chunk.Ref, len(p.missing))
	for index, m := range p.missing {
		refs[index] = m.getRef()
	}
	weight := max(p.missingBytes, u.minUploadBytes)
	if u.storage.IsLogCongested() { // Hundreds of small uploads at once would lose so many packets that none ends, and Raft's too.
		weight = max(weight, maxPartBytes)
	}
	if err := u.uploadBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer u.uploadBytes.Release(weight)
	isSeeded := max(u.ExpectedBytes, p.missingBytes) <= maxSeedBytes && !u.IsCheckpoint
	upload := u.packs.UploadStriped
	if u.mountID == nil && !u.IsCheckpoint {
		upload = u.packs.UploadPipelined // A new workspace gets larger packs, with a replica in each zone.
	}
	if isSeeded && p.upload.earlyStart.IsZero() {
		defer u.fetcher.PauseBackground()() // A run waits for this upload, and it is short.
	}
	seeder := &seeder{fetcher: u.fetcher, workspaceID: u.getSeededID(), remainingCount: len(refs)}
	p.upload.packs, err = upload(packclient.WithOwner(ctx, u.Owner), refs, func(index int, buffer []byte) ([]byte, error) {
		data, err := read(ctx, *p.missing[index].Entry, p.missing[index].Index, buffer)
		if err == nil && isSeeded {
			seeder.addChunk(refs[index].Hash, data)
		}
		progress.From(ctx).Add(int64(len(data)))
		return data, err
	})
	if err != nil {
		return err
	}
	p.upload.byteCount = p.missingBytes
	uploadedBytes.Add(float64(p.missingBytes))
	progress.From(ctx).AddUploadedBytes(p.missingBytes)
	p.Packs = append(p.Packs, p.upload.packs...)
	return nil
}

// startUpload uploads the chunks of p in group, and then closes p.isUploaded. It returns when the last one
// is being read, so that the next part is compressed while the last packs of this one are sent and synced.
func (u *Uploader) startUpload(ctx context.Context, group *errgroup.Group, p *part, read snapshot.ChunkReader) {
	if p.isUploaded = make(chan struct{}); len(p.missing) == 0 {
		close(p.isUploaded)
		return
	}
	reading, endReading := context.WithCancel(ctx)
	var readCount atomic.Int64
	group.Go(func() error {
		defer endReading()
		err := u.uploadPart(ctx, p, func(ctx context.Context, entry manifest.Entry, index int, buffer []byte) ([]byte, error) {
			if readCount.Add(1) == int64(len(p.missing)) {
				endReading()
			}
			return read(ctx, entry, index, buffer)
		})
		if err == nil {
			close(p.isUploaded)
		}
		return err
	})
	<-reading.Done()
}
