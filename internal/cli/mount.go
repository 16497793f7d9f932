package cli

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

func (a *app) newMountCommand() *cobra.Command {
	var options client.MountOptions
	command := a.newClientCommand("mount WS DIR", `Mount a private snapshot of a workspace

DIR must be absent or empty. The snapshot shows exactly one generation, no older
than any commit acknowledged before the mount began. Content that the cache lacks
arrives in the background, and a read waits for it.`,
		`snapws mount notes /tmp/notes
snapws mount notes /tmp/old --generation 7 --read-only
snapws mount notes /srv/run-42 --owner 1000:1000 --label run=42`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			mount, err := executor.Mount(ctx, arguments[0], arguments[1], options)
			if err != nil {
				return err
			}
			return a.printApplied(mount, func(out *textWriter) {
				out.printLine("Mounted generation %d of %s at %s", mount.Generation, mount.Workspace, formatPath(mount.Path))
			})
		})
	addMountFlags(command, &options)
	addLifetimeFlags(command, &options, "none")
	addNameFlag(command.Flags(), &options.Socket, "mount-socket", "create a socket at `PATH` that serves only this mount and its workspace, for the run")
	addNameFlag(command.Flags(), &options.Cgroup, "cgroup",
		"the directory `PATH` of the run's cgroup, which rebase --live and --allow-open-files freeze for an instant")
	addRequestIDFlag(command.Flags(), &options.RequestID)
	return command
}

func (a *app) newStatusCommand() *cobra.Command {
	return a.newMountCallCommand("status DIR", "List a mount's uncommitted changes", "snapws status /tmp/notes",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			status, err := executor.GetStatus(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(status, func(out *textWriter) {
				if len(status.Changes) == 0 {
					out.printLine("Generation %d, no uncommitted changes", status.Generation)
				} else {
					out.printLine("Generation %d, with uncommitted changes:", status.Generation)
				}
				out.printChanges(status.Changes)
				out.printSkipped(status.Skipped)
				if status.Problem != "" {
					out.printLine("This mount needs attention: %s", status.Problem)
				}
			})
		})
}

func (a *app) newCheckCommand() *cobra.Command {
	return a.newMountCallCommand("check DIR [PATH]...", `Check that what a run relies on is still current

It exits 3 if another commit has changed a PATH, a tracked read, or a path that the
mount has changed. PATH is as for --require-unchanged. It commits nothing.`, "snapws check /tmp/notes\nsnapws check . policy.json && ./send-refund",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			result, err := executor.Check(ctx, arguments[0], arguments[1:]...)
			if err != nil {
				return err
			}
			return a.printResult(result, func(out *textWriter) { out.printLine("Current at generation %d", result.Generation) })
		})
}

func (a *app) newCommitCommand() *cobra.Command {
	var options client.CommitOptions
	var isAbort bool
	command := a.newMountCallCommand("commit DIR", `Save a mount's changes as a new generation

The commit is refused (exit 3) if another commit changed one of its paths after the
mount's base. After any failure the mount keeps its changes. After exit 76, repeat
the command with the same flags to get the one true result, or drop the request with
--abort. A mount can commit many times.`,
		`snapws commit /tmp/notes -m "Add the plan"
snapws commit /tmp/notes --merge union
snapws commit /tmp/notes --path memory.jsonl
snapws commit /tmp/notes --require-unchanged config.json
snapws commit /tmp/notes --to-fork notes-rescued
snapws commit /tmp/notes --abort`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if isAbort {
				return a.abortCommit(ctx, executor, arguments[0])
			}
			return a.printCommitted(executor.Commit(ctx, arguments[0], options))
		})
	addCommitFlags(command, &options)
	command.Flags().StringArrayVar(&options.Paths, "path", nil, "save only the changes at or below `PATH`, which is relative to the mount's root (repeatable)")
	command.Flags().BoolVar(&options.AllowOpenFiles, "allow-open-files", false, "save files that are open for writing, which otherwise give busy")
	addNameFlag(command.Flags(), &options.ToFork, "to-fork", "save the mount's content as the new workspace `NEW`; this cannot conflict")
	command.Flags().BoolVar(&isAbort, "abort", false, "drop the commit that exited 76, unless it was applied; the mount keeps its changes")
	command.PreRunE = func(command *cobra.Command, _ []string) (err error) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if isAbort && flag.Changed && flag.Name != "abort" && flag.Name != "mount-id" {
				err = apierror.New(apierror.Usage, "--abort commits nothing, so it takes no --%s", flag.Name)
			}
		})
		return err
	}
	return command
}

func (a *app) abortCommit(ctx context.Context, executor *client.Client, directory string) error {
	result, err := executor.AbortCommit(ctx, directory)
	if err != nil {
		return err
	}
	return a.printApplied(result, func(out *textWriter) {
		if result.Aborted {
			out.printLine("Aborted the last commit, which was not applied")
		} else {
			out.printLine("No commit to abort")
		}
	})
}

func (a *app) newRebaseCommand() *cobra.Command {
	var options client.RebaseOptions
	command := a.newMountCallCommand("rebase DIR", `Move a mount to the newest generation, keeping its changes

An unresolved conflict exits 3 and changes nothing. The mount must not be in use,
except with --live, which changes the files in place while the run's cgroup is frozen.`,
		`snapws rebase /tmp/notes --merge text
snapws rebase . --live --merge union
snapws rebase /tmp/notes --ours plan.md --theirs data.db`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			result, err := executor.Rebase(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printApplied(result, func(out *textWriter) {
				out.printSkipped(result.Skipped)
				out.printLine("Rebased onto generation %d", result.Generation)
			})
		})
	addMergeFlag(command, &options.Merge)
	addAcceptTornFilesFlag(command.Flags(), &options.AcceptTornFiles)
	command.Flags().BoolVar(&options.Live, "live", false, "rebase in place, while processes use the mount; needs mount --cgroup")
	command.Flags().StringArrayVar(&options.Ours, "ours", nil, "keep the mount's version of `PATH` (repeatable)")
	command.Flags().StringArrayVar(&options.Theirs, "theirs", nil, "take upstream's version of `PATH` (repeatable)")
	addChoiceFlag(command, &options.Deletions, "deletions", "keep or undo the deletions of a side whose content --ours or --theirs drops",
		string(client.DeletionsKeep), string(client.DeletionsRestore))
	return command
}

func (a *app) newUnmountCommand() *cobra.Command {
	var options client.UnmountOptions
	command := a.newMountCallCommand("unmount DIR", `Remove a mount

It refuses while there are uncommitted changes, or a process uses the mount.`,
		`snapws unmount /tmp/notes
snapws unmount /tmp/notes --discard`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			result, err := executor.UnmountWithResult(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printApplied(result, func(out *textWriter) {
				if result.UnreportedCommit != nil {
					out.printUnreported(*result.UnreportedCommit)
				}
				out.printLine("Unmounted %s", formatPath(arguments[0]))
			})
		})
	command.Flags().BoolVar(&options.Discard, "discard", false, "drop uncommitted changes")
	return command
}

func (a *app) newMountsCommand() *cobra.Command {
	return a.newClientCommand("mounts", "List this executor's mounts", "snapws mounts",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			mounts, err := executor.ListMounts(ctx)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"mounts": mounts}, func(out *textWriter) {
				out.printLine("PATH\tWORKSPACE\tGENERATION\tLABELS\tPROBLEM")
				for _, mount := range mounts {
					out.printLine("%s\t%s\t%d\t%s\t%s", formatPath(mount.Path), mount.Workspace, mount.Generation, formatLabels(mount.Labels), mount.Problem)
				}
			})
		})
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ",")
}

func formatTime(value time.Time) string { return value.Local().Format(time.DateTime) }
