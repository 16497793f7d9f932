package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newMergeCommand() *cobra.Command {
	var options client.MergeOptions
	command := a.newClientCommand("merge WS", `Commit the changes of a checkpoint or a fork without a mount

It merges, conflicts and gives results as the commit of a mount with those changes would.
A proposal is deleted once all of it is merged, and stays after --path or any failure.
Repeated merges of a fork are like successive commits of one mount.
After exit 76, a repeat with the same --request-id gives the one true result.`,
		`snapws merge notes --checkpoint "$id" --dry-run
snapws merge notes --checkpoint "$id" --merge text -m "Apply the reviewed plan"
snapws merge notes --fork experiment`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if (options.Checkpoint == "") == (options.Fork == "") {
				return newUsageError("expected one of --checkpoint and --fork")
			}
			result, err := executor.Merge(ctx, arguments[0], options)
			if err != nil || !options.DryRun {
				return a.printCommitted(result, err)
			}
			return a.printResult(result, func(out *textWriter) {
				out.printWarnings(result.Warnings)
				if out.printSkipped(result.Skipped); result.Changed {
					out.printLine("The merge would be accepted on generation %d of %s", result.Generation, result.Workspace)
				} else {
					out.printLine("The merge would change nothing in %s", result.Workspace)
				}
			})
		})
	flags := command.Flags()
	addNameFlag(flags, &options.Checkpoint, "checkpoint", "merge the checkpoint or proposal `ID`")
	addNameFlag(flags, &options.Fork, "fork", "merge the changes of the fork `NAME` since its last merge")
	flags.BoolVar(&options.DryRun, "dry-run", false, "give the result or the conflicts, and commit nothing")
	addCommitFlags(command, &options.Commit)
	flags.StringArrayVar(&options.Commit.Paths, "path", nil, "save only the checkpoint's changes at or below `PATH` (repeatable)")
	return command
}

// addReadCheckpointFlag follows addGenerationFlag.
func addReadCheckpointFlag(command *cobra.Command, checkpointID *string) {
	addNameFlag(command.Flags(), checkpointID, "checkpoint", "read the checkpoint `ID`, without its excluded paths")
	command.MarkFlagsMutuallyExclusive("generation", "checkpoint")
}
