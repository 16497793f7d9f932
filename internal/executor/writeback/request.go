package writeback

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/requestrecord"
	"github.com/quillfern/snapws/proto/pb"
)

// A mount remembers a commit from its arrival until a caller has acknowledged the answer, through restarts, rebases and checkpoints:
//
//	none --AnswerCommit--> open request --accepted or replayed--> unreported outcome --Acknowledge--> none
//	                            '--------------------- any error --Acknowledge--> none
//
// Invariants:
//
//   - A request with options is synced before its capture. While it is open, the next commit executes under its options, or reports its conflict.
//   - If it never arrived, its client's record opens it before the next commit, rebase or checkpoint (unstoredrequest.go).
//   - Preconditions hold for the generation that the mount showed when they arrived, so after a rebase the request is refused.
//   - The outcome of a replay or of a commit to a fork is the whole answer to the next commit.
//   - After a replay of another mount's commit, no commit saves the changes that it covers unless it asks to (superseding.go).

// Answer is the result of one call of Commit.
type Answer struct {
	Response *pb.CommitResponse
	Err      error
	// NeedsAcknowledgement says that the state keeps this answer until Acknowledge.
	NeedsAcknowledgement bool
}

// ExecuteFunc saves the mount as request says, with Commit or CommitToFork.
type ExecuteFunc func(request *pb.CommitRequest) (*pb.CommitResponse, error)

// AnswerCommit reports the result of an earlier commit that no caller has acknowledged, or else executes request under that commit's options.
// The caller has resolved the pending commit. recoveryErr says why the mount cannot be captured, or is nil.
// isUnchanged reports whether the mount is known to have no unsaved change.
func (l *CommitState) AnswerCommit(ctx context.Context, request *pb.CommitRequest, recoveryErr error, isUnchanged func() bool, execute ExecuteFunc) Answer {
	if answer, ok := l.reportOutcome(request, recoveryErr); ok {
		return answer
	}
	open := l.state.GetOpenRequest()
	if response, err := l.findOwnResponse(ctx, request); response != nil || err != nil {
		isOpen := open != nil && open.GetRequest().GetRequestKey() == request.GetRequestKey()
		return Answer{response, err, err == nil && (isOpen || open == nil && supersedesOutcome(response, l.state.GetUnreported()))}
	}
	earlier, lacksOptions, ownKey := l.state.GetUnreported(), false, request.GetRequestKey()
	if open.GetHasUnknownConditions() {
		if !requestrecord.HasConditions(request) {
			return Answer{nil, addEarlierOutcome(l.newUnknownConditionsError(), earlier), true}
		}
		open = completeConditions(open, request)
	}
	isRebased, shownGeneration := l.hasRebasedPreconditions(open), uint64(l.GetShownGeneration())
	if open != nil {
		if err := l.checkOpenRequest(ctx, open, request); err != nil {
			mayBeRepeat := earlier != nil && ownKey == "" && open.GetRequest().GetRequestKey() == ""
			if mayBeRepeat && apierror.HasCode(err, apierror.Conflict) && isUnchanged() {
				return l.closeRequest(request, &pb.CommitResponse{}) // The open request has nothing to save, so the earlier result answers it.
			}
			if failure := apierror.From(err); !isRebased || failure.Code != apierror.Conflict || len(failure.Conflicts) > 0 {
				return Answer{nil, addEarlierOutcome(err, earlier), true}
			}
			shownGeneration = open.GetShownGeneration() // checkRebasedPreconditions has storage list and record the conflict.
		}
		merged := inheritOptions(request, open.GetRequest())
		request, lacksOptions = merged, !hasConditionsOf(request, merged)
	}
	if err := l.openRequest(request, shownGeneration, request.GetRequestKey() != ownKey); err != nil {
		if open != nil || earlier != nil {
			return Answer{Err: l.newUnknownError(err)}
		}
		return Answer{Err: err}
	}
	response, err := execute(request)
	if err == nil {
		return l.closeRequest(request, response)
	} else if isRebased {
		err = l.explainRebasedPreconditions(open, err)
	}
	if code := apierror.From(err).Code; code.IsRetryable() && (lacksOptions || earlier != nil && request.GetRequestKey() == "") {
		// A retry needs the open request to stay. Or this may be a repeat of the earlier commit, of which a retryable error would be untrue.
		err = apierror.New(apierror.OutcomeUnknown, "%w", err)
	}
	return Answer{nil, addEarlierOutcome(err, earlier), !apierror.HasCode(err, apierror.OutcomeUnknown)}
}

// Acknowledge forgets the open request and the unreported outcome, once a caller has the last Answer.
// If that was an error, refusalID is its acknowledgement's ID, with which RevokeAcknowledgement restores them.
func (l *CommitState) Acknowledge(refusalID string) error {
	state := l.newState()
	if state.AcknowledgedRefusal = nil; refusalID != "" {
		state.AcknowledgedRefusal = &pb.AcknowledgedRefusal{AcknowledgementId: refusalID, OpenRequest: state.OpenRequest, Unreported: state.Unreported}
	}
	state.OpenRequest, state.Unreported = nil, nil
	return l.storeClosed(state)
}

// storeClosed stores a state that has no open request. A plain commit that sent nothing needs no write, so it also ends on a full disk.
func (l *CommitState) storeClosed(state *pb.CommitState) error {
	if l.isRequestUnstored && state.Unreported == l.state.GetUnreported() {
		l.state, l.isRequestUnstored = state, false
		return nil
	}
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// reportOutcome answers request without executing it, if the unreported outcome requires that.
func (l *CommitState) reportOutcome(request *pb.CommitRequest, recoveryErr error) (_ Answer, ok bool) {
	outcome, key := l.state.GetUnreported(), request.GetRequestKey()
	if outcome == nil || l.state.GetOpenRequest() != nil {
		return Answer{}, false
	}
	response := proto.CloneOf(outcome.GetResponse())
	endsCall := isWholeAnswer(outcome)
	first := &pb.CommitRequest{RequestKey: outcome.GetRequestKey(), ToFork: outcome.GetToFork()}
	if key != "" && outcome.GetToFork() == "" {
		first.Paths = request.GetPaths() // The key says that they are the same.
	}
	switch {
	case key != "" && key != outcome.GetRequestKey(), isAnotherRequest(request, first):
		err := newEarlierRequestError("whose result no caller had received")
		return Answer{nil, addEarlierOutcome(err, outcome), true}, endsCall
	case key != "" && outcome.GetPreconditions() != nil && !hasPreconditionsOf(outcome.GetPreconditions(), request):
		err := apierror.New(apierror.InvalidArgument, "request ID %q was used for a commit with other preconditions", key)
		return Answer{Err: addEarlierOutcome(err, outcome)}, true
	case key != "":
		response.Replayed = true
	case endsCall:
	case recoveryErr != nil && !apierror.From(recoveryErr).Code.IsRetryable():
		reason := "later changes, if any: " + apierror.ToProto(recoveryErr).GetMessage()
		response.Skipped = append(response.Skipped, &pb.SkippedPath{Path: []byte("."), Reason: reason})
	default:
		return Answer{}, false
	}
	return Answer{response, nil, true}, true
}

// isWholeAnswer reports whether the commit that reports outcome saves no later change.
func isWholeAnswer(outcome *pb.CommitOutcome) bool {
	return outcome.GetResponse().GetReplayed() || outcome.GetToFork() != ""
}

// findOwnResponse returns the response of this mount's earlier commit with the request's key, unless storage has freed that key.
func (l *CommitState) findOwnResponse(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	key := request.GetRequestKey()
	if key == "" || request.GetToFork() != "" {
		return nil, nil
	}
	response, err := l.store.GetResponse(l.mountID, key)
	if response == nil || err != nil {
		return nil, err
	}
	response.Replayed = true
	lookup := newCommitLookup(l.workspaceID.Bytes(), key, l.requestDescription)
	lookup.RequestArguments = l.listRequestArguments(request)
	first, err := l.lookUpRequest(ctx, lookup)
	switch {
	case first != nil && apierror.HasCode(err, apierror.InvalidArgument):
		return nil, err
	case first == nil && err != nil:
		return nil, l.newUnknownError(err)
	case first == nil && !response.GetChanged() && (l.record.GetReadOnly() || !l.storage.IsActive(format.StateVersion2)):
		return response, nil // Storage does not record such a key.
	case err == nil && first != nil && (first.GetGeneration().GetGeneration() == response.GetGeneration() || first.GetOmissions().GetIsComplete()):
		return response, nil
	}
	return nil, nil
}

// supersedesOutcome reports whether response is that of a later commit than outcome, which may be nil.
// Such a commit had no changes, so only its acknowledgement removes outcome (closeRequest).
func supersedesOutcome(response *pb.CommitResponse, outcome *pb.CommitOutcome) bool {
	unreported := outcome.GetResponse()
	return unreported != nil && (response.GetGeneration() > unreported.GetGeneration() ||
		response.GetGeneration() == unreported.GetGeneration() && unreported.GetChanged())
}

// checkOpenRequest returns the answer to request if it must not execute the open one.
func (l *CommitState) checkOpenRequest(ctx context.Context, open *pb.OpenRequest, request *pb.CommitRequest) error {
	first, refusal := open.GetRequest(), apierror.FromProto(open.GetConflict())
	if isAnotherRequest(request, first) {
		return l.refuseAnotherRequest(ctx, first)
	}
	if l.hasRebasedPreconditions(open) {
		return l.newRebasedError(open)
	}
	if mayMerge := cmp.Or(request.GetMerge(), first.GetMerge()) != pb.MergeMode_MERGE_MODE_NONE || l.hasMergeRules() || l.hasGitConflict(refusal); mayMerge {
		return nil
	}
	return l.explainRefusal(refusal)
}

// refuseAnotherRequest answers a commit that contradicts the open request first. A run repeats its commit after ConcernsEarlierRequest,
// which saves the changes of first too. So the error lacks that field if a precondition or a used request key could have stopped first.
func (l *CommitState) refuseAnotherRequest(ctx context.Context, first *pb.CommitRequest) error {
	condition := ""
	if hasPreconditions(first) {
		condition = "has preconditions"
	} else if key := first.GetRequestKey(); key != "" && first.GetToFork() == "" {
		if result, err := l.lookUpRequest(ctx, newCommitLookup(l.workspaceID.Bytes(), key, l.requestDescription)); result != nil || err != nil {
			condition = "has a request ID that another mount may have used"
		}
	}
	if condition == "" {
		return newEarlierRequestError(fmt.Sprintf("which was not applied (%s)", describeRequest(first)))
	}
	return apierror.New(apierror.Unavailable, "this commit is another request than the mount's last one, which was not applied (%s) and %s; "+
		"repeat that one first, or the next commit saves its changes unconditionally", describeRequest(first), condition)
}

// newEarlierRequestError reports the mount's last request to a commit that is another one.
func newEarlierRequestError(description string) error {
	err := apierror.New(apierror.Unavailable, "this commit is another request than the mount's last one, %s; repeat it", description)
	err.ConcernsEarlierRequest = true
	return err
}

func hasPreconditions(request *pb.CommitRequest) bool {
	return request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0
}

// isAnotherRequest reports whether request has an option that contradicts first.
func isAnotherRequest(request, first *pb.CommitRequest) bool {
	key, firstKey, paths := request.GetRequestKey(), first.GetRequestKey(), request.GetPaths()
	return key != "" && firstKey != "" && key != firstKey ||
		request.GetToFork() != "" && request.GetToFork() != first.GetToFork() ||
		first.GetToFork() != "" && (hasPreconditions(request) || request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE) ||
		len(paths) > 0 && !slices.EqualFunc(paths, first.GetPaths(), slices.Equal)
}

// hasConditionsOf reports whether request has the key, the fork target, the preconditions, the merge mode and the message of merged,
// which inheritOptions made of it.
func hasConditionsOf(request, merged *pb.CommitRequest) bool {
	own := inheritOptions(request, nil)
	return own.GetRequestKey() == merged.GetRequestKey() && request.GetToFork() == merged.GetToFork() &&
		own.GetMerge() == merged.GetMerge() && own.GetMessage() == merged.GetMessage() &&
		own.GetRequireHead() == merged.GetRequireHead() && len(own.GetRequireUnchanged()) == len(merged.GetRequireUnchanged())
}

// inheritOptions returns request with the preconditions of first, and with the other options of first that it does not set.
// It keeps its own paths, because its success says that those are saved. So it inherits no permission that would cover
// more than first did: neither the merge mode or the replayed changes of other paths, nor the open files of an earlier moment.
func inheritOptions(request, first *pb.CommitRequest) *pb.CommitRequest {
	merged := proto.CloneOf(request)
	merged.RequestKey, merged.ToFork = cmp.Or(request.GetRequestKey(), first.GetRequestKey()), first.GetToFork()
	merged.Message, merged.Author = cmp.Or(request.GetMessage(), first.GetMessage()), cmp.Or(request.GetAuthor(), first.GetAuthor())
	if slices.EqualFunc(request.GetPaths(), first.GetPaths(), slices.Equal) {
		merged.Merge = cmp.Or(request.GetMerge(), first.GetMerge())
		merged.ReplayedChanges = cmp.Or(request.GetReplayedChanges(), first.GetReplayedChanges())
	}
	merged.RequireHead = request.GetRequireHead() || first.GetRequireHead()
	merged.RequireUnchanged = slices.Concat(request.GetRequireUnchanged(), first.GetRequireUnchanged())
	slices.SortFunc(merged.RequireUnchanged, slices.Compare)
	merged.RequireUnchanged = slices.CompactFunc(merged.RequireUnchanged, slices.Equal)
	return merged
}

func describeRequest(request *pb.CommitRequest) string {
	description := "without a request ID"
	if request.GetRequestKey() != "" {
		description = fmt.Sprintf("request ID %q", request.GetRequestKey())
	}
	if request.GetToFork() != "" {
		description += fmt.Sprintf(", to fork %q", request.GetToFork())
	}
	return description
}

// openRequest makes request the open one. One without options is stored only with its pending commit, because a plain commit repeats it anyway.
func (l *CommitState) openRequest(request *pb.CommitRequest, shownGeneration uint64, hasInheritedKey bool) error {
	options := proto.CloneOf(request)
	options.Directory, options.ReservationId, options.AcknowledgementId = nil, nil, ""
	state := l.newState()
	if state.AcknowledgedRefusal = nil; state.GetSuperseding() == nil {
		options.ReplayedChanges = pb.ReplayedChanges_REPLAYED_CHANGES_REFUSE // It has no effect, and every run sets it.
	}
	if !l.HasPending() { // Otherwise the next outcome is that of the pending commit.
		state.LastAcknowledgementId = request.GetAcknowledgementId()
	}
	state.OpenRequest = &pb.OpenRequest{Request: options, ShownGeneration: shownGeneration, HasInheritedKey: hasInheritedKey}
	state.OpenRequest.OwnChanges = l.state.GetOpenRequest().GetOwnChanges()
	if proto.Size(options) == 0 {
		l.state, l.isRequestUnstored = state, l.isRequestUnstored || l.state.GetOpenRequest() == nil
		return nil
	}
	if err := l.store.CheckSpace(proto.Size(options)); err != nil {
		return err
	}
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// closeRequest ends the open request after a success. finishPending has done that already if storage judged a delta.
func (l *CommitState) closeRequest(request *pb.CommitRequest, response *pb.CommitResponse) Answer {
	state := l.newState()
	if state.OpenRequest == nil {
		return Answer{proto.CloneOf(response), nil, true}
	}
	earlier, needsAcknowledgement := state.Unreported, true
	if state.OpenRequest = nil; response.GetReplayed() {
		state.Unreported = &pb.CommitOutcome{RequestKey: request.GetRequestKey(), Response: response, ToFork: request.GetToFork(), Paths: request.GetPaths()}
	} else if earlier != nil && request.GetRequestKey() == "" {
		response = earlier.GetResponse()
	} else {
		// As after a commit with changes, the caller's result replaces an earlier one: it names the mount's last generation.
		needsAcknowledgement = earlier != nil
	}
	if err := l.storeClosed(state); err != nil {
		return Answer{Err: l.newUnknownError(err)}
	}
	return Answer{proto.CloneOf(response), nil, needsAcknowledgement}
}

// addEarlierOutcome names, in the error of a commit, an earlier commit that was applied. outcome may be nil.
func addEarlierOutcome(err error, outcome *pb.CommitOutcome) error {
	if outcome == nil {
		return err
	}
	response := outcome.GetResponse()
	wrapped := apierror.From(fmt.Errorf("the earlier commit was accepted as generation %d of %q, but later changes are not saved: %w",
		response.GetGeneration(), response.GetWorkspace(), err))
	wrapped.CommittedGeneration = response.GetGeneration()
	return wrapped
}

// GetUnreportedResponse returns the result of an applied commit that no caller has acknowledged, or nil.
func (l *CommitState) GetUnreportedResponse() *pb.CommitResponse {
	return l.state.GetUnreported().GetResponse()
}

// DescribeUnreported returns the commit whose answer no caller has acknowledged, or nil. It is not applied if its generation is 0, unless it is pending.
func (l *CommitState) DescribeUnreported() *pb.UnreportedCommit {
	if outcome := l.state.GetUnreported(); outcome != nil {
		response := outcome.GetResponse()
		return &pb.UnreportedCommit{
			RequestKey: outcome.GetRequestKey(), Workspace: response.GetWorkspace(), Generation: response.GetGeneration(), Replayed: response.GetReplayed(),
		}
	}
	if request := l.state.GetOpenRequest().GetRequest(); request != nil {
		return &pb.UnreportedCommit{RequestKey: request.GetRequestKey(), Workspace: cmp.Or(request.GetToFork(), l.record.GetWorkspace().GetName())}
	}
	return nil
}

// KeepRequests takes over the requests and results of the commit state that a rebase replaces.
func (l *CommitState) KeepRequests(previous *CommitState, plan *RebasePlan) error {
	if err := l.store.CopyResponses(previous.mountID, l.mountID); err != nil {
		return err
	}
	state, old := l.newState(), previous.state
	state.LastGenerationBeforeRebase = previous.getLastOwnGeneration()
	resumedPaths := previous.listResumedPaths(plan, l.savedTree)
	if old.GetOpenRequest() == nil && old.GetUnreported() == nil && old.GetSuperseding() == nil &&
		state.LastGenerationBeforeRebase == 0 && len(resumedPaths) == 0 {
		return nil
	}
	state.OpenRequest = previous.addOwnChanges(old.GetOpenRequest())
	state.Unreported, state.Superseding = old.GetUnreported(), previous.rebaseSuperseding(plan.capturedTree, plan.Changes)
	state.LastAcknowledgementId = old.GetLastAcknowledgementId()
	return l.update(mountstore.Update{State: state, SavedPaths: resumedPaths}, mountstore.Synced)
}

// migrateRequest gives the stored state of an earlier release its open request, from what its pending commit or its refusal has.
func (l *CommitState) migrateRequest() {
	state, request := l.state, &pb.CommitRequest{}
	switch command := state.GetPending().GetCommand(); {
	case state.GetOpenRequest() != nil:
	case command != nil:
		request.RequestKey, request.Message, request.Author = command.GetRequestKey(), command.GetCommit().GetMessage(), command.GetCommit().GetAuthor()
		for _, precondition := range command.GetCommit().GetPreconditions() {
			request.RequireUnchanged = append(request.RequireUnchanged, precondition.GetPath())
		}
		state.OpenRequest = &pb.OpenRequest{Request: request, ShownGeneration: uint64(l.GetShownGeneration())}
	case state.GetUnreported().GetError() != nil:
		request.RequestKey = state.GetUnreported().GetRequestKey()
		state.OpenRequest = &pb.OpenRequest{Request: request, ShownGeneration: uint64(l.GetShownGeneration()), Conflict: state.GetUnreported().GetError()}
		state.Unreported = nil
	}
}
