package writeback

import (
	"context"
	"errors"
	"iter"
	"maps"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// This file implements I5. A mount's stored state has no commit, a pending one, or an unreported outcome:
//
//	none --send--> pending --finishPending--> none, or unreported --reportOutcome--> none
//
// Invariants:
//
//   - A commit is synced as pending, with its exact command, before any copy of it is sent. A restart sends that command again.
//   - Only two things end a pending commit: a result that storage recorded, or the knowledge that no copy ever left.
//     Until then the mount cannot commit, rebase or unmount, so it has at most one.
//   - Its paths count as saved only once storage has accepted this command. Another mount's result under the same key saves none.
//   - Applying a result is idempotent, and the session holds the request ID until that is synced. So a crash before then repeats the same result.
//   - An outcome that its caller may have missed is kept for the next commit, unless a new attempt can simply replace it.

// pendingPageLength bounds the saved paths of a pending commit that are in memory at once.
const pendingPageLength = 2048

// HasPending reports whether a commit's outcome is unknown.
func (l *CommitState) HasPending() bool { return l.state.GetPending() != nil }

// ResolvePending sends the pending commit again, if there is one. The next Commit reports its result.
// It fails with OutcomeUnknown until storage returns a recorded result.
func (l *CommitState) ResolvePending(ctx context.Context) error {
	if !l.HasPending() {
		return nil
	}
	result, err := l.proposePending(ctx)
	if result == nil {
		return l.newUnknownError(err)
	}
	_, err = l.finishPending(result, false)
	return err
}

// addPendingPaths adds savedPaths to a commit that is not pending yet, and returns the size of the pages that it stored.
func (l *CommitState) addPendingPaths(pending *pb.PendingCommit, savedPaths iter.Seq[*pb.SavedPath]) (byteCount int, _ error) {
	for saved := range savedPaths {
		if len(pending.SavedPaths) == pendingPageLength {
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
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := l.store.CheckSpace(pageBytes + proto.Size(pending)); err != nil {
		return nil, err
	}
	if commit := pending.GetCommand().GetCommit(); commit != nil {
		// A replica ignores both fields before version 2.
		commit.LastGeneration, pending.Command.RequestDescription = new(l.state.GetLastGeneration()), l.requestDescription
	}
	progress.From(ctx).Enter(progress.PhasePersist)
	previous := l.state
	state := l.newState()
	state.Pending = pending
	if err := l.update(mountstore.Update{State: state}, mountstore.Synced); err != nil {
		return nil, err
	}
	result, err := l.proposePending(ctx)
	if result == nil {
		if apierror.HasCode(err, apierror.OutcomeUnknown) {
			return nil, l.newUnknownError(err)
		}
		// Nothing was proposed. The caller may rely on that only once no restart can send the commit.
		if storeErr := l.update(mountstore.Update{State: previous}, mountstore.Synced); storeErr != nil {
			return nil, l.newUnknownError(storeErr)
		}
		return nil, err
	}
	if result.GetError() == nil && !result.GetReplayed() {
		l.savedTree = buildSavedTree() // finishPending then finds the saved entries in place.
	}
	isReported := ctx.Err() == nil
	outcome, err := l.finishPending(result, isReported)
	if err != nil {
		return nil, err
	}
	if !isReported && l.state.GetUnreported() != nil {
		// The caller may have stopped waiting. The next commit reports the outcome, so this one must not.
		return nil, l.newUnknownError(ctx.Err())
	}
	// The state may keep the outcome, and the reply is encoded after the mount is released.
	return proto.CloneOf(outcome.GetResponse()), apierror.FromProto(outcome.GetError())
}

// proposePending returns a result, accepting or refusing, or else an error.
func (l *CommitState) proposePending(ctx context.Context) (*pb.Result, error) {
	tracker := progress.From(ctx)
	previousPhase := tracker.Enter(progress.PhaseStorage)
	response, err := l.storage.Propose(ctx, &pb.ProposeRequest{Command: l.state.GetPending().GetCommand()})
	tracker.Enter(previousPhase)
	tracker.AddConflicts(response.GetResult().GetError().GetConflicts())
	return response.GetResult(), err
}

// finishPending stores the result of the pending commit. isReported says that its caller receives the outcome.
func (l *CommitState) finishPending(result *pb.Result, isReported bool) (*pb.CommitOutcome, error) {
	pending := l.state.GetPending()
	command := pending.GetCommand()
	outcome := &pb.CommitOutcome{RequestKey: command.GetRequestKey(), Error: result.GetError(), ToFork: command.GetCreateWorkspace().GetName()}
	update := mountstore.Update{State: l.newState(), RequestKey: command.GetRequestKey()}
	switch {
	case result.GetError() != nil:
	case outcome.GetToFork() != "":
		outcome.Response = pending.GetResponse()
		outcome.Response.Generation, outcome.Response.Replayed = result.GetGeneration().GetGeneration(), result.GetReplayed()
	case result.GetReplayed():
		// Another request used the key first, so this mount's changes are still unsaved.
		outcome.Response = l.newReplayedResponse(result)
	default:
		response := proto.CloneOf(pending.GetResponse())
		if response.Changed = !result.GetOmissions().GetIsComplete(); response.Changed {
			response.Generation = result.GetGeneration().GetGeneration()
			update.State.LastGeneration, update.State.LastIndex = response.Generation, result.GetIndex()
		}
		if err := l.savePendingPages(result, response); err != nil {
			return nil, l.newUnknownError(err)
		}
		update.SavedPaths = applyResult(pending.GetSavedPaths(), result, response)
		response.Skipped = append(response.Skipped, listYieldedTimes(result)...)
		outcome.Response, update.Response = response, response
	}
	// The next commit replaces one that expired, but a plain commit must not replace one to a fork.
	// It also replaces one of times alone whose precondition failed, which is no conflict (see commitTimes).
	refusal := apierror.FromProto(result.GetError())
	isReplaced := isExpiry(refusal) || pending.GetIsTimeOnly() && apierror.HasCode(refusal, apierror.Conflict)
	isKept := !isReported && (outcome.GetToFork() != "" || !isReplaced)
	if isKept || outcome.GetResponse().GetNeedsAcknowledgement() {
		update.State.Unreported = outcome
	}
	// A crash that loses this write leaves the commit pending, and storage repeats the result:
	// the session acknowledges it only after a sync.
	if err := l.update(update, mountstore.Deferred); err != nil {
		return nil, l.newUnknownError(err)
	}
	return outcome, nil
}

// savePendingPages saves the paths in the pages of an accepted commit. The commit stays
// pending meanwhile, so after a crash or a failure this is repeated.
func (l *CommitState) savePendingPages(result *pb.Result, response *pb.CommitResponse) error {
	var writes, additions errgroup.Group
	writes.SetLimit(4) // No two pages have the same path.
	additions.SetLimit(1)
	if pageCount := int(l.state.GetPending().GetPageCount()); pageCount*pendingPageLength > len(l.saved) {
		saved := make(map[string]savedPath, len(l.saved)+(pageCount+1)*pendingPageLength)
		maps.Copy(saved, l.saved)
		l.saved = saved
	}
	for index := range l.state.GetPending().GetPageCount() {
		page, err := l.store.GetPendingPage(l.mountID, index)
		if err != nil {
			return errors.Join(err, writes.Wait(), additions.Wait())
		}
		update := mountstore.Update{SavedPaths: applyResult(page, result, response)}
		writes.Go(func() error { return l.store.Apply(l.mountID, update, mountstore.Deferred) })
		additions.Go(func() error { return l.addSaved(page) })
	}
	return errors.Join(writes.Wait(), additions.Wait())
}

func (l *CommitState) newReplayedResponse(result *pb.Result) *pb.CommitResponse {
	return &pb.CommitResponse{
		Workspace: l.record.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration(),
		Changed: !result.GetOmissions().GetIsComplete(), Attempts: 1, Replayed: true,
	}
}

func (l *CommitState) newUnknownError(cause error) error {
	return apierror.New(apierror.OutcomeUnknown,
		"a commit of %q may have been applied, and its result did not arrive in time (%w); the next commit of this mount returns it",
		l.record.GetDirectory(), cause)
}
