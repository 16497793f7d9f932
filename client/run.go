package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// Reservation is a writer's turn on contended paths. It is advisory: it orders writers, and storage still checks each commit.
type Reservation struct {
	id     []byte
	cancel context.CancelFunc
	stream io.Closer
}

// Reserve waits in the workspace's queue for paths. The context bounds only the wait.
// The turn lasts until a Commit uses it or Release is called, which the caller must do in either case.
func (c *Client) Reserve(ctx context.Context, workspace string, paths []string) (*Reservation, error) {
	streamContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	return query(streamContext, c, func(ctx context.Context, request *pb.HoldReservationRequest) (*Reservation, error) {
		stream, err := c.service.HoldReservation(ctx, request)
		if err != nil {
			cancel()
			return nil, err
		}
		reservation := &Reservation{cancel: cancel, stream: stream}
		if !stream.Receive() {
			defer reservation.Release()
			return nil, cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
		}
		reservation.id = stream.Msg().GetReservationId()
		return reservation, nil
	}, &pb.HoldReservationRequest{Workspace: workspace, Paths: encodePaths(paths)})
}

// Release ends the turn. It does nothing on a nil Reservation.
func (r *Reservation) Release() {
	if r != nil {
		r.cancel()
		_ = r.stream.Close() // It reports the cancellation.
	}
}

// RunOptions configures Run.
type RunOptions struct {
	// ScratchDirectory is the parent of the mounts. It defaults to os.TempDir().
	ScratchDirectory string
	// Mount.RequestID is ignored, since each execution has its own mount.
	Mount  MountOptions
	Commit CommitOptions
	// Retries is the number of reruns allowed after a conflict.
	Retries int
	// Timeout bounds each call to the executor, and not the work. Zero means no bound.
	Timeout time.Duration
}

// RunResult describes a run, also one that failed.
type RunResult struct {
	BaseGeneration uint64 `json:"base_generation"`
	// Generation is 0 if the run failed.
	Generation uint64 `json:"generation"`
	Changed    bool   `json:"changed"`
	// Attempts counts the deltas that storage judged, and Executions the calls of the work function.
	Attempts   int           `json:"attempts"`
	Executions int           `json:"executions"`
	Skipped    []SkippedPath `json:"skipped"`
	// KeptPath is the mount that was left in place because it may hold unsaved work, or "".
	KeptPath string `json:"kept_path"`
}

// Run mounts workspace, calls work, commits if that returns nil, and unmounts. An error of work is returned as it is.
//
// After a conflict it waits for its turn on the conflicting paths and calls work again on a new
// snapshot, so that competing runs execute at most twice each. Unsaved work is never discarded,
// except that of an execution which a later one superseded.
func (c *Client) Run(ctx context.Context, workspace string, options RunOptions, work func(context.Context, Mount) error) (RunResult, error) {
	if options.Retries > 0 && options.Mount.Generation != 0 {
		return RunResult{}, newError(ErrInvalidArgument, "a rerun needs the newest snapshot, so retries cannot be combined with generation %d", options.Mount.Generation)
	}
	options.Mount.RequestID = ""
	r := &run{client: c, workspace: workspace, options: options, result: RunResult{Skipped: []SkippedPath{}}}
	var contendedPaths []string
	for {
		path, err := r.execute(ctx, contendedPaths, work)
		conflict, isConflict := errors.AsType[*commitConflict](err)
		if !isConflict {
			r.finish(ctx, path, err == nil)
			return r.result, err
		}
		r.discardKeptMount(ctx)
		r.result.KeptPath = path
		if r.result.Executions > options.Retries {
			return r.result, conflict.err
		}
		for _, conflict := range conflict.err.Conflicts {
			contendedPaths = append(contendedPaths, conflict.Path)
		}
		slices.Sort(contendedPaths)
		contendedPaths = slices.Compact(contendedPaths)
	}
}

// commitConflict distinguishes the refusal of the run's own commit from a conflict that work returns.
type commitConflict struct{ err *Error }

func (c *commitConflict) Error() string { return c.err.Error() }

type run struct {
	client    *Client
	workspace string
	options   RunOptions
	result    RunResult
}

func (r *run) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.options.Timeout > 0 {
		return context.WithTimeout(ctx, r.options.Timeout)
	}
	return context.WithCancel(ctx)
}

// execute makes one attempt. It returns the path of the mount that may exist, or "".
func (r *run) execute(ctx context.Context, contendedPaths []string, work func(context.Context, Mount) error) (string, error) {
	commitOptions := r.options.Commit
	commitOptions.provisional = r.result.Executions < r.options.Retries
	if len(contendedPaths) > 0 {
		reserveContext, cancel := r.applyTimeout(ctx)
		defer cancel()
		// Without a turn the rerun is still correct, and only more likely to conflict.
		commitOptions.Reservation, _ = r.client.Reserve(reserveContext, r.workspace, contendedPaths)
		defer commitOptions.Reservation.Release()
	}

	directory := filepath.Join(cmp.Or(r.options.ScratchDirectory, os.TempDir()), "snapws-run-"+rand.Text()[:16])
	mountContext, cancel := r.applyTimeout(ctx)
	defer cancel()
	mount, err := r.client.Mount(mountContext, r.workspace, directory, r.options.Mount)
	if errors.Is(err, ErrOutcomeUnknown) {
		// The work has not started, so no commit is in doubt.
		_ = r.unmount(ctx, directory, UnmountOptions{})
		return "", newError(ErrUnavailable, "mount %q: %w", directory, errors.New(err.Error()))
	}
	if err != nil {
		return "", err
	}
	r.result.BaseGeneration = mount.Generation
	r.result.Executions++
	if err := work(ctx, mount); err != nil {
		return mount.Path, err
	}
	if r.options.Mount.ReadOnly {
		r.result.Generation = mount.Generation
		return mount.Path, nil
	}

	commitContext, cancel := r.applyTimeout(ctx)
	defer cancel()
	commit, err := r.client.Commit(commitContext, mount.Path, commitOptions)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == ErrConflict {
		r.result.Attempts++
		return mount.Path, &commitConflict{refusal}
	}
	if errors.Is(err, ErrOutcomeUnknown) {
		// Only this mount can resolve the commit, so it stays.
		r.discardKeptMount(ctx)
		r.result.KeptPath = mount.Path
		return "", err
	}
	r.result.Generation, r.result.Changed, r.result.Skipped = commit.Generation, commit.Changed, commit.Skipped
	r.result.Attempts += commit.Attempts
	return mount.Path, err
}

// finish removes the last execution's mount unless it holds unsaved work, and the previous one's if that is superseded.
func (r *run) finish(ctx context.Context, path string, saved bool) {
	if path == "" {
		return
	}
	kept := r.unmount(ctx, path, UnmountOptions{}) != nil
	if saved || kept {
		r.discardKeptMount(ctx)
	}
	if kept {
		r.result.KeptPath = path
	}
}

func (r *run) discardKeptMount(ctx context.Context) {
	if r.result.KeptPath != "" && r.unmount(ctx, r.result.KeptPath, UnmountOptions{Discard: true}) == nil {
		r.result.KeptPath = ""
	}
}

// lateUnmountTimeout bounds clean-up after the caller's context has ended.
const lateUnmountTimeout = 2 * time.Second

func (r *run) unmount(ctx context.Context, path string, options UnmountOptions) error {
	var cancel context.CancelFunc
	if ctx.Err() == nil {
		ctx, cancel = r.applyTimeout(ctx)
	} else {
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), lateUnmountTimeout)
	}
	defer cancel()
	if err := r.client.Unmount(ctx, path, options); err != nil {
		return err
	}
	_ = os.Remove(path) // The executor may have removed the empty directory already.
	return nil
}
