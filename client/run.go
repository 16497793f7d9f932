package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/platform/runroot"
	"github.com/quillfern/snapws/proto/pb"
)

// Reservation is a writer's advisory lock on contended paths. It orders writers, and storage still checks each commit.
type Reservation struct {
	id     []byte
	cancel context.CancelFunc
	stream io.Closer
}

// Reserve waits in the workspace's queue for paths. The context bounds only the wait.
// The reservation lasts until a Commit uses it or Release is called, which the caller must do in either case.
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

// Release ends the reservation. It does nothing on a nil Reservation.
func (r *Reservation) Release() {
	if r != nil {
		r.cancel()
		_ = r.stream.Close() // It reports the cancellation.
	}
}

// RunOptions configures Run.
type RunOptions struct {
	// ScratchDirectory is the parent of the mounts. It defaults to this user's run root in os.TempDir(), which isolated runs cannot reach.
	ScratchDirectory string
	// CreatesSockets gives each execution a mount socket, in a directory of its own beside the mount. Mount.Socket names it to work.
	CreatesSockets bool
	// DiscardOnFailure keeps no mount after an error, unless that is ErrOutcomeUnknown.
	DiscardOnFailure bool
	// Mount.RequestID and Mount.Socket are ignored, since each execution has its own mount.
	// Mount.TTL defaults to DefaultRunTTL. Run renews it, and removes it from the mount that it keeps.
	Mount  MountOptions
	Commit CommitOptions
	// Propose ends the run with a proposal in place of a commit, for Merge. Commit may then have only preconditions, which the proposal carries.
	Propose bool
	// Retries is the number of reruns allowed after a conflict.
	Retries int
	// Timeout bounds each call to the executor, and not the work. Zero means no bound.
	Timeout time.Duration
}

// RunResult describes a run, also one that failed.
type RunResult struct {
	// BaseGeneration is that of the last execution, or after an error that of KeptPath.
	BaseGeneration uint64 `json:"base_generation"`
	// Generation is 0 if the run failed.
	Generation uint64 `json:"generation"`
	Changed    bool   `json:"changed"`
	// Attempts counts the deltas that storage judged, and Executions the calls of the work function.
	Attempts   int           `json:"attempts"`
	Executions int           `json:"executions"`
	Skipped    []SkippedPath `json:"skipped"`
	// Warnings are those of CommitResult.
	Warnings []string `json:"warnings,omitempty"`
	// Replayed says that Generation is that of an earlier commit with the same Commit.RequestID, and this run saved nothing.
	Replayed bool `json:"replayed"`
	// Checkpoint is the ID of the proposal of a run with Propose. Generation is then the run's base, and Changed is false.
	Checkpoint string `json:"checkpoint,omitempty"`
	// KeptPath is the mount that was left in place because it may hold unsaved work, or "".
	KeptPath string `json:"kept_path"`
	// KeptUntil is zero if the executor has confirmed that KeptPath has no TTL. Otherwise that mount can end from this time on.
	// It has passed already if the mount's unmount got no response: the executor then removes the mount unless it has unsaved work.
	KeptUntil time.Time `json:"kept_until,omitzero"`
	// LeftPaths are the other mounts that stay: those that could not be removed, and that of a rerun whose work failed.
	// They keep their TTL, and the run's error names them too.
	LeftPaths []string `json:"left_paths"`
	// Conflicts are those that refused the run's commits, also if a rerun succeeded.
	Conflicts []Conflict `json:"conflicts"`
	// Timings has the sums of "mount", "command", "commit", "reservation" and "unmount". The executor's log divides the calls further.
	Timings Timings `json:"timings"`
	// GenerationID is as in CommitResult.
	GenerationID string `json:"generation_id"`
}

// NewRunResult returns the result of a run that has not begun. Its lists marshal as [].
func NewRunResult() RunResult {
	return RunResult{Skipped: []SkippedPath{}, LeftPaths: []string{}, Conflicts: []Conflict{}, Timings: Timings{}}
}

// Run mounts workspace, calls work, commits if that returns nil, and unmounts. An error of work is returned as it is,
// unless it must name a mount: the kept one after ctx has ended, or one of LeftPaths.
// After ErrOutcomeUnknown, call Commit on KeptPath with options.Commit. With Propose, call Checkpoint: only one proposal of a mount can be merged.
// The preconditions and the Save paths of options.Commit hold for every commit of the run's mounts, also a later one, except those through Mount.Socket.
//
// After a conflict it waits for a reservation on the conflicting paths and calls work again on a new
// snapshot, so that competing runs execute at most twice each. Unsaved work is never discarded,
// except that of an execution which a later one whose work succeeded, or an earlier commit with the same request ID, superseded.
// If that commit is known at the start, work is not called. No rerun follows work that has saved a commit without a request ID.
func (c *Client) Run(ctx context.Context, workspace string, options RunOptions, work func(context.Context, Mount) error) (result RunResult, err error) {
	result = NewRunResult()
	if options.Retries > 0 && options.Mount.Checkpoint != "" {
		return result, newError(ErrInvalidArgument, "a rerun needs the newest snapshot, so retries cannot be combined with a checkpoint")
	}
	if err := options.checkProposalOptions(); err != nil {
		return result, err
	}
	options.Mount.applyRunDefaults()
	options.Mount.requiresReview = options.Propose
	if commit := options.Commit; commit.RequireHead || len(commit.RequireUnchanged) > 0 {
		if options.Mount.ReadOnly {
			return result, newError(ErrInvalidArgument, "a read-only run makes no commit, so nothing would check its preconditions; use check inside the run")
		}
		options.Mount.runPreconditions = &pb.RunPreconditions{RequireUnchanged: encodePaths(commit.RequireUnchanged), RequireHead: commit.RequireHead}
	}
	if commit := options.Commit; len(commit.Save) > 0 {
		options.Mount.runOverrides = &pb.PathOverrides{SavedPaths: encodePaths(commit.Save), OmittedPaths: encodePaths(commit.Omit)}
	}
	options.Commit.ReplayedChanges = cmp.Or(options.Commit.ReplayedChanges, ReplayedSkip)
	if options.Retries > 0 && options.Mount.Generation != 0 {
		return result, newError(ErrInvalidArgument, "a rerun needs the newest snapshot, so retries cannot be combined with generation %d",
			options.Mount.Generation)
	}
	if options.ScratchDirectory == "" {
		if options.ScratchDirectory, err = runroot.Create(""); err != nil {
			return result, newError(ErrInvalidArgument, "cannot use the temporary directory; set ScratchDirectory or TMPDIR: %w", err)
		}
	}
	scratchDirectory, err := resolveDirectory(options.ScratchDirectory) // work may change the working directory.
	if err != nil {
		return result, err
	}
	options.ScratchDirectory, options.Mount.RequestID, options.Mount.Socket = scratchDirectory, "", ""
	ctx, stopDetector := c.withStallDetector(ctx)
	defer stopDetector()
	r := &run{
		client: c, workspace: workspace, options: options, result: result,
		mounts: map[string]Mount{}, stopRenewals: map[string]func() time.Time{}, pendingUnmounts: map[string]UnmountOptions{},
	}
	if err := r.checkCommitOptions(ctx); err != nil {
		return r.result, err
	}
	if err := r.lookUpResult(ctx); err != nil || r.result.Replayed {
		return r.result, err
	}
	defer func() { err = r.end(ctx, err); result = r.result }()
	var contendedPaths []string
	for {
		path, err := r.execute(ctx, contendedPaths, work)
		conflict, isConflict := errors.AsType[*commitConflict](err)
		if !isConflict {
			r.finish(ctx, path, err == nil)
			return r.result, err
		}
		r.replaceKeptMount(ctx, path)
		r.result.Conflicts = append(r.result.Conflicts, conflict.err.Conflicts...)
		if r.result.Executions > options.Retries {
			return r.result, conflict.err
		} else if generation := conflict.err.unkeyedGeneration; generation != 0 {
			conflict.err.Message = fmt.Sprintf("no rerun follows, because the run has committed generation %d without a request ID, and would commit that again: %s",
				generation, conflict.err.Message)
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
	// stopRenewals has an element for each mount, by path.
	stopRenewals map[string]func() time.Time
	// mounts has the mount of each execution, by path.
	mounts map[string]Mount
	// pendingUnmounts has the unmounts without a response, by path. The executor may still complete them.
	pendingUnmounts map[string]UnmountOptions
	// hasWorkFailed says that the last execution is incomplete, so it supersedes no earlier one.
	hasWorkFailed bool
}

// addTiming counts the time since start for phase, in whole microseconds.
func (r *run) addTiming(phase string, start time.Time) {
	r.result.Timings[phase] = math.Round(r.result.Timings[phase]*1000+float64(time.Since(start).Microseconds())) / 1000
}

func (r *run) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.options.Timeout > 0 {
		return context.WithTimeout(ctx, r.options.Timeout)
	}
	return context.WithCancel(ctx)
}

// checkCommitOptions fails before the work if the executor would refuse the options of its commit.
func (r *run) checkCommitOptions(ctx context.Context) error {
	request, err := r.options.Commit.encode()
	if err != nil {
		return err
	}
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	return r.client.checkFields(ctx, request)
}

// lookUpResult adopts the result of an earlier commit with the run's request ID, if there is one.
func (r *run) lookUpResult(ctx context.Context) error {
	if r.options.Commit.RequestID == "" || r.options.Mount.ReadOnly {
		return nil
	}
	defer r.addTiming("commit", time.Now())
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	first, err := query(ctx, r.client, r.client.service.LookupCommit, &pb.LookupCommitRequest{
		Workspace: r.workspace, RequestKey: r.options.Commit.RequestID, ToFork: r.options.Commit.ToFork,
		RequireUnchanged: encodePaths(r.options.Commit.RequireUnchanged), RequireHead: r.options.Commit.RequireHead,
	})
	if first.GetGeneration() != 0 {
		r.result.BaseGeneration, r.result.Generation = first.GetBaseGeneration(), first.GetGeneration()
		r.result.GenerationID = hex.EncodeToString(first.GetGenerationId())
		r.result.Changed, r.result.Replayed = !first.GetIsUnchanged(), true
	}
	return err
}

// execute makes one attempt. It returns the path of the mount that may exist, or "".
func (r *run) execute(ctx context.Context, contendedPaths []string, work func(context.Context, Mount) error) (string, error) {
	commitOptions := r.options.Commit
	commitOptions.provisional = r.result.Executions < r.options.Retries
	if len(contendedPaths) > 0 {
		start := time.Now()
		// The wait lasts as long as the earlier reruns, so the timeout of a call does not bound it.
		// Without a reservation the rerun is still correct, and only more likely to conflict.
		commitOptions.Reservation = r.reservePaths(ctx, contendedPaths)
		r.options.Mount.Reservation = commitOptions.Reservation
		r.addTiming("reservation", start)
		defer commitOptions.Reservation.Release()
	}

	directory := filepath.Join(r.options.ScratchDirectory, "snapws-run-"+rand.Text()[:16])
	if r.options.CreatesSockets {
		r.options.Mount.Socket = filepath.Join(directory+socketDirectorySuffix, "mount.sock")
	}
	mountContext, cancel := r.applyTimeout(ctx)
	defer cancel()
	start := time.Now()
	mount, err := r.client.Mount(mountContext, r.workspace, directory, r.options.Mount)
	r.addTiming("mount", start)
	if errors.Is(err, ErrOutcomeUnknown) {
		// The work has not started, so no commit is in doubt.
		message := err.Error()
		if err := r.unmount(ctx, directory, UnmountOptions{}); err == nil {
			message = strings.TrimSuffix(message, formatKeptMountSuffix(directory))
		} else if !errors.Is(err, ErrNotFound) {
			r.addLeftMount(directory)
		}
		return "", newError(ErrUnavailable, "mount %q: %w", directory, errors.New(message))
	}
	if err != nil {
		_ = os.Remove(directory + socketDirectorySuffix) // It may not exist.
		return "", err
	}
	r.result.BaseGeneration = mount.Generation
	r.result.Executions++
	r.startRenewal(mount)
	start = time.Now()
	err = work(ctx, mount)
	r.addTiming("command", start)
	if r.hasWorkFailed = err != nil; r.hasWorkFailed {
		return mount.Path, err
	}
	if r.options.Mount.ReadOnly {
		r.result.Generation, r.result.GenerationID = mount.Generation, mount.GenerationID
		return mount.Path, nil
	}

	commitContext, cancel := r.applyTimeout(ctx)
	defer cancel()
	if start = time.Now(); r.options.Propose {
		defer r.addTiming("commit", start)
		if err = r.propose(commitContext, mount); errors.Is(err, ErrOutcomeUnknown) {
			r.replaceKeptMount(ctx, mount.Path)
			return "", err
		}
		return mount.Path, err
	}
	commit, err := r.commitOwnWork(commitContext, mount.Path, commitOptions)
	r.addTiming("commit", start)
	if errors.Is(err, ErrOutcomeUnknown) && ctx.Err() != nil {
		commit, err = r.recoverCanceledCommit(ctx, mount.Path, commitOptions, err)
	}
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == ErrConflict {
		r.result.Attempts++
		return mount.Path, &commitConflict{refusal}
	}
	if errors.Is(err, ErrOutcomeUnknown) {
		// Only this mount can resolve the commit, so it stays.
		r.replaceKeptMount(ctx, mount.Path)
		return "", err
	}
	r.result.Generation, r.result.GenerationID, r.result.Changed, r.result.Skipped = commit.Generation, commit.GenerationID, commit.Changed, commit.Skipped
	r.result.Warnings = commit.Warnings
	r.result.Attempts, r.result.Replayed = r.result.Attempts+commit.Attempts, commit.Replayed
	return mount.Path, err
}

// propose leaves the mount's changes as they are after a failure.
func (r *run) propose(ctx context.Context, mount Mount) error {
	proposal, err := r.client.Checkpoint(r.nameMount(ctx, mount.Path), mount.Path, CheckpointOptions{Propose: true})
	if errors.Is(err, ErrOutcomeUnknown) {
		return newError(ErrOutcomeUnknown, "the proposal may exist, so do not repeat the run; propose the kept mount again, "+
			"since only one of its proposals can be merged: %w", err)
	} else if err == nil {
		r.result.Checkpoint, r.result.Skipped = proposal.ID, proposal.Skipped
		r.result.Generation, r.result.GenerationID = mount.Generation, mount.GenerationID
	}
	return err
}

// reservePaths returns nil after a failure. It gives up once the executor does not answer a probe within the timeout.
func (r *run) reservePaths(ctx context.Context, paths []string) *Reservation {
	ctx, cancel := context.WithCancel(ctx)
	var prober sync.WaitGroup
	defer prober.Wait()
	defer cancel()
	prober.Go(func() {
		for r.options.Timeout > 0 {
			select {
			case <-ctx.Done():
				return
			case <-time.After(r.options.Timeout):
			}
			probeContext, cancelProbe := r.applyTimeout(ctx)
			_, err := query(probeContext, r.client, r.client.service.GetProgress, &pb.GetProgressRequest{})
			if cancelProbe(); errors.Is(err, ErrUnavailable) {
				cancel()
			}
		}
	})
	reservation, _ := r.client.Reserve(ctx, r.workspace, paths)
	return reservation
}

// commitOwnWork commits again if the first call only got the answer to an earlier request, which a checkpoint or the work itself has left.
func (r *run) commitOwnWork(ctx context.Context, path string, options CommitOptions) (CommitResult, error) {
	ctx = r.nameMount(ctx, path)
	commit, err := r.client.Commit(ctx, path, options)
	isOtherWorkspace := commit.Workspace != "" && commit.Workspace != cmp.Or(options.ToFork, r.workspace)
	failure, _ := errors.AsType[*Error](err)
	if isOtherWorkspace || commit.Replayed && options.RequestID == "" || failure != nil && failure.concernsEarlierRequest {
		return r.client.Commit(ctx, path, options)
	}
	return commit, err
}

// finish removes the last execution's mount unless it holds unsaved work, and the previous one's if that is superseded.
func (r *run) finish(ctx context.Context, path string, saved bool) {
	if path == "" {
		return
	}
	// The changes of a read-only mount are those of its checkpoint, which stays. So does a proposal.
	isCopy := r.options.Mount.ReadOnly && r.options.Mount.Checkpoint != "" || r.result.Checkpoint != ""
	err := r.unmount(ctx, path, UnmountOptions{Discard: isCopy || r.result.Replayed && r.options.Commit.RequestID != ""})
	switch {
	case err == nil && saved:
		r.replaceKeptMount(ctx, "")
	case err == nil:
	case r.hasWorkFailed:
		r.addLeftMount(path)
	default:
		r.replaceKeptMount(ctx, path)
	}
}

// replaceKeptMount makes path, which may be "", the kept mount, and discards the one that it supersedes.
func (r *run) replaceKeptMount(ctx context.Context, path string) {
	if r.result.KeptPath != "" && !r.discardMount(ctx, r.result.KeptPath) {
		r.result.LeftPaths = append(r.result.LeftPaths, r.result.KeptPath)
	}
	r.result.KeptPath = path
}

// addLeftMount records a mount that stays, and that supersedes no other.
func (r *run) addLeftMount(path string) {
	if r.result.KeptPath == "" {
		r.result.KeptPath = path
	} else {
		r.result.LeftPaths = append(r.result.LeftPaths, path)
	}
}

// discardMount reports whether the mount at path has ended.
func (r *run) discardMount(ctx context.Context, path string) bool {
	return r.unmount(ctx, path, UnmountOptions{Discard: true}) == nil
}

const socketDirectorySuffix = ".socket"

func (r *run) unmount(ctx context.Context, path string, options UnmountOptions) error {
	defer r.addTiming("unmount", time.Now())
	ctx, endGracePeriod := withGracePeriod(r.nameMount(ctx, path))
	defer endGracePeriod()
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	request := &pb.UnmountRequest{Directory: []byte(path), Discard: options.Discard}
	if options.Discard {
		request.MountId = r.mounts[path].ID // The executor then completes the call after the grace period too.
	} else {
		request.UnlessUnreported = r.result.Generation == 0 // The work may have failed without the result of its own commit.
	}
	_, err := mutate(ctx, r.client, r.client.service.Unmount, request)
	if failure, _ := errors.AsType[*Error](err); failure != nil && failure.cause == nil { // The executor has responded.
		delete(r.pendingUnmounts, path)
	} else if errors.Is(err, ErrOutcomeUnknown) {
		r.pendingUnmounts[path] = options
	}
	if err != nil {
		if mount, isKnown := r.mounts[path]; !isKnown || !r.client.hasMountEnded(ctx, mount, err) {
			return err
		}
	}
	_ = os.Remove(path) // The executor may have removed the empty directory already.
	_ = os.Remove(path + socketDirectorySuffix)
	return nil
}
