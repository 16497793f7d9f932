package workload

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/dev/bench/tree"
	"github.com/quillfern/snapws/test/history"
)

const (
	bulkPath = reservedPrefix + "bulk"
	// bulkFileCount is more changes than one log entry holds, so the commit is staged.
	// Twice as many are also more than one page of the executor's mount store.
	bulkFileCount = 1100
	// maxHistoricalAge is how many generations back old snapshots are requested.
	maxHistoricalAge = 30
)

// sleepBriefly keeps a mount open, so that other commits and faults overlap it.
func (d *Driver) sleepBriefly() {
	time.Sleep(chooseOne[time.Duration](d.Random, 0, 0, 0, 10, 50, 50, 200, 200, 1000) * time.Millisecond)
}

// playRun mounts workspace and repeats step, which ends the run by returning false.
func (d *Driver) playRun(ctx context.Context, workspace string, step func(*Session) bool) {
	s := d.OpenSession(ctx, workspace, client.MountOptions{Lazy: d.Random.IntN(4) != 0})
	if s == nil {
		time.Sleep(retryInterval)
		return
	}
	defer s.Close(ctx)
	for range 1 + d.Random.IntN(3) {
		if d.sleepBriefly(); !step(s) || !s.CheckContent() {
			return
		}
	}
	if s.ApplyRandomEdits(d.Random.IntN(2)) {
		s.CheckUnmount(ctx)
	}
}

// PlayEditRun makes random edits that often conflict with other runs.
func (d *Driver) PlayEditRun(ctx context.Context, workspace string) {
	d.playRun(ctx, workspace, func(s *Session) bool { return s.PlayEditStep(ctx) })
}

// PlayEditStep edits the mount and commits it, sometimes after a migration, a status or a rebase.
// It returns false after a conflict too, which the mount's later commits would repeat.
func (s *Session) PlayEditStep(ctx context.Context) bool {
	if !s.ApplyRandomEdits(s.Random.IntN(5)) || !s.MigrateSometimes(ctx) {
		return false
	}
	if s.Random.IntN(4) == 0 && !s.CheckStatus(ctx) || s.Random.IntN(8) == 0 && !s.Rebase(ctx, client.MergeNone) {
		return false
	}
	outcome, isUsable := s.Commit(ctx, s.ChoosePreconditions())
	if isUsable && outcome == history.Refused {
		return s.CheckContent() && s.CheckStatus(ctx) && (s.Random.IntN(4) != 0 || s.checkCommitToFork(ctx)) && s.Random.IntN(4) == 0
	}
	return isUsable
}

func (d *Driver) newForkName(prefix string) string {
	name := prefix + "-" + filepath.Base(d.NewPath())
	if d.CreatesNamespaces {
		name += "/fork"
	}
	return name
}

// checkCommitToFork saves the mount as a new workspace, which must have the reference's content. The fork stays, for verify.
func (s *Session) checkCommitToFork(ctx context.Context) bool {
	name, path := s.newForkName("saved"), s.NewPath()
	release := s.Executor.useFiles()
	err := s.runCall(ctx, &history.Operation{}, func(ctx context.Context) error {
		if _, err := s.Executor.Client.Commit(ctx, s.path, client.CommitOptions{ToFork: name}); err != nil {
			return err
		}
		_, err := s.Executor.Client.Mount(ctx, name, path, s.applyMode(client.MountOptions{ReadOnly: true}))
		return err
	})
	if err == nil {
		var actual tree.Listing
		if actual, err = tree.Scan(path); err == nil {
			err = history.CompareSnapshots(history.NewSnapshot(s.scanReference()), history.NewSnapshot(actual))
		}
	}
	release()
	if err != nil && !isRetryable(err) {
		s.reportFailure("P2: commit to a fork", err)
	}
	if err := RemoveMount(ctx, s.Executor.Client, path); err != nil {
		s.reportFailure("unmount of a fork", err)
	}
	return err == nil
}

// PlayAppendRun appends to the journal with a union merge, which must never be refused.
func (d *Driver) PlayAppendRun(ctx context.Context, workspace string) {
	d.playRun(ctx, workspace, func(s *Session) bool {
		if !s.AppendToJournal() || !s.MigrateSometimes(ctx) || s.Random.IntN(6) == 0 && !s.Rebase(ctx, client.MergeUnion) {
			return false
		}
		_, isUsable := s.Commit(ctx, client.CommitOptions{Merge: client.MergeUnion})
		return isUsable
	})
}

// PlayBulkRun creates or deletes a directory whose commit is staged.
func (d *Driver) PlayBulkRun(ctx context.Context, workspace string) {
	d.playRun(ctx, workspace, func(s *Session) bool {
		edit := removePath(bulkPath)
		if _, err := os.Lstat(filepath.Join(s.reference, bulkPath)); err != nil {
			spec := tree.NewSpec(s.Random.Uint64(), chooseOne(s.Random, bulkFileCount, 2*bulkFileCount), chooseOne[int64](s.Random, 100_000, 2_000_000))
			spec.DirectoryCount = s.Random.IntN(40) // Few directories have several blocks of entries each.
			edit = newEdit("generate %+v", func(root string) error { return tree.Generate(filepath.Join(root, bulkPath), spec) }, spec)
		}
		return s.ApplyEdit(edit) && s.PlayEditStep(ctx)
	})
}

// ReadLog records the workspace's newest log entries, and returns the head, or 0 after a failure.
func (d *Driver) ReadLog(ctx context.Context, workspace string, limit int) uint64 {
	operation := &history.Operation{Kind: history.ReadHead, Workspace: workspace, Executor: d.Executor.Name}
	err := d.runCall(ctx, operation, func(ctx context.Context) error {
		generations, err := d.Executor.Client.ReadLog(ctx, workspace, client.LogOptions{Limit: limit})
		if d.History.AddLog(workspace, generations); err == nil && len(generations) > 0 {
			operation.Generation = generations[0].Generation
		}
		return err
	})
	d.finishRequest(operation, classifyError(err), err, false)
	return operation.Generation
}

func (d *Driver) finishRequest(operation *history.Operation, outcome history.Outcome, err error, mayBeCollected bool) {
	operation.Outcome = outcome
	d.History.AddOperation(operation)
	if err != nil && !isRetryable(err) && (!mayBeCollected || !errors.Is(err, client.ErrNotFound)) {
		d.History.AddViolation("the error is not retryable in %v", operation)
	}
}

// chooseOldGeneration returns a recent generation, which may have been collected, or 0.
func (d *Driver) chooseOldGeneration(ctx context.Context, workspace string) uint64 {
	head := d.ReadLog(ctx, workspace, maxHistoricalAge)
	if head == 0 {
		time.Sleep(retryInterval)
		return 0
	}
	return head - d.Random.Uint64N(min(head, maxHistoricalAge))
}

// PlayHistoricalRun edits an old generation, whose commit must conflict with all that happened since.
func (d *Driver) PlayHistoricalRun(ctx context.Context, workspace string) {
	if generation := d.chooseOldGeneration(ctx, workspace); generation != 0 {
		if s := d.OpenSession(ctx, workspace, client.MountOptions{Generation: generation, Lazy: d.Random.IntN(4) != 0}); s != nil {
			d.sleepBriefly()
			s.PlayEditStep(ctx)
			s.Close(ctx)
		}
	}
}

func isNeverLost() bool { return false }

// PlayRestore restores an old generation. The workspace must have no appending runs.
func (d *Driver) PlayRestore(ctx context.Context, workspace string) {
	operation := &history.Operation{
		Kind: history.Restore, Workspace: workspace, Executor: d.Executor.Name,
		Token: "restore-" + filepath.Base(d.NewPath()), SourceGeneration: d.chooseOldGeneration(ctx, workspace),
	}
	if operation.SourceGeneration == 0 {
		return
	}
	err := d.resolveCall(ctx, operation, isNeverLost, func(ctx context.Context) (err error) {
		operation.Generation, err = d.Executor.Client.Restore(ctx, workspace, operation.SourceGeneration, client.RestoreOptions{RequestID: operation.Token})
		return err
	})
	d.finishRequest(operation, operation.Outcome, err, true)
}

// PlayFork forks an old generation, reads the fork, and deletes it.
func (d *Driver) PlayFork(ctx context.Context, workspace string) {
	generation, name := d.chooseOldGeneration(ctx, workspace), d.newForkName("fork")
	if generation == 0 {
		return
	}
	operation := &history.Operation{Kind: history.Fork, Workspace: name, Executor: d.Executor.Name, SourceGeneration: generation}
	err := d.resolveCall(ctx, operation, isNeverLost, func(ctx context.Context) error {
		_, err := d.Executor.Client.Fork(ctx, workspace, name, client.ForkOptions{Generation: generation, RequestID: name})
		return err
	})
	if d.finishRequest(operation, operation.Outcome, err, true); err != nil {
		return
	}
	d.sleepBriefly()
	if s := d.openSession(ctx, workspace, name, generation, client.MountOptions{ReadOnly: true, Lazy: true}); s != nil {
		s.Close(ctx)
	}
	// A fork that stays is harmless, and verify reads it at the end.
	_ = d.runCall(ctx, &history.Operation{}, func(ctx context.Context) error {
		_, err := d.Executor.Client.Delete(ctx, name)
		return err
	})
}
