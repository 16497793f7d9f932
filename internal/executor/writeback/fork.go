package writeback

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// submitFork sends the command of a commit to a fork as the mount's pending commit (I5). It saves no path of the mount.
func (l *CommitState) submitFork(ctx context.Context, command *pb.Command, skipped []*pb.SkippedPath, canAcknowledge bool) (*pb.CommitResponse, error) {
	fresh := l.storage.NewCommand()
	command.RequestId, command.IssuedClock = fresh.GetRequestId(), fresh.GetIssuedClock()
	response := &pb.CommitResponse{
		Workspace: command.GetCreateWorkspace().GetName(), Changed: true, Attempts: 1, Skipped: skipped, NeedsAcknowledgement: canAcknowledge,
	}
	return l.send(ctx, &pb.PendingCommit{Command: command, Response: response}, 0, func() manifest.Tree { return l.savedTree })
}

// AcknowledgeFork records that a caller has received the result of the commit to fork. The executor cannot tell
// otherwise, and a caller that lost the reply must not commit to the mount's own workspace by asking again.
func (l *CommitState) AcknowledgeFork(fork string) error {
	if outcome := l.state.GetUnreported(); outcome.GetResponse() == nil || fork == "" || outcome.GetToFork() != fork {
		return nil
	}
	return l.update(mountstore.Update{State: l.newState()}, mountstore.Synced)
}

// KeepForkOutcome takes over the unreported result of a commit to a fork from the commit state that a rebase replaces.
func (l *CommitState) KeepForkOutcome(previous *CommitState) error {
	if previous.state.GetUnreported().GetToFork() == "" {
		return nil
	}
	state := l.newState()
	state.Unreported = previous.state.GetUnreported()
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// reportFork returns the result of a commit to a fork that its own caller may not have received: until AcknowledgeFork, or once
// to a caller without can_acknowledge. That is the whole answer to request, whatever it asks for: the changes were not meant for the mount's own workspace.
// It returns nil and no error if request must be executed.
func (l *CommitState) reportFork(request *pb.CommitRequest) (*pb.CommitResponse, error) {
	outcome := l.state.GetUnreported()
	if outcome.GetToFork() == "" {
		return nil, nil
	}
	if response := outcome.GetResponse(); response != nil {
		if response.NeedsAcknowledgement = request.GetCanAcknowledge(); response.NeedsAcknowledgement {
			response = proto.CloneOf(response)
			response.Replayed = response.Replayed || request.GetRequestKey() != "" && request.GetRequestKey() == outcome.GetRequestKey()
			return response, nil
		}
	}
	refusal := apierror.FromProto(outcome.GetError())
	if !isExpiry(refusal) {
		return l.reportOutcome(outcome, request.GetRequestKey())
	}
	if request.GetToFork() != "" {
		return nil, nil
	}
	if err := l.update(mountstore.Update{State: l.newState()}, mountstore.Deferred); err != nil {
		return nil, err
	}
	return nil, apierror.New(apierror.Unavailable, "the earlier commit to fork %q was not applied, and nothing is saved; repeat that command: %w",
		outcome.GetToFork(), refusal)
}
