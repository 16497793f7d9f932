package writeback

import (
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// This file implements I5. A commit is durable as pending before it is sent, and only two things
// end that: a result that storage recorded, or the knowledge that no copy of it ever left.

// pendingPageLength bounds the saved paths of a pending commit that are in memory at once.
const pendingPageLength = 2048

// HasPending reports whether a commit's outcome is unknown.
func (l *Ledger) HasPending() bool { return l.state.GetPending() != nil }

// ResolvePending sends the pending commit again, if there is one. The next Commit reports its result.
// It fails with OutcomeUnknown until storage returns a recorded result.
func (l *Ledger) ResolvePending(ctx context.Context) error {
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

// send persists and proposes a new commit, and returns its response or its refusal.
func (l *Ledger) send(ctx context.Context, pending *pb.PendingCommit, savedPaths iter.Seq[*pb.SavedPath], buildSavedTree func() manifest.Tree) (*pb.CommitResponse, error) {
	byteCount := 0
	for saved := range savedPaths {
		if len(pending.SavedPaths) == pendingPageLength {
			pageBytes, err := l.store.SetPendingPage(l.mountID, pending.PageCount, pending.SavedPaths)
			if err != nil {
				return nil, err
			}
			byteCount, pending.SavedPaths, pending.PageCount = byteCount+pageBytes, nil, pending.PageCount+1
		}
		pending.SavedPaths = append(pending.SavedPaths, saved)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := l.store.CheckSpace(byteCount + proto.Size(pending)); err != nil {
		return nil, err
	}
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
	outcome, err := l.finishPending(result, ctx.Err() == nil)
	if err != nil {
		return nil, err
	}
	return outcome.GetResponse(), apierror.FromProto(outcome.GetError())
}

// proposePending returns a result, accepting or refusing, or else an error.
func (l *Ledger) proposePending(ctx context.Context) (*pb.Result, error) {
	response, err := l.storage.Propose(ctx, &pb.ProposeRequest{Command: l.state.GetPending().GetCommand()})
	return response.GetResult(), err
}

// finishPending stores the result of the pending commit. isReported says that its caller receives the outcome.
func (l *Ledger) finishPending(result *pb.Result, isReported bool) (*pb.CommitOutcome, error) {
	pending := l.state.GetPending()
	command := pending.GetCommand()
	outcome := &pb.CommitOutcome{RequestKey: command.GetRequestKey(), Error: result.GetError()}
	update := mountstore.Update{State: l.newState(), RequestKey: command.GetRequestKey()}
	switch {
	case result.GetError() != nil:
	case result.GetReplayed():
		// Another request used the key first, so this mount's changes are still unsaved.
		outcome.Response = l.newReplayedResponse(result)
	default:
		generation := result.GetGeneration().GetGeneration()
		outcome.Response = pending.GetResponse()
		outcome.Response.Generation = generation
		update.State.LastGeneration, update.State.LastIndex = generation, result.GetIndex()
		update.SavedPaths, update.Response = advanceBases(pending.GetSavedPaths(), generation), outcome.GetResponse()
		if err := l.savePendingPages(generation); err != nil {
			return nil, l.newUnknownError(err)
		}
	}
	if !isReported && !isExpiry(apierror.FromProto(result.GetError())) {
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
func (l *Ledger) savePendingPages(generation uint64) error {
	var writes errgroup.Group
	writes.SetLimit(1)
	for index := range l.state.GetPending().GetPageCount() {
		page, err := l.store.GetPendingPage(l.mountID, index)
		if err == nil {
			update := mountstore.Update{SavedPaths: advanceBases(page, generation)}
			writes.Go(func() error { return l.store.Apply(l.mountID, update, mountstore.Deferred) })
			err = l.addSaved(page)
		}
		if err != nil {
			return errors.Join(err, writes.Wait())
		}
	}
	return writes.Wait()
}

// advanceBases makes generation the base of the paths that storage took verbatim, and returns savedPaths.
func advanceBases(savedPaths []*pb.SavedPath, generation uint64) []*pb.SavedPath {
	for _, saved := range savedPaths {
		if !saved.GetDiverged() {
			saved.BaseGeneration = generation
		}
	}
	return savedPaths
}

func (l *Ledger) newReplayedResponse(result *pb.Result) *pb.CommitResponse {
	return &pb.CommitResponse{Workspace: l.record.GetWorkspace().GetName(), Generation: result.GetGeneration().GetGeneration(), Changed: true, Attempts: 1, Replayed: true}
}

func (l *Ledger) newUnknownError(cause error) error {
	return apierror.New(apierror.OutcomeUnknown, "a commit of %q may have been applied, and storage has not said whether it was (%w); the next commit of this mount returns its result",
		l.record.GetDirectory(), cause)
}
