package writeback

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// maxCheckpointAncestorBytes bounds the common ancestors in one checkpoint's description.
const maxCheckpointAncestorBytes = maxMergeFileBytes

// addCollectedAncestors adds to savedPaths the content of the files that live rebases brought in, if storage has collected their generation.
// They are the common ancestors of later merges, and only this executor has them. Those of changes come first, and then the smallest.
func (l *CommitState) addCollectedAncestors(ctx context.Context, changes changeList, savedPaths map[string]*pb.SavedPath) error {
	generation := l.GetRebased().GetGeneration()
	if generation <= l.record.GetGeneration() {
		return nil
	}
	request := &pb.ReadManifestRequest{MinIndex: l.getMinIndex(), WorkspaceId: l.workspaceID.Bytes(), FromGeneration: generation, ToGeneration: generation}
	if _, err := l.readChanges(ctx, request); !apierror.HasCode(err, apierror.NotFound) {
		return err // The checkpoint pins a generation that exists.
	}
	var changed, unchanged []manifest.Entry
	for _, path := range sortKeys(savedPaths) {
		entry := l.findRebasedEntry(l.savedTree.Get(path))
		if entry.Size == 0 || slices.Equal(entry.Chunks, l.base.Tree().Get(path).Chunks) {
			continue
		}
		if _, isChanged := changes.find(path); isChanged {
			changed = append(changed, entry)
		} else {
			unchanged = append(unchanged, entry)
		}
	}
	remainingBytes := int64(maxCheckpointAncestorBytes)
	for _, entries := range [][]manifest.Entry{changed, unchanged} {
		slices.SortStableFunc(entries, func(a, b manifest.Entry) int { return cmp.Compare(a.Size, b.Size) })
		for _, entry := range entries {
			if entry.Size > remainingBytes {
				break
			}
			content, err := l.readSaved(ctx, entry)
			if err != nil && !apierror.HasCode(err, apierror.NotFound) && !apierror.HasCode(err, apierror.BaseExpired) { // Then no mount can merge it.
				return err
			}
			savedPaths[entry.Path].Content, remainingBytes = content, remainingBytes-int64(len(content))
		}
	}
	return nil
}
