package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/cgroup"
	"github.com/quillfern/snapws/internal/executor/runguard"
	"github.com/quillfern/snapws/internal/platform/localpath"
	"github.com/quillfern/snapws/internal/runner"
)

type runReport struct {
	client.RunResult
	// CommandExitCode is that of the last execution, or null if there was none.
	CommandExitCode *int     `json:"command_exit_code"`
	KeptPathBase64  []byte   `json:"kept_path_base64,omitempty"`
	LeftPathsBase64 [][]byte `json:"left_paths_base64,omitempty"`
}

func (a *app) newRunCommand() *cobra.Command {
	var options client.RunOptions
	var spec runner.Spec
	var skipsIsolation bool
	var command *cobra.Command
	command = a.newClientCommand("run WS [flags] -- CMD...", `Run a command in a snapshot, and commit its changes

Mounts WS, runs CMD there, waits for all of its descendants, commits if CMD exited
with 0, and unmounts. A run that fails, is signalled or times out is not committed:
if it changed anything, its mount is kept and the path is printed.

With --retries, a run that conflicts waits for a reservation on the conflicting paths and
executes CMD again on a new snapshot. With --json, CMD's output goes to standard error.
CMD gets SNAPWS_WORKSPACE, SNAPWS_GENERATION and its mount socket as SNAPWS_SOCKET.
Where it can, run gives CMD a cgroup of its own, which "snapws rebase . --live" needs.

CMD sees the snapshot at `+runner.DefaultAt+`. Unless it is root, it cannot
reach the executor's socket, or other runs at the paths that snapws chooses.
That takes CAP_SYS_ADMIN or user namespaces.`,
		`snapws run notes -- make docs
snapws run notes --merge union -- sh -c 'echo done >> log.txt'
snapws run notes --at /workspace --owner 1000:1000 --retries 3 -- ./agent`,
		func(ctx context.Context, executor *client.Client, arguments []string) (err error) {
			defer func() {
				if _, hasReport := errors.AsType[*partialFailure](err); err != nil && !hasReport {
					err = &partialFailure{err, runReport{RunResult: client.NewRunResult()}}
				}
			}()
			if runner.HasChildren() {
				notifyTermination() // As in runInSnapshot.
				exitCode, err := runner.RepeatInChild(command.Context())
				if err == nil {
					os.Exit(exitCode)
				}
				return err
			}
			spec.Argv, spec.Owner, spec.Stdout = arguments[1:], options.Mount.Owner, os.Stdout
			if a.json {
				spec.Stdout = os.Stderr
			}
			if spec.At != "" {
				if spec.At, err = localpath.MakeAbsolute(spec.At); err != nil {
					return apierror.New(apierror.InvalidArgument, "resolve --at: %w", err)
				}
				if info, err := os.Stat(spec.At); spec.At == "/" || err == nil && !info.IsDir() {
					return apierror.New(apierror.InvalidArgument, "--at is %q, expected a directory other than the root", spec.At)
				}
			}
			options.CreatesSockets, spec.UsesNamespace = true, !skipsIsolation
			if options.ScratchDirectory, err = createScratchDirectory(options.ScratchDirectory, spec.UsesNamespace); err != nil {
				return err
			} else if spec.UsesNamespace {
				defer os.Remove(options.ScratchDirectory) // It stays if it holds a kept mount.
			}
			// Without a cgroup the command still runs, and its live rebases are refused.
			if spec.Cgroup, _ = cgroup.CreateChild(cgroup.AnyVersion); spec.Cgroup != nil {
				defer spec.Cgroup.Remove() //nolint:errcheck // A later run removes what remains.
				options.Mount.Cgroup, options.Mount.IsCgroupOptional = spec.Cgroup.Path, true
			}
			return a.runInSnapshot(ctx, executor, arguments[0], options, spec)
		})
	command.Args = func(command *cobra.Command, arguments []string) error {
		if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
			return errors.New("expected a workspace, then --, then the command")
		}
		if options.Retries < 0 || options.Timeout < 0 {
			return errors.New("--retries and --call-timeout cannot be negative")
		}
		return nil
	}
	flags := command.Flags()
	addMountFlags(command, &options.Mount)
	addLifetimeFlags(command, &options.Mount, "1h, which run renews")
	flags.BoolVar(&options.DiscardOnFailure, "discard-on-failure", false, "keep no mount after a failure or a conflict, unless the commit's outcome is unknown")
	addCommitFlags(command, &options.Commit)
	flags.BoolVar(&options.Propose, "propose", false, "end with a proposal for 'snapws merge' in place of a commit")
	addNameFlag(flags, &spec.At, "at", "show the snapshot at `PATH` (default "+runner.DefaultAt+")")
	flags.BoolVar(&skipsIsolation, "no-isolation", false, "use no namespace, unless for --at: CMD sees a new path each time, and has all the access of its user")
	flags.IntVar(&options.Retries, "retries", 0, "after a conflict, rerun on a new snapshot up to `N` times")
	flags.StringVar(&options.ScratchDirectory, "scratch-dir", "", "mount under this `directory` (default $TMPDIR, else /tmp)")
	flags.DurationVar(&options.Timeout, "call-timeout", 0, "bound on each mount and commit, and unlike --timeout not on CMD")
	return command
}

// readFlushTimeout bounds how long a finished run waits for the executor to process its reads, without --call-timeout.
const readFlushTimeout = 30 * time.Second

func (a *app) runInSnapshot(ctx context.Context, executor *client.Client, workspace string, options client.RunOptions, spec runner.Spec) error {
	// A second signal must not end this process, which would leave the command's descendants running in a mount that no result names.
	notifyTermination()
	catchBrokenPipe() // The command's reader can be gone when the run reports that it committed.
	var report runReport
	var err error
	report.RunResult, err = executor.Run(ctx, workspace, options, func(ctx context.Context, mount client.Mount) error {
		a.progress.clear()
		spec.Directory, spec.Socket = mount.Path, mount.Socket
		ownerID := uint32(os.Geteuid())
		if ownerID == 0 && spec.Owner != nil {
			ownerID = spec.Owner.UID
		}
		if spec.UsesNamespace && ownerID != 0 {
			guard, removeGuard, err := runguard.Listen(mount.Path, ownerID)
			if err != nil {
				return err
			}
			defer removeGuard()
			spec.Guard = guard
			if spec.Hidden, err = listHiddenPaths(ctx, executor, a.getSocket(), options.ScratchDirectory); err != nil {
				return err
			}
		}
		spec.Environment = []string{"SNAPWS_WORKSPACE=" + workspace, fmt.Sprintf("SNAPWS_GENERATION=%d", mount.Generation)}
		if mount.ReadTracking == "exact" {
			// A description of the mount includes the queued reads, whose paths the executor can resolve only while the bind mount is attached.
			spec.BeforeDetach = func() {
				ctx, cancel := context.WithTimeout(ctx, cmp.Or(options.Timeout, readFlushTimeout))
				defer cancel()
				_, _ = executor.Renew(ctx, mount.Path) // After a failure, more paths may count as tracked.
			}
		}
		signals := notifyTermination()
		exitCode, err := runner.Run(ctx, spec)
		interrupt := cmp.Or(findInterrupt(signals), context.Cause(ctx))
		report.CommandExitCode = &exitCode
		switch {
		case err != nil:
			return err
		case errors.Is(ctx.Err(), context.DeadlineExceeded):
			return apierror.New(apierror.Unavailable, "the command exceeded --timeout %s, less the time for the clean-up, so run made no commit", a.timeout)
		case interrupt != nil:
			return apierror.New(apierror.CommandFailed, "%w, so run made no commit", interrupt)
		case exitCode != 0:
			return apierror.New(apierror.CommandFailed, "the command exited with code %d, so run made no commit", exitCode)
		}
		return nil
	})
	a.progress.clear()
	if !utf8.ValidString(report.KeptPath) {
		report.KeptPathBase64 = []byte(report.KeptPath)
	}
	for _, path := range report.LeftPaths {
		if !utf8.ValidString(path) {
			report.LeftPathsBase64 = append(report.LeftPathsBase64, []byte(path))
		}
	}
	if errors.Is(err, client.ErrOutcomeUnknown) && options.Propose {
		err = fmt.Errorf("%w\nTo do so, run: %s", err, formatProposeCommand(a.socket, report.KeptPath))
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w\nTo get the commit's one true result, run: %s", err, formatCommitCommand(a.socket, report.KeptPath, options.Commit))
	}
	switch {
	case a.json && err != nil:
		return &partialFailure{err, report}
	case a.json:
		return a.printApplied(report, nil)
	}
	// Standard output belongs to the command.
	for _, skipped := range describeSkipped(report.Skipped) {
		fmt.Fprintf(&a.stderr, "snapws: skipped %s (%s)\n", skipped.Path, escapeText(skipped.Reason))
	}
	for _, warning := range report.Warnings {
		fmt.Fprintf(&a.stderr, "snapws: warning: %s\n", escapeText(warning))
	}
	if !report.KeptUntil.IsZero() && time.Until(report.KeptUntil) <= 0 {
		fmt.Fprintf(&a.stderr, "snapws: the executor has not confirmed that the mount is kept at %s; it may be gone if it had no unsaved work, "+
			"and otherwise needs 'snapws renew' with --ttl 0\n", formatPath(report.KeptPath))
	} else if !report.KeptUntil.IsZero() {
		fmt.Fprintf(&a.stderr, "snapws: the executor has not confirmed that the mount is kept at %s; it can expire from %s on, unless you run 'snapws renew' "+
			"on it with --ttl 0\n", formatPath(report.KeptPath), formatTime(report.KeptUntil))
	} else if report.KeptPath != "" {
		fmt.Fprintf(&a.stderr, "snapws: the mount is kept at %s\n", formatPath(report.KeptPath))
	}
	for _, path := range report.LeftPaths {
		if err == nil { // An error names them itself.
			fmt.Fprintf(&a.stderr, "snapws: the mount at %s could not be removed\n", formatPath(path))
		}
	}
	if err == nil && report.Checkpoint != "" {
		fmt.Fprintf(&a.stderr, "snapws: proposed checkpoint %s of %s\n", report.Checkpoint, escapeText(workspace))
	} else if err == nil && report.Replayed && !report.Changed {
		fmt.Fprintf(&a.stderr, "snapws: an earlier request with this ID changed nothing in %s\n", escapeText(workspace))
	} else if err == nil && report.Replayed {
		fmt.Fprintf(&a.stderr, "snapws: an earlier request with this ID committed generation %d of %s\n", report.Generation, escapeText(workspace))
	} else if err == nil && report.Changed {
		fmt.Fprintf(&a.stderr, "snapws: committed generation %d of %s\n", report.Generation, escapeText(workspace))
	}
	return err
}
