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

func (a *app) newPutCommand() *cobra.Command {
	var options client.PutOptions
	command := a.newClientCommand("put WS PATH", `Commit one file from standard input without a mount

It is refused (exit 3) if another commit changed PATH, or its atomic group, after
--base-generation. It creates missing directories, and keeps a file's mode.`,
		"snapws put notes docs/plan.md --base-generation 7 -m 'Edit the plan' <plan.md\nsnapws put notes old.md --base-generation 8 --delete",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if options.BaseGeneration == 0 {
				return newUsageError("--base-generation is required")
			}
			return a.printCommitted(executor.Put(ctx, arguments[0], arguments[1], newInterruptibleInput(ctx, os.Stdin), options))
		})
	flags := command.Flags()
	flags.Func("base-generation", "the generation `N` that the change was made to (required)", func(text string) (err error) {
		options.BaseGeneration, err = parseGeneration(text)
		return err
	})
	flags.BoolVar(&options.Delete, "delete", false, "delete the file or symbolic link, and read no input")
	flags.StringVarP(&options.Message, "message", "m", "", "the commit's message")
	flags.StringVar(&options.Author, "author", "", "the commit's author (default the caller's user and executor names)")
	addRequestIDFlag(flags, &options.RequestID)
	addWorkspaceIDFlag(flags, &options.WorkspaceID)
	addGenerationIDFlag(flags, &options.GenerationID)
	return command
}

func addWorkspaceIDFlag(flags *pflag.FlagSet, workspaceID *string) {
	addNameFlag(flags, workspaceID, "workspace-id", "fail unless WS still has the `ID` that cat, ls or watch gave as workspace_id")
}

func addGenerationIDFlag(flags *pflag.FlagSet, generationID *string) {
	addNameFlag(flags, generationID, "generation-id", "fail unless generation N has the `ID` that came with it as generation_id")
}

// printCommitted prints the result of commit or put.
func (a *app) printCommitted(result client.CommitResult, err error) error {
	if err != nil {
		return err
	}
	return a.printApplied(result, func(out *textWriter) {
		if out.printSkipped(result.Skipped); result.Replayed {
			out.printLine("Replayed: an earlier request with this ID gave generation %d of %s, and this command saved nothing", result.Generation, result.Workspace)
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
