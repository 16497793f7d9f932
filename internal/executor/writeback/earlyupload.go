package writeback

import (
	"context"
	"maps"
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

// earlyUploads are the packs that a mount uploaded while its run was working. Storage knows of them only as files
// without a record, which it deletes when their receipts expire. They are never stored on the executor, and serve one commit.
type earlyUploads struct {
	packs     map[chunk.Hash]*packSet
	byteCount int64
	// scannedTree is the result of the last prescan, and isUploaded says that nothing of it remains to be uploaded.
	scannedTree manifest.Tree
	isUploaded  bool
}

// Prescan hashes the files that the run has finished writing, and reports whether it found a change since the last call.
// The caller closes the capture.
func (l *CommitState) Prescan(ctx context.Context, scanner *snapshot.Scanner) (_ *snapshot.Capture, isChanged bool, _ error) {
	options := l.AddCaptureOptions(snapshot.CaptureOptions{})
	if l.rules.HasExcludeRules() {
		options.Exclude = func(path string, isDirectory bool) bool {
			return l.rules.IsExcluded(path, isDirectory) && !options.Saved.Get(path).Exists()
		}
	}
	capture, err := scanner.Prescan(ctx, options)
	if err != nil {
		return nil, false, err
	}
	for range manifest.AllDifferences(l.early.scannedTree, capture.Tree) {
		isChanged, l.early.isUploaded = true, false
		break
	}
	l.early.scannedTree = capture.Tree
	return capture, isChanged, nil
}

// UploadEarly uploads the new chunks of the last Prescan's capture, so that the next commit need not. It proposes nothing.
func (l *CommitState) UploadEarly(ctx context.Context, capture *snapshot.Capture) error {
	if l.early.isUploaded || l.early.byteCount >= maxEarlyBytes {
		return nil
	}
	c := &commit{CommitState: l, changes: listContentChanges(l.savedTree, capture.Tree), uploader: l.newUploader(l.workspaceID, l.mountID.Bytes())}
	c.addSources()
	for _, p := range c.planEarlyParts() {
		// A failed upload counts too, because storage may hold most of it.
		l.early.byteCount += p.missingBytes
		earlyUploadBytes.Add(float64(p.missingBytes))
		if err := c.uploader.uploadPart(ctx, p, capture.ReadChunk); err != nil {
			return err
		}
		if l.early.packs == nil {
			l.early.packs = map[chunk.Hash]*packSet{}
		}
		for _, m := range p.missing {
			l.early.packs[m.getRef().Hash] = p.upload
		}
	}
	l.early.isUploaded = true
	return nil
}

// planEarlyParts returns the chunks that storage lacks, within maxEarlyBytes. It leaves out what a commit might send inline.
func (c *commit) planEarlyParts() (parts []*part) {
	var plannedBytes int64
	isPlanned := map[chunk.Hash]bool{}
	for change := range c.changes.all() {
		for index, ref := range change.after.AllChunks() {
			_, hasSource := c.uploader.sources[ref.Hash]
			isCovered := hasSource || isPlanned[ref.Hash] || c.early.packs[ref.Hash] != nil
			if isCovered || c.early.byteCount+plannedBytes >= maxEarlyBytes {
				continue
			}
			if len(parts) == 0 || parts[len(parts)-1].missingBytes >= maxEarlyPartBytes {
				parts = append(parts, &part{Delta: &pb.Delta{}, upload: &packSet{earlyStart: time.Now()}})
			}
			p := parts[len(parts)-1]
			p.missing, p.missingBytes = append(p.missing, missingChunk{&change.after, index}), p.missingBytes+int64(ref.Size)
			isPlanned[ref.Hash], plannedBytes = true, plannedBytes+int64(ref.Size)
		}
	}
	if plannedBytes <= maxInlineCandidateBytes {
		return nil
	}
	return parts
}

// adoptEarlyUploads gives the mount's early uploads to this commit.
func (c *commit) adoptEarlyUploads() {
	if packs := c.early.packs; len(packs) > 0 {
		maps.DeleteFunc(packs, func(_ chunk.Hash, set *packSet) bool { return time.Since(set.earlyStart) > maxEarlyAge })
		c.uploader.uploaded = packs
		isCounted := make(map[chunk.Hash]bool, len(packs))
		for change := range c.changes.all() {
			for _, ref := range change.after.AllChunks() {
				if packs[ref.Hash] != nil && !isCounted[ref.Hash] {
					isCounted[ref.Hash] = true
					usedEarlyUploadBytes.Add(float64(ref.Size))
				}
			}
		}
	}
	c.early = earlyUploads{scannedTree: c.capture.Tree}
}
