package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/test/history"
)

const (
	// inputPath has one byte for each of its versions, and is absent at version 0.
	inputPath         = "input"
	maxExecutionCount = 3
)

// OpenJobSession mounts the jobs' workspace, and records what it shows. It returns nil after a failure.
func (d *Driver) OpenJobSession(ctx context.Context, workspace string) (_ *Session, inputVersion int) {
	s := d.OpenSession(ctx, workspace, client.MountOptions{})
	if s == nil {
		time.Sleep(retryInterval)
		return nil, 0
	} else if s.isLost() {
		s.Close(ctx)
		return nil, 0
	}
	listing := s.scanReference()
	inputVersion = int(listing[inputPath].Size)
	d.History.AddJobSnapshot(history.JobSnapshot{Generation: s.Generation, InputVersion: inputVersion, Paths: append([]string{}, listing.ListPaths()...)})
	return s, inputVersion
}

func (s *Session) writeFile(path string, size int) bool {
	return s.ApplyEdit(newEdit("write %q", func(root string) error { return os.WriteFile(filepath.Join(root, path), make([]byte, size), 0o644) }, path))
}

// changeInput tries to commit the next version of the jobs' input.
func (d *Driver) changeInput(ctx context.Context, workspace string) {
	s, version := d.OpenJobSession(ctx, workspace)
	if s == nil {
		return
	}
	defer s.Close(ctx)
	var result client.CommitResult
	if s.writeFile(inputPath, version+1) && s.runCall(ctx, &history.Operation{}, func(ctx context.Context) (err error) {
		result, err = s.Executor.Client.Commit(ctx, s.path, client.CommitOptions{})
		return err
	}) == nil && !s.isLost() {
		d.History.AddJobSnapshot(history.JobSnapshot{Generation: result.Generation, InputVersion: version + 1})
	}
}

// PlayJob executes a keyed job, and after an unknown outcome takes the documented steps in a random order.
func (d *Driver) PlayJob(ctx context.Context, workspace string) {
	job := &history.Job{Key: "job-" + filepath.Base(d.NewPath())}
	defer d.History.AddJob(job)
	d.executeJob(ctx, workspace, job)
}

// jobExecution is one mount of a job.
type jobExecution struct {
	*Session
	job     *history.Job
	record  *history.Execution
	options client.CommitOptions
	// isAnswered is set once the client may have sent an acknowledgement or an abort. Until then the mount must have the job's options.
	isAnswered bool
	// isRebased is set once a rebase was sent. A commit with the job's options is then conditional only while the executor has the first.
	isRebased bool
}

// executeJob executes job on a peer, unless it has had all its executions.
func (d *Driver) executeJob(ctx context.Context, workspace string, job *history.Job) {
	if len(job.Executions) == maxExecutionCount {
		return
	}
	peer := *d
	peer.Executor = chooseOne(d.Random, d.Peers...)
	s, version := peer.OpenJobSession(ctx, workspace)
	if s == nil {
		return
	}
	e := &jobExecution{
		Session: s, job: job, record: &history.Execution{Path: fmt.Sprintf("%s-%d", job.Key, len(job.Executions)), InputVersion: version},
		options: client.CommitOptions{RequireUnchanged: []string{inputPath}, RequestID: job.Key, Message: job.Key},
	}
	job.Executions = append(job.Executions, e.record)
	if s.writeFile(e.record.Path, 1) {
		if d.Random.IntN(4) == 0 {
			d.changeInput(ctx, workspace)
		}
		e.commitAndResolve(ctx)
	}
	s.Close(ctx)
	if job.HasLostMount = job.HasLostMount || s.isLost(); e.record.IsDenied && len(job.Generations) == 0 {
		d.executeJob(ctx, workspace, job)
	}
}

func (e *jobExecution) runStep(ctx context.Context, name string, request func(context.Context) error) error {
	err := e.runCall(ctx, &history.Operation{}, request)
	e.record.Steps = append(e.record.Steps, strings.TrimSpace(name+" "+string(client.GetCode(err))))
	if err != nil && !isRetryable(err) && !errors.Is(err, client.ErrConflict) {
		e.reportFailure(fmt.Sprintf("%s of %v", name, e.job), err)
	}
	return err
}

// commit records a final result. With losesReply, the client gives up at a random moment, as if it had been killed.
func (e *jobExecution) commit(ctx context.Context, name string, options client.CommitOptions, losesReply bool) error {
	var result client.CommitResult
	err := e.runStep(ctx, name, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if losesReply {
			defer time.AfterFunc(time.Duration(e.Random.Int64N(int64(time.Millisecond)<<e.Random.IntN(7))), cancel).Stop()
		}
		result, err = e.Executor.Client.Commit(ctx, e.path, options)
		return err
	})
	if err == nil {
		e.job.Generations = append(e.job.Generations, result.Generation)
	}
	e.isAnswered = e.isAnswered || !errors.Is(err, client.ErrOutcomeUnknown)
	e.record.IsDenied = errors.Is(err, client.ErrConflict)
	return err
}

func (e *jobExecution) commitAndResolve(ctx context.Context) {
	err := e.commit(ctx, "commit", e.options, e.Random.IntN(3) != 0)
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		e.record.IsDenied = err != nil
		return
	}
	for isRetryable(err) && !e.isLost() {
		if ctx.Err() != nil {
			e.History.AddViolation("stall: the outcome stays unknown in %v", e.job)
			return
		}
		switch choice := e.Random.IntN(9); {
		case choice == 0 || e.isRebased && e.isAnswered:
			e.unmount(ctx)
			return
		case choice == 8:
			if e.abort(ctx) {
				return
			}
		case choice == 1:
			e.readLog(ctx)
		case choice == 2:
			e.executeJob(ctx, e.workspace, e.job)
		case choice == 3 && !e.isAnswered:
			e.isRebased = true
			_ = e.runStep(ctx, "rebase", func(ctx context.Context) error { // The next step gets the commit's result in any case.
				defer e.Executor.useFiles()()
				_, err := e.Executor.Client.Rebase(ctx, e.path, client.RebaseOptions{})
				if errors.Is(err, client.ErrInvalidArgument) && strings.Contains(err.Error(), "commit --abort") {
					return nil
				}
				return err
			})
		case choice < 7 && !e.isAnswered:
			err = e.commit(ctx, "plain commit", client.CommitOptions{}, e.Random.IntN(3) == 0)
		default:
			err = e.commit(ctx, "repeat", e.options, false)
		}
		time.Sleep(retryInterval)
	}
}

// abort drops the commit, and reports whether that has settled its outcome.
func (e *jobExecution) abort(ctx context.Context) bool {
	return e.runStep(ctx, "abort", func(ctx context.Context) error {
		_, err := e.Executor.Client.AbortCommit(ctx, e.path)
		e.isAnswered = e.isAnswered || errors.Is(err, client.ErrOutcomeUnknown)
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.CommittedGeneration != 0 {
			e.job.Generations = append(e.job.Generations, failure.CommittedGeneration)
			return nil
		}
		e.record.IsDenied = err == nil
		return err
	}) == nil
}

// unmount discards the mount. Only its first reply has the commit's outcome.
func (e *jobExecution) unmount(ctx context.Context) {
	var result client.UnmountResult
	err := e.runStep(ctx, "unmount", func(ctx context.Context) (err error) {
		result, err = e.Executor.Client.UnmountWithResult(ctx, e.path, client.UnmountOptions{Discard: true})
		return err
	})
	if commit := result.UnreportedCommit; commit != nil && commit.Applied {
		e.job.Generations = append(e.job.Generations, commit.Generation)
	} else {
		e.record.IsDenied = err == nil
	}
}

func (e *jobExecution) readLog(ctx context.Context) {
	_ = e.runStep(ctx, "log", func(ctx context.Context) error { // The next step gets the commit's result in any case.
		generations, err := chooseOne(e.Random, e.Peers...).Client.ReadLog(ctx, e.workspace, client.LogOptions{Limit: maxHistoricalAge})
		for _, generation := range generations {
			if generation.RequestID == e.job.Key {
				e.job.Generations = append(e.job.Generations, generation.Generation)
			}
		}
		return err
	})
}
