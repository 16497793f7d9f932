package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/cleanuptime"
)

// producerStopTimeout is the time between SIGTERM and SIGKILL for the command of a failed put.
const producerStopTimeout = 2 * time.Second

func (a *app) newPutCommand() *cobra.Command {
	var options client.PutOptions
	command := a.newClientCommand("put WS PATH [-- CMD...]", `Commit one file without a mount

The content is standard input, or the output of CMD if that exits 0.
It is refused (exit 3) if another commit changed PATH, or its atomic group, after
--base-generation, unless a merge rule or --merge resolves that.
It creates missing directories, and keeps a file's mode.`,
		"snapws put notes docs/plan.md --base-generation 7 --generation-id ID -m 'Edit the plan' <plan.md\n"+
			"snapws put notes old.md --base-generation 8 --generation-id ID --delete",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if options.BaseGeneration == 0 || options.GenerationID == "" {
				return newUsageError("--base-generation and --generation-id are required; cat --output, ls and log give both with --json")
			}
			var content io.Reader
			if len(arguments) > 2 {
				output, stop, err := startProducer(ctx, arguments[2:])
				if err != nil {
					return err
				}
				defer stop()
				content = output
			} else {
				content = selectContent(ctx, os.Stdin, options.AcceptPipe)
			}
			return a.printCommitted(executor.Put(ctx, arguments[0], arguments[1], content, options))
		})
	checkArguments := command.Args
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 2 && (command.ArgsLenAtDash() != 2 || options.Delete) {
			return newUsageError("unexpected argument %q: a command follows --, and excludes --delete", arguments[2])
		} else if command.ArgsLenAtDash() == len(arguments) {
			return newUsageError("missing argument CMD after --")
		}
		return checkArguments(command, arguments[:min(len(arguments), 2)])
	}
	flags := command.Flags()
	flags.Func("base-generation", "the generation `N` that the change was made to (required)", func(text string) (err error) {
		options.BaseGeneration, err = parseGeneration(text)
		return err
	})
	flags.BoolVar(&options.Delete, "delete", false, "delete the file or symbolic link, and read no input")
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

// startProducer starts a command, and returns its output, which ends with io.EOF only after an exit code of 0. The caller calls stop.
func startProducer(ctx context.Context, arguments []string) (output io.Reader, stop func(), _ error) {
	ctx, cancel := context.WithCancel(ctx)
	producer := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	producer.Stdin, producer.Stderr = os.Stdin, os.Stderr
	producer.Cancel = func() error {
		time.AfterFunc(cleanuptime.LimitWait(ctx, producerStopTimeout), func() { _ = producer.Process.Kill() }) // It may have exited.
		return producer.Process.Signal(syscall.SIGTERM)
	}
	pipe, err := producer.StdoutPipe()
	if err == nil {
		err = producer.Start()
	}
	if err != nil {
		defer cancel()
		if ctx.Err() != nil {
			return nil, nil, apierror.New(apierror.Unavailable, "the command was not started, and nothing was committed: %w", context.Cause(ctx))
		}
		return nil, nil, apierror.New(apierror.InvalidArgument, "cannot start the command: %w", err)
	}
	wait := sync.OnceValue(producer.Wait)
	read := func(buffer []byte) (int, error) {
		count, err := pipe.Read(buffer)
		if !errors.Is(err, io.EOF) {
			return count, err
		} else if err := wait(); err != nil {
			return count, apierror.New(apierror.InvalidArgument, "the command %q failed (%v), and nothing was committed", arguments[0], err)
		}
		flushSignals(ctx) // The command may have exited 0 for a signal to the process group.
		return count, cmp.Or(ctx.Err(), io.EOF)
	}
	return readerFunc(read), func() { cancel(); _ = wait() }, nil
}
