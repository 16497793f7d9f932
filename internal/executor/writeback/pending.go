package writeback

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// This file executes the effect Send of the commit protocol, and saves the paths of an accepted attempt.
//
// Invariants:
//
//   - The paths of an attempt count as saved only once storage has accepted its command. Another mount's result under the same key saves none.
//   - Applying a result is idempotent, and the session holds the request ID until that is synced. So a crash before then repeats the same result.

// pendingPageLength bounds the saved paths of a pending commit that are in memory at once.
const pendingPageLength = 2048

const (
	// maxCommandBytes is storage's limit. It refuses a larger command before the log, so that one never gets a recorded result.
	maxCommandBytes = 32 << 20
	// commandMarginBytes covers what the request and the leader add to a command.
	commandMarginBytes = 64 << 10
)

func checkCommandSize(command *pb.Command, limit int) error {
	if size := proto.Size(command); size > limit {
		return apierror.New(apierror.LimitExceeded, "the commit has %d preconditions and %d bytes without its staged changes, and the limit is %d bytes",
			len(command.GetCommit().GetPreconditions()), size, limit)
	}
	return nil
}

// addPendingPaths adds savedPaths to a commit that is not pending yet, and returns the size of the pages that it stored.
func (l *CommitState) addPendingPaths(pending *pb.PendingCommit, savedPaths iter.Seq[*pb.SavedPath]) (byteCount int, _ error) {
	for saved := range savedPaths {
		if len(pending.SavedPaths) == pendingPageLength && !l.isTransient {
			pageBytes, err := l.store.SetPendingPage(l.mountID, pending.PageCount, pending.SavedPaths)
			if err != nil {
				return 0, err
			}
			byteCount, pending.SavedPaths, pending.PageCount = byteCount+pageBytes, nil, pending.PageCount+1
		}
		pending.SavedPaths = append(pending.SavedPaths, saved)
	}
	return byteCount, nil
}

// send persists and proposes a new commit, whose pages have pageBytes. It returns the response or the refusal.
func (l *CommitState) send(ctx context.Context, pending *pb.PendingCommit, pageBytes int, buildSavedTree func() manifest.Tree) (*pb.CommitResponse, error) {
	if err := cmp.Or(ctx.Err(), checkCommandSize(pending.GetCommand(), maxCommandBytes-commandMarginBytes)); err != nil {
		return nil, err
	}
	if err := l.store.CheckSpace(pageBytes + proto.Size(pending)); err != nil {
		return nil, err
	}
	if commit := pending.GetCommand().GetCommit(); commit != nil {
		// A replica ignores each of these fields before its version.
		commit.LastGeneration, pending.Command.RequestDescription = new(l.state.GetLastGeneration()), l.requestDescription
		newest := commitfsm.GetNewestGeneration(l.record, l.state, nil)
		commit.NewestGeneration, commit.NewestGenerationId = newest.Generation, newest.ID
	}
	progress.From(ctx).Enter(progress.PhasePersist)
	reply := (&operation{CommitState: l, buildSavedTree: buildSavedTree}).run(ctx, commitfsm.AttemptBuilt{Attempt: pending})
	return reply.Response, reply.Err
}

func (o *operation) sendAttempt(ctx context.Context, send commitfsm.Send) commitfsm.Event {
	if err := checkCommandSize(send.Command, maxCommandBytes); err != nil { // An earlier release could store a larger one.
		return commitfsm.AttemptRejected{Rejection: apierror.ToProto(err)}
	}
	result, err := o.proposePending(ctx, send.IsWithdrawal)
	if result == nil && !send.IsFirst && !send.IsWithdrawal && apierror.HasCode(err, apierror.NoSpace) {
		result, err = o.proposePending(ctx, true)
	}
	if result == nil {
		return commitfsm.SendFailed{Err: err, IsUnsent: send.IsFirst && !apierror.HasCode(err, apierror.OutcomeUnknown)}
	}
	if send.IsFirst && result.GetError() == nil && !result.GetReplayed() && !o.hasOmissions(result) {
		o.savedTree = o.buildSavedTree() // The saved entries are then in place already.
	}
	return o.convertResult(result)
}

// hasOmissions reports whether result, which accepts the pending attempt, leaves some of its changes unsaved.
func (l *CommitState) hasOmissions(result *pb.Result) bool {
	return result.GetOmissions().GetOmitsRegenerable() || l.protocol.Attempt().GetOmitsOutputs()
}

// proposePending returns a result, accepting or refusing, or else an error.
func (l *CommitState) proposePending(ctx context.Context, isWithdrawal bool) (*pb.Result, error) {
	tracker := progress.From(ctx)
	previousPhase := tracker.Enter(progress.PhaseStorage)
	command, charge := l.protocol.Attempt().GetCommand(), l.charge
	if len(command.GetCommit().GetPayload().GetStageId()) > 0 {
		charge = nil // The leader does not hold a staged commit behind reserved paths, so it stays charged.
	}
	var response *pb.ProposeResponse
	var err error
	charge.waitForWriters(func() {
		response, err = l.getAttemptWriter().storage.Propose(ctx, &pb.ProposeRequest{Command: command, IsWithdrawal: isWithdrawal})
	})
	tracker.Enter(previousPhase)
	tracker.AddConflicts(response.GetResult().GetError().GetConflicts())
	return response.GetResult(), err
}

// convertResult returns the event for storage's result of the pending attempt.
func (o *operation) convertResult(result *pb.Result) commitfsm.Event {
	pending := o.protocol.Attempt()
	applied := commitfsm.AttemptApplied{Response: proto.CloneOf(pending.GetResponse()), Duplicates: o.protocol.Duplicates()}
	var err error
	switch {
	case result.GetError() != nil:
		return commitfsm.AttemptRejected{Rejection: result.GetError()}
	case pending.GetCommand().GetCreateWorkspace() != nil:
		applied.Response.Generation, applied.Response.Replayed = result.GetGeneration().GetGeneration(), result.GetReplayed()
		applied.Response.GenerationId = ComputeGenerationID(result.GetGeneration())
	case result.GetReplayed():
		// Another request used the key first, so this mount's changes are still unsaved.
		applied.Response = o.newReplayedResponse(result)
		if o.isTransient && o.proposal.getForkMerge() == nil { // The repeat has the same changes, and so leaves out the same.
			applied.Response.Skipped = slices.Concat(pending.GetResponse().GetSkipped(), listYieldedTimes(result))
			applyResult(pending.GetSavedPaths(), result, applied.Response)
		}
		applied.Duplicates, err = o.addSuperseding(applied.Response)
	default:
		if o.accepted, err = o.saveAcceptedPaths(result, applied.Response); err == nil {
			applied.Duplicates, err = o.removeSavedPaths()
		}
	}
	if err != nil {
		return commitfsm.SendFailed{Err: err}
	}
	return applied
}

// saveAcceptedPaths completes response, saves the pages of the pending attempt, and returns the update that saves the rest.
func (l *CommitState) saveAcceptedPaths(result *pb.Result, response *pb.CommitResponse) (mountstore.Update, error) {
	pending := l.protocol.Attempt()
	update := mountstore.Update{State: l.newState(), RequestKey: pending.GetCommand().GetRequestKey()}
	if response.Changed = !result.GetOmissions().GetIsComplete(); response.Changed {
		response.Generation = result.GetGeneration().GetGeneration()
		update.State.LastGeneration, update.State.LastIndex = response.Generation, result.GetIndex()
		update.State.LastGenerationId = ComputeGenerationID(result.GetGeneration())
		if update.RequestKey == "" && !pending.GetIsTimeOnly() {
			update.State.UnkeyedGeneration = response.Generation
		}
		if pending.GetIsWhole() {
			update.State.CopyGroups = commitfsm.LeaveCopyGroups(l.GetCopyGroups())
		}
	}
	update.State.OmitsOutputs = update.State.OmitsOutputs || l.hasOmissions(result)
	if err := l.savePendingPages(result, response); err != nil {
		return mountstore.Update{}, err
	}
	update.SavedPaths = applyResult(pending.GetSavedPaths(), result, response)
	response.Skipped = append(response.Skipped, listYieldedTimes(result)...)
	update.Response = l.addGenerationID(response, result.GetGeneration())
	return update, nil
}

// GetUnkeyedGeneration returns pb.CommitState.UnkeyedGeneration.
func (l *CommitState) GetUnkeyedGeneration() uint64 { return l.state.GetUnkeyedGeneration() }

// savePendingPages saves the paths in the pages of an accepted commit. The commit stays
// pending meanwhile, so after a crash or a failure this is repeated.
func (l *CommitState) savePendingPages(result *pb.Result, response *pb.CommitResponse) error {
	var writes, additions errgroup.Group
	writes.SetLimit(4) // No two pages have the same path.
	additions.SetLimit(1)
	if pageCount := int(l.protocol.Attempt().GetPageCount()); pageCount*pendingPageLength > len(l.saved) {
		saved := make(map[string]savedPath, len(l.saved)+(pageCount+1)*pendingPageLength)
		maps.Copy(saved, l.saved)
		l.saved = saved
	}
	for index := range l.protocol.Attempt().GetPageCount() {
		page, err := l.store.GetPendingPage(l.mountID, index)
		if err != nil {
			return errors.Join(err, writes.Wait(), additions.Wait())
		}
		update := mountstore.Update{SavedPaths: applyResult(page, result, response)}
		writes.Go(func() error { return l.store.Apply(l.mountID, update, mountstore.Deferred) })
		additions.Go(func() error { return l.addSaved(update.SavedPaths) })
	}
	return errors.Join(writes.Wait(), additions.Wait())
}

func (l *CommitState) newReplayedResponse(result *pb.Result) *pb.CommitResponse {
	response := &pb.CommitResponse{
		Workspace: l.record.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration(),
		Changed: !result.GetOmissions().GetIsComplete(), Attempts: 1, Replayed: true,
	}
	if l.isTransient {
		response.Skipped = append(listRecordedSkipped(result), listYieldedTimes(result)...)
	}
	return l.addGenerationID(response, result.GetGeneration())
}
