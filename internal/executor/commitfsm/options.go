package commitfsm

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// This file compares and combines the options of requests.

// HasConditions reports whether request has an option whose absence could make a commit save what request would not.
func HasConditions(request *pb.CommitRequest) bool {
	return request.GetRequestKey() != "" || request.GetToFork() != "" || request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0
}

func hasPreconditions(request *pb.CommitRequest) bool {
	return request.GetRequireHead() || len(request.GetRequireUnchanged()) > 0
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

// hasOtherPaths reports whether request selects a path that the commit of outcome did not. A commit of all paths covers any.
func hasOtherPaths(request *pb.CommitRequest, outcome *pb.CommitOutcome) bool {
	isSelected := map[string]bool{}
	for _, path := range outcome.GetPaths() {
		isSelected[string(path)] = true
	}
	return len(isSelected) > 0 && slices.ContainsFunc(request.GetPaths(), func(path []byte) bool { return !isSelected[string(path)] })
}

// isOtherRequest reports whether request has an option that contradicts first.
func isOtherRequest(request, first *pb.CommitRequest) bool {
	key, firstKey, paths := request.GetRequestKey(), first.GetRequestKey(), request.GetPaths()
	return key != "" && firstKey != "" && key != firstKey ||
		request.GetToFork() != "" && request.GetToFork() != first.GetToFork() ||
		first.GetToFork() != "" && (hasPreconditions(request) || request.GetMerge() != pb.MergeMode_MERGE_MODE_NONE) ||
		len(paths) > 0 && !slices.EqualFunc(paths, first.GetPaths(), slices.Equal)
}

// hasOptionsOf reports whether request has the key, the fork target, the preconditions, the merge mode and the message of merged,
// which inheritOptions made of it.
func hasOptionsOf(request, merged *pb.CommitRequest) bool {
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
		if len(request.GetSavedPaths())+len(request.GetOmittedPaths()) == 0 {
			merged.SavedPaths, merged.OmittedPaths = first.GetSavedPaths(), first.GetOmittedPaths()
		}
		merged.Merge = cmp.Or(request.GetMerge(), first.GetMerge())
		merged.ReplayedChanges = cmp.Or(request.GetReplayedChanges(), first.GetReplayedChanges())
	}
	joined := JoinPreconditions(request, first)
	merged.RequireHead, merged.RequireUnchanged = joined.GetRequireHead(), joined.GetRequireUnchanged()
	return merged
}

// InheritRequest returns request as a mount with the open request first would execute it. It reports false if their keys or paths contradict.
func InheritRequest(request, first *pb.CommitRequest) (*pb.CommitRequest, bool) {
	return inheritOptions(request, first), !isOtherRequest(request, first)
}

// Preconditions are those of a request or of a run.
type Preconditions interface {
	GetRequireHead() bool
	GetRequireUnchanged() [][]byte
}

// JoinPreconditions returns the union of a and b.
func JoinPreconditions(a, b Preconditions) *pb.RunPreconditions {
	paths := slices.Concat(a.GetRequireUnchanged(), b.GetRequireUnchanged())
	slices.SortFunc(paths, slices.Compare)
	return &pb.RunPreconditions{RequireHead: a.GetRequireHead() || b.GetRequireHead(), RequireUnchanged: slices.CompactFunc(paths, slices.Equal)}
}

// isWholeAnswer reports whether the commit that reports outcome saves no later change.
func isWholeAnswer(outcome *pb.CommitOutcome) bool {
	return outcome.GetResponse().GetReplayed() || outcome.GetToFork() != ""
}

// isLaterResponse reports whether response is that of a later commit than outcome, which may be nil.
// Such a commit had no changes, so only its acknowledgement removes outcome.
func isLaterResponse(response *pb.CommitResponse, outcome *pb.CommitOutcome) bool {
	unreported := outcome.GetResponse()
	return unreported != nil && (response.GetGeneration() > unreported.GetGeneration() ||
		response.GetGeneration() == unreported.GetGeneration() && unreported.GetChanged())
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

// mayRepeat reports whether request asks for nothing that the commit of outcome lacked.
func mayRepeat(request *pb.CommitRequest, outcome *pb.CommitOutcome) bool {
	return request.GetRequestKey() == "" && request.GetToFork() == "" && hasPreconditionsOf(outcome.GetPreconditions(), request)
}

// HasNewPreconditions reports whether request has a precondition that the commit of outcome is known to have lacked. run has those of the mount.
func HasNewPreconditions(request *pb.CommitRequest, outcome *pb.CommitOutcome, run Preconditions) bool {
	held := JoinPreconditions(outcome.GetPreconditions(), run)
	return outcome.GetPreconditions() != nil &&
		!hasPreconditionsOf(&pb.CommitRequest{RequireHead: held.GetRequireHead(), RequireUnchanged: held.GetRequireUnchanged()}, request)
}

// selectOptions returns the fields of request that outlive its call.
func (s State) selectOptions(request *pb.CommitRequest) *pb.CommitRequest {
	options := proto.CloneOf(request)
	if options.Directory, options.ReservationId, options.AcknowledgementId = nil, nil, ""; s.duplicates == nil {
		options.ReplayedChanges = pb.ReplayedChanges_REPLAYED_CHANGES_REFUSE // It has no effect, and every run sets it.
	}
	return options
}
