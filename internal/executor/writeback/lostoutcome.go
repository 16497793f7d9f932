package writeback

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/proto/pb"
)

// ReopenLostOutcome makes the unreported outcome an open request again if storage has lost its commit, so that a repeat executes it.
// It must precede AnswerCommit and KeepRequests. The caller has resolved the pending commit.
func (l *CommitState) ReopenLostOutcome(ctx context.Context) error {
	outcome := l.state.GetUnreported()
	if outcome == nil {
		return nil
	}
	if isLost, err := l.isOutcomeLost(ctx, outcome); !isLost {
		return err
	}
	state := l.newState()
	if state.Unreported = nil; state.OpenRequest == nil {
		preconditions := outcome.GetPreconditions()
		state.OpenRequest = &pb.OpenRequest{Request: &pb.CommitRequest{
			RequestKey: outcome.GetRequestKey(), ToFork: outcome.GetToFork(), Paths: outcome.GetPaths(),
			RequireHead: preconditions.GetRequireHead(), RequireUnchanged: preconditions.GetRequireUnchanged(),
		}}
		// Otherwise a rebase may have replaced the generation of the preconditions, and ShownGeneration 0 makes them conflict.
		if outcome.GetResponse().GetGeneration() > l.record.GetGeneration() {
			state.OpenRequest.ShownGeneration = l.record.GetGeneration()
		}
	}
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

func (l *CommitState) isOutcomeLost(ctx context.Context, outcome *pb.CommitOutcome) (bool, error) {
	if mayBeLost, err := l.mayHaveLostCommits(ctx); !mayBeLost {
		return false, err
	}
	if name := outcome.GetToFork(); name != "" {
		description := describeCommitToFork(l.record.GetWorkspace().GetName())
		earlier, err := l.checkNewWorkspace(ctx, newCreateCommand(&pb.CreateWorkspace{Name: name}, outcome.GetRequestKey(), description))
		if apierror.HasCode(err, apierror.AlreadyExists) {
			return outcome.GetRequestKey() != "", nil
		}
		return isRequestLost(earlier != nil, err)
	}
	if outcome.GetResponse().GetReplayed() {
		result, err := l.lookUpRequest(ctx, newCommitLookup(l.workspaceID.Bytes(), outcome.GetRequestKey(), l.requestDescription))
		return isRequestLost(result.GetGeneration().GetGeneration() == outcome.GetResponse().GetGeneration(), err)
	}
	err := l.CheckNoLostCommit(ctx)
	if apierror.HasCode(err, apierror.BaseExpired) {
		return true, nil
	}
	return false, err
}

// isRequestLost interprets the lookup of a request key. InvalidArgument means that another request has used the key since.
func isRequestLost(isRecorded bool, lookupErr error) (bool, error) {
	if apierror.HasCode(lookupErr, apierror.InvalidArgument) {
		return true, nil
	}
	return !isRecorded && lookupErr == nil, lookupErr
}
