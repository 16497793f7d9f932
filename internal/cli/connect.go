package cli

import (
	"cmp"
	"context"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"go.opentelemetry.io/otel/propagation"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

// systemSocket is where a packaged executor listens.
const systemSocket = "/run/snapws/executor.sock"

// systemDirectory marks an installed package. Its socket is absent while the executor restarts.
const systemDirectory = "/etc/snapws"

func (a *app) getSocket() string {
	if socket := cmp.Or(a.socket, os.Getenv("SNAPWS_SOCKET")); socket != "" {
		return socket
	}
	developmentSocket := devcluster.GetFirstSocket(devcluster.GetDefaultDirectory())
	if !pathExists(developmentSocket) && (pathExists(systemSocket) || pathExists(systemDirectory)) {
		return systemSocket
	}
	return developmentSocket
}

// newClient prefers a flag to the environment, and there SNAPWS_ENDPOINT to SNAPWS_SOCKET.
func (a *app) newClient() (*client.Client, error) {
	options := client.ReadEnvironment()
	if a.endpoint != "" && a.socket != "" {
		return nil, newUsageError("--endpoint and --socket exclude each other")
	} else if a.endpoint != "" || a.socket != "" {
		options.Endpoint = a.endpoint
	}
	options.Socket = a.getSocket()
	executor, err := client.NewWithOptions(options)
	if err != nil {
		return nil, newUsageError("%s", err)
	}
	return executor, nil
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// newClientCommand is newCommand for a command that talks to an executor or a gateway. It shows progress on a terminal.
func (a *app) newClientCommand(
	usage, description, example string, run func(ctx context.Context, executor *client.Client, arguments []string) error,
) *cobra.Command {
	return a.newCommand(usage, description, example, func(ctx context.Context, arguments []string) error {
		if !a.json && isTerminal(os.Stderr) {
			ctx = client.WithProgress(ctx, a.progress.update)
		}
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{"traceparent": os.Getenv("TRACEPARENT"), "tracestate": os.Getenv("TRACESTATE")})
		executor, err := a.newClient()
		if err != nil {
			return err
		}
		return run(ctx, executor, arguments)
	})
}

// newMountCallCommand is newClientCommand for a command whose first argument is the directory of a mount.
func (a *app) newMountCallCommand(
	usage, description, example string, run func(ctx context.Context, executor *client.Client, arguments []string) error,
) *cobra.Command {
	var mountID string
	command := a.newClientCommand(usage, description, example, func(ctx context.Context, executor *client.Client, arguments []string) error {
		if strings.ContainsFunc(mountID, func(r rune) bool { return r <= ' ' || r > '~' }) {
			return apierror.New(apierror.Usage, "--mount-id is %q, expected the mount_id that `snapws mount --json` prints", mountID)
		}
		return run(client.WithMountID(ctx, mountID), executor, arguments)
	})
	addNameFlag(command.Flags(), &mountID, "mount-id", "fail with not_found unless the directory has the mount with this `ID`")
	return command
}
