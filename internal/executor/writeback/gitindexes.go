package writeback

import (
	"context"
	"slices"
	"sync"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An indexConversion is the last index that was converted at a path. It spares the commits after the one that saves it from reading both again.
type indexConversion struct{ captured, stored manifest.Entry }

// findChanges returns the changes in path order. It leaves out and lists what applyStoreRules does.
// Afterwards capture has Git's indexes in their stored form.
func (l *CommitState) findChanges(ctx context.Context, capture *snapshot.Capture) (changeset.List, []*pb.SkippedPath, error) {
	if err := l.convertReleasedOmissions(ctx); err != nil {
		return nil, nil, err
	}
	l.outputs = l.newOutputs(ctx, capture, l.rules)
	l.unlistedPaths = nil
	var indexes []manifest.Entry
	changes := removeUnselectedIndexes(capture, changeset.ListContentChanges(l.savedTree, capture.Tree))
	budget := l.rules.NewWorkBudget()
	for _, listed := range changes {
		if err := budget.Charge(listed.GetPath()); err != nil {
			return nil, nil, err
		}
	}
	changes = slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool {
		before, after := listed.GetEntries()
		if l.proposal != nil || !gitindex.IsIndex(capture.Tree, after) { // A proposal has the stored form already.
			return false
		}
		indexes = append(indexes, after)
		last := l.indexConversions[after.Path]
		return last.captured.HasSameContent(after) && last.stored.HasSameContent(before)
	})
	changes, skipped, err := l.applyStoreRules(ctx, capture, l.removeOrphanDeletions(changes))
	if err != nil {
		return nil, nil, err
	}
	for _, index := range indexes {
		if changes, err = l.convertChangedIndex(ctx, capture, changes, index); err != nil {
			return nil, nil, err
		}
	}
	return changes, skipped, nil
}

// convertChangedIndex replaces a captured index by its stored form, in capture and in changes. That may equal the saved one.
func (l *CommitState) convertChangedIndex(
	ctx context.Context, capture *snapshot.Capture, changes changeset.List, index manifest.Entry,
) (changeset.List, error) {
	saved := l.savedTree.Get(index.Path)
	readSaved := sync.OnceValues(func() ([]byte, error) { return l.readSaved(ctx, saved) })
	position := slices.IndexFunc(changes, func(c changeset.ListedChange) bool { return c.GetPath() == index.Path })
	if position < 0 {
		capture.ReplaceFile(saved, readSaved)
		return changes, nil
	}
	var savedContent []byte
	var err error
	if gitindex.IsIndex(l.savedTree, saved) {
		if savedContent, err = readSaved(); err != nil && !apierror.HasCode(err, apierror.NotFound) { // It may have been collected after the lease expired.
			return nil, err
		}
	}
	stored, err := convertIndex(ctx, capture, index, savedContent)
	if err != nil {
		return nil, err
	}
	if !stored.HasSameContent(index) {
		l.indexConversions[index.Path] = indexConversion{captured: index, stored: stored}
	}
	for _, converted := range changeset.ListContentChanges(manifest.Tree{}.Apply([]manifest.Entry{saved}), manifest.Tree{}.Apply([]manifest.Entry{stored})) {
		changes[position].Difference = converted.Difference
		return changes, nil
	}
	return slices.Delete(changes, position, position+1), nil
}

// convertImportedIndexes puts Git's indexes of capture into their stored form.
func convertImportedIndexes(ctx context.Context, capture *snapshot.Capture) error {
	for entry := range capture.Tree.All() {
		if gitindex.IsIndex(capture.Tree, entry) {
			if _, err := convertIndex(ctx, capture, entry, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertIndex returns the entry that capture has afterwards. If a file changes meanwhile, the index stays as Git wrote it.
func convertIndex(ctx context.Context, capture *snapshot.Capture, index manifest.Entry, saved []byte) (manifest.Entry, error) {
	content, err := capture.ConvertGitIndex(ctx, index, saved)
	if apierror.HasCode(err, apierror.Busy) {
		return index, nil
	} else if err != nil {
		return index, err
	}
	index.Size, index.Chunks = int64(len(content)), chunk.Split(content)
	capture.ReplaceFile(index, func() ([]byte, error) { return content, nil })
	return index, nil
}
