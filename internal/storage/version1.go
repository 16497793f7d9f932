package storage

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

// version1Locks admit one commit of a workspace at a time while format version 1 is active. They are indexed like largeCommitSlots.
type version1Locks [256]*semaphore.Weighted

func newVersion1Locks() *version1Locks {
	locks := &version1Locks{}
	for index := range locks {
		locks[index] = semaphore.NewWeighted(1)
	}
	return locks
}

// guardVersion1 keeps from the log what format version 1 would apply wrongly. The caller calls finish once command has been applied.
func (s *service) guardVersion1(ctx context.Context, command *pb.Command) (finish func(), err error) {
	if s.replica.isActive(format.StateVersion2) || command.GetRejection() != nil {
		return func() {}, nil
	}
	if expiry := command.GetExpireGenerations(); expiry != nil {
		return func() {}, s.readAtVersion1(ctx, func(view *state.View) error { return view.GuardVersion1Expiry(expiry) })
	}
	workspaceID := command.GetCommit().GetWorkspaceId()
	if len(workspaceID) == 0 {
		return func() {}, nil
	}
	lock := s.version1Locks[workspaceID[0]]
	if err := lock.Acquire(ctx, 1); err != nil {
		return nil, apierror.New(apierror.Busy, "other commits of the workspace are in progress: %w", err)
	}
	if err := s.readAtVersion1(ctx, func(view *state.View) error { return view.GuardVersion1Commit(command) }); err != nil {
		if queued, ok := errors.AsType[*state.QueuedRefusalError](err); ok {
			_, _ = s.appendCommand(context.WithoutCancel(ctx), queued.Command) // The sender repeats command, and its guard tries again.
		}
		lock.Release(1)
		return nil, err
	}
	// The last member may have been upgraded since runVersionGate polled it.
	if apierror.Code(command.GetRejection().GetCode()) == apierror.Unavailable {
		_ = s.raiseFormatVersion(ctx) // If it fails, the version stays, or runVersionGate has raised it.
		if s.replica.isActive(format.StateVersion2) {
			command.Rejection = nil
		}
	}
	return func() { lock.Release(1) }, nil
}

// readAtVersion1 calls read with a view that has the entries of all earlier leaders, unless one of those has raised the format version.
func (s *service) readAtVersion1(ctx context.Context, read func(*state.View) error) error {
	if err := s.replica.waitForRead(ctx, 0); err != nil || s.replica.isActive(format.StateVersion2) {
		return err
	}
	err := s.replica.ReadState(read)
	if apierror.HasCode(err, apierror.Internal) {
		return markUnavailable(err) // It is a failure of this node, and no verdict on the command.
	}
	return err
}
