package cli

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newLogCommand() *cobra.Command {
	var options client.LogOptions
	command := a.newClientCommand("log WS", "List a workspace's retained generations, newest first",
		"snapws log notes --limit 10\nsnapws log notes --path docs/plan.md",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if options.Limit < 0 {
				return newUsageError("--limit is %d, expected 0 or more", options.Limit)
			}
			generations, err := executor.ReadLog(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"generations": generations}, func(out *textWriter) {
				out.printLine("GENERATION\tBASE\tTIME\tAUTHOR\tTAGS\tMESSAGE")
				for _, entry := range generations {
					out.printLine("%d\t%d\t%s\t%s\t%s\t%s", entry.Generation, entry.BaseGeneration, formatTime(entry.Time),
						formatAuthor(entry), strings.Join(entry.Tags, ","), entry.Message)
				}
			})
		})
	command.Flags().IntVar(&options.Limit, "limit", 0, "list at most `N` generations (default all)")
	command.Flags().StringVar(&options.Path, "path", "", "list only generations that changed `PATH` or a descendant of it")
	return command
}

func (a *app) newDiffCommand() *cobra.Command {
	var printsPatch bool
	var checkpointID string
	command := a.newClientCommand("diff WS [FROM] [TO]", "List the paths that differ between two generations, or the changes of a checkpoint",
		"snapws diff notes 3 7\nsnapws diff notes 3 7 --patch | git apply",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			printChanges := func(changes []client.Change, err error) error {
				if err != nil {
					return err
				}
				return a.printResult(map[string]any{"changes": changes}, func(out *textWriter) { out.printChanges(changes) })
			}
			switch {
			case checkpointID != "" && len(arguments) > 1:
				return newUsageError("--checkpoint is compared with its own base, so it takes no FROM and TO")
			case checkpointID != "" && printsPatch:
				return a.runStream(ctx, func() error { return executor.ReadCheckpointPatch(ctx, arguments[0], checkpointID, os.Stdout) })
			case checkpointID != "":
				return printChanges(executor.DiffCheckpoint(ctx, arguments[0], checkpointID))
			case len(arguments) < 3:
				return newUsageError("missing argument %s", []string{"FROM", "TO"}[len(arguments)-1])
			}
			from, fromErr := parseGeneration(arguments[1])
			to, toErr := parseGeneration(arguments[2])
			if err := errors.Join(fromErr, toErr); err != nil {
				return err
			}
			if printsPatch {
				return a.runStream(ctx, func() error { return executor.ReadPatch(ctx, arguments[0], from, to, os.Stdout) })
			}
			return printChanges(executor.Diff(ctx, arguments[0], from, to))
		})
	addNameFlag(command.Flags(), &checkpointID, "checkpoint", "compare the checkpoint `ID` with its base, without its excluded paths")
	command.Flags().BoolVar(&printsPatch, "patch", false, "print the difference in Git's unified format, also with --json")
	return command
}

func (a *app) newRestoreCommand() *cobra.Command {
	var options client.RestoreOptions
	command := a.newClientCommand("restore WS N", "Commit a new generation with the content of generation N", "snapws restore notes 7",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			generation, err := parseGeneration(arguments[1])
			if err != nil {
				return err
			}
			result, err := executor.RestoreWithResult(ctx, arguments[0], generation, options)
			if err != nil {
				return err
			}
			return a.printApplied(result, func(out *textWriter) { out.printLine("Restored as generation %d", result.Generation) })
		})
	addRequestIDFlag(command.Flags(), &options.RequestID)
	return command
}

func (a *app) newTagCommand() *cobra.Command {
	var generation uint64
	var deleteTag bool
	command := a.newClientCommand("tag WS NAME", "Name a generation, so that it is never collected",
		"snapws tag notes release-1 --generation 7\nsnapws tag notes release-1 --delete",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if deleteTag {
				generation, err := executor.DeleteTag(ctx, arguments[0], arguments[1])
				return a.printGeneration("Deleted the tag of generation %d", generation, err)
			}
			generation, err := executor.Tag(ctx, arguments[0], arguments[1], generation)
			return a.printGeneration("Tagged generation %d", generation, err)
		})
	addGenerationFlag(command.Flags(), &generation)
	command.Flags().BoolVar(&deleteTag, "delete", false, "remove the tag")
	command.MarkFlagsMutuallyExclusive("generation", "delete")
	return command
}

// formatAuthor adds the authenticated subject if the caller chose another author.
func formatAuthor(generation client.Generation) string {
	if generation.Subject == "" || generation.Subject == generation.Author {
		return generation.Author
	}
	return generation.Author + " (subject " + generation.Subject + ")"
}
