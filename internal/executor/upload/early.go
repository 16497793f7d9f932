package upload

import (
	"context"
	"iter"
	"time"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxEarlyBytes bounds what a mount uploads between two commits, and so what a run that never commits wastes.
	maxEarlyBytes = 256 << 20
	// maxEarlyPartBytes bounds what is lost when a commit interrupts an upload.
	maxEarlyPartBytes = 64 << 20
	// maxEarlyAge is half the time for which storage accepts a receipt.
	maxEarlyAge = 5 * time.Minute
)

// Early holds the packs that a mount uploaded while its run was working. Storage knows of them only as files
// without a record, which it deletes when their receipts expire. They are never stored on the executor, and serve one commit.
type Early struct {
	packs     map[chunk.Hash]*PackSet
	byteCount int64
}

// IsFull reports whether maxEarlyBytes were uploaded.
func (e *Early) IsFull() bool { return e.byteCount >= maxEarlyBytes }

// DiscardPacks makes the next commit upload every chunk itself.
func (e *Early) DiscardPacks() { clear(e.packs) }

// ListPacks returns a new map of the packs whose receipts storage still accepts.
func (e *Early) ListPacks() map[chunk.Hash]*PackSet {
	packs := map[chunk.Hash]*PackSet{}
	for hash, set := range e.packs {
		if time.Since(set.earlyStart) <= maxEarlyAge {
			packs[hash] = set
		}
	}
	return packs
}

// Upload uploads the chunks of entries for which u has no source. It proposes nothing.
func (e *Early) Upload(ctx context.Context, u *Uploader, entries iter.Seq[manifest.Entry], read snapshot.ChunkReader) error {
	for _, p := range e.planParts(u, entries) {
		// A failed upload counts too, because storage may hold most of it.
		e.byteCount += p.missingBytes
		earlyUploadBytes.Add(float64(p.missingBytes))
		if err := u.uploadPart(ctx, p, read); err != nil {
			return err
		}
		if e.packs == nil {
			e.packs = map[chunk.Hash]*PackSet{}
		}
		for _, m := range p.missing {
			e.packs[m.getRef().Hash] = p.upload
		}
	}
	return nil
}

// planParts returns the chunks that storage lacks, within maxEarlyBytes. It leaves out what a commit might send inline.
func (e *Early) planParts(u *Uploader, entries iter.Seq[manifest.Entry]) (parts []*part) {
	var plannedBytes int64
	isPlanned := map[chunk.Hash]bool{}
	for entry := range entries {
		for index, ref := range entry.AllChunks() {
			isCovered := u.HasSource(ref.Hash) || isPlanned[ref.Hash] || e.packs[ref.Hash] != nil
			if isCovered || e.byteCount+plannedBytes >= maxEarlyBytes {
				continue
			}
			if len(parts) == 0 || parts[len(parts)-1].missingBytes >= maxEarlyPartBytes {
				parts = append(parts, &part{Delta: &pb.Delta{}, upload: &PackSet{earlyStart: time.Now()}})
			}
			p := parts[len(parts)-1]
			p.missing, p.missingBytes = append(p.missing, Chunk{&entry, index}), p.missingBytes+int64(ref.Size)
			isPlanned[ref.Hash], plannedBytes = true, plannedBytes+int64(ref.Size)
		}
	}
	if plannedBytes <= maxInlineCandidateBytes {
		return nil
	}
	return parts
}

// ShareWith lets u, whose delta has entries, reference the packs.
func (e *Early) ShareWith(u *Uploader, entries iter.Seq[manifest.Entry]) {
	if len(e.packs) == 0 {
		return
	}
	u.Uploaded = e.ListPacks()
	isCounted := make(map[chunk.Hash]bool, len(u.Uploaded))
	for entry := range entries {
		for _, ref := range entry.AllChunks() {
			if u.Uploaded[ref.Hash] != nil && !isCounted[ref.Hash] {
				isCounted[ref.Hash] = true
				usedEarlyUploadBytes.Add(float64(ref.Size))
			}
		}
	}
}
