package upload

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

// GetMaxAttachedCount returns the most chunks that one call of AttachChunks may have.
func GetMaxAttachedCount() int { return int(maxPartBytes / chunk.MaxSize) }

// AttachChunks adds chunks to the workspace through a stage that is never published.
// The workspace keeps an aborted stage's packs, and collection keeps each chunk that a retained generation references.
func (u *Uploader) AttachChunks(ctx context.Context, chunks []Chunk, read snapshot.ChunkReader) (byteCount int64, _ error) {
	p := &part{Delta: &pb.Delta{}, missing: chunks, upload: &PackSet{}}
	for _, c := range chunks {
		p.missingBytes += int64(c.getRef().Size)
	}
	defer u.session.RenewSoon()
	defer u.ReleaseStage()
	payload, err := u.openStage(ctx)
	if err == nil { // The empty batch checks the pin before any upload.
		err = u.stageBatch(ctx, payload, &pb.StageDelta{})
	}
	if err == nil {
		err = u.uploadPart(ctx, p, read)
	}
	if err == nil {
		err = u.stageBatch(ctx, payload, &pb.StageDelta{Delta: p.Delta})
	}
	return p.missingBytes, err
}
