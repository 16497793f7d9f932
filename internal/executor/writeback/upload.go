package writeback

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format"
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

// uploader builds the payloads of one request. What it encoded or uploaded for a refused attempt serves the next one.
type uploader struct {
	*Writer
	workspaceID id.Workspace
	// owner is the argument of packclient.WithOwner: for a checkpoint or a fork, the workspace that the content comes from.
	owner []byte
	// mountID is nil for a new workspace.
	mountID []byte
	sources map[chunk.Hash]source
	// expectedBytes is the size of the chunks that have no source, with repetitions.
	expectedBytes int64
	sharing       *packSharing
	// parent is the mount whose base a new workspace starts from, or nil.
	parent *pb.LocalMount
	// isCheckpoint says that the new workspace is never mounted, and that a run may wait for it.
	isCheckpoint bool

	encoded map[chunk.Hash][]byte
	// uploaded also has the chunks whose upload is only planned.
	uploaded map[chunk.Hash]*packSet
	// stageID is the last stage, which the session holds until releaseStage.
	stageID id.Stage
}

func (w *Writer) newUploader(workspaceID id.Workspace, mountID []byte) *uploader {
	return &uploader{
		owner:  workspaceID.Bytes(),
		Writer: w, workspaceID: workspaceID, mountID: mountID,
		sources: map[chunk.Hash]source{}, encoded: map[chunk.Hash][]byte{}, uploaded: map[chunk.Hash]*packSet{},
	}
}

// addSource lets changes reuse the chunks of an entry of a pinned generation.
func (u *uploader) addSource(generation manifest.Generation, entry manifest.Entry) {
	for _, hash := range entry.Chunks {
		if _, isKnown := u.sources[hash]; !isKnown {
			u.sources[hash] = source{generation, entry.Path}
		}
	}
}

// getSeededID returns the workspace whose cache gets the uploaded chunks. A fork shares that of its parent.
func (u *uploader) getSeededID() id.Workspace {
	if u.parent != nil {
		return id.Workspace(u.parent.GetWorkspace().GetId())
	}
	return u.workspaceID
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
func (u *uploader) buildPayload(ctx context.Context, writes iter.Seq[write], read snapshot.ChunkReader) (payload *pb.Payload, err error) {
	u.releaseStage()
	progress.From(ctx).Begin("upload", u.expectedBytes)
	nextPart, stop := iter.Pull(u.planParts(writes, progress.From(ctx)))
	defer stop()
	if first, _ := nextPart(); first.isLast && countBatchChanges(first.Changes) == len(first.Changes) {
		payload, err = &pb.Payload{Delta: first.Delta}, u.completeDirect(ctx, first, read)
		if err == nil && u.parent != nil {
			payload, err = u.stageOnParent(ctx, first.Delta)
		}
	} else {
		payload, err = u.stageParts(ctx, first, nextPart, read)
	}
	if err != nil {
		clear(u.uploaded)
	}
	return payload, err
}

// completeDirect adds the missing chunks to the only part of a delta, inline if they fit.
func (u *uploader) completeDirect(ctx context.Context, p *part, read snapshot.ChunkReader) error {
	if u.sharing.sharePacks(ctx, p); p.missingBytes <= maxInlineCandidateBytes {
		inline, err := u.encodeInline(ctx, p.missing, read)
		if err != nil {
			return err
		}
		if len(inline) == len(p.missing) {
			p.InlineChunks = inline
			progress.From(ctx).AddUploadedBytes(p.missingBytes)
			for _, m := range p.missing {
				delete(u.uploaded, m.getRef().Hash)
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
func (u *uploader) encodeInline(ctx context.Context, missing []missingChunk, read snapshot.ChunkReader) ([]*pb.InlineChunk, error) {
	var inline []*pb.InlineChunk
	byteCount := 0
	for _, m := range missing {
		hash := m.getRef().Hash
		encoded := u.encoded[hash]
		if encoded == nil {
			data, err := read(ctx, *m.entry, m.index, nil)
			if err != nil {
				return nil, err
			}
			encoded = chunk.Encode(nil, data)
			u.encoded[hash] = encoded
		}
		message := &pb.InlineChunk{Hash: hash[:], Data: encoded}
		if byteCount += proto.Size(message); byteCount > manifest.MaxInlineBytes {
			break
		}
		inline = append(inline, message)
	}
	return inline, nil
}

// uploadPart stores the missing chunks in packs that satisfy I1, and adds those to the part. The chunks
// of a small request also go into the cache, so that the next mount on this executor need not fetch them.
func (u *uploader) uploadPart(ctx context.Context, p *part, read snapshot.ChunkReader) (err error) {
	refs := make([]chunk.Ref, len(p.missing))
	for index, m := range p.missing {
		refs[index] = m.getRef()
	}
	if err := u.uploadBytes.Acquire(ctx, p.missingBytes); err != nil {
		return err
	}
	defer u.uploadBytes.Release(p.missingBytes)
	isSeeded := max(u.expectedBytes, p.missingBytes) <= maxSeedBytes && !u.isCheckpoint
	upload := u.packs.UploadStriped
	if u.mountID == nil && !u.isCheckpoint {
		upload = u.packs.UploadPipelined // A new workspace gets larger packs, with a replica in each zone.
	}
	if isSeeded && p.upload.earlyStart.IsZero() {
		defer u.fetcher.PauseBackground()() // A run waits for this upload, and it is short.
	}
	p.upload.packs, err = upload(packclient.WithOwner(ctx, u.owner), refs, func(index int, buffer []byte) ([]byte, error) {
		data, err := read(ctx, *p.missing[index].entry, p.missing[index].index, buffer)
		if err == nil && isSeeded {
			if err := u.fetcher.AddChunk(u.getSeededID(), refs[index].Hash, data); err != nil {
				slog.Debug("cannot seed the cache", "error", err)
			}
		}
		progress.From(ctx).Add(int64(len(data)))
		return data, err
	})
	if err != nil {
		return err
	}
	uploadedBytes.Add(float64(p.missingBytes))
	progress.From(ctx).AddUploadedBytes(p.missingBytes)
	p.Packs = append(p.Packs, p.upload.packs...)
	return nil
}

// startUpload uploads the chunks of p in group, and then closes p.isUploaded. It returns when the last one
// is being read, so that the next part is compressed while the last packs of this one are sent and synced.
func (u *uploader) startUpload(ctx context.Context, group *errgroup.Group, p *part, read snapshot.ChunkReader) {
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

// stageParts stages each part while the following ones are planned and uploaded.
func (u *uploader) stageParts(ctx context.Context, first *part, nextPart func() (*part, bool), read snapshot.ChunkReader) (*pb.Payload, error) {
	payload, err := u.openStage(ctx)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	parts := make(chan *part, 1)
	group.Go(func() error {
		defer close(parts)
		for p := first; p != nil; p, _ = nextPart() {
			u.sharing.sharePacks(ctx, p)
			u.startUpload(ctx, group, p, read)
			select {
			case parts <- p:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for p := range parts {
			if err := u.stagePart(ctx, payload, p); err != nil {
				return err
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

// stagePart waits for the upload of p, and adds its batches to the stage of payload.
func (u *uploader) stagePart(ctx context.Context, payload *pb.Payload, p *part) error {
	select {
	case <-p.isUploaded:
	case <-ctx.Done():
		return ctx.Err()
	}
	var results []chan error
	// waitForBatches leaves the last inFlightCount batches in flight, or none after an error.
	waitForBatches := func(inFlightCount int) (err error) {
		for ; len(results) > inFlightCount || err != nil && len(results) > 0; results = results[1:] {
			err = cmp.Or(err, <-results[0])
		}
		return err
	}
	for packs, changes := p.Packs, p.Changes; len(packs)+len(changes) > 0; {
		count, inFlightCount := countBatchChanges(changes), manifest.MaxBatchesInFlight-1
		// Later batches need the stage and the packs, and those of a new workspace are applied as they arrive.
		if payload.GetBatchCount() == 0 || len(packs) > 0 || u.mountID == nil || !u.storage.IsActive(format.StateVersion2) {
			inFlightCount = 0
		}
		command, result := u.newStageCommand(payload, &pb.StageDelta{Delta: &pb.Delta{Changes: changes[:count], Packs: packs}}), make(chan error, 1)
		go func() { result <- u.submitBatch(ctx, command) }()
		results = append(results, result)
		if err := waitForBatches(inFlightCount); err != nil {
			return err
		}
		packs, changes = nil, changes[count:]
	}
	return waitForBatches(0)
}

// stageBatch adds batch to the stage of payload.
func (u *uploader) stageBatch(ctx context.Context, payload *pb.Payload, batch *pb.StageDelta) error {
	return u.submitBatch(ctx, u.newStageCommand(payload, batch))
}

// newStageCommand completes batch, and counts it in payload.
func (u *uploader) newStageCommand(payload *pb.Payload, batch *pb.StageDelta) *pb.Command {
	batch.StageId, batch.BatchIndex, batch.MountId, batch.WorkspaceId = payload.GetStageId(), payload.GetBatchCount(), u.mountID, u.workspaceID.Bytes()
	payload.BatchCount++
	return &pb.Command{Operation: &pb.Command_StageDelta{StageDelta: batch}}
}

func (u *uploader) submitBatch(ctx context.Context, command *pb.Command) error {
	if _, err := u.storage.Submit(ctx, command); err != nil {
		return MarkUnapplied(err)
	}
	return nil
}

// openStage returns the payload of a new stage. It fails with not_found if storage no longer has the parent's generation.
func (u *uploader) openStage(ctx context.Context) (*pb.Payload, error) {
	u.stageID = id.New[id.Stage]()
	u.session.Hold(u.stageID)
	payload := &pb.Payload{StageId: u.stageID.Bytes()}
	if u.parent == nil {
		return payload, nil
	}
	return payload, u.stageBatch(ctx, payload, &pb.StageDelta{
		ParentId: u.parent.GetWorkspace().GetId(), ParentGeneration: u.parent.GetGeneration(), ParentKeyedDigest: u.parent.GetKeyedDigest(),
	})
}

// stageOnParent stages a delta that fits one log entry, because only a stage can have a parent.
func (u *uploader) stageOnParent(ctx context.Context, delta *pb.Delta) (*pb.Payload, error) {
	payload, err := u.openStage(ctx)
	if err != nil {
		return nil, err
	}
	return payload, u.stageBatch(ctx, payload, &pb.StageDelta{Delta: delta})
}
