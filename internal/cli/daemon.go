package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/pebblefs"
	"github.com/quillfern/snapws/internal/platform/pidfile"
	"github.com/quillfern/snapws/internal/platform/tracing"
)

const settingsHelp = `

Each flag can also be set in the environment (--data-dir as SNAPWS_DATA_DIR), or in the
TOML file that --config names (data-dir = "..."). A flag overrides the environment, which
overrides the file. SIGTERM stops the node. Logs go to standard error.`

// nodeSettings points to the fields that the configuration of every kind of node has.
type nodeSettings struct {
	dataDirectory, identityDirectory, listenAddress *string
	metrics                                         *transport.MetricsConfig
	// isStateless makes dataDirectory optional.
	isStateless bool
}

// RunNode runs the command storage, executor or gateway until ctx ends, beside other nodes in the calling process.
// It changes no setting of the process, so the log's flags, --otlp-endpoint and --pid-file have no effect.
func RunNode(ctx context.Context, arguments []string) error {
	a, root := &app{sharesProcess: true}, &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().StringVar(&a.socket, "socket", "", "")
	root.AddCommand(a.newStorageCommand(), a.newExecutorCommand(), a.newGatewayCommand())
	root.SetArgs(arguments)
	return root.ExecuteContext(ctx)
}

// newNodeCommand returns a command that runs a node in the foreground.
func (a *app) newNodeCommand(name, description, example, defaultListenAddress string, settings nodeSettings, run func(context.Context) error) *cobra.Command {
	var configPath, pidPath, logFormat, otlpEndpoint string
	var logLevel slog.Level
	var command *cobra.Command
	command = a.newCommand(name, description+settingsHelp, example, func(ctx context.Context, _ []string) error {
		if err := applyEnvironment(command.Flags()); err != nil {
			return err
		}
		if err := applyConfigFile(command.Flags(), configPath); err != nil {
			return err
		}
		hasIdentity := *settings.identityDirectory != "" || command.Flags().Changed("cert-file")
		if !hasIdentity && settings.isStateless {
			return newUsageError("--identity-dir is required")
		} else if !hasIdentity || *settings.dataDirectory == "" && !settings.isStateless {
			return newUsageError("--data-dir and --identity-dir are required")
		}
		if a.sharesProcess {
			return run(ctx)
		}
		a.restoreGCPercent()
		catchBrokenPipe() // A node outlives the reader of its log.
		options := &slog.HandlerOptions{Level: logLevel}
		var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
		if logFormat == "json" {
			handler = slog.NewJSONHandler(os.Stderr, options)
		}
		slog.SetDefault(slog.New(handler))
		if pidPath != "" {
			if err := pidfile.Acquire(ctx, pidPath); err != nil {
				return err
			}
		}
		slog.Info("starting", "role", name, "version", getVersion(), "pid", os.Getpid())
		stopExport, err := tracing.StartExport(ctx, otlpEndpoint, "snapws-"+name, getVersion())
		if err != nil {
			return newUsageError("export traces: %w", err)
		}
		defer stopExport()
		memorylimit.Apply()
		raiseTimerSlack()
		if err := restartWhileDiskIsFull(ctx, run); err != nil && (ctx.Err() == nil || !errors.Is(err, ctx.Err()) && !errors.Is(err, context.Cause(ctx))) {
			return err
		}
		slog.Info("stopped", "cause", context.Cause(ctx))
		return nil
	})
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "read settings from this TOML `file`")
	flags.StringVar(settings.dataDirectory, "data-dir", "", "`directory` of the node's data (required)")
	flags.StringVar(settings.identityDirectory, "identity-dir", "", "`directory` of the node's certificate, outside --data-dir (required without --cert-file)")
	flags.StringVar(settings.listenAddress, "listen", defaultListenAddress, "`address` that serves other nodes, with mutual TLS")
	flags.StringVar(&settings.metrics.Address, "metrics-listen", "", "`address` that serves /metrics, /healthz and /readyz, without TLS")
	flags.BoolVar(&settings.metrics.ServesProfiles, "pprof", false, "also serve /debug/pprof on --metrics-listen, to whoever can connect there")
	flags.StringVar(&otlpEndpoint, "otlp-endpoint", "", "base `URL` of the OTLP/HTTP collector of spans (default $OTEL_EXPORTER_OTLP_ENDPOINT, else none)")
	flags.StringVar(&pidPath, "pid-file", "", "write the process ID to this `file`, and lock it")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	addChoiceFlag(command, &logFormat, "log-format", "format of the log (default text)", "text", "json")
	return command
}

// restartWhileDiskIsFull runs a node, and runs it again each time that it stops for lack of disk space.
func restartWhileDiskIsFull(ctx context.Context, run func(context.Context) error) error {
	for {
		err := run(ctx)
		if !pebblefs.IsDiskFull(err) {
			return err
		}
		slog.Error("the disk is full; the node starts when there is free space", "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
	}
}

// isSetting excludes the flags that describe one invocation.
func isSetting(flag *pflag.Flag) bool {
	return flag != nil && flag.Name != "help" && flag.Name != "json" && flag.Name != "timeout"
}

// applyEnvironment sets each unset flag that has a variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var err error
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "ca-file" && flags.Changed("identity-dir") {
			return // SNAPWS_CA_FILE is then meant for the clients in the same shell.
		}
		variable := "SNAPWS_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); err == nil && value != "" && !flag.Changed && isSetting(flag) {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = newUsageError("%s: %w", variable, setErr)
			}
		}
	})
	return err
}

// applyConfigFile sets each unset flag that the file at path names. An unknown key is an error.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	if path == "" {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return newUsageError("read --config: %w", err)
	}
	// Windows editors and PowerShell write a byte order mark, which also names the encoding.
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return newUsageError("decode %q: %w", path, err)
	}
	var values map[string]any
	if err := toml.Unmarshal(data, &values); err != nil {
		if decodeErr, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := decodeErr.Position()
			return newUsageError("%q, line %d: %w", path, line, err)
		}
		return newUsageError("%q: %w", path, err)
	}
	for name, value := range values {
		flag := flags.Lookup(name)
		if !isSetting(flag) || name == "config" {
			return newUsageError("%q has the unknown key %q", path, name)
		}
		elements, isArray := value.([]any)
		if _, isRepeatable := flag.Value.(pflag.SliceValue); !isArray || !isRepeatable {
			elements = []any{value}
		}
		isOverridden := flag.Changed
		for _, element := range elements {
			switch element.(type) {
			case string, int64, float64, bool:
			default:
				return newUsageError("%q: key %q must be a string, a number or a boolean", path, name)
			}
			if isOverridden {
				continue
			}
			if err := flags.Set(name, fmt.Sprint(element)); err != nil {
				return newUsageError("%q: %w", path, err)
			}
		}
	}
	return nil
}
