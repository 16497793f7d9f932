package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/client"
)

// addMountTTLFlag adds a --ttl whose value 0 is client.NoTTL.
func addMountTTLFlag(flags *pflag.FlagSet, ttl *time.Duration, usage string) {
	flags.Func("ttl", usage, func(text string) (err error) {
		if *ttl, err = time.ParseDuration(text); err != nil || *ttl < 0 {
			return errors.New("expected a duration, such as 90s or 1h, or 0 for none")
		} else if *ttl == 0 {
			*ttl = client.NoTTL
		}
		return nil
	})
}

// addLifetimeFlags adds the flags of checkpoints and TTLs that mount and run share.
func addLifetimeFlags(command *cobra.Command, options *client.MountOptions, defaultTTL string) {
	addNameFlag(command.Flags(), &options.Checkpoint, "checkpoint", "resume the checkpoint `ID`, with its uncommitted changes")
	addMountTTLFlag(command.Flags(), &options.TTL, "unmount it once it has not been renewed for this `duration` and is unused (default "+defaultTTL+")")
	addChoiceFlag(command, &options.OnExpiry, "on-expiry", "what becomes of the changes when the TTL has passed (default checkpoint)",
		string(client.ExpiryCheckpoint), string(client.ExpiryDiscard))
}

func (a *app) newCheckpointCommand() *cobra.Command {
	var options client.CheckpointOptions
	var listedWorkspace, deletedID string
	command := a.newMountCallCommand("checkpoint [DIR]", `Store a mount with its uncommitted changes, to resume it on any executor

A checkpoint is as durable as a commit. It makes no generation, and cannot conflict.
'snapws mount WS DIR --checkpoint ID' resumes it, any number of times.`,
		`snapws checkpoint /tmp/notes --ttl 24h
snapws checkpoint --list notes
snapws checkpoint --delete 0123456789abcdef0123456789abcdef`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			isDirectory, isList, isDeletion := len(arguments) > 0, listedWorkspace != "", deletedID != ""
			switch {
			case isDirectory && !isList && !isDeletion:
				return a.printCheckpoint(executor.Checkpoint(ctx, arguments[0], options))
			case isDirectory || isList == isDeletion || options.TTL != 0 || options.Propose:
				return newUsageError("expected one of DIR [--ttl D] [--propose], --list WS and --delete ID")
			case isList:
				return a.printCheckpoints(executor.ListCheckpoints(ctx, listedWorkspace))
			}
			deleted, err := executor.DeleteCheckpoint(ctx, deletedID)
			if err != nil {
				return err
			}
			return a.printApplied(deleted, func(out *textWriter) { out.printLine("Deleted checkpoint %s of %s", deleted.ID, deleted.Workspace) })
		})
	addTTLFlag(command.Flags(), &options.TTL, "keep the checkpoint for this `duration` (default the cluster's retention)")
	command.Flags().BoolVar(&options.Propose, "propose", false, "make a proposal, which by default lasts until it is merged or deleted")
	addNameFlag(command.Flags(), &listedWorkspace, "list", "list the checkpoints of workspace `WS`")
	addNameFlag(command.Flags(), &deletedID, "delete", "delete the checkpoint `ID`")
	return command
}

func (a *app) printCheckpoint(result client.CheckpointResult, err error) error {
	if err != nil {
		return err
	}
	return a.printApplied(result, func(out *textWriter) {
		out.printSkipped(result.Skipped)
		out.printLine("Made checkpoint %s of %s, which lasts until %s", result.ID, result.Workspace, formatTime(result.ExpiresTime))
	})
}

func (a *app) printCheckpoints(checkpoints []client.Checkpoint, err error) error {
	if err != nil {
		return err
	}
	return a.printResult(map[string]any{"checkpoints": checkpoints}, func(out *textWriter) {
		out.printLine("CHECKPOINT\tGENERATION\tCREATED\tEXPIRES\tLABELS")
		for _, c := range checkpoints {
			out.printLine("%s\t%d\t%s\t%s\t%s", c.ID, c.Generation, formatTime(c.CreatedTime), formatTime(c.ExpiresTime), formatLabels(c.Labels))
		}
	})
}

func (a *app) newRenewCommand() *cobra.Command {
	var ttl time.Duration
	command := a.newMountCallCommand("renew DIR", "Restart a mount's TTL", "snapws renew /tmp/notes\nsnapws renew /tmp/notes --ttl 0",
		func(ctx context.Context, executor *client.Client, arguments []string) (err error) {
			var mount client.Mount
			if ttl == 0 {
				mount, err = executor.Renew(ctx, arguments[0])
			} else {
				mount, err = executor.SetTTL(ctx, arguments[0], max(ttl, 0))
			}
			if err != nil {
				return err
			}
			return a.printApplied(mount, func(out *textWriter) {
				if mount.TTLSeconds == 0 {
					out.printLine("%s has no TTL", formatPath(mount.Path))
				} else {
					out.printLine("Renewed %s for %s", formatPath(mount.Path), time.Duration(mount.TTLSeconds*float64(time.Second)))
				}
			})
		})
	addMountTTLFlag(command.Flags(), &ttl, "replace the TTL by this `duration`; 0 removes it")
	return command
}
