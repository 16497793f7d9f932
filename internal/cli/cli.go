// Package cli is the command line: commands, their output and their exit codes.
package cli

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/platform/cleanuptime"
	"github.com/quillfern/snapws/internal/runner"
)

// These bound the part of --timeout that is reserved for the clean-up. That of a run also ends its processes.
const (
	maxCleanupReserve    = 2 * time.Second
	maxRunCleanupReserve = 10 * time.Second
)

// app holds the global flags and the output state of one invocation.
type app struct {
	json             bool
	socket, endpoint string
	timeout          time.Duration
	// cancelTimeout is nil without --timeout, which also bounds the report of an error.
	cancelTimeout context.CancelFunc
	// accepted is set once the command line has been parsed. Any error before that is a usage error.
	accepted bool
	// sharesProcess is set by RunNode.
	sharesProcess bool
	progress      progressBar
	// restoreGCPercent is nil with sharesProcess. A node calls it before it makes its own setting.
	restoreGCPercent func()
	// stdout and stderr take results and errors.
	stdout, stderr boundedOutput
}

// Main runs the command in os.Args, and returns its exit code.
func Main() int {
	runner.RunHelper()
	snapshot.RunSourceChild()
	snapshot.RunOpenerChild()
	a := &app{stdout: boundedOutput{file: os.Stdout}, stderr: boundedOutput{file: os.Stderr}}
	a.restoreGCPercent = deferFirstCollection()
	// Installing signal handlers starts three threads, which takes as long as building the commands.
	signalContext := make(chan context.Context)
	go func() { signalContext <- newSignalContext() }()
	root := a.newRootCommandFor(os.Args[1:])
	command, err := root.ExecuteContextC(<-signalContext)
	if a.cancelTimeout != nil {
		defer a.cancelTimeout()
	}
	if err == nil {
		return 0
	}
	if !a.accepted {
		// Parsing may have stopped before it reached --json.
		arguments := os.Args[1:]
		if end := slices.Index(arguments, "--"); end >= 0 {
			arguments = arguments[:end]
		}
		a.json = a.json || slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")
		err = newUsageError("%w", err)
	}
	return a.reportError(command, err)
}

func newUsageError(format string, arguments ...any) error {
	return apierror.New(apierror.Usage, format, arguments...)
}

func (a *app) newRootCommand() *cobra.Command { return a.newRootCommandFor(nil) }

// newRootCommandFor leaves out the groups after that of the command which starts arguments. Building all takes a twentieth of a command's start.
func (a *app) newRootCommandFor(arguments []string) *cobra.Command {
	cobra.EnableCommandSorting = false
	root := newGroupCommand("snapws", "Exact private snapshots of shared workspaces, with conditional commits")
	root.Long = `snapws gives each run an exact, private snapshot of a shared workspace, and
commits the run's changes as a new generation unless they conflict.

Exit codes: 0 done; 1 failed; 2 usage; 3 conflict; 75 not applied, retry;
76 outcome unknown, repeat the commit with the same flags to learn it.`
	root.Example = `  snapws dev up --detach
  snapws create notes --from ./notes
  snapws run notes -- sh -c 'date >> log.txt'
  snapws log notes`
	root.SilenceErrors, root.SilenceUsage = true, true
	flags := root.PersistentFlags()
	flags.BoolVar(&a.json, "json", false, "print one JSON object on standard output, for errors too")
	flags.StringVar(&a.socket, "socket", "", "`path` of the executor's socket (default $SNAPWS_SOCKET, else the development cluster's, else "+systemSocket+")")
	addNameFlag(flags, &a.endpoint, "endpoint", "`URL` of a gateway, in place of a socket (default $SNAPWS_ENDPOINT); see also $SNAPWS_TOKEN and $SNAPWS_CA_FILE")
	flags.DurationVar(&a.timeout, "timeout", 0, "bound on the command, retries and clean-up included; it then exits 75 or 76")

	isNamedAdded := false
	addGroup := func(title string, constructors ...func() *cobra.Command) {
		if isNamedAdded {
			return
		}
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, newCommand := range constructors {
			command := newCommand()
			command.GroupID, isNamedAdded = title, isNamedAdded || len(arguments) > 0 && command.Name() == arguments[0]
			root.AddCommand(command)
		}
	}
	addGroup("Runs and mounts", a.newRunCommand, a.newMountCommand, a.newStatusCommand, a.newCheckCommand, a.newCommitCommand,
		a.newRebaseCommand, a.newCheckpointCommand, a.newRenewCommand, a.newUnmountCommand, a.newMountsCommand)
	addGroup("Workspaces", a.newCreateCommand, a.newImportCommand, a.newListCommand, a.newForkCommand, a.newDeleteCommand, a.newUndeleteCommand,
		a.newConfigCommand, a.newUsageCommand, a.newQuotaCommand, a.newNamespaceCommand, a.newPrefetchCommand, a.newLocateCommand)
	addGroup("Files without a mount", a.newLsCommand, a.newCatCommand, a.newPutCommand, a.newCommitFilesCommand, a.newMergeCommand)
	addGroup("History", a.newLogCommand, a.newDiffCommand, a.newWatchCommand,
		a.newRestoreCommand, a.newTagCommand, a.newPurgeCommand, a.newExportCommand)
	addGroup("Operations", a.newStorageCommand, a.newExecutorCommand, a.newGatewayCommand, a.newTokenCommand, a.newDeviceServerCommand,
		a.newClusterCommand, a.newGCCommand, a.newVerifyCommand, a.newDoctorCommand,
		a.newDrainCommand, a.newCleanupCommand, a.newBackupCommand)
	addGroup("Development", a.newDevCommand, a.newDemoCommand, a.newBenchCommand)
	root.AddCommand(a.newVersionCommand())

	printHelp := root.HelpFunc()
	root.SetHelpFunc(func(command *cobra.Command, arguments []string) {
		if !a.json {
			printHelp(command, arguments)
			return
		}
		var text strings.Builder
		command.SetOut(&text)
		printHelp(command, arguments)
		_ = writeJSON(os.Stdout, map[string]string{"help": text.String()}) // A help function cannot fail.
	})
	return root
}

// newGroupCommand returns a command that only holds others.
func newGroupCommand(name, summary string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.ArbitraryArgs, SuggestionsMinimumDistance: 2}
	group.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			if isJSON, _ := command.Flags().GetBool("json"); !isJSON {
				command.PrintErr(command.UsageString(), "\n")
			}
			return errors.New("a command is required")
		}
		if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
			return newUsageError("unknown command %q; did you mean %q?", arguments[0], suggestions[0])
		}
		return newUsageError("unknown command %q", arguments[0])
	}
	group.AddCommand(commands...)
	return group
}

// newCommand returns a command whose positional arguments are those that usage names:
// "WS" is required, "[WS]" is optional, and "NAME..." is one or more. The first line of description is its summary.
// The context of run carries --timeout, and ends at the first termination signal.
func (a *app) newCommand(usage, description, example string, run func(ctx context.Context, arguments []string) error) *cobra.Command {
	summary, _, _ := strings.Cut(description, "\n")
	names := strings.Fields(usage)[1:]
	return &cobra.Command{
		Use: usage, Short: summary, Long: description, Example: "  " + strings.ReplaceAll(example, "\n", "\n  "),
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) < len(names) && !strings.HasPrefix(names[len(arguments)], "[") {
				return newUsageError("missing argument %s", names[len(arguments)])
			}
			if len(arguments) > len(names) && !strings.Contains(usage, "...") {
				return newUsageError("unexpected argument %q", arguments[len(names)])
			}
			if index := slices.Index(arguments, ""); index >= 0 {
				return newUsageError("argument %s is empty", names[min(index, len(names)-1)])
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if a.timeout < 0 {
				return newUsageError("--timeout is %s, expected a positive duration", a.timeout)
			}
			a.accepted = true
			ctx := command.Context()
			if a.timeout > 0 {
				maxReserve := maxCleanupReserve
				if command.Name() == "run" {
					maxReserve = maxRunCleanupReserve
				}
				ctx, a.cancelTimeout = cleanuptime.WithTimeout(ctx, a.timeout, maxReserve)
			}
			a.stdout.ctx, a.stderr.ctx = ctx, ctx
			return run(ctx, arguments)
		},
	}
}
