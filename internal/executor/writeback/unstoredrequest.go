package writeback

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/requestrecord"
	"github.com/quillfern/snapws/proto/pb"
)

// AdoptRequest opens a request whose caller got outcome_unknown, unless the state has it already. No commit may be pending.
// An empty record stands for a request whose conditions are unknown. isUnchanged reports whether the mount is known to have no unsaved change.
func (l *CommitState) AdoptRequest(record *pb.CommitRequest, isUnchanged func() bool) error {
	open, outcome, key := l.state.GetOpenRequest(), l.state.GetUnreported(), record.GetRequestKey()
	if key != "" {
		if response, err := l.store.GetResponse(l.mountID, key); response != nil || err != nil {
			return err
		}
	}
	if outcome != nil && isOutcomeOf(outcome, record) {
		if key != "" || isWholeAnswer(outcome) || l.mayBeLastRequest(record) {
			return nil
		}
		if open == nil && requestrecord.HasOptions(record) && isUnchanged() {
			return nil // The request has nothing to save, so its execution would only report outcome.
		}
	}
	isLastRequest := record.GetAcknowledgementId() != "" && record.GetAcknowledgementId() == l.state.GetLastAcknowledgementId()
	record = proto.CloneOf(record)
	record.Directory, record.AcknowledgementId = nil, ""
	state := l.newState()
	switch {
	case open == nil:
		state.OpenRequest = &pb.OpenRequest{
			Request: record, ShownGeneration: uint64(l.GetShownGeneration()), HasUnknownConditions: !requestrecord.HasOptions(record),
		}
	case open.GetRequest().GetToFork() != "":
		return nil // The next commit saves nothing to the workspace.
	default:
		state.OpenRequest = proto.CloneOf(open)
		state.OpenRequest.Request = inheritOptions(open.GetRequest(), record)
		if !requestrecord.HasOptions(record) && (!isLastRequest || !requestrecord.HasConditions(open.GetRequest())) {
			state.OpenRequest.HasUnknownConditions = true // The empty record cannot stand for the open request.
		}
	}
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// completeConditions returns open with the conditions of request in place of its unknown ones. It keeps the known ones.
func completeConditions(open *pb.OpenRequest, request *pb.CommitRequest) *pb.OpenRequest {
	completed := proto.CloneOf(open)
	if completed.HasUnknownConditions = false; requestrecord.HasConditions(open.GetRequest()) {
		preconditions := &pb.CommitRequest{RequireHead: request.GetRequireHead(), RequireUnchanged: request.GetRequireUnchanged()}
		completed.Request = inheritOptions(open.GetRequest(), preconditions)
	} else {
		completed.Request = request
	}
	return completed
}

// AdoptAcknowledgement forgets the unreported outcome if a client has recorded that it has that one. No commit may be pending.
func (l *CommitState) AdoptAcknowledgement(acknowledgement string) error {
	state := l.newState()
	if state.Unreported == nil || requestrecord.FormatAcknowledgement(state.Unreported.GetResponse()) != acknowledgement {
		return nil
	}
	state.Unreported = nil
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// RevokeAcknowledgement restores what Acknowledge removed for refusalID, because its client has reported outcome_unknown in place of the refusal.
// No commit may be pending.
func (l *CommitState) RevokeAcknowledgement(refusalID string) error {
	state := l.newState()
	refusal := state.AcknowledgedRefusal
	if refusal.GetAcknowledgementId() != refusalID || state.OpenRequest != nil || state.Unreported != nil {
		return nil
	}
	state.OpenRequest, state.Unreported, state.AcknowledgedRefusal = refusal.GetOpenRequest(), refusal.GetUnreported(), nil
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// HasRevocableOutcome reports whether RevokeAcknowledgement can restore the result of an applied commit.
func (l *CommitState) HasRevocableOutcome() bool {
	return l.state.GetAcknowledgedRefusal().GetUnreported() != nil
}

// mayBeLastRequest is false for the record of another call than the last executed one, which can have equal options and cover later changes.
// A record or a state of an earlier release has no acknowledgement ID.
func (l *CommitState) mayBeLastRequest(record *pb.CommitRequest) bool {
	recordID, lastID := record.GetAcknowledgementId(), l.state.GetLastAcknowledgementId()
	return recordID == "" || lastID == "" || recordID == lastID
}

// isOutcomeOf reports whether outcome is that of record, or of a request with at least its conditions.
func isOutcomeOf(outcome *pb.CommitOutcome, record *pb.CommitRequest) bool {
	if key := record.GetRequestKey(); key != "" {
		return key == outcome.GetRequestKey()
	}
	return hasPreconditionsOf(outcome.GetPreconditions(), record)
}

// hasPreconditionsOf reports whether request has each precondition of other.
func hasPreconditionsOf(request, other *pb.CommitRequest) bool {
	isRequired := map[string]bool{}
	for _, path := range request.GetRequireUnchanged() {
		isRequired[string(path)] = true
	}
	isMissing := func(path []byte) bool { return !isRequired[string(path)] }
	return (request.GetRequireHead() || !other.GetRequireHead()) && !slices.ContainsFunc(other.GetRequireUnchanged(), isMissing)
}

func (l *CommitState) newUnknownConditionsError() error {
	return apierror.New(apierror.InvalidArgument, "an earlier commit of %q ended with outcome_unknown before the executor had stored its "+
		"fork target or its preconditions, and was not applied; repeat that one with its options, or the next commit saves the changes unconditionally",
		l.record.GetDirectory())
}
