package writeback

import (
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// CommitState.superseding is the replayed result of another mount's commit. The skipped paths of its response are this mount's
// changes that the result covers. It has none if they were more than a page, and then covers every change.

// addSuperseding returns the superseding outcome after the pending commit got the replayed response.
func (l *CommitState) addSuperseding(response *pb.CommitResponse) *pb.CommitOutcome {
	pending, previous := l.state.GetPending(), l.state.GetSuperseding()
	if pending.GetIsTimeOnly() {
		return previous
	}
	outcome := &pb.CommitOutcome{RequestKey: pending.GetCommand().GetRequestKey(), Response: &pb.CommitResponse{Generation: response.GetGeneration()}}
	covered := slices.Clone(previous.GetResponse().GetSkipped())
	if pending.GetPageCount() > 0 || previous != nil && (len(covered) == 0 || len(covered) > pendingPageLength) {
		return outcome
	}
	for _, saved := range pending.GetSavedPaths() {
		if !saved.GetIsTimeOnly() {
			covered = append(covered, &pb.SkippedPath{Path: saved.GetEntry().GetPath()})
		}
	}
	outcome.Response.Skipped = covered
	return outcome
}

// narrowSuperseding returns outcome, which may be nil, without the paths whose changes a rebase has dropped.
func narrowSuperseding(outcome *pb.CommitOutcome, remaining []manifest.Entry) *pb.CommitOutcome {
	if outcome == nil || len(remaining) == 0 {
		return nil
	}
	isChanged := map[string]bool{}
	for _, entry := range remaining {
		isChanged[entry.Path] = true
	}
	return removeCoveredPaths(outcome, func(path string) bool { return !isChanged[path] })
}

// NarrowSuperseding stops covering the changes that a finished live rebase has dropped.
func (l *CommitState) NarrowSuperseding(plan *LivePlan) error {
	if l.state.GetSuperseding() == nil {
		return nil
	}
	state, head := l.newState(), plan.head.Tree()
	isTimeOnly := func(entry manifest.Entry) bool { return entry.HasSameContent(head.Get(entry.Path)) }
	state.Superseding = narrowSuperseding(state.Superseding, slices.DeleteFunc(slices.Clone(plan.Changes), isTimeOnly))
	return l.update(mountstore.Update{State: state}, mountstore.Synced)
}

// removeSavedPaths returns outcome, which may be nil, without the paths that an accepted commit has saved.
func removeSavedPaths(outcome *pb.CommitOutcome, savedPaths []*pb.SavedPath) *pb.CommitOutcome {
	if outcome == nil {
		return nil
	}
	isSaved := map[string]bool{}
	for _, saved := range savedPaths {
		isSaved[string(saved.GetEntry().GetPath())] = !saved.GetIsTimeOnly()
	}
	return removeCoveredPaths(outcome, func(path string) bool { return isSaved[path] })
}

// removeCoveredPaths returns nil if no path remains. An outcome that covers every change stays as it is.
func removeCoveredPaths(outcome *pb.CommitOutcome, isRemoved func(path string) bool) *pb.CommitOutcome {
	if len(outcome.GetResponse().GetSkipped()) == 0 {
		return outcome
	}
	covered := slices.DeleteFunc(slices.Clone(outcome.GetResponse().GetSkipped()), func(path *pb.SkippedPath) bool { return isRemoved(string(path.GetPath())) })
	if len(covered) == 0 {
		return nil
	}
	response := &pb.CommitResponse{Generation: outcome.GetResponse().GetGeneration(), Skipped: covered}
	return &pb.CommitOutcome{RequestKey: outcome.GetRequestKey(), Response: response}
}

// checkNotSuperseded refuses a commit that has a change which another mount's commit covers, unless its request key permits that.
func (c *commit) checkNotSuperseded(ctx context.Context) error {
	outcome, key := c.state.GetSuperseding(), c.request.GetRequestKey()
	if outcome == nil || key != "" && !c.request.GetRefusesReplayedChanges() || len(c.changes) == 0 {
		return nil
	}
	path, covered := "", outcome.GetResponse().GetSkipped()
	if len(covered) > 0 {
		index := slices.IndexFunc(covered, func(path *pb.SkippedPath) bool {
			_, isChanged := c.changes.find(string(path.GetPath()))
			return isChanged
		})
		if index < 0 {
			return nil
		}
		path = string(covered[index].GetPath())
	}
	if key != "" {
		// Storage replays the result of a used key, so this commit saves nothing.
		if result, err := c.lookUpRequest(ctx, newCommitLookup(c.workspaceID.Bytes(), key, c.requestDescription)); result != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	if len(covered) == 0 {
		return apierror.New(apierror.AlreadyExists, "over %d changes in %q were sent with request ID %q, which another mount had used (generation %d), "+
			"so any change may repeat that work. Save the changes anyway with `snapws commit` and a new --request-id",
			pendingPageLength, c.record.GetDirectory(), outcome.GetRequestKey(), outcome.GetResponse().GetGeneration())
	}
	return apierror.New(apierror.AlreadyExists, "the change of %q in %q was sent with request ID %q, which another mount had used (generation %d), "+
		"so it may repeat that work. Undo it, commit other paths with --path, or save it anyway with `snapws commit` and a new --request-id",
		path, c.record.GetDirectory(), outcome.GetRequestKey(), outcome.GetResponse().GetGeneration())
}
