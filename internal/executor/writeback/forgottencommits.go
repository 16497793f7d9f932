package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot/plaincopy"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	reasonForgottenCommit = "this mount made that commit, and its executor has forgotten it, so a merge could repeat the change"
	reasonUndoneCommit    = "this mount made that commit, its executor has forgotten it, and the mount no longer has the change: " +
		"take the head's version with --theirs, and then undo it again if that was intended"
)

// checkForgottenCommits returns a conflict if the mount has committed a file of changes that isDecided does not accept, and l lacks that commit.
// Otherwise it returns the decided conflicts by path.
// Storage refuses every commit of such a mount, so only a rebase needs this. It follows recoverChangeSets, which has learned the format version.
func (l *CommitState) checkForgottenCommits(
	ctx context.Context, changes changeList, isDecided func(path string) bool, reason string,
) (map[string]*pb.Conflict, error) {
	committed := map[string]*pb.Conflict{}
	if !l.mayLackCommits || !l.storage.IsActive(format.StateVersion2) {
		return committed, nil
	}
	var candidates []*pb.CheckpointedChange
	for c := range changes.all() {
		if path := c.after.Path; c.needsChangeSet() {
			candidates = append(candidates, &pb.CheckpointedChange{Path: []byte(path), BaseGeneration: uint64(l.getBaseGeneration(path))})
		}
	}
	for page := range slices.Chunk(candidates, manifest.MaxBatchChanges) {
		response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, &pb.FindCommittedChangesRequest{
			WorkspaceId: l.workspaceID.Bytes(), Changes: page, MountId: l.mountID.Bytes(), LastGeneration: max(l.state.GetLastGeneration(), l.record.GetGeneration()),
		})
		if err != nil {
			return nil, err
		}
		if l.mayLackCommits = response.GetHasLaterCommit(); !l.mayLackCommits {
			break
		}
		for _, conflict := range response.GetConflicts() {
			committed[string(conflict.GetPath())] = conflict
		}
	}
	return committed, l.explainCommittedChanges(listUndecidedConflicts(committed, isDecided), reason)
}

// checkUndoneCommits returns a conflict for a path that a forgotten commit has changed, and that is not among changes.
// A copy does not go back with the data directory, so its run has undone that commit, and a rebase would apply it again.
func (l *CommitState) checkUndoneCommits(ctx context.Context, changes changeList, head manifest.Tree, takesHead func(path string) bool) error {
	if !l.mayLackCommits || l.record.GetBackend() != plaincopy.Name {
		return nil
	}
	if _, err := l.storage.QueryActive(ctx, format.StateVersion2); err != nil {
		return err
	}
	_, err := l.checkForgottenCommits(ctx, listContentChanges(l.savedTree, head), func(path string) bool {
		_, isChanged := changes.find(path)
		return isChanged || takesHead(path)
	}, reasonUndoneCommit)
	return err
}

// CheckNoForgottenCommit fails if the mount has made a commit that l lacks. It asks storage once after a restart.
// Storage refuses the commits of such a mount, but never sees a change that undoes the forgotten commit.
func (l *CommitState) CheckNoForgottenCommit(ctx context.Context) error {
	if !l.mayLackCommits {
		return nil
	}
	if isActive, err := l.storage.QueryActive(ctx, format.StateVersion2); !isActive {
		return err
	}
	response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, &pb.FindCommittedChangesRequest{
		WorkspaceId: l.workspaceID.Bytes(), MountId: l.mountID.Bytes(), LastGeneration: max(l.state.GetLastGeneration(), l.record.GetGeneration()),
	})
	if err != nil && !apierror.HasCode(err, apierror.NotFound) { // A deleted workspace has no commits.
		return err
	}
	if l.mayLackCommits = response.GetHasLaterCommit(); l.mayLackCommits {
		return apierror.New(apierror.BaseExpired, "%q has made a commit that its executor has forgotten, as after a restart from an older data directory, "+
			"so changes that undo it cannot be found: save the mount with `snapws commit --to-fork NAME`, or unmount it with --discard", l.record.GetDirectory())
	}
	return nil
}
