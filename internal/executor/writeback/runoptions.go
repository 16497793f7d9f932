package writeback

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/changeset"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the options that outlive one commit: those of the mount's run, and the --save paths of a commit that failed.

// RunOptions are those that a mount's record or a checkpoint keeps for its run.
type RunOptions interface {
	GetRunPreconditions() *pb.RunPreconditions
	GetRunOverrides() *pb.PathOverrides
}

// Overrides is a pb.PathOverrides or a pb.CommitRequest.
type Overrides interface {
	GetSavedPaths() [][]byte
	GetOmittedPaths() [][]byte
}

// JoinOverrides returns the union of both. later decides a path that both name. It returns nil if neither saves a path.
func JoinOverrides(earlier, later Overrides) *pb.PathOverrides {
	if len(earlier.GetSavedPaths())+len(later.GetSavedPaths()) == 0 {
		return nil
	}
	isNamed := map[string]bool{}
	for _, path := range slices.Concat(later.GetSavedPaths(), later.GetOmittedPaths()) {
		isNamed[string(path)] = true
	}
	joinPaths := func(earlierPaths, laterPaths [][]byte) [][]byte {
		return append(slices.DeleteFunc(slices.Clone(earlierPaths), func(path []byte) bool { return isNamed[string(path)] }), laterPaths...)
	}
	return &pb.PathOverrides{
		SavedPaths: joinPaths(earlier.GetSavedPaths(), later.GetSavedPaths()), OmittedPaths: joinPaths(earlier.GetOmittedPaths(), later.GetOmittedPaths()),
	}
}

// AddRunOptions returns request with the preconditions of run unless it goes to a fork, and with the overrides of run unless it selects paths.
func AddRunOptions(request *pb.CommitRequest, run RunOptions) *pb.CommitRequest {
	request = proto.CloneOf(request)
	if run.GetRunPreconditions() != nil && request.GetToFork() == "" {
		joined := commitfsm.JoinPreconditions(request, run.GetRunPreconditions())
		request.RequireHead, request.RequireUnchanged = joined.GetRequireHead(), joined.GetRequireUnchanged()
	}
	if overrides := JoinOverrides(run.GetRunOverrides(), request); overrides != nil && len(request.GetPaths()) == 0 {
		request.SavedPaths, request.OmittedPaths = overrides.GetSavedPaths(), overrides.GetOmittedPaths()
	}
	return request
}

// AddRequestedOverrides makes the paths that request saves count as unsaved work. No later commit inherits them from here.
func (l *CommitState) AddRequestedOverrides(request *pb.CommitRequest) error {
	if len(request.GetSavedPaths()) == 0 {
		return nil
	}
	return l.storeRequestedOverrides(JoinOverrides(l.state.GetRequestedOverrides(), request))
}

// RemoveRequestedOverrides follows the success of request. A commit of all paths has saved or reported whatever an earlier one named.
func (l *CommitState) RemoveRequestedOverrides(request *pb.CommitRequest) error {
	if len(request.GetPaths()) > 0 && !slices.EqualFunc(request.GetSavedPaths(), l.state.GetRequestedOverrides().GetSavedPaths(), slices.Equal) {
		return nil
	}
	return l.storeRequestedOverrides(nil)
}

func (l *CommitState) storeRequestedOverrides(overrides *pb.PathOverrides) error {
	if proto.Equal(overrides, l.state.GetRequestedOverrides()) {
		return nil
	}
	state := l.newState()
	state.RequestedOverrides = overrides
	return l.update(mountstore.Update{State: state}, mountstore.Deferred) // The sync of the request covers this write.
}

// getUnsavedSelection returns the snapshot.CaptureOptions.Included of a capture that looks for unsaved work, or nil.
func (l *CommitState) getUnsavedSelection() snapshot.Selection {
	overrides := JoinOverrides(l.record.GetRunOverrides(), l.state.GetRequestedOverrides())
	if overrides == nil {
		return nil
	}
	return changeset.NewOverrides(&pb.CommitRequest{SavedPaths: overrides.GetSavedPaths(), OmittedPaths: overrides.GetOmittedPaths()})
}

// CheckRunPreconditions precedes a rebase that must not lift the preconditions of the mount's run. It follows the read of the rebase's generation.
// If they hold up to the head, then it makes no difference that they refer to that generation afterwards.
func (l *CommitState) CheckRunPreconditions(ctx context.Context, capture *snapshot.Capture) error {
	c := &commit{CommitState: l, request: AddRunOptions(&pb.CommitRequest{}, l.record), capture: capture}
	l.RecordLinks(capture)
	err := c.checkRequiredPaths(ctx)
	if !apierror.HasCode(err, apierror.Conflict) {
		return err
	}
	conflict := apierror.From(err)
	conflict.Message = "other commits changed what the run requires to be unchanged:\n" + describeConflicts(conflict.Conflicts, nil) +
		"The mount is unchanged, and the run's commit will conflict. Only a rebase without --live, from outside the run, lifts its preconditions."
	return conflict
}
