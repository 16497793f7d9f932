package writeback

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// Storage judges an attempt in this order: the request key, the copy groups, the preconditions, the changes.
// This file gives the same order to the two results that the executor finds without an attempt: a rejection, and a commit with nothing to write.
//
// Invariants:
//
//   - Every error of saveChanges passes resolveRejection, and every success without a write comes from finishUnchanged.
//   - Only a pending attempt takes a request key for a success, so a mount always recognizes its own result.

// resolveRejection returns the result that takes precedence over rejection, or else rejection with its explanation.
func (c *commit) resolveRejection(ctx context.Context, rejection error) (*pb.CommitResponse, error) {
	code := apierror.From(rejection).Code
	if isRefusal(rejection) || code.IsRetryable() || code == apierror.OutcomeUnknown || c.HasPending() {
		return nil, c.explainRefusal(rejection)
	}
	if c.request.GetRequestKey() != "" && !c.record.GetReadOnly() {
		first, arguments, err := c.findFirstResult(ctx, c.request)
		switch firstErr := apierror.FromProto(first.GetError()); {
		case err != nil:
			return nil, apierror.New(apierror.OutcomeUnknown, "request ID %q may have an earlier result, which could not be read (%w); repeat the same request",
				c.request.GetRequestKey(), err)
		case firstErr != nil && !apierror.HasCode(firstErr, code):
			return nil, c.explainRefusal(firstErr)
		case first != nil && firstErr == nil:
			if response, err := c.replayFirstResult(ctx, arguments); !apierror.HasCode(err, apierror.InvalidArgument) {
				return response, c.explainRefusal(err)
			}
		}
	}
	if code == apierror.Conflict {
		rejection = cmp.Or(c.checkNotSuperseded(ctx), rejection)
	}
	return nil, c.explainRefusal(rejection)
}

// replayFirstResult sends an attempt without a payload, whose replay marks the changes as replayed.
// It is InvalidArgument if the key has expired since its lookup.
func (c *commit) replayFirstResult(ctx context.Context, arguments []uint64) (*pb.CommitResponse, error) {
	p, err := c.addTimes(c.newVerbatimProposal())
	if err != nil {
		return nil, err
	}
	return c.sendWithoutPayload(ctx, p, arguments, 0)
}

// sendWithoutPayload sends the request key as the mount's pending attempt. Storage replays the key's result, or else takes the key for unchangedGeneration.
func (c *commit) sendWithoutPayload(ctx context.Context, p *proposal, arguments []uint64, unchangedGeneration uint64) (*pb.CommitResponse, error) {
	if err := c.capture.WaitForFlush(ctx); err != nil {
		return nil, err
	}
	command := c.storage.NewCommand()
	command.RequestKey, command.RequestArguments = c.request.GetRequestKey(), arguments
	command.Operation = &pb.Command_Commit{Commit: &pb.Commit{
		WorkspaceId: c.workspaceID.Bytes(), UnchangedGeneration: unchangedGeneration, SkippedReport: c.newSkippedReport(p),
	}}
	pending := &pb.PendingCommit{Command: command, Response: c.newResponse(p), OmitsOutputs: p.omitsOutputs, ChangesDigest: c.computeKeyedDigest()}
	pageBytes, err := c.addPendingPaths(pending, c.addDirectoryIDs(p.savedPaths))
	if err != nil {
		return nil, err
	}
	return c.send(ctx, pending, pageBytes, func() manifest.Tree { return c.savedTree })
}

// computeKeyedDigest returns pb.PendingCommit.ChangesDigest, or nil for a commit that cannot be replayed to a mount.
func (c *commit) computeKeyedDigest() []byte {
	if c.request.GetRequestKey() == "" || c.isTransient {
		return nil
	}
	return c.computeChangesDigest(c.capture)
}

// finishUnchanged ends a commit that has nothing to write. It has changes only if a merge has resolved them all.
func (c *commit) finishUnchanged(ctx context.Context, p *proposal) (*pb.CommitResponse, error) {
	if err := c.checkDispositions(p); err != nil {
		return nil, err
	}
	if len(c.changes) > 0 || !c.mayBeRepeat() {
		if err := c.checkUnchangedCommit(ctx); err != nil {
			return nil, err
		}
	}
	key, response := c.request.GetRequestKey(), c.newResponse(p)
	if key != "" && !c.record.GetReadOnly() {
		return c.sendWithoutPayload(ctx, p, c.listRequestArguments(c.request), response.GetGeneration())
	}
	if err := c.capture.WaitForFlush(ctx); err != nil {
		return nil, err
	} else if key == "" && len(c.changes) == 0 {
		return response, nil
	}
	savedPaths := slices.Collect(c.addDirectoryIDs(p.savedPaths))
	duplicates := removeCoveredPaths(c.protocol.Duplicates(), func(path string) bool { _, isSaved := c.changes.Find(path); return isSaved })
	update := mountstore.Update{State: c.newState(), SavedPaths: savedPaths, RequestKey: key, Response: response}
	update.State.OmitsOutputs = update.State.OmitsOutputs || p.omitsOutputs
	// The sync that closes a request with a key covers this write.
	return response, c.updateProtocol(c.protocol.WithDuplicates(duplicates), update, mountstore.Durability(key == ""))
}

// checkUnchangedCommit makes the checks that an attempt would pass.
func (c *commit) checkUnchangedCommit(ctx context.Context) error {
	if len(c.changes) > 0 { // Another copy's commit says nothing about a mount without changes.
		if err := c.checkNotSuperseded(ctx); err != nil {
			return err
		}
	}
	if err := c.checkRequiredPaths(ctx); err != nil {
		return err
	}
	return c.validateReads(ctx)
}

// checkRequiredPaths has storage judge the caller's preconditions without the changes. A conflict becomes the result of the request key.
func (c *commit) checkRequiredPaths(ctx context.Context) error {
	if len(c.confirmedScopes) == 0 && len(c.request.GetRequireUnchanged()) == 0 && !c.request.GetRequireHead() {
		return nil
	}
	judged := &commit{CommitState: c.CommitState, request: c.request, capture: c.capture}
	if c.record.GetReadOnly() { // Its conflict must not use up the key of a writer's commit.
		judged.request = proto.CloneOf(c.request)
		judged.request.RequestKey = ""
	}
	if err := judged.addPreconditions(ctx); err != nil {
		return err
	}
	result, err := judged.recordFirstConflict(ctx, c.mountID, judged.preconditions)
	if err = cmp.Or(err, apierror.FromProto(result.GetError())); apierror.HasCode(err, apierror.Conflict) {
		return c.explainRefusal(err) // No merge may take it for a conflict of the changes.
	}
	return err // The caller replays an earlier success of the key.
}
