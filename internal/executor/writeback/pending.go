package writeback

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// This file implements I5 for the attempts of the open request (request.go). An attempt is pending from send until finishPending.
//
// Invariants:
//
//   - A commit is synced as pending, with its exact command, before any copy of it is sent. Only the next commit sends that command again.
//     Every other call withdraws it, so none applies work that its caller did not ask for.
//   - Only two things end a pending commit: a result that storage recorded, or the knowledge that no copy ever left.
//     Until then the mount cannot commit, rebase or unmount, so it has at most one.
//   - Its paths count as saved only once storage has accepted this command. Another mount's result under the same key saves none.
//   - Applying a result is idempotent, and the session holds the request ID until that is synced. So a crash before then repeats the same result.

// pendingPageLength bounds the saved paths of a pending commit that are in memory at once.
const pendingPageLength = 2048

const (
	// maxCommandBytes is storage's limit. It refuses a larger command before the log, so that one never gets a recorded result.
	maxCommandBytes = 32 << 20
	// commandMarginBytes covers what the request and the leader add to a command.
	commandMarginBytes = 64 << 10
)

// HasPending reports whether a commit's outcome is unknown.
func (l *CommitState) HasPending() bool { return l.state.GetPending() != nil }

// ResolvePending sends the pending commit again, if there is one. It fails with OutcomeUnknown until storage returns a recorded result.
func (l *CommitState) ResolvePending(ctx context.Context) error { return l.endPending(ctx, false) }

// WithdrawPending is ResolvePending, but never applies the commit: storage returns its recorded result, or records a refusal.
// The request stays open after that refusal, so the next commit executes it.
func (l *CommitState) WithdrawPending(ctx context.Context) error {
	// A leader of the previous release would take the withdrawal for a repeat.
	if l.HasPending() && checkCommandSize(l.state.GetPending().GetCommand(), maxCommandBytes) == nil {
		if err := l.storage.RequireVersion(ctx, format.StateVersion2, "withdrawing a commit"); err != nil {
			return l.newUnknownError(err)
		}
	}
	return l.endPending(ctx, true)
}

func (l *CommitState) endPending(ctx context.Context, isWithdrawal bool) error {
	if !l.HasPending() {
		return nil
	}
	var result *pb.Result
	err := checkCommandSize(l.state.GetPending().GetCommand(), maxCommandBytes) // The previous release could store a larger one.
	if err != nil {
		result = &pb.Result{Error: apierror.ToProto(err)}
	} else if result, err = l.proposePending(ctx, isWithdrawal); result == nil && !isWithdrawal && apierror.HasCode(err, apierror.NoSpace) {
		result, err = l.proposePending(ctx, true)
	}
	if result == nil {
		return l.newUnknownError(err)
	}
	_, err = l.finishPending(result)
	return err
}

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
	if err := cmp.Or(ctx.Err(), checkCommandSize(pending.GetCommand(), maxCommandBytes-commandMarginBytes)); err != nil {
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
		return nil, l.newUnknownError(err) // A restart can find the record although its write failed.
	}
	result, err := l.proposePending(ctx, false)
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
	response, err := l.finishPending(result)
	if err != nil {
		return nil, err
	}
	return response, apierror.FromProto(result.GetError())
}

// proposePending returns a result, accepting or refusing, or else an error.
func (l *CommitState) proposePending(ctx context.Context, isWithdrawal bool) (*pb.Result, error) {
	tracker := progress.From(ctx)
	previousPhase := tracker.Enter(progress.PhaseStorage)
	response, err := l.storage.Propose(ctx, &pb.ProposeRequest{Command: l.state.GetPending().GetCommand(), IsWithdrawal: isWithdrawal})
	tracker.Enter(previousPhase)
	tracker.AddConflicts(response.GetResult().GetError().GetConflicts())
	return response.GetResult(), err
}

// finishPending stores the result of the pending commit, and returns its response unless that is a refusal.
func (l *CommitState) finishPending(result *pb.Result) (*pb.CommitResponse, error) {
	pending := l.state.GetPending()
	command := pending.GetCommand()
	outcome := &pb.CommitOutcome{RequestKey: command.GetRequestKey(), ToFork: command.GetCreateWorkspace().GetName()}
	if request := l.state.GetOpenRequest().GetRequest(); request != nil {
		outcome.Preconditions = &pb.CommitRequest{RequireUnchanged: request.GetRequireUnchanged(), RequireHead: request.GetRequireHead()}
		outcome.Paths = request.GetPaths()
	}
	update := mountstore.Update{State: l.newState(), RequestKey: command.GetRequestKey()}
	var err error
	switch {
	case result.GetError() != nil:
		// The next commit executes the request again after any other refusal, and after a conflict of times alone (see commitTimes).
		if open := proto.CloneOf(l.state.GetOpenRequest()); open != nil {
			open.Conflict, update.State.OpenRequest = nil, open
			if apierror.Code(result.GetError().GetCode()) == apierror.Conflict && !pending.GetIsTimeOnly() {
				open.Conflict = result.GetError()
			}
		}
	case outcome.GetToFork() != "":
		outcome.Response = pending.GetResponse()
		outcome.Response.Generation, outcome.Response.Replayed = result.GetGeneration().GetGeneration(), result.GetReplayed()
	case result.GetReplayed():
		// Another request used the key first, so this mount's changes are still unsaved.
		outcome.Response = l.newReplayedResponse(result)
		update.State.Superseding, err = l.addSuperseding(outcome.Response)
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
		outcome.Response, update.Response = l.addGenerationID(response, result.GetGeneration()), response
		update.State.Superseding, err = l.removeSavedPaths()
	}
	if err != nil {
		return nil, l.newUnknownError(err)
	}
	if outcome.Response != nil {
		update.State.OpenRequest, update.State.Unreported = nil, outcome
	}
	// A crash that loses this write leaves the commit pending, and storage repeats the result:
	// the session acknowledges it only after a sync.
	if err := l.update(update, mountstore.Deferred); err != nil {
		return nil, l.newUnknownError(err)
	}
	return outcome.Response, nil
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
	return l.addGenerationID(&pb.CommitResponse{
		Workspace: l.record.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration(),
		Changed: !result.GetOmissions().GetIsComplete(), Attempts: 1, Replayed: true,
	}, result.GetGeneration())
}

func (l *CommitState) newUnknownError(cause error) error {
	return apierror.New(apierror.OutcomeUnknown,
		"a commit of %q may have been applied, and its result did not arrive in time (%w); repeat the same commit, with the same options, to get it",
		l.record.GetDirectory(), cause)
}
