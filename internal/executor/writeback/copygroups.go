package writeback

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file stores and queries the copy groups whose rules are in package commitfsm.

const reasonSuperseded = "another copy of this mount's checkpoint has committed, so the mount merges no file"

// MarkRecovered says that l was read from a disk, which may be older than the mount's last checkpoint or commit.
// isCopy says that the mount's files are not on that disk.
func (l *CommitState) MarkRecovered(isCopy bool) {
	l.mayLackCopyGroups, l.mayLackCommits, l.isRecoveredCopy = true, true, isCopy
}

// GetCopyGroups returns the groups that a rebase passes on with StoreCopyGroups.
func (l *CommitState) GetCopyGroups() *pb.CopyGroups { return l.state.GetCopyGroups() }

// StoreCopyGroups durably replaces the mount's groups.
func (l *CommitState) StoreCopyGroups(groups *pb.CopyGroups) error {
	if groups == l.GetCopyGroups() {
		return nil
	}
	state := proto.CloneOf(l.state)
	state.CopyGroups = groups
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// recoverCopyGroups stores the groups that storage knows and l does not. It asks once after a restart.
func (l *CommitState) recoverCopyGroups(ctx context.Context) error {
	if !l.mayLackCopyGroups {
		return nil
	}
	request := &pb.FindCommittedChangesRequest{WorkspaceId: l.workspaceID.Bytes(), PublicMountId: l.record.GetPublicId()}
	response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.FindCommittedChanges, request)
	if apierror.HasCode(err, apierror.NotFound) {
		return nil // The workspace was deleted, which the caller's request reports.
	}
	if count := response.GetChangeSetCount(); count > l.GetCopyGroups().GetCreatedCount() {
		err = l.StoreCopyGroups(commitfsm.AddCopyGroups(l.GetCopyGroups(), l.record.GetPublicId(), count))
	}
	l.mayLackCopyGroups = err != nil
	return err
}

// getCopyEpoch returns 0 for a mount that is in no group.
func (l *CommitState) getCopyEpoch() uint64 {
	if len(l.GetCopyGroups().GetIds()) == 0 {
		return 0
	} else if l.proposal != nil && l.proposal.mergedGeneration != 0 {
		return l.proposal.mergedGeneration
	}
	return commitfsm.GetCopyEpoch(l.GetCopyGroups(), uint64(l.GetShownGeneration()), l.state.GetLastGeneration())
}

// queryCopyGroups returns storage's report on the mount's groups, or nil if it is in none. That covers every generation which exists at the call.
func (l *CommitState) queryCopyGroups(ctx context.Context) (*pb.CheckCopyGroupsResponse, error) {
	if err := l.recoverCopyGroups(ctx); err != nil || l.getCopyEpoch() == 0 {
		return nil, err
	}
	if err := l.storage.RequireVersion(ctx, format.StateVersion4, "a merge, rebase or partial commit of a checkpointed mount"); err != nil {
		return nil, err
	}
	request := &pb.CheckCopyGroupsRequest{WorkspaceId: l.workspaceID.Bytes(), CopyGroupIds: l.GetCopyGroups().GetIds(), CopyEpoch: l.getCopyEpoch()}
	return Read(ctx, l.Writer, pbconnect.StorageServiceClient.CheckCopyGroups, request)
}

func (l *CommitState) checkNotSuperseded(ctx context.Context) error {
	report, err := l.queryCopyGroups(ctx)
	if commitfsm.IsSuperseded(report) {
		return apierror.New(apierror.Superseded, "another copy of the checkpoint of %q has committed, or may have", l.record.GetDirectory())
	}
	return err
}

// addCopyPrecondition replaces the check of copy groups that storage lacks before version 4. Any commit after the epoch may be another copy's.
func (c *commit) addCopyPrecondition(ctx context.Context) error {
	if err := c.recoverCopyGroups(ctx); err != nil || c.getCopyEpoch() == 0 {
		return err
	}
	isActive, err := c.storage.QueryActive(ctx, format.StateVersion4)
	if c.hasCopyPrecondition = !isActive; c.hasCopyPrecondition {
		c.preconditions = append(c.preconditions, &pb.Precondition{BaseGeneration: c.getCopyEpoch()})
	}
	return err
}

// convertCopyConflict makes a conflict retryable if addCopyPrecondition may have caused it.
func (c *commit) convertCopyConflict(err error) error {
	if !c.hasCopyPrecondition || !apierror.HasCode(err, apierror.Conflict) {
		return err
	}
	return apierror.New(apierror.Unavailable, "a commit of a checkpointed mount after another commit needs format version %d, "+
		"which becomes active once every storage node is upgraded and running", format.StateVersion4)
}

// AcceptSuperseded lets the mount commit again if another copy has superseded it.
func (l *CommitState) AcceptSuperseded(ctx context.Context) error {
	report, err := l.queryCopyGroups(ctx)
	if !commitfsm.IsSuperseded(report) {
		return err
	}
	return l.StoreCopyGroups(commitfsm.AcceptSuperseded(l.GetCopyGroups(), report))
}
