package writeback

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/gitindex"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// This file has the operations of the commit protocol. Package commitfsm decides them, and effects.go executes its effects.

// MountAccess is how a call of the protocol reaches its mount.
type MountAccess struct {
	// Recover prepares a capture. captureErr says why none is possible, and err ends the call.
	Recover func() (captureErr, err error)
	// OutcomeErr is commitfsm.Inspected.OutcomeErr.
	OutcomeErr error
	// Capture captures all paths of the recovered mount, also while it is in use.
	Capture CaptureFunc
	// The others execute the effects of their names. Execute saves the mount with Commit or CommitToFork.
	ReadFence  func(commitfsm.ReadFence) commitfsm.FenceRead
	StoreFence func(commitfsm.Fence) error
	Execute    func(request *pb.CommitRequest) commitfsm.Executed
}

// GetProtocolState returns the state of the commit protocol, which stays valid without the mount's lock.
func (l *CommitState) GetProtocolState() commitfsm.State { return l.protocol }

// HasPending reports whether a commit's outcome is unknown.
func (l *CommitState) HasPending() bool { return l.protocol.Phase() == commitfsm.Pending }

// HandleCall serves one call of BeginCommit or Commit.
func (l *CommitState) HandleCall(ctx context.Context, call commitfsm.Call, mount MountAccess) commitfsm.Reply {
	return (&operation{CommitState: l, mount: mount}).run(ctx, call)
}

func (l *CommitState) dispatch(ctx context.Context, event commitfsm.Event) error {
	return (&operation{CommitState: l}).run(ctx, event).Err
}

// WithdrawPending ends the pending commit, if there is one, and never applies it: storage returns its recorded result, or records a rejection.
// It fails with OutcomeUnknown until then. The request stays open after that rejection, so the next commit executes it.
func (l *CommitState) WithdrawPending(ctx context.Context) error {
	return l.dispatch(ctx, commitfsm.Withdraw{})
}

// Acknowledge forgets the request and the outcome, once the caller with ticket has the last reply.
func (l *CommitState) Acknowledge(ctx context.Context, ticket string) error {
	if l.protocol.HasTicket(ticket) {
		if err := l.WithdrawPending(ctx); err != nil { // A crash can lose the result that the caller has.
			return err
		}
	}
	return l.dispatch(ctx, commitfsm.Acknowledge{Ticket: ticket})
}

// Abort drops the request, unless a commit is pending. It returns AlreadyExists if no caller has the result of an applied commit.
func (l *CommitState) Abort(ctx context.Context) error { return l.dispatch(ctx, commitfsm.Abort{}) }

// Cancel drops the request if only the BeginCommit with ticket has made it.
func (l *CommitState) Cancel(ctx context.Context, ticket string) error {
	return l.dispatch(ctx, commitfsm.Cancel{Ticket: ticket})
}

// CheckRebase fails while a request that is not applied has preconditions.
func (l *CommitState) CheckRebase(ctx context.Context) error {
	return l.dispatch(ctx, commitfsm.Rebase{})
}

// DescribeUnacknowledged returns the commit whose reply no caller has acknowledged, or nil. It is not applied if its generation is 0, unless it is pending.
func (l *CommitState) DescribeUnacknowledged() *pb.UnreportedCommit {
	return l.protocol.DescribeUnacknowledged(l.record.GetWorkspace().GetName())
}

// findOwnResponse returns the response of this mount's earlier commit with the request's key, unless storage has freed that key.
func (l *CommitState) findOwnResponse(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	key := request.GetRequestKey()
	response, err := l.store.GetResponse(l.mountID, key)
	if response == nil || err != nil {
		return nil, err
	}
	response.Replayed = true
	first, _, err := l.findFirstResult(ctx, request)
	switch firstErr := apierror.FromProto(first.GetError()); {
	case apierror.HasCode(firstErr, apierror.InvalidArgument):
		return nil, firstErr
	case err != nil:
		return nil, l.protocol.NewUnknownError(err)
	case first == nil && !response.GetChanged() && l.record.GetReadOnly():
		return response, nil // Storage does not record such a key.
	case firstErr == nil && first != nil && (first.GetGeneration().GetGeneration() == response.GetGeneration() || first.GetOmissions().GetIsComplete()):
		return response, nil
	}
	return nil, nil
}

// KeepRequests takes over the requests and results of the commit state that a rebase replaces.
func (l *CommitState) KeepRequests(previous *CommitState, plan *RebasePlan) error {
	if err := l.store.CopyResponses(previous.mountID, l.mountID); err != nil {
		return err
	}
	l.ownLinks = previous.ownLinks
	state := l.newState()
	state.LastGenerationBeforeRebase, state.RequestedOverrides = previous.getLastOwnGeneration(), previous.state.GetRequestedOverrides()
	state.UnkeyedGeneration = previous.GetUnkeyedGeneration()
	resumedPaths := previous.listResumedPaths(plan, l.savedTree)
	protocol := previous.protocol.WithDuplicates(previous.rebaseSuperseding(plan.capturedTree, plan.Changes))
	if protocol.Phase() == commitfsm.Idle && protocol.Duplicates() == nil && !protocol.HasAbortedTicket() &&
		state.LastGenerationBeforeRebase == 0 && state.RequestedOverrides == nil && len(resumedPaths) == 0 {
		return nil
	}
	return l.updateProtocol(protocol, mountstore.Update{State: state, SavedPaths: resumedPaths}, mountstore.Synced)
}

// computeChangesDigest identifies the differences of capture. It leaves out Git's indexes, which have two forms.
func (l *CommitState) computeChangesDigest(capture *snapshot.Capture) []byte {
	return computeDifferenceDigest(l.savedTree, capture.Tree, func(entry manifest.Entry) bool { return !gitindex.IsIndex(capture.Tree, entry) })
}

// computeDifferenceDigest identifies the entries of to that isIncluded accepts, and whose content from lacks.
func computeDifferenceDigest(from, to manifest.Tree, isIncluded func(manifest.Entry) bool) []byte {
	hash, buffer := sha256.New(), []byte(nil)
	for before, after := range manifest.Diff(from, to) {
		if before.HasSameContent(after) || !isIncluded(after) {
			continue
		}
		buffer = append(append(append(append(buffer[:0], after.Path...), 0), after.Target...), 0, byte(after.Kind))
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(after.Mode)), after.Size)
		for _, chunkHash := range after.Chunks {
			buffer = append(buffer, chunkHash[:]...)
		}
		hash.Write(buffer)
	}
	return hash.Sum(nil)
}

// hasLaterChanges is commitfsm.Inspected.HasLaterChanges. A mount that cannot be compared counts as changed, as after an outcome of release 6d97976.
func (l *CommitState) hasLaterChanges(ctx context.Context, captureMount CaptureFunc) bool {
	digest := l.protocol.Outcome().GetChangesDigest()
	if len(digest) == 0 {
		return true
	}
	capture, err := captureMount(ctx)
	if err != nil {
		return true
	}
	defer capture.Close()
	return !bytes.Equal(digest, l.computeChangesDigest(capture))
}
