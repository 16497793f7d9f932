package writeback

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// After declare-lost or a restore, storage can lack commits that savedTree includes, so the mount has the only copy of their files.
// A loss ends the mount's pin. A commit that was collected since, or inherited from an earlier release's checkpoint,
// cannot be told from a lost one and counts as lost.
// A rebase moves the mount's commits into its base. InheritedMountIds then has the last one, as its only key that does not exceed the base generation.

const reasonLostCommit = "storage recovered from a loss, and the executor cannot tell whether this mount's commit of the path was lost or superseded: " +
	"compare both versions before choosing, because --ours overwrites what other writers have committed"

// mayHaveLostCommits reports whether the mount's pin has ended, and storage has recovered from a loss that is not known to precede the pin.
func (l *CommitState) mayHaveLostCommits(ctx context.Context) (bool, error) {
	if !l.storage.MayHaveLostChunks() {
		return false, nil
	}
	if isActive, err := l.storage.QueryActive(ctx, format.StateVersion2); !isActive {
		return false, err
	}
	_, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ReadHead, &pb.ReadHeadRequest{MountId: l.mountID.Bytes()})
	if !apierror.HasCode(err, apierror.BaseExpired) {
		return false, err
	}
	if l.record.FenceIndex == nil {
		return true, nil
	}
	fenceIndex, err := l.storage.QueryFenceIndex(ctx)
	if err != nil {
		return false, err
	}
	return fenceIndex == nil || *fenceIndex != l.record.GetFenceIndex(), nil
}

// findLastStoredCommit returns the generation after which storage has no commit of the mount. That is its last commit unless one is lost.
func (l *CommitState) findLastStoredCommit(ctx context.Context) (uint64, error) {
	low, high := l.record.GetGeneration(), l.state.GetLastGeneration()
	if high <= low {
		return high, nil
	}
	if mayBeLost, err := l.mayHaveLostCommits(ctx); !mayBeLost {
		return high, err
	}
	for low < high {
		middle := low + (high-low)/2
		hasCommit, err := l.hasStoredCommitAfter(ctx, middle)
		if err != nil && !apierror.HasCode(err, apierror.NotFound) { // The workspace can be lost too.
			return 0, err
		}
		if hasCommit {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// hasStoredCommitAfter reports whether storage has a commit after generation that the mount made or inherits.
// A commit that the original made after the checkpoint proves the inherited ones, because a loss ends every pin.
func (l *CommitState) hasStoredCommitAfter(ctx context.Context, generation uint64) (bool, error) {
	mountIDs := [][]byte{l.mountID.Bytes()}
	for lastGeneration, mountID := range l.state.GetInheritedMountIds() {
		if lastGeneration > generation {
			mountIDs = append(mountIDs, mountID)
		}
	}
	for _, mountID := range mountIDs {
		response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, &pb.FindCommittedChangesRequest{
			WorkspaceId: l.workspaceID.Bytes(), MountId: mountID, LastGeneration: generation,
		})
		if err != nil || response.GetHasLaterCommit() {
			return response.GetHasLaterCommit(), err
		}
	}
	return false, nil
}

// getBaseCommit returns the generation of the mount's last commit that its base includes, or 0.
func (l *CommitState) getBaseCommit() uint64 {
	for generation := range l.state.GetInheritedMountIds() {
		if generation <= l.record.GetGeneration() {
			return generation
		}
	}
	return 0
}

// isBaseCommitLost reports whether storage has neither the commit of getBaseCommit nor the base, which includes it.
func (l *CommitState) isBaseCommitLost(ctx context.Context) (bool, error) {
	generation := l.getBaseCommit()
	if generation == 0 {
		return false, nil
	}
	if mayBeLost, err := l.mayHaveLostCommits(ctx); !mayBeLost {
		return false, err
	}
	hasCommit, err := l.hasStoredCommitAfter(ctx, generation-1)
	if hasCommit || err != nil && !apierror.HasCode(err, apierror.NotFound) {
		return false, err
	}
	response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ReadLog, &pb.ReadLogRequest{
		Workspace: l.record.GetWorkspace().GetName(), BeforeGeneration: l.record.GetGeneration() + 1, Limit: 1,
	})
	if err != nil && !apierror.HasCode(err, apierror.NotFound) {
		return false, err
	}
	isBase := func(info *pb.GenerationInfo) bool { return bytes.Equal(info.GetDigest(), l.record.GetDigest()) }
	return !slices.ContainsFunc(response.GetGenerations(), isBase), nil
}

// KeepLastCommit records the last commit that storage has of previous, the commit state that a rebase replaces.
func (l *CommitState) KeepLastCommit(ctx context.Context, previous *CommitState) error {
	if isLost, err := previous.isBaseCommitLost(ctx); isLost || err != nil {
		return err
	}
	generation, err := previous.findLastStoredCommit(ctx)
	if generation <= previous.record.GetGeneration() {
		generation = previous.getBaseCommit()
	}
	if err != nil || generation == 0 || generation > l.record.GetGeneration() {
		return err
	}
	mountID, inheritedIDs := previous.mountID.Bytes(), previous.state.GetInheritedMountIds()
	lastGenerations := slices.Sorted(maps.Keys(inheritedIDs))
	if index, _ := slices.BinarySearch(lastGenerations, generation); index < len(lastGenerations) {
		mountID = inheritedIDs[lastGenerations[index]]
	}
	state := l.newState()
	state.InheritedMountIds = map[uint64][]byte{generation: mountID}
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// CheckNoLostCommit fails if storage has lost a commit of the mount. It asks storage only in a cluster that has recovered from a loss.
func (l *CommitState) CheckNoLostCommit(ctx context.Context) error {
	lastStored, err := l.findLastStoredCommit(ctx)
	if err != nil {
		return err
	}
	if lastStored == l.state.GetLastGeneration() {
		if isLost, err := l.isBaseCommitLost(ctx); !isLost {
			return err
		}
	}
	return apierror.New(apierror.BaseExpired, "storage recovered from a loss, and has no record of the commit that %q made as generation %d. "+
		"The executor cannot tell whether it was lost or collected. "+
		"Its files are still in the mount: run `snapws rebase` and commit again, save them with `snapws commit --to-fork NAME`, or unmount with --discard",
		l.record.GetDirectory(), cmp.Or(l.state.GetLastGeneration(), l.getBaseCommit()))
}

// listLostPaths returns, in path order, the paths that a lost commit may have saved, and that have other content in head.
func (l *CommitState) listLostPaths(ctx context.Context, head manifest.Tree) ([]string, error) {
	if isLost, err := l.isBaseCommitLost(ctx); err != nil {
		return nil, err
	} else if isLost {
		hashes := l.ListCommittedPathHashes()
		paths := slices.Collect(convertAll(listContentChanges(l.savedTree, head).all(), func(c change) string { return c.after.Path }))
		return slices.DeleteFunc(paths, func(path string) bool {
			_, isCommitted := slices.BinarySearch(hashes, hashCommittedPath(path))
			return !isCommitted
		}), nil
	}
	lastStored, err := l.findLastStoredCommit(ctx)
	if err != nil || lastStored == l.state.GetLastGeneration() {
		return nil, err
	}
	return slices.DeleteFunc(sortKeys(l.saved), func(path string) bool {
		return !l.saved[path].mayBeCommittedAfter(lastStored) || l.savedTree.Get(path).HasSameContent(head.Get(path))
	}), nil
}

func (s savedPath) mayBeCommittedAfter(generation uint64) bool {
	return s.commitGeneration > generation || s.diverged && s.commitGeneration == 0
}

// ListCommittedPathHashes returns the sorted hashes of the paths that the mount has committed, also before a rebase.
func (l *CommitState) ListCommittedPathHashes() []uint64 {
	hashes := slices.Clone(l.record.GetCommittedPathHashes())
	for path, saved := range l.saved {
		if saved.mayBeCommittedAfter(l.record.GetGeneration()) {
			hashes = append(hashes, hashCommittedPath(path))
		}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

func hashCommittedPath(path string) uint64 {
	digest := chunk.ComputeHash([]byte(path))
	return binary.BigEndian.Uint64(digest[:])
}

// revertSavedPaths returns saved with the entries of head at the sorted paths, so that the mount's versions are changes again.
// Every entry of the result has a directory as its parent.
func revertSavedPaths(saved, head manifest.Tree, paths []string) manifest.Tree {
	isReverted := map[string]bool{}
	for _, path := range slices.Backward(paths) {
		isReverted[path] = true
		if saved.Get(path).Kind == manifest.Directory && head.Get(path).Kind != manifest.Directory {
			for child := range saved.Children(path) {
				if !isReverted[child.Path] {
					delete(isReverted, path)
				}
			}
		}
		for ancestor := range manifest.Ancestors(path) {
			if ancestor != "" && head.Get(path).Exists() && saved.Get(ancestor).Kind != manifest.Directory {
				isReverted[ancestor] = true
			}
		}
	}
	return saved.Apply(slices.Collect(convertAll(slices.Values(sortKeys(isReverted)), head.Get)))
}
