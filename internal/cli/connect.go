package cli

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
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

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// newClientCommand is newCommand for a command that talks to an executor. It shows progress on a terminal.
func (a *app) newClientCommand(
	usage, description, example string, run func(ctx context.Context, executor *client.Client, arguments []string) error,
) *cobra.Command {
	return a.newCommand(usage, description, example, func(ctx context.Context, arguments []string) error {
		if !a.json && isTerminal(os.Stderr) {
			ctx = client.WithProgress(ctx, a.progress.update)
		}
		return run(ctx, client.New(a.getSocket()), arguments)
	})
}
