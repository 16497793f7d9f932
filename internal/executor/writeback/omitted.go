package writeback

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/renames"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// An omitted output is not saved, so it stays a difference between savedTree and the mount. A later commit saves it once it is no longer optional.
//
// After one omission, storage would omit every optional change until the mount is rebased. CommitState.omits_outputs records that,
// and the executor then leaves those changes out itself: they are not uploaded again, and are no unsaved work.

// findOmittedOutputs returns a predicate for the changes that an earlier omission covers, or nil if there are none.
func (l *CommitState) findOmittedOutputs(ctx context.Context, capture *snapshot.Capture, changes changeset.List) (func(path string) bool, error) {
	if !l.state.GetOmitsOutputs() || len(changes) == 0 {
		return nil, nil
	}
	moves, err := findMoves(ctx, l, capture, l.outputs)
	if err != nil {
		return nil, err
	}
	if moves.HasUnknownTarget() && slices.ContainsFunc(changes, func(listed changeset.ListedChange) bool {
		before, after := listed.GetEntries()
		return after.Kind != before.Kind && l.outputs.IsSource(before)
	}) {
		if !bytes.Equal(l.state.GetOmittedDigest(), l.computeOmittedDigest(capture.Tree, l.outputs)) {
			return nil, nil // Any output may be the deleted source, so the checks of moves must see them all.
		}
		moves = slices.DeleteFunc(moves, func(move renames.Move) bool { return move.Target == "" })
	}
	return l.findOptionalChanges(capture, changes, moves).Contains, nil
}

// computeOmittedDigest returns pb.CommitState.OmittedDigest for tree, to which outputs belongs.
func (l *CommitState) computeOmittedDigest(tree manifest.Tree, outputs *changeset.Outputs) []byte {
	return computeDifferenceDigest(l.savedTree, tree, func(entry manifest.Entry) bool {
		return entry.Exists() && entry.Kind != manifest.Directory && outputs.IsRegenerable(entry)
	})
}

// storeOmittedDigest follows a commit with response, which is nil after an error. It stores nothing while a source may have moved to an output.
func (c *commit) storeOmittedDigest(response *pb.CommitResponse) {
	if response == nil || response.GetReplayed() || !c.state.GetOmitsOutputs() || c.isTransient ||
		c.capture.Selection != nil || c.isPartial() && c.moves.HasUnknownTarget() {
		return
	}
	state := c.newState()
	if state.OmittedDigest = c.computeOmittedDigest(c.capture.Tree, c.outputs); bytes.Equal(state.GetOmittedDigest(), c.state.GetOmittedDigest()) {
		return
	}
	if err := c.update(mountstore.Update{State: state}, mountstore.Deferred); err != nil {
		slog.Warn("the omitted outputs of a mount count as changed since its last commit", "directory", string(c.record.GetDirectory()), "error", err)
	}
}

// removeOmittedOutputs removes the changes that isOmitted accepts, and lists the outermost ones. isOmitted may be nil.
func removeOmittedOutputs(changes changeset.List, isOmitted func(path string) bool) (_ changeset.List, skipped []*pb.SkippedPath) {
	if isOmitted == nil {
		return changes, nil
	}
	changes = slices.DeleteFunc(changes, func(listed changeset.ListedChange) bool {
		path := listed.GetPath()
		if !isOmitted(path) {
			return false
		}
		if parent, _ := manifest.SplitPath(path); !isOmitted(parent) {
			skipped = append(skipped, &pb.SkippedPath{Path: []byte(path), Reason: reasonStaleRegenerable})
		}
		return true
	})
	return changes, skipped
}

// dropOmittedOutputs returns the changes that a rebase merges. An excluded output was never omitted, and so is carried over, as is one that isChosen accepts.
func (l *CommitState) dropOmittedOutputs(
	ctx context.Context, capture *snapshot.Capture, changes changeset.List, isChosen func(path string) bool,
) (changeset.List, []*pb.SkippedPath, error) {
	isOmitted, err := l.findOmittedOutputs(ctx, capture, changes)
	if isOmitted == nil {
		return changes, nil, err
	}
	isExcluded := l.findExcludedPaths(capture.Tree, changes, capture.Included, pathrules.ListMainPaths)
	changes, skipped := removeOmittedOutputs(slices.Clone(changes), func(path string) bool { return isOmitted(path) && !isExcluded[path] && !isChosen(path) })
	return changes, skipped, nil
}

// convertReleasedOmissions takes the outputs that a release up to 6d97976 has omitted out of savedTree, which had them as diverged paths.
// That release did not keep the entries that they replaced, so they get those of their base generations. A path stays diverged if that is gone.
func (l *CommitState) convertReleasedOmissions(ctx context.Context) error {
	shown := l.base
	if l.GetRebased() != nil {
		shown = l.rebasedBase
	}
	if !l.mayHaveReleasedOmissions || shown == nil || l.proposal.getForkMerge() != nil {
		return nil
	}
	outputs := l.newOutputs(ctx, snapshot.NewCapture(l.savedTree, nil, l.readSavedChunk), l.rules)
	entriesByRoot := map[string][]manifest.Entry{}
	roots, trees := map[string]string{}, map[manifest.Generation]*manifest.Tree{l.GetShownGeneration(): new(shown.Tree())}
	for _, path := range sortKeys(l.saved) {
		entry, generation := l.savedTree.Get(path), l.getBaseGeneration(path)
		if !l.saved[path].mayBeReleasedOmission || entry.Exists() && !outputs.IsRegenerable(entry) {
			continue
		}
		if _, isRead := trees[generation]; !isRead {
			tree, err := l.readTreeAt(ctx, l.getMinIndex(), uint64(generation))
			if trees[generation] = &tree; apierror.HasCode(err, apierror.NotFound) {
				trees[generation] = nil
			} else if err != nil {
				return err
			}
		}
		if trees[generation] == nil {
			continue
		}
		original := trees[generation].Get(path)
		parent, _ := manifest.SplitPath(path)
		roots[path] = cmp.Or(roots[parent], path)
		entriesByRoot[roots[path]] = append(entriesByRoot[roots[path]], original)
	}
	update := mountstore.Update{State: l.newState()}
	for _, root := range sortKeys(entriesByRoot) {
		if entries := entriesByRoot[root]; l.savedTree.Apply(entries).ValidateSince(l.savedTree) == nil { // A later commit may have saved a path below them.
			update.SavedPaths = slices.AppendSeq(update.SavedPaths, convertAll(slices.Values(entries), func(entry manifest.Entry) *pb.SavedPath {
				return &pb.SavedPath{Entry: entry.ToProto(), BaseGeneration: uint64(l.saved[entry.Path].baseGeneration)}
			}))
		}
	}
	err := outputs.GetError()
	if update.State.OmitsOutputs = true; err == nil && len(update.SavedPaths) > 0 {
		err = l.update(update, mountstore.Deferred)
	}
	l.mayHaveReleasedOmissions = err != nil
	return err
}
