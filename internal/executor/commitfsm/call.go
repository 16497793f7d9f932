package commitfsm

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the steps of a Call, in their order. Each either replies or continues with the next.

// isAdmittingCall reports whether a Call is in progress, and has not reached ReadFence.
func (s State) isAdmittingCall() bool { return s.call.Request != nil && s.call.executed == nil }

// beginCall first resolves a pending attempt. BeginCommit does not wait for storage if its request can share the record of that attempt's.
func (s State) beginCall(event Call) (State, []Effect) {
	if s.canceledTicket != "" && s.canceledTicket == event.Request.GetAcknowledgementId() {
		return s, []Effect{Reply{Err: apierror.New(apierror.Unavailable, "this commit of %q was canceled", s.directory)}}
	}
	s.call = call{Call: event}
	if s.phase != Pending {
		return s, []Effect{Inspect{s.request.GetConflict()}}
	}
	queued := cmp.Or(s.request.GetQueuedRequest(), event.Request)
	if !event.StoresOnly || isOtherRequest(event.Request, s.request.GetRequest()) || isOtherRequest(event.Request, queued) {
		return s, []Effect{Send{Command: s.attempt.GetCommand()}}
	}
	s.request, s.ticket, s.call = proto.CloneOf(s.request), event.Request.GetAcknowledgementId(), call{}
	s.request.QueuedRequest = s.selectOptions(inheritOptions(event.Request, queued))
	return s, []Effect{Store{IsSynced: true}, Reply{}}
}

// reportOutcome replies without an execution, if the outcome requires that.
func (s State) reportOutcome(inspection Inspected) (State, []Effect) {
	s.call.inspection = inspection
	request, key := s.call.Request, s.call.Request.GetRequestKey()
	if inspection.Err != nil {
		return s.endCall(Reply{Err: inspection.Err})
	} else if s.abortedTicket != "" && s.abortedTicket == request.GetAcknowledgementId() {
		return s.endCall(Reply{Err: addOutcome(apierror.New(apierror.Unavailable, "this commit of %q was aborted", s.directory), s.outcome)})
	} else if s.outcome == nil {
		return s.findResponse()
	} else if inspection.OutcomeErr != nil {
		return s.endCall(Reply{Err: inspection.OutcomeErr, NeedsAcknowledgement: true})
	}
	response, first := proto.CloneOf(s.outcome.GetResponse()), &pb.CommitRequest{RequestKey: s.outcome.GetRequestKey(), ToFork: s.outcome.GetToFork()}
	if key != "" && first.GetToFork() == "" {
		first.Paths = request.GetPaths() // With the same key, other paths are an error and not another request.
	}
	isOther := key != "" && key != first.GetRequestKey() || isOtherRequest(request, first)
	isCaptureImpossible := inspection.CaptureErr != nil && !apierror.From(inspection.CaptureErr).Code.IsRetryable()
	switch {
	case isOther && s.phase == Applied && isWholeAnswer(s.outcome):
		return s.rejectCall(newPreviousRequestError("whose result no caller had received"))
	case isOther, s.phase != Applied && (key != "" || !mayRepeat(s.request.GetRequest(), s.outcome)):
		return s.findResponse()
	case key != "" && s.outcome.GetPreconditions() != nil && !hasPreconditionsOf(s.outcome.GetPreconditions(), request):
		err := apierror.New(apierror.InvalidArgument, "request ID %q was used for a commit with other preconditions", key)
		return s.endCall(Reply{Err: addOutcome(err, s.outcome)})
	case key != "" && hasOtherPaths(request, s.outcome):
		return s.endCall(Reply{Err: addOutcome(apierror.New(apierror.InvalidArgument, "request ID %q was used for a commit of other paths", key), s.outcome)})
	case key != "":
		response.Replayed = true
	case s.phase == Applied && isWholeAnswer(s.outcome):
		if inspection.HasLaterChanges && request.GetToFork() == "" {
			return s.rejectCall(s.newLaterChangesError())
		}
		response.Repeated = true
	case isCaptureImpossible:
		response.Repeated = true
		reason := "later changes, if any: " + apierror.ToProto(inspection.CaptureErr).GetMessage()
		response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: []byte("."), Reason: reason})
	default:
		return s.findResponse()
	}
	return s.endCall(Reply{Response: response, NeedsAcknowledgement: true})
}

func (s State) findResponse() (State, []Effect) {
	if request := s.call.Request; request.GetRequestKey() != "" && request.GetToFork() == "" {
		return s, []Effect{FindResponse{request}}
	}
	return s.checkRequest()
}

// reportResponse replays the mount's own commit with the call's key. Its acknowledgement must not remove another request or a later outcome.
func (s State) reportResponse(found ResponseFound) (State, []Effect) {
	if found.Err != nil {
		return s.endCall(Reply{Err: found.Err})
	} else if found.Response == nil {
		return s.checkRequest()
	}
	isLast := s.request.GetRequest().GetRequestKey() == s.call.Request.GetRequestKey() || s.phase == Applied && isLaterResponse(found.Response, s.outcome)
	return s.endCall(Reply{Response: found.Response, NeedsAcknowledgement: isLast})
}

// checkRequest rejects a call that must not execute the mount's request.
func (s State) checkRequest() (State, []Effect) {
	request, first, inspection := s.call.Request, s.request.GetRequest(), s.call.inspection
	switch {
	case s.request == nil:
	case s.request.GetHasUnknownConditions() && !HasConditions(request):
		return s.rejectCall(s.newMissingOptionsError("a fork target or preconditions that an earlier release could not store"))
	case isOtherRequest(request, first):
		if !hasPreconditions(first) && first.GetRequestKey() != "" && first.GetToFork() == "" {
			return s, []Effect{CheckKey{first.GetRequestKey()}}
		}
		return s.rejectOtherRequest(false)
	case s.phase == Stored && first.GetToFork() != request.GetToFork():
		// Whether its caller got unavailable or outcome_unknown is not known, so neither workspace is a safe target.
		return s.rejectCall(s.newMissingOptionsError(fmt.Sprintf("the fork target %q", first.GetToFork())))
	case hasPreconditions(first) && s.request.GetShownGeneration() != inspection.ShownGeneration:
		return s.rejectCall(s.newRebasedError())
	case inspection.ConflictErr != nil && cmp.Or(request.GetMerge(), first.GetMerge()) == pb.MergeMode_MERGE_MODE_NONE:
		return s.rejectCall(inspection.ConflictErr)
	}
	return s.openRequest()
}

// rejectOtherRequest answers a call that contradicts the mount's request. A run repeats its commit after ConcernsEarlierRequest, which saves
// the changes of that request too. So the error lacks that field if a precondition or a used request key could have stopped it.
func (s State) rejectOtherRequest(mayKeyBeUsed bool) (State, []Effect) {
	first, condition := s.request.GetRequest(), "has a request ID that another mount may have used"
	if hasPreconditions(first) {
		condition = "has preconditions"
	} else if !mayKeyBeUsed {
		return s.rejectCall(newPreviousRequestError(fmt.Sprintf("which was not applied (%s)", describeRequest(first))))
	}
	return s.rejectCall(apierror.New(apierror.Unavailable, "this commit is another request than the mount's last one, which was not applied (%s) and %s; "+
		"repeat that one first, or the next commit saves its changes unconditionally", describeRequest(first), condition))
}

// openRequest stores the call's request with the options that it inherits, and executes it unless the call is BeginCommit.
func (s State) openRequest() (State, []Effect) {
	previous, request := s, s.call.Request
	merged := inheritOptions(request, cmp.Or(s.request.GetRequest(), request))
	options := s.selectOptions(merged)
	s.phase, s.ticket, s.request = Open, request.GetAcknowledgementId(), &pb.OpenRequest{
		Request: options, ShownGeneration: s.call.inspection.ShownGeneration, HasInheritedKey: merged.GetRequestKey() != request.GetRequestKey(),
	}
	var store Store
	isBegun := s.ticket != "" && previous.HasTicket(s.ticket) && proto.Equal(options, previous.request.GetRequest())
	if size := proto.Size(options); size > 0 && !isBegun {
		store = Store{IsSynced: true, RequiredBytes: size}
	}
	var next Effect = ReadFence{}
	if s.call.executed, s.call.previous = merged, s.outcome; s.call.StoresOnly {
		if next, s.call = (Reply{}), (call{}); previous.request == nil || previous.phase == Stored {
			s.phase = Stored
		}
		if previous.request == nil {
			s.request.OnlyAcknowledgementId = s.ticket
		}
	}
	if s.isVolatile = proto.Size(options) == 0 && (previous.phase == Idle || previous.isVolatile); s.isVolatile {
		return s, []Effect{next}
	}
	return s, []Effect{store, next}
}

func (s State) finishExecution(result Executed) (State, []Effect) {
	request, previous, err := s.call.executed, s.call.previous, result.Err
	mayBeRepeat := previous != nil && request.GetRequestKey() == ""
	if err != nil {
		if s.phase == Pending || apierror.From(err).Code.IsRetryable() && (mayBeRepeat || !hasOptionsOf(s.call.Request, request)) {
			// A retry needs the request to stay. Or this may be a repeat of the previous commit, of which a retryable error would be untrue.
			err = apierror.New(apierror.OutcomeUnknown, "%w", err)
		}
		return s.endCall(Reply{Err: addOutcome(err, previous), NeedsAcknowledgement: !apierror.HasCode(err, apierror.OutcomeUnknown)})
	}
	response := result.Response
	switch {
	case s.phase == Pending:
		return s.endCall(Reply{Err: s.NewUnknownError(errPending)})
	case s.phase == Applied:
		return s.endCall(Reply{Response: proto.CloneOf(response), NeedsAcknowledgement: true})
	case response.GetReplayed():
		s.outcome = &pb.CommitOutcome{RequestKey: request.GetRequestKey(), Response: response, ToFork: request.GetToFork(), Paths: request.GetPaths()}
	case mayBeRepeat:
		response = proto.CloneOf(previous.GetResponse())
		response.Repeated = true
	}
	s.call = call{}
	return s.storeClosed(Reply{Response: proto.CloneOf(response), NeedsAcknowledgement: s.outcome != nil})
}

// rejectCall replies with an error whose acknowledgement ends the request.
func (s State) rejectCall(err error) (State, []Effect) {
	return s.endCall(Reply{Err: addOutcome(err, s.outcome), NeedsAcknowledgement: true})
}

// endCall replies to a call. BeginCommit leaves a response to the Commit that follows it.
func (s State) endCall(reply Reply) (State, []Effect) {
	ended := s.call
	if s.call = (call{}); ended.StoresOnly && reply.Err == nil {
		return s, []Effect{Reply{}}
	} else if ended.StoresOnly {
		reply.Err = s.ClassifyUnstored(ended.Request, reply.Err)
	}
	if ticket := ended.Request.GetAcknowledgementId(); reply.NeedsAcknowledgement && ticket != s.ticket {
		s.ticket = ticket
		return s, []Effect{Store{}, reply}
	}
	return s, []Effect{reply}
}

// ClassifyUnstored returns the error of a BeginCommit that failed with err. OutcomeUnknown promises that the mount has the conditions of request,
// so it becomes Unavailable unless request has none, or the key of the mount's last commit.
func (s State) ClassifyUnstored(request *pb.CommitRequest, err error) error {
	if apierror.HasCode(err, apierror.OutcomeUnknown) && HasConditions(request) && !s.HasKey(request.GetRequestKey()) {
		return apierror.New(apierror.Unavailable, "this commit has not begun, because of an earlier one: %w", err)
	}
	return err
}

// newPreviousRequestError reports the mount's last request to a commit that is another one.
func newPreviousRequestError(description string) error {
	err := apierror.New(apierror.Unavailable, "this commit is another request than the mount's last one, %s; repeat it", description)
	err.ConcernsEarlierRequest = true
	return err
}

// newLaterChangesError rejects a commit that may be a repeat of the outcome's, which saves no later change, and may be a new one.
// It is not retryable, because the next commit is another operation.
func (s State) newLaterChangesError() error {
	description := fmt.Sprintf("was replayed, because another commit had used request ID %q", s.outcome.GetRequestKey())
	if s.outcome.GetToFork() != "" {
		description = fmt.Sprintf("created the fork %q", s.outcome.GetToFork())
	}
	err := apierror.New(apierror.InvalidArgument, "the last commit of %q %s, and the mount may have changed since. This commit saved nothing; "+
		"the next one goes to the mount's own workspace", s.directory, description)
	err.ConcernsEarlierRequest = true
	return err
}

func (s State) newMissingOptionsError(options string) error {
	return apierror.New(apierror.InvalidArgument, "an earlier commit of %q, with %s, was not applied; "+
		"repeat that one with its options, or the next commit saves the changes unconditionally", s.directory, options)
}

// newRebasedError rejects a request across which an earlier release rebased the mount. It is a conflict only if storage has recorded one.
func (s State) newRebasedError() error {
	err := apierror.New(apierror.InvalidArgument, "the earlier commit (%s) was not applied: its preconditions refer to generation %d, "+
		"and the mount has been rebased onto %d since. Check the changes in %q against that generation, and commit again",
		describeRequest(s.request.GetRequest()), s.request.GetShownGeneration(), s.call.inspection.ShownGeneration, s.directory)
	if s.phase == Rejected {
		err.Code, err.Conflicts = apierror.Conflict, s.request.GetConflict().GetConflicts()
	}
	return err
}

// hasGeneration reports whether outcome, which may be nil, has saved anything. The generation in the result of any other is only its base.
func hasGeneration(outcome *pb.CommitOutcome) bool {
	return outcome.GetResponse().GetChanged() || outcome.GetToFork() != ""
}

// addOutcome names, in the error of a commit, a previous commit that was applied. outcome may be nil.
func addOutcome(err error, outcome *pb.CommitOutcome) error {
	if !hasGeneration(outcome) {
		return err
	}
	response := outcome.GetResponse()
	wrapped := apierror.From(fmt.Errorf("the earlier commit was accepted as generation %d of %q, but later changes are not saved: %w",
		response.GetGeneration(), response.GetWorkspace(), err))
	wrapped.CommittedGeneration = response.GetGeneration()
	return wrapped
}
