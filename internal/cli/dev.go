package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/dev/devcluster"
)

// downPollInterval is how often a foreground cluster checks whether 'dev down' has stopped it.
const downPollInterval = 200 * time.Millisecond

func (a *app) newDevCommand() *cobra.Command {
	return newGroupCommand("dev", "Run a cluster on this machine", a.newDevUpCommand(), a.newDevDownCommand())
}

func addClusterDirectoryFlag(command *cobra.Command, directory *string) {
	*directory = devcluster.GetDefaultDirectory()
	addNameFlag(command.Flags(), directory, "dir", "the cluster's `directory` (default $XDG_STATE_HOME/snapws/dev)")
}

// splitFlags also accepts a flag and its value in one string, as in "--retention 1s".
func splitFlags(values []string) []string {
	var flags []string
	for _, value := range values {
		if name, rest, ok := strings.Cut(value, " "); ok && strings.HasPrefix(name, "--") && !strings.Contains(name, "=") {
			value = name + "=" + rest
		}
		flags = append(flags, value)
	}
	return flags
}

func (a *app) newDevUpCommand() *cobra.Command {
	var config devcluster.Config
	var detach bool
	var command *cobra.Command
	command = a.newCommand("up", `Start a development cluster, or restart the one in its directory

Every node is its own process on loopback ports, and the nodes are spread over three
zones. cluster.json in the directory describes them. A node that dies stays dead until
its argv, or this command, is run again. Without --detach, a signal stops the cluster.`,
		`snapws dev up --detach
snapws dev up --dir /tmp/cluster --storage 3 --executors 2 --storage-flag=--retention=1m`,
		func(ctx context.Context, _ []string) error {
			for name, count := range map[string]int{"storage": config.StorageCount, "executors": config.ExecutorCount, "cells": config.CellCount} {
				if command.Flags().Changed(name) && count < 1 {
					return newUsageError("--%s is %d, expected 1 or more", name, count)
				}
			}
			config.StorageFlags, config.ExecutorFlags = splitFlags(config.StorageFlags), splitFlags(config.ExecutorFlags)
			config.GatewayFlags = splitFlags(config.GatewayFlags)
			cluster, err := devcluster.Up(ctx, config)
			if err != nil {
				return err
			}
			executors := cluster.GetNodes(identity.Executor)
			err = a.printResult(map[string]any{"ready": true, "dir": cluster.Directory, "socket": executors[0].Socket, "nodes": cluster.Nodes}, func(out *textWriter) {
				out.printLine("Cluster ready in %s (storage nodes: %d, executors: %d)",
					formatPath(cluster.Directory), len(cluster.GetNodes(identity.Storage)), len(executors))
				if config.Directory != devcluster.GetDefaultDirectory() {
					out.printLine("To use it: export SNAPWS_SOCKET=%s", formatPath(executors[0].Socket))
				}
				for _, node := range cluster.GetNodes(devcluster.Gateway) {
					out.printLine("Gateway %s (CA file %s, signing key %s)", node.URL, formatPath(node.CAFile), formatPath(node.SigningKeyFile))
				}
			})
			if detach {
				return err
			}
			// --timeout bounds only the start.
			for signalContext := command.Context(); err == nil && signalContext.Err() == nil; {
				select {
				case <-signalContext.Done():
				case <-time.After(downPollInterval):
					if cluster.IsDown() {
						return nil
					}
				}
			}
			_, downErr := cluster.Down(context.WithoutCancel(ctx))
			return errors.Join(err, downErr)
		})
	addClusterDirectoryFlag(command, &config.Directory)
	flags := command.Flags()
	flags.IntVar(&config.StorageCount, "storage", 0, fmt.Sprintf("number of storage nodes in each cell (default %d)", devcluster.DefaultNodeCount))
	flags.IntVar(&config.CellCount, "cells", 0, "number of cells; a higher one adds cells to an existing cluster (default 1)")
	flags.IntVar(&config.ExecutorCount, "executors", 0, fmt.Sprintf("number of executors (default %d)", devcluster.DefaultNodeCount))
	flags.IntVar(&config.GatewayCount, "gateways", 0, "number of gateways (default none)")
	flags.StringVar(&config.BackupName, "backup", "", "`name` of the backup that a new cluster starts from")
	flags.StringVar(&config.BackupLocation, "backup-location", "", "the `location` of that backup")
	flags.BoolVar(&detach, "detach", false, "return once the cluster is ready, and leave it running")
	flags.StringArrayVar(&config.StorageFlags, "storage-flag", nil, "pass `FLAG` to every storage node (repeatable; kept for restarts)")
	flags.StringArrayVar(&config.ExecutorFlags, "executor-flag", nil, "pass `FLAG` to every executor (repeatable; kept for restarts)")
	flags.StringArrayVar(&config.GatewayFlags, "gateway-flag", nil, "pass `FLAG` to every gateway (repeatable; kept for restarts)")
	return command
}

func (a *app) newDevDownCommand() *cobra.Command {
	var directory string
	command := a.newCommand("down", `Stop a development cluster and unmount its mounts

Its data stays in the directory. A mount with unsaved changes returns at the next 'dev up'.`,
		"snapws dev down\nsnapws dev down --dir /tmp/cluster",
		func(ctx context.Context, _ []string) error {
			keptPaths := []string{}
			cluster, err := devcluster.Load(directory)
			if err == nil {
				keptPaths, err = cluster.Down(ctx)
			}
			if err != nil && (cluster != nil || !apierror.HasCode(err, apierror.NotFound)) {
				return err
			}
			return a.printApplied(map[string]any{"kept_paths": keptPaths}, func(out *textWriter) {
				for _, path := range keptPaths {
					out.printLine("%s was busy or may have unsaved changes, and returns at the next 'dev up'", formatPath(path))
				}
				if cluster == nil {
					out.printLine("There is no cluster in %s", formatPath(directory))
				} else {
					out.printLine("Cluster stopped")
				}
			})
		})
	addClusterDirectoryFlag(command, &directory)
	return command
}
