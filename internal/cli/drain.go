package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

const drainPollInterval = 250 * time.Millisecond

type drainReport struct {
	Draining    bool                     `json:"draining"`
	MountCount  int                      `json:"mount_count"`
	Checkpoints []client.MountCheckpoint `json:"checkpoints,omitzero"`
	Failed      []client.KeptMount       `json:"failed,omitzero"`
}

func (a *app) newDrainCommand() *cobra.Command {
	var cancel, wait, makesCheckpoints bool
	var options client.CheckpointOptions
	command := a.newClientCommand("drain", `Stop this executor from taking new mounts

Existing mounts keep working and can commit. A restart or --cancel ends the drain.
With --checkpoint, exit 0 means that every mount with changes can be resumed elsewhere.`,
		"snapws drain --wait --timeout 1h\nsnapws drain --checkpoint\nsnapws drain --cancel",
		func(ctx context.Context, executor *client.Client, _ []string) (err error) {
			if cancel && (wait || makesCheckpoints) {
				return newUsageError("--cancel excludes --wait and --checkpoint")
			} else if options.TTL != 0 && !makesCheckpoints {
				return newUsageError("--ttl needs --checkpoint")
			}
			report := drainReport{Draining: !cancel}
			if makesCheckpoints {
				var result client.DrainResult
				result, err = executor.DrainWithCheckpoints(ctx, options)
				report.MountCount, report.Checkpoints, report.Failed = result.MountCount, result.Checkpoints, result.Failed
			} else {
				report.MountCount, err = executor.SetDraining(ctx, !cancel)
				if wait && errors.Is(err, client.ErrOutcomeUnknown) { // As after any timeout of --wait, the drain stays.
					err = apierror.New(apierror.Busy, "the executor may be draining, and its mounts are unknown: %s", err.Error())
				}
			}
			for err == nil && wait && report.MountCount > 0 {
				select {
				case <-ctx.Done():
					err = apierror.New(apierror.Busy, "the executor is draining, and still has %d mount(s)", report.MountCount)
				case <-time.After(drainPollInterval):
					report.MountCount, err = executor.PollDrain(ctx)
				}
			}
			return a.printDrain(report, err)
		})
	command.Flags().BoolVar(&cancel, "cancel", false, "take new mounts again")
	command.Flags().BoolVar(&wait, "wait", false, "return when no mount is left")
	command.Flags().BoolVar(&makesCheckpoints, "checkpoint", false, "make a checkpoint of each mount with changes")
	addTTLFlag(command.Flags(), &options.TTL, "keep the checkpoints for this `duration` (default the cluster's retention)")
	return command
}

// printDrain prints the checkpoints that were made even if err is set, and returns err.
func (a *app) printDrain(report drainReport, err error) error {
	if err != nil && len(report.Checkpoints)+len(report.Failed) == 0 {
		return err
	} else if err != nil && a.json {
		return &partialFailure{err, report}
	}
	printErr := a.printApplied(report, func(out *textWriter) {
		out.printLine("draining: %t; mounts: %d", report.Draining, report.MountCount)
		for _, made := range report.Checkpoints {
			out.printLine("%s\t%s\t%s\t%s", formatPath(made.Path), made.Workspace, made.Checkpoint, formatLabels(made.Labels))
		}
		for _, failed := range report.Failed {
			out.printLine("%s\t%s", formatPath(failed.Path), failed.Message)
		}
	})
	return cmp.Or(err, printErr)
}

func (a *app) newCleanupCommand() *cobra.Command {
	var options client.CleanupOptions
	var command *cobra.Command
	command = a.newClientCommand("cleanup", `Unmount the mounts that crashed or losing runs left on this executor

It keeps and lists each mount that is in use, has unsaved changes, or was
mounted or renewed within its TTL.`, "snapws cleanup --older-than 6h\nsnapws cleanup --label task=42 --discard",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			if options.Discard && len(options.Labels) == 0 {
				return newUsageError("--discard needs --label")
			} else if len(options.Labels) > 0 && !command.Flags().Changed("older-than") {
				options.OlderThan = 0
			}
			result, err := executor.Cleanup(ctx, options)
			if err != nil && len(result.Unmounted)+len(result.Kept) == 0 {
				return err
			} else if err != nil && a.json {
				return &partialFailure{err, result}
			}
			printErr := a.printApplied(result, func(out *textWriter) {
				out.printLine("unmounted %d, kept %d", len(result.Unmounted), len(result.Kept))
				for _, commit := range result.UnreportedCommits {
					out.printUnreported(commit)
				}
				for _, mount := range result.Kept {
					out.printLine("%s\t%s", formatPath(mount.Path), mount.Message)
				}
			})
			return cmp.Or(err, printErr)
		})
	command.Flags().DurationVar(&options.OlderThan, "older-than", 24*time.Hour,
		"consider only mounts that were made at least this `duration` ago; with --label, 0 by default")
	options.Labels = addLabelFlag(command.Flags(), "consider only mounts with the label `KEY=VALUE` (repeatable)")
	command.Flags().BoolVar(&options.Discard, "discard", false, "drop the uncommitted changes of the mounts that --label selects")
	return command
}
