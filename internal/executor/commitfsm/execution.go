package commitfsm

import (
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
)

// This file has the steps of a Call from its stored request to the end of Execute. No Execute precedes the passing of the fence.

// passFence executes the request unless the fence refuses it. The lifting of a reason is durable first.
func (s State) passFence(read FenceRead) (State, []Effect) {
	if expiry := s.call.failure; expiry != nil && (read.Err != nil || !read.HasNewEpoch) {
		return s.finishExecution(Executed{Err: expiry})
	} else if s.call.failure = nil; read.Err != nil {
		return s.finishExecution(Executed{Err: read.Err})
	}
	request := s.call.executed
	remaining, err := read.Fence.Pass(FenceRequest{
		IsToFork: request.GetToFork() != "", AcceptsSuperseded: request.GetAcceptSuperseded(), AcceptsTornFiles: request.GetAcceptTornFiles(),
	}, s.directory)
	if err != nil {
		return s.finishExecution(Executed{Err: err})
	} else if !slices.Equal(remaining, read.Fence) {
		return s, []Effect{StoreFence{remaining}}
	}
	return s.executeRequest()
}

func (s State) executeRequest() (State, []Effect) {
	return s, []Effect{Execute{Request: s.call.executed, AcceptsSuperseded: s.call.acceptsSuperseded()}}
}

func (c call) acceptsSuperseded() bool {
	return c.executed.GetAcceptSuperseded() && c.executed.GetToFork() == ""
}

// checkExecution handles the errors that concern the fence.
func (s State) checkExecution(result Executed) (State, []Effect) {
	isSuperseded := apierror.HasCode(result.Err, apierror.Superseded)
	switch {
	case isSuperseded && s.call.acceptsSuperseded():
		return s.executeRequest() // Each repetition follows a commit of another copy.
	case isSuperseded || apierror.HasCode(result.Err, apierror.HistoryLost):
		fence := result.Fence.Add(apierror.From(result.Err).Code)
		s.call.failure = fence.NewError(s.directory)
		return s, []Effect{StoreFence{fence}}
	case apierror.HasCode(result.Err, apierror.BaseExpired) && !s.call.hasQueriedEpoch:
		s.call.failure, s.call.hasQueriedEpoch = result.Err, true // It can be the first sign of a loss.
		return s, []Effect{ReadFence{MustQueryEpoch: true}}
	}
	return s.finishExecution(result)
}

// finishFenceWrite ignores a failure to add a reason, because storage still refuses that mount's commits.
func (s State) finishFenceWrite(stored FenceStored) (State, []Effect) {
	if s.call.failure != nil {
		return s.finishExecution(Executed{Err: s.call.failure})
	} else if stored.Err != nil {
		return s.finishExecution(Executed{Err: stored.Err})
	}
	return s.executeRequest()
}
