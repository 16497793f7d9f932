package writeback

import (
	"bytes"
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file asks storage what a recovery from a loss has left of a mount's history. Package commitfsm has the rule.

// MayHaveCommitted reports whether the mount can hold the only copy of a lost commit.
func (l *CommitState) MayHaveCommitted() bool { return commitfsm.MayHaveCommitted(l.record, l.state) }

// IsHistoryStored reports whether storage has every generation that the mount has incorporated, or has collected it since the loss.
func (l *CommitState) IsHistoryStored(ctx context.Context) (bool, error) {
	newest := commitfsm.GetNewestGeneration(l.record, l.state, l.protocol.Outcome())
	if len(newest.ID) == 0 { // An earlier release stored no epoch either. A loss ends every pin, so a valid one is younger.
		_, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ReadHead, &pb.ReadHeadRequest{MountId: l.mountID.Bytes()})
		if apierror.HasCode(err, apierror.BaseExpired) {
			return false, nil
		}
		return err == nil, err
	}
	storedID, err := l.readGenerationID(ctx, newest.Generation)
	if apierror.HasCode(err, apierror.NotFound) || apierror.IsWrongCell(err) { // The cell can have lost the whole namespace.
		return false, nil
	}
	return storedID != nil && newest.IsStoredAs(storedID), err
}

// readGenerationID returns the ID of generation, or nil if storage no longer knows it.
func (l *CommitState) readGenerationID(ctx context.Context, generation uint64) ([]byte, error) {
	request := &pb.ReadLogRequest{Workspace: l.record.GetWorkspace().GetName(), BeforeGeneration: generation + 1, Limit: 1}
	response, err := Read(ctx, l.Writer, pbconnect.StorageServiceClient.ReadLog, request)
	if len(response.GetGenerations()) == 0 || response.GetGenerations()[0].GetGeneration() != generation {
		return response.GetCollectedGenerationId(), err
	}
	return ComputeGenerationID(response.GetGenerations()[0]), err
}

// RestorePin pins the base of a readmitted mount again, once storage has released its earlier pin. It does nothing if that pin
// stood for more than the base, because storage would count the mount's commits as another's. Such a mount needs a rebase.
// It returns history_lost if a further loss has given the base's number to another commit.
func (l *CommitState) RestorePin(ctx context.Context) error {
	if l.state.GetLastGeneration() != 0 || l.GetRebased() != nil || l.HasPending() || len(l.record.GetGenerationId()) == 0 {
		return nil
	}
	if err := l.CheckNoForgottenCommit(ctx); err != nil {
		return err
	}
	clear(l.isChunkConfirmed)
	clear(l.checkpointPacks)
	l.early.DiscardPacks()
	result, err := l.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{
		MountId: l.mountID.Bytes(), Workspace: l.record.GetWorkspace().GetName(), WorkspaceId: l.workspaceID.Bytes(),
		Generation: l.record.GetGeneration(), Labels: l.record.GetLabels(), KnowsTrackedReads: true,
	}}})
	if err != nil {
		return err
	}
	if l.session.Hold(l.mountID); CheckGenerationID(result.GetGeneration(), l.record.GetGenerationId()) != nil {
		return apierror.New(apierror.HistoryLost, "generation %d is no longer the mount's base", l.record.GetGeneration())
	}
	return nil
}

// CheckForkOutcome returns not_found unless storage has the workspace that the unreported outcome, of a commit to a fork, created.
func (l *CommitState) CheckForkOutcome(ctx context.Context) error {
	return l.cells.RouteWriter(ctx, l.protocol.Outcome().GetToFork(), false, func(target *Writer) error { return l.checkForkOutcomeIn(ctx, target) })
}

func (l *CommitState) checkForkOutcomeIn(ctx context.Context, target *Writer) error {
	outcome := l.protocol.Outcome()
	name, forkID := outcome.GetToFork(), outcome.GetResponse().GetForkId()
	if key := outcome.GetRequestKey(); key != "" { // A replay has the ID of the key's first request.
		result, err := target.lookUpRequest(ctx, newCreateCommand(&pb.CreateWorkspace{Name: name}, key, describeCommitToFork(l.record.GetWorkspace().GetName())))
		if result == nil && err != nil {
			return err
		}
		forkID = result.GetWorkspace().GetId()
	}
	fork, err := Read(ctx, target, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: name})
	if apierror.HasCode(err, apierror.NotFound) || err == nil && (fork.GetDeleted() || !bytes.Equal(fork.GetId(), forkID)) {
		return apierror.New(apierror.NotFound, "the last commit of %q created the fork %q, which was deleted or lost since. "+
			"The mount keeps its files: save them with `snapws commit --to-fork` and another name, or commit them to its own workspace",
			l.record.GetDirectory(), name)
	}
	return err
}

// DropOutcome forgets the unreported outcome, whose commit storage no longer has.
func (l *CommitState) DropOutcome() error {
	state := l.newState()
	state.Unreported = nil
	return l.updateProtocol(l.decodeProtocol(state), mountstore.Update{State: state}, mountstore.Synced)
}
