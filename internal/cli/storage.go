package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/storage"
)

const defaultStoragePort = "7400"

func (a *app) newStorageCommand() *cobra.Command {
	var config storage.Config
	command := a.newNodeCommand("storage", `Run a storage node

The node catches up by itself when its data directory is empty or an older copy.`,
		"snapws storage --config /etc/snapws/storage.toml\nsnapws storage --data-dir /srv/snapws --identity-dir ./storage-0 --retention 72h",
		":"+defaultStoragePort, nodeSettings{&config.DataDirectory, &config.IdentityDirectory, &config.ListenAddress, &config.MetricsAddress},
		func(ctx context.Context) error { return storage.Run(ctx, config) })
	flags := command.Flags()
	flags.DurationVar(&config.Retention, "retention", storage.DefaultRetention, "how long a superseded generation stays mountable")
	flags.DurationVar(&config.LeaseTTL, "lease-ttl", storage.DefaultLeaseTTL, "how long a silent executor keeps its mounts' generations")
	return command
}
