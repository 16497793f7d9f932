package commitfsm

import (
	"github.com/quillfern/snapws/proto/pb"
)

// Only this file uses the protocol's fields of pb.CommitState.
// Their encoding is that of earlier releases, which resume this one's checkpoints during an upgrade.

// Encode sets the protocol's fields of stored.
func (s State) Encode(stored *pb.CommitState) {
	if s.isVolatile {
		s = s.closeRequest()
	}
	stored.OpenRequest, stored.Pending, stored.Unreported, stored.Superseding = s.request, s.attempt, s.outcome, s.duplicates
	stored.IsRequestUnexecuted, stored.LastAcknowledgementId, stored.AbortedAcknowledgementId = s.phase == Stored, s.ticket, s.abortedTicket
}

// Decode returns the state that any release stored for the mount at directory, or in its checkpoint. The mount shows shownGeneration.
func Decode(stored *pb.CommitState, directory string, shownGeneration uint64) State {
	s := State{
		directory: directory, request: stored.GetOpenRequest(), attempt: stored.GetPending(), outcome: stored.GetUnreported(),
		duplicates: stored.GetSuperseding(), ticket: stored.GetLastAcknowledgementId(), abortedTicket: stored.GetAbortedAcknowledgementId(),
	}
	if s.request == nil {
		s = s.migrateRequest(shownGeneration)
	}
	switch {
	case s.request == nil:
		return s.closeRequest()
	case s.attempt != nil:
		s.phase = Pending
	case s.request.GetConflict() != nil:
		s.phase = Rejected
	case stored.GetIsRequestUnexecuted():
		s.phase = Stored
	default:
		s.phase = Open
	}
	return s
}

// migrateRequest derives the request from the attempt or the rejection, beside which the first releases stored none.
func (s State) migrateRequest(shownGeneration uint64) State {
	if rejection := s.outcome.GetError(); rejection != nil {
		request := &pb.CommitRequest{RequestKey: s.outcome.GetRequestKey()}
		s.request, s.outcome = &pb.OpenRequest{Request: request, ShownGeneration: shownGeneration, Conflict: rejection}, nil
	}
	if command := s.attempt.GetCommand(); s.attempt != nil {
		request := &pb.CommitRequest{
			RequestKey: command.GetRequestKey(), Message: command.GetCommit().GetMessage(), Author: command.GetCommit().GetAuthor(),
			ToFork: command.GetCreateWorkspace().GetName(),
		}
		for _, precondition := range command.GetCommit().GetPreconditions() {
			request.RequireUnchanged = append(request.RequireUnchanged, precondition.GetPath())
		}
		s.request = &pb.OpenRequest{Request: request, ShownGeneration: shownGeneration}
	}
	return s
}
