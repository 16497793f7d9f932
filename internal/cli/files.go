package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

func (a *app) newLsCommand() *cobra.Command {
	var options client.ListOptions
	command := a.newClientCommand("ls WS [PATH]", "List a directory of a workspace without mounting it",
		"snapws ls notes\nsnapws ls notes docs --generation 7 --recursive",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			listing, err := executor.ListFiles(ctx, arguments[0], append(arguments, "")[1], options)
			if err != nil {
				return err
			}
			return a.printResult(listing, func(out *textWriter) {
				out.printLine("TYPE\tMODE\tSIZE\tMODIFIED\tPATH")
				for _, entry := range listing.Entries {
					name := formatPath(entry.Path)
					if entry.Target != "" {
						name += " -> " + formatPath(entry.Target)
					}
					out.printLine("%s\t%04o\t%d\t%s\t%s", entry.Type, entry.Mode, entry.Size, formatTime(entry.ModifiedTime), name)
				}
			})
		})
	addGenerationFlag(command.Flags(), &options.Generation)
	addReadCheckpointFlag(command, &options.Checkpoint)
	command.Flags().BoolVar(&options.Recursive, "recursive", false, "list all descendants")
	return command
}

func (a *app) newCatCommand() *cobra.Command {
	var options client.ReadOptions
	var outputPath string
	command := a.newClientCommand("cat WS PATH", `Write a file of a workspace without mounting it

The bytes go to standard output, also with --json, unless --output is given.
No symbolic link is followed.`,
		"snapws cat notes plan.md\nsnapws cat notes data.bin --offset 4096 --length 512 --output part.bin",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			var result client.ReadResult
			read := func(output io.Writer) error {
				return a.runStream(ctx, func() (err error) {
					result, err = executor.ReadFile(ctx, arguments[0], arguments[1], output, options)
					return err
				})
			}
			if outputPath == "" || isStandardOutput(outputPath) {
				return read(os.Stdout)
			}
			if err := writeOutputFile(ctx, outputPath, read); err != nil {
				return err
			}
			return a.printResult(result, func(out *textWriter) {
				out.printLine("Wrote %d bytes of generation %d to %s", result.Size, result.Generation, formatPath(outputPath))
			})
		})
	flags := command.Flags()
	addGenerationFlag(flags, &options.Generation)
	addReadCheckpointFlag(command, &options.Checkpoint)
	flags.Func("offset", "skip the first `N` bytes", func(text string) error { return parseByteCount(text, &options.Offset) })
	flags.Func("length", "write at most `N` bytes (default all)", func(text string) error {
		options.Length = new(int64)
		return parseByteCount(text, options.Length)
	})
	addNameFlag(flags, &outputPath, "output", "write the bytes to `FILE`, as export does")
	return command
}

func parseByteCount(text string, count *int64) (err error) {
	if *count, err = strconv.ParseInt(text, 10, 64); err != nil || *count < 0 {
		return errors.New("expected a number from 0")
	}
	return nil
}

func addWorkspaceIDFlag(flags *pflag.FlagSet, workspaceID *string) {
	addNameFlag(flags, workspaceID, "workspace-id", "fail unless WS still has the `ID` that cat, ls or watch gave as workspace_id")
}

func addGenerationIDFlag(flags *pflag.FlagSet, generationID *string) {
	addNameFlag(flags, generationID, "generation-id", "the `ID` that came with generation N as generation_id (required with N)")
}

// printCommitted prints the result of commit or put.
func (a *app) printCommitted(result client.CommitResult, err error) error {
	if err != nil {
		return err
	}
	return a.printApplied(result, func(out *textWriter) {
		for _, path := range result.MergedPaths {
			out.printLine("merged    %s", formatPath(path))
		}
		out.printWarnings(result.Warnings)
		if out.printSkipped(result.Skipped); result.Replayed {
			out.printLine("Replayed: an earlier request with this ID gave generation %d of %s, and this command saved nothing", result.Generation, result.Workspace)
		} else if result.Repeated {
			out.printLine("Repeated: the mount's previous commit gave generation %d of %s, and this command saved nothing", result.Generation, result.Workspace)
		} else if result.Changed {
			out.printLine("Committed generation %d of %s", result.Generation, result.Workspace)
		} else {
			out.printLine("No changes since generation %d", result.Generation)
		}
	})
}

// openInput returns standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, apierror.New(apierror.NotFound, "%w", err)
	}
	return file, err
}
