package commitfsm

import (
	"errors"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
)

// ErrUnknownTicket is the reply to an Acknowledge that a later call has overtaken.
var ErrUnknownTicket = apierror.New(apierror.NotFound, "acknowledgement_id is not that of the mount's last commit")

var errPending = errors.New("its attempt is pending")

// Step returns the state after event, and the effects to execute in order.
func Step(s State, event Event) (State, []Effect) {
	switch event := event.(type) {
	case Call:
		return s.beginCall(event)
	case Inspected:
		return s.reportOutcome(event)
	case ResponseFound:
		return s.reportResponse(event)
	case KeyChecked:
		return s.rejectOtherRequest(event.MayBeUsed)
	case FenceRead:
		return s.passFence(event)
	case FenceStored:
		return s.finishFenceWrite(event)
	case Executed:
		return s.checkExecution(event)
	case AttemptBuilt:
		return s.beginAttempt(event.Attempt)
	case AttemptApplied:
		return s.applyAttempt(event)
	case AttemptRejected:
		return s.rejectAttempt(event.Rejection)
	case SendFailed:
		return s.handleSendFailure(event)
	case StoreFailed:
		return s.handleStoreFailure(event)
	case Withdraw:
		if s.isWithdrawing = s.phase == Pending; s.isWithdrawing {
			return s, []Effect{Send{Command: s.attempt.GetCommand(), IsWithdrawal: true}}
		}
		return s, []Effect{Reply{}}
	case Acknowledge:
		return s.acknowledge(event.Ticket)
	case Abort:
		return s.abortRequest()
	case Cancel:
		if s.canceledTicket = event.Ticket; s.phase == Stored && s.request.GetOnlyAcknowledgementId() == event.Ticket {
			return s.storeClosed(Reply{})
		}
		return s, []Effect{Reply{}}
	case Rebase:
		return s, []Effect{Reply{Err: s.checkRebase()}}
	}
	panic(fmt.Sprintf("event %T is unknown", event))
}

// storeClosed closes the request, and replies once that is durable. A volatile request needs no write, so it also ends on a full disk.
func (s State) storeClosed(reply Reply) (State, []Effect) {
	if s.isVolatile && s.outcome == nil {
		return s.closeRequest(), []Effect{reply}
	}
	return s.closeRequest(), []Effect{Store{IsSynced: true}, reply}
}

func (s State) acknowledge(ticket string) (State, []Effect) {
	switch {
	case !s.HasTicket(ticket):
		return s, []Effect{Reply{Err: ErrUnknownTicket}}
	case s.phase == Pending:
		return s, []Effect{Reply{Err: s.NewUnknownError(errPending)}}
	}
	s.outcome = nil
	return s.storeClosed(Reply{})
}

// abortRequest retains the outcome, so that a repeat after a lost reply gets the same answer.
func (s State) abortRequest() (State, []Effect) {
	var reply Reply
	if response := s.outcome.GetResponse(); hasGeneration(s.outcome) {
		err := apierror.New(apierror.AlreadyExists, "a commit of %q was applied as generation %d of %q, and cannot be aborted; `snapws commit` reports its result",
			s.directory, response.GetGeneration(), response.GetWorkspace())
		err.CommittedGeneration, reply.Err = response.GetGeneration(), err
	} else if s.outcome != nil {
		reply.Err = apierror.New(apierror.AlreadyExists,
			"a commit of %q saved nothing, but has used its request ID, and cannot be aborted; `snapws commit` saves the mount's changes", s.directory)
	}
	switch s.phase {
	case Pending:
		return s, []Effect{Reply{Err: s.NewUnknownError(errPending)}}
	case Idle, Applied:
		return s, []Effect{reply}
	}
	s.abortedTicket = s.ticket
	return s.storeClosed(reply)
}

func (s State) checkRebase() error {
	if s.phase == Pending {
		return s.NewUnknownError(errPending)
	}
	if request := s.request.GetRequest(); hasPreconditions(request) || s.request.GetHasUnknownConditions() {
		return apierror.New(apierror.InvalidArgument, "the last commit of %q (%s) is not applied, and its preconditions refer to generation %d; "+
			"before a rebase, repeat that commit, or drop it with `snapws commit --abort`", s.directory, describeRequest(request), s.request.GetShownGeneration())
	}
	return nil
}

// handleStoreFailure replies to the operation that needed the write. A restart can find a record although its write failed.
func (s State) handleStoreFailure(failure StoreFailed) (State, []Effect) {
	unknown := Reply{Err: s.NewUnknownError(failure.Err)}
	switch s.isWithdrawing = false; failure.Event.(type) {
	case Acknowledge, Abort, Cancel:
		return s, []Effect{Reply{Err: failure.Err}}
	case FenceRead, FenceStored, Executed:
		return s.endCall(unknown)
	}
	if !s.isAdmittingCall() {
		return s, []Effect{unknown}
	}
	if s.phase == Idle {
		return s.endCall(Reply{Err: failure.Err})
	}
	return s.endCall(unknown)
}

// NewUnknownError returns the OutcomeUnknown error for cause.
func (s State) NewUnknownError(cause error) error {
	return apierror.New(apierror.OutcomeUnknown,
		"a commit of %q may have been applied, and its result did not arrive in time (%w); repeat the same commit, with the same options, to get it",
		s.directory, cause)
}
