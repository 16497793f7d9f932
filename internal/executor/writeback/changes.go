package writeback

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// AddCaptureOptions tells a capture which content is saved already.
func (l *CommitState) AddCaptureOptions(options snapshot.CaptureOptions) snapshot.CaptureOptions {
	options.Saved = new(l.savedTree)
	return options
}

// ListChanges returns the reverted replays and what a commit of capture would save, with listsTouches also the times, and then what it would skip.
func (l *CommitState) ListChanges(ctx context.Context, capture *snapshot.Capture, listsTouches bool) ([]*pb.PathChange, []*pb.SkippedPath, error) {
	changes, skipped, private, err := l.findUnsavedChanges(ctx, capture)
	if err != nil {
		return nil, nil, err
	}
	messages := l.describeRevertedReplays(capture, changes)
	changes, skipped = l.removeSkippedReplays(changes, skipped)
	for change := range changes.All() {
		messages = append(messages, manifest.NewPathChange([]byte(change.After.Path), change.Before.Exists(), change.After.Exists()))
	}
	if listsTouches {
		messages = AddTouches(messages, l.findSavedTouches(ctx, capture, private))
	}
	return messages, skipped, nil
}

func (l *CommitState) findSavableChanges(ctx context.Context, capture *snapshot.Capture) (changeset.List, []*pb.SkippedPath, error) {
	changes, skipped, err := l.findChanges(ctx, capture)
	if err != nil {
		return nil, nil, err
	}
	changes, excluded := l.removeExcluded(capture, changes)
	changes, skipped = changeset.KeepSelected(capture, changes, slices.Concat(listSkipped(capture), skipped, excluded))
	return changes, skipped, nil
}

// removeOrphanDeletions is for a mount that an earlier release made of an invalid generation. It never showed the orphans, so the run has not deleted them.
func (l *CommitState) removeOrphanDeletions(changes changeset.List) changeset.List {
	base := l.base.Tree()
	if base.Validate(manifest.Tree{}) == nil {
		return changes
	}
	return slices.DeleteFunc(changes, func(c changeset.ListedChange) bool {
		_, isSaved := l.saved[c.GetPath()]
		isOrphan := !isSaved && !c.Expand().After.Exists() && base.IsOrphan(c.GetPath())
		if isOrphan {
			l.unlistedPaths = append(l.unlistedPaths, c.GetPath())
		}
		return isOrphan
	})
}

func listSkipped(capture *snapshot.Capture) []*pb.SkippedPath {
	var messages []*pb.SkippedPath
	for _, skipped := range capture.Skipped {
		messages = append(messages, &pb.SkippedPath{Path: []byte(skipped.Path), Reason: skipped.Reason})
	}
	return messages
}

// readSaved returns the content of an entry of savedTree.
func (l *CommitState) readSaved(ctx context.Context, entry manifest.Entry) ([]byte, error) {
	if l.saved[entry.Path].diverged || l.findRebasedEntry(entry).Exists() { // See addCollectedAncestors for the latter.
		content, err := l.readRetainedContent(ctx, entry)
		if err != nil || slices.Equal(chunk.Split(content), entry.Chunks) {
			return content, err
		}
	}
	for _, base := range []Base{l.base, l.rebasedBase} {
		if base != nil && slices.Equal(base.Tree().Get(entry.Path).Chunks, entry.Chunks) {
			return readFile(entry, func(index int) ([]byte, error) { return base.ReadChunk(ctx, entry.GetChunk(index), nil) })
		}
	}
	return l.readStored(ctx, entry, l.getMinIndex(), nil)
}

// readRetainedContent returns pb.SavedPath.Content.
func (l *CommitState) readRetainedContent(ctx context.Context, entry manifest.Entry) ([]byte, error) {
	if l.proposal != nil {
		return l.proposal.readDiverged(ctx, entry)
	}
	return l.store.GetContent(l.mountID, entry.Path)
}

// readStored returns the content of a committed file. It asks storage for the chunks that known lacks.
func (l *CommitState) readStored(ctx context.Context, entry manifest.Entry, minIndex uint64, known map[chunk.Hash][]byte) ([]byte, error) {
	var missing []chunk.Ref
	for _, ref := range entry.AllChunks() {
		if known[ref.Hash] == nil {
			missing = append(missing, ref)
		}
	}
	var mutex sync.Mutex
	fetched := make(map[chunk.Hash][]byte, len(missing))
	err := l.packs.ReadChunks(ctx, l.workspaceID, minIndex, missing, func(hash chunk.Hash, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		fetched[hash] = slices.Clone(data)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return readFile(entry, func(index int) ([]byte, error) {
		if data := known[entry.Chunks[index]]; data != nil {
			return data, nil
		}
		return fetched[entry.Chunks[index]], nil
	})
}

func readFile(entry manifest.Entry, readChunk func(index int) ([]byte, error)) ([]byte, error) {
	content := make([]byte, 0, entry.Size)
	for index := range entry.Chunks {
		data, err := readChunk(index)
		if err != nil {
			return nil, err
		}
		content = append(content, data...)
	}
	return content, nil
}

// checkBase implements I2 for writes. Any change may derive from damaged bytes that the run read, also a deletion or an empty file.
func (l *CommitState) checkBase(changes changeset.List) error {
	l.verifyReplacedChunks(changes)
	damage := l.base.CheckIntegrity()
	if damage == nil {
		return nil
	}
	for c := range changes.All() {
		return apierror.New(apierror.BaseDamaged, "the cache under %q is damaged (%v), so the change of %q may come from wrong bytes that the run read; "+
			"nothing was committed or discarded: check the changes, repeat them in a new mount, and unmount this one with --discard",
			l.record.GetDirectory(), damage, c.After.Path)
	}
	return nil
}

// convertAll converts each value when it is needed, so that no second copy of a large delta exists.
func convertAll[From, To any](values iter.Seq[From], convert func(From) To) iter.Seq[To] {
	return func(yield func(To) bool) {
		values(func(value From) bool { return yield(convert(value)) })
	}
}

func sortKeys[V any](values map[string]V) []string { return slices.Sorted(maps.Keys(values)) }
