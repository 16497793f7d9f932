package cli

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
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
						entry.Author, strings.Join(entry.Tags, ","), entry.Message)
				}
			})
		})
	command.Flags().IntVar(&options.Limit, "limit", 0, "list at most `N` generations (default all)")
	command.Flags().StringVar(&options.Path, "path", "", "list only generations that changed `PATH` or a descendant of it")
	return command
}

func (a *app) newDiffCommand() *cobra.Command {
	return a.newClientCommand("diff WS FROM TO", "List the paths that differ between two generations", "snapws diff notes 3 7",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			from, fromErr := parseGeneration(arguments[1])
			to, toErr := parseGeneration(arguments[2])
			if err := errors.Join(fromErr, toErr); err != nil {
				return err
			}
			changes, err := executor.Diff(ctx, arguments[0], from, to)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"changes": changes}, func(out *textWriter) { out.printChanges(changes) })
		})
}

func (a *app) newRestoreCommand() *cobra.Command {
	var options client.RestoreOptions
	command := a.newClientCommand("restore WS N", "Commit a new generation with the content of generation N", "snapws restore notes 7",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			generation, err := parseGeneration(arguments[1])
			if err != nil {
				return err
			}
			generation, err = executor.Restore(ctx, arguments[0], generation, options)
			return a.printGeneration("Restored as generation %d", generation, err)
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

func (a *app) newExportCommand() *cobra.Command {
	var generation uint64
	var outputPath string
	command := a.newClientCommand("export WS", `Write a generation as a tar stream

The stream goes to standard output, also with --json, unless --output is given.`,
		"snapws export notes | tar -x -C copy\nsnapws export notes --generation 7 --output notes-7.tar",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if outputPath == "" {
				if isTerminal(os.Stdout) {
					return newUsageError("standard output is a terminal: redirect it, or use --output")
				}
				defer a.progress.clear()
				// A pipe of the default 64 KiB costs several context switches per message. Other outputs refuse this.
				_, _ = unix.FcntlInt(os.Stdout.Fd(), unix.F_SETPIPE_SZ, 1<<20)
				return executor.Export(ctx, arguments[0], generation, os.Stdout)
			}
			file, err := renameio.NewPendingFile(outputPath, renameio.WithPermissions(0o666))
			if err != nil {
				return apierror.New(apierror.InvalidArgument, "create %q: %w", outputPath, err)
			}
			defer func() { _ = file.Cleanup() }()
			if err := executor.Export(ctx, arguments[0], generation, file); err != nil {
				return err
			}
			if err := file.CloseAtomicallyReplace(); err != nil {
				return err
			}
			return a.printResult(map[string]any{"output": outputPath}, func(out *textWriter) { out.printLine("Wrote %s", formatPath(outputPath)) })
		})
	addGenerationFlag(command.Flags(), &generation)
	addNameFlag(command.Flags(), &outputPath, "output", "write the stream to `FILE`, atomically")
	return command
}
