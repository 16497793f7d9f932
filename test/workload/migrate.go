package workload

import (
	"context"
	"errors"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
)

// checkpointTTL outlasts every session, so a checkpoint that is not found was lost.
const checkpointTTL = time.Hour

// MigrateSometimes moves one session in five to a mount of its checkpoint on one of Driver.Peers. A failure leaves the session where it was.
// The original stays until the next migration or Close, for checkOriginalCannotCommit.
func (s *Session) MigrateSometimes(ctx context.Context) bool {
	if len(s.Peers) == 0 || s.Random.IntN(5) != 0 {
		return true
	}
	operation := s.newOperation(history.Checkpoint)
	var checkpoint client.CheckpointResult
	err := s.runCall(ctx, operation, func(ctx context.Context) (err error) {
		checkpoint, err = s.Executor.Client.Checkpoint(ctx, s.path, client.CheckpointOptions{TTL: checkpointTTL})
		return err
	})
	operation.Outcome, operation.Generation = classifyError(err), checkpoint.Generation
	if s.History.AddOperation(operation); err != nil {
		return isRetryable(err) || s.reportFailure("checkpoint", err)
	}
	// The resumed mount would inherit the failures that this executor's faults explain.
	if s.isLost() || s.wasServerKilled() && !s.isComplete || s.mayHaveDamagedBase() && s.isDamageReported(ctx) {
		return false
	}
	s.sleepBriefly()
	isUsable := s.resumeCheckpoint(ctx, checkpoint.ID)
	// One that stays is harmless, and verify reads it at the end.
	_ = s.runCall(ctx, &history.Operation{}, func(ctx context.Context) error {
		_, err := s.Executor.Client.DeleteCheckpoint(ctx, checkpoint.ID)
		return err
	})
	return isUsable
}

func (s *Session) resumeCheckpoint(ctx context.Context, checkpointID string) bool {
	driver, resumed := *s.Driver, *s
	driver.Executor = chooseOne(s.Random, s.Peers...)
	resumed.Driver, resumed.path, resumed.original = &driver, s.NewPath(), nil
	release := resumed.Executor.useFiles()
	resumed.readFaultCounts()
	operation := resumed.newOperation(history.Resume)
	err := resumed.runCall(ctx, operation, func(ctx context.Context) error {
		mount, err := resumed.Executor.Client.Mount(ctx, s.workspace, resumed.path, s.applyMode(client.MountOptions{Checkpoint: checkpointID}))
		operation.Generation = mount.Generation
		resumed.adoptMount(mount)
		return err
	})
	var mountLinks hardLinks
	if operation.Outcome = classifyError(err); err == nil {
		listing, scanErr := tree.Scan(resumed.path)
		if scanErr == nil {
			mountLinks, scanErr = listHardLinks(resumed.path)
		}
		operation.Observed, operation.IsObserved = history.NewSnapshot(listing), scanErr == nil || resumed.reportFailure("first read of a checkpoint", scanErr)
	} else {
		resumed.checkFailedMount(operation, isRetryable(err))
	}
	release()
	if s.History.AddOperation(operation); !operation.IsObserved {
		resumed.removeMount(ctx)
		return true
	}
	s.removeOriginal(ctx)
	resumed.original = new(*s)
	*s = resumed
	earlierLinks := s.listReferenceLinks()
	if err := separateHardLinks(s.reference); err != nil {
		s.History.AddViolation("the test cannot separate the hard links of its reference directory: %w", err)
	}
	s.adoptHardLinks(earlierLinks, mountLinks)
	return true
}

// checkOriginalCannotCommit follows an accepted commit. If that saved journal lines which the original mount holds too, no union may add them again.
func (s *Session) checkOriginalCannotCommit(ctx context.Context) {
	defer s.removeOriginal(ctx)
	if original := s.original; original != nil && original.journalTail != "" && !original.isLost() {
		operation := original.newOperation(history.CommitCopy)
		err := original.resolveCall(ctx, operation, original.isLost, func(ctx context.Context) error {
			_, err := original.Executor.Client.Commit(ctx, original.path, client.CommitOptions{Merge: client.MergeUnion})
			return err
		})
		if original.isLost() && err == nil {
			operation.Outcome = history.Unknown // It may have lost its changes. If it made a generation, that has no creator.
		}
		if s.History.AddOperation(operation); err != nil && !isRetryable(err) && !errors.Is(err, client.ErrSuperseded) {
			original.reportFailure("commit of a copy", err)
		}
	}
}

func (s *Session) removeOriginal(ctx context.Context) {
	if s.original != nil {
		s.original.removeMount(ctx)
		s.original = nil
	}
}
