package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	reasonForgottenCommit = "this mount made that commit, and its executor has forgotten it, so a merge could repeat the change"
	reasonUndoneCommit    = "this mount made that commit, its executor has forgotten it, and the mount no longer has the change: " +
		"take the head's version with --theirs, and then undo it again if that was intended"
)

var errForgottenCommit = apierror.New(apierror.BaseExpired,
	"this mount made a commit that its executor has forgotten, as after a restart from an older data directory")

// checkForgottenCommits returns a conflict if the mount has committed a candidate of changes that isDecided does not accept, and l lacks that commit.
// Otherwise it returns the decided conflicts by path.
func (l *CommitState) checkForgottenCommits(
	ctx context.Context, changes changeset.List, isCandidate func(changeset.Change) bool, isDecided func(path string) bool, reason string,
) (map[string]*pb.Conflict, error) {
	committed := map[string]*pb.Conflict{}
	if !l.mayLackCommits {
		return committed, nil
	}
	var candidates []*pb.CheckpointedChange
	for c := range changes.All() {
		if path := c.After.Path; isCandidate(c) {
			candidates = append(candidates, &pb.CheckpointedChange{Path: []byte(path), BaseGeneration: uint64(l.getBaseGeneration(path))})
		}
	}
	for page := range slices.Chunk(candidates, manifest.MaxBatchChanges) {
		response, err := l.queryForgottenChanges(ctx, page)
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
func (l *CommitState) checkUndoneCommits(ctx context.Context, changes changeset.List, head manifest.Tree, takesHead func(path string) bool) error {
	if !l.mayLackCommits || !l.isRecoveredCopy {
		return nil
	}
	_, err := l.checkForgottenCommits(ctx, changeset.ListContentChanges(l.savedTree, head), func(changeset.Change) bool { return true }, func(path string) bool {
		_, isChanged := changes.Find(path)
		return isChanged || takesHead(path)
	}, reasonUndoneCommit)
	return err
}

// queryForgottenChanges asks storage about the mount's commits after those that l has. They include the commits that followed a forgotten rebase.
func (l *CommitState) queryForgottenChanges(ctx context.Context, changes []*pb.CheckpointedChange) (*pb.FindCommittedChangesResponse, error) {
	return Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, &pb.FindCommittedChangesRequest{
		WorkspaceId: l.workspaceID.Bytes(), Changes: changes, MountId: l.mountID.Bytes(), PublicMountId: l.record.GetPublicId(),
		LastGeneration: max(l.state.GetLastGeneration(), l.record.GetGeneration()),
	})
}

// hasForgottenCommit reports whether the mount has made a commit that l lacks. It asks storage once after a restart.
func (l *CommitState) hasForgottenCommit(ctx context.Context) (bool, error) {
	if !l.mayLackCommits {
		return false, nil
	}
	response, err := l.queryForgottenChanges(ctx, nil)
	if err != nil && !apierror.HasCode(err, apierror.NotFound) { // A deleted workspace has no commits.
		return false, err
	}
	l.mayLackCommits = response.GetHasLaterCommit()
	return l.mayLackCommits, nil
}

// CheckNoForgottenCommit precedes the answer that a mount has no changes, because storage never sees a change that undoes a forgotten commit.
func (l *CommitState) CheckNoForgottenCommit(ctx context.Context) error {
	hasForgotten, err := l.hasForgottenCommit(ctx)
	if hasForgotten {
		return apierror.New(apierror.BaseExpired, "%q has made a commit that its executor has forgotten, as after a restart from an older data directory, "+
			"so changes that undo it cannot be found: save the mount with `snapws commit --to-fork NAME`, or unmount it with --discard", l.record.GetDirectory())
	}
	return err
}

// checkChangesAreUncommitted precedes a merge and a checkpoint. Storage refuses both only for a forgotten commit under l.mountID, which a rebase replaces.
func (l *CommitState) checkChangesAreUncommitted(ctx context.Context) error {
	hasForgotten, err := l.hasForgottenCommit(ctx)
	if hasForgotten {
		return errForgottenCommit
	}
	return err
}

// listUndecidedConflicts returns, in path order, the first manifest.MaxBatchChanges conflicts of committed whose path isDecided does not accept.
func listUndecidedConflicts(committed map[string]*pb.Conflict, isDecided func(path string) bool) (conflicts []*pb.Conflict) {
	for _, path := range sortKeys(committed) {
		if len(conflicts) < manifest.MaxBatchChanges && !isDecided(path) {
			conflicts = append(conflicts, committed[path])
		}
	}
	return conflicts
}
