package writeback

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/merge"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// A replayed change is reverted if the mount has undone it, and the key's first commit is newer than the mount's base.
// The mount then has no change at that path, although the head has the first commit's. The run may have meant to drop
// its duplicate or to change the path again, as by deleting a temporary file. So that is a conflict, which a rebase resolves.

// listRevertedReplays returns the undonePaths that conflict if the head's content differs from the mount's.
func (l *CommitState) listRevertedReplays(capture *snapshot.Capture, undonePaths []string) []string {
	return slices.DeleteFunc(slices.Clone(undonePaths), func(path string) bool {
		return uint64(l.getBaseGeneration(path)) >= l.protocol.Duplicates().GetResponse().GetGeneration() ||
			!capture.Tree.Get(path).HasSameContent(l.savedTree.Get(path)) || l.outputs.IsRegenerablePath(path)
	})
}

// describeRevertedReplays returns the reverted replays as changes from the replayed content.
// It does not read the head, because status and unmount must work without storage.
func (l *CommitState) describeRevertedReplays(capture *snapshot.Capture, changes changeset.List) (messages []*pb.PathChange) {
	for _, path := range l.listRevertedReplays(capture, l.listUndonePaths(capture, changes)) {
		exists := capture.Tree.Get(path).Exists()
		isAdded := exists && l.isSkippableReplay(manifest.Entry{Path: path})
		messages = append(messages, manifest.NewPathChange([]byte(path), !isAdded, exists))
	}
	return messages
}

// checkRevertedReplays returns a conflict for the reverted replays among undonePaths, and makes that the result of the request key.
// If another commit has used the key meanwhile, it returns that result instead.
func (c *commit) checkRevertedReplays(ctx context.Context, undonePaths []string) (*pb.Result, error) {
	paths := c.listRevertedReplays(c.capture, undonePaths)
	head, err := c.readHead(ctx, paths)
	if err != nil {
		return nil, err
	}
	var conflicts []*pb.Conflict
	var preconditions []*pb.Precondition
	for _, path := range paths {
		if upstream := head.entries[path]; len(conflicts) < MaxReservedPaths && !upstream.entry.HasSameContent(c.capture.Tree.Get(path)) {
			generation := cmp.Or(upstream.changedGeneration, upstream.readGeneration) // A path below a deleted directory has no history.
			conflicts = append(conflicts, &pb.Conflict{Path: []byte(path), Generation: uint64(generation), Author: upstream.author, Labels: upstream.labels})
			preconditions = append(preconditions, &pb.Precondition{Path: []byte(path), BaseGeneration: uint64(c.getBaseGeneration(path))})
		}
	}
	if len(conflicts) > 0 && c.request.GetRequestKey() != "" {
		if result, err := c.recordConflict(ctx, c.mountID, preconditions); err != nil || result.GetReplayed() {
			return result, c.explainRefusal(err)
		}
	}
	return nil, c.explainCommittedChanges(conflicts, merge.ReasonRevertedReplay)
}
