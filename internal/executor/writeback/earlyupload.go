package writeback

import (
	"context"
	"iter"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format/manifest"
)

// earlyUploads is the work for the next commit that a mount does while its run is working.
type earlyUploads struct {
	upload.Early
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
	capture, err := l.captureWithinBudget(ctx, scanner.Prescan, options)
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
	if l.early.isUploaded || l.early.IsFull() {
		return nil
	}
	c := &commit{CommitState: l, changes: changeset.ListContentChanges(l.savedTree, capture.Tree)}
	if l.state.GetOmitsOutputs() {
		outputs := l.newOutputs(ctx, capture, l.rules)
		c.changes = slices.DeleteFunc(c.changes, func(listed changeset.ListedChange) bool { return outputs.IsRegenerableChange(listed.Expand()) })
	}
	c.uploader = l.uploads.NewUploader(l.workspaceID, l.mountID.Bytes())
	c.addSources()
	err := l.early.Upload(ctx, c.uploader, c.listChangedEntries(), capture.ReadChunk)
	l.early.isUploaded = err == nil
	return err
}

func (c *commit) listChangedEntries() iter.Seq[manifest.Entry] {
	return func(yield func(manifest.Entry) bool) {
		for change := range c.changes.All() {
			if !yield(change.After) {
				return
			}
		}
	}
}

// adoptEarlyUploads gives the mount's early uploads to this commit.
func (c *commit) adoptEarlyUploads() {
	c.early.ShareWith(c.uploader, c.listChangedEntries())
	c.early = earlyUploads{scannedTree: c.capture.Tree}
}
