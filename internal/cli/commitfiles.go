package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newCommitFilesCommand() *cobra.Command {
	var options client.CommitFilesOptions
	var changes []client.FileChange
	sourcePaths := map[int]string{}
	command := a.newClientCommand("commit-files WS", `Commit several writes and deletions without a mount

The changes apply to --base-generation in the order of their flags. They are
committed together or not at all, as from a mount of that generation.`,
		`snapws commit-files notes --base-generation 7 --generation-id "$id" \
  --write docs/plan.md=./plan.md --write run.sh=./run.sh --mode 755 --delete old.md`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if options.BaseGeneration == 0 || options.GenerationID == "" {
				return newUsageError("--base-generation and --generation-id are required")
			} else if len(changes) == 0 {
				return newUsageError("expected --write, --delete or --delete-tree")
			}
			for index, path := range sourcePaths {
				file, err := openInput(path)
				if err != nil {
					return err
				}
				defer file.Close()
				changes[index].Content = selectContent(ctx, file, options.AcceptPipe)
			}
			return a.printCommitted(executor.CommitFiles(ctx, arguments[0], changes, options))
		})
	flags, readsInput := command.Flags(), false
	flags.Func("write", "`PATH=FILE` gives PATH the content of the local FILE; - is standard input (repeatable)", func(text string) error {
		index := strings.LastIndexByte(text, '=')
		if index < 1 || index == len(text)-1 {
			return errors.New("expected PATH=FILE")
		} else if text[index+1:] == "-" && readsInput {
			return errors.New("standard input is the content of one file only")
		}
		sourcePaths[len(changes)], readsInput = text[index+1:], readsInput || text[index+1:] == "-"
		changes = append(changes, client.FileChange{Path: text[:index]})
		return nil
	})
	flags.Func("mode", "the `OCTAL` permission bits of the preceding --write (default those of the existing file, else 644)", func(text string) error {
		mode, err := strconv.ParseUint(text, 8, 9)
		if err != nil || mode == 0 || sourcePaths[len(changes)-1] == "" {
			return errors.New("expected 1 to 777, after a --write")
		}
		changes[len(changes)-1].Mode = uint32(mode)
		return nil
	})
	addDeletionFlag := func(name, usage string, isRecursive bool) {
		flags.Func(name, usage, func(path string) error {
			changes = append(changes, client.FileChange{Path: path, Delete: true, Recursive: isRecursive})
			return nil
		})
	}
	addDeletionFlag("delete", "delete the file or symbolic link at `PATH` (repeatable)", false)
	addDeletionFlag("delete-tree", "delete `PATH`, and its descendants if it is a directory (repeatable)", true)
	flags.Func("base-generation", "the generation `N` that the changes were made to (required)", func(text string) (err error) {
		options.BaseGeneration, err = parseGeneration(text)
		return err
	})
	flags.BoolVar(&options.AcceptPipe, "accept-pipe", false, "read from a pipe, and commit what arrives even if its writer fails")
	flags.StringVarP(&options.Message, "message", "m", "", "the commit's message")
	flags.StringVar(&options.Author, "author", "", "the commit's author (default the caller's user and executor names)")
	addMergeFlag(command, &options.Merge)
	addPreconditionFlags(flags, &options.RequireUnchanged, &options.RequireHead)
	addRequestIDFlag(flags, &options.RequestID)
	addWorkspaceIDFlag(flags, &options.WorkspaceID)
	addGenerationIDFlag(flags, &options.GenerationID)
	return command
}

// selectContent returns file itself unless it may block, so that the client can recognize a pipe.
func selectContent(ctx context.Context, file *os.File, acceptsPipe bool) io.Reader {
	if acceptsPipe || isTerminal(file) {
		return newInterruptibleInput(ctx, file)
	}
	return file
}
