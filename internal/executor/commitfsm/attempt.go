package commitfsm

import (
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the transitions into and out of Pending.

func (s State) beginAttempt(attempt *pb.PendingCommit) (State, []Effect) {
	if s.phase == Pending {
		return s, []Effect{Reply{Err: s.NewUnknownError(errPending)}}
	}
	if s.request == nil { // A put has no Call.
		s.request = &pb.OpenRequest{Request: &pb.CommitRequest{}}
	}
	s.phase, s.attempt, s.isVolatile = Pending, attempt, false
	return s, []Effect{Store{IsSynced: true}, Send{Command: attempt.GetCommand(), IsFirst: true}}
}

func (s State) applyAttempt(event AttemptApplied) (State, []Effect) {
	open, command := s.request, s.attempt.GetCommand()
	s.duplicates, s.outcome = event.Duplicates, &pb.CommitOutcome{
		RequestKey: command.GetRequestKey(), ToFork: command.GetCreateWorkspace().GetName(), Response: event.Response, Paths: open.GetRequest().GetPaths(),
		Preconditions: &pb.CommitRequest{RequireUnchanged: open.GetRequest().GetRequireUnchanged(), RequireHead: open.GetRequest().GetRequireHead()},
	}
	if isWholeAnswer(s.outcome) {
		s.outcome.ChangesDigest = s.attempt.GetChangesDigest()
	}
	s = s.closeRequest()
	if queued := open.GetQueuedRequest(); queued != nil && !isWholeAnswer(s.outcome) && !s.HasKey(queued.GetRequestKey()) {
		s.phase, s.request = Stored, &pb.OpenRequest{Request: queued, ShownGeneration: open.GetShownGeneration()} // It covers later changes.
	}
	return s.endAttempt(Reply{Response: event.Response})
}

// rejectAttempt leaves the request to be executed again, unless its content conflicts. Modification times alone yield to the other commit.
func (s State) rejectAttempt(rejection *pb.Error) (State, []Effect) {
	isConflict := apierror.Code(rejection.GetCode()) == apierror.Conflict && !s.attempt.GetIsTimeOnly()
	if s = s.reopenRequest(); isConflict {
		s.phase, s.request.Conflict = Rejected, rejection
	}
	return s.endAttempt(Reply{Err: apierror.FromProto(rejection)})
}

// reopenRequest returns s without its attempt, and with a copy of its request that includes the queued one.
func (s State) reopenRequest() State {
	open := proto.CloneOf(s.request)
	if queued := open.GetQueuedRequest(); queued != nil {
		open.Request = inheritOptions(queued, open.GetRequest())
	}
	open.Conflict, open.QueuedRequest = nil, nil
	s.phase, s.request, s.attempt = Open, open, nil
	return s
}

// endAttempt needs no sync. A crash that loses the write leaves Pending, and storage repeats the result: the session releases that only after a sync.
func (s State) endAttempt(reply Reply) (State, []Effect) {
	if s.isAdmittingCall() {
		return s, []Effect{Store{}, Inspect{s.request.GetConflict()}}
	} else if s.isWithdrawing {
		s.isWithdrawing, reply = false, Reply{}
	}
	return s, []Effect{Store{}, reply}
}

func (s State) handleSendFailure(failure SendFailed) (State, []Effect) {
	unknown := Reply{Err: s.NewUnknownError(failure.Err)}
	switch s.isWithdrawing = false; {
	case failure.IsUnsent: // The caller may rely on that only once no restart can send the attempt.
		return s.reopenRequest(), []Effect{Store{IsSynced: true}, Reply{Err: failure.Err}}
	case s.isAdmittingCall():
		return s.endCall(unknown)
	}
	return s, []Effect{unknown}
}
