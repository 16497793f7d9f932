package cli

import (
	"cmp"
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster",
		"Inspect, create and change a cluster", a.newClusterStatusCommand(), a.newClusterCheckStopCommand(),
		a.newClusterMountsCommand(), a.newClusterContentionCommand(),
		a.newClusterInitCommand(), a.newClusterBootstrapCommand(), a.newClusterIssueCommand(), a.newClusterRenewCommand(),
		a.newClusterRotateCommand(), a.newClusterAddCommand(), a.newClusterAddCellCommand(),
		a.newClusterRemoveCommand(), a.newClusterRevokeCommand(), a.newClusterDeclareLostCommand(),
		a.newClusterConfirmExecutorsCommand(), a.newClusterDiscardLostCommand(), a.newClusterDeclareOriginsCommand())
}

func (a *app) newClusterStatusCommand() *cobra.Command {
	return a.newClientCommand("status", `Show the leader and the state of each storage node

A node is ready once its log and packs are caught up, and otherwise recovering,
unreachable or invalid_certificate. It is diverged if its state differs from that of a majority, and
waiting if restarted nodes cannot start without a node that "Problem" names.
The command needs no quorum.`, "snapws cluster status",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			status, err := executor.GetClusterStatus(ctx)
			if err != nil {
				return err
			}
			return a.printResult(status, func(out *textWriter) {
				out.printLine("Leader: %s", cmp.Or(status.Leader, "none"))
				for _, cell := range status.Cells[min(1, len(status.Cells)):] {
					out.printLine("Leader of cell %d: %s", cell.Cell, cmp.Or(cell.Leader, "none"))
				}
				if status.Problem != "" {
					out.printLine("Problem: %s", status.Problem)
				}
				out.printLine("Format version: %d", status.FormatVersion)
				out.printLine("NAME\tZONE\tSTATE\tMEMBERSHIP\tADDRESS\tAPPLIED\tSUPPORTS\tCELL")
				for _, node := range status.Nodes {
					out.printLine("%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d",
						node.Name, node.Zone, node.State, node.Membership, node.Address, node.AppliedIndex, node.SupportedFormatVersion, node.Cell)
				}
			})
		})
}

func (a *app) newClusterCheckStopCommand() *cobra.Command {
	var identityDirectory string
	command := a.newClientCommand("check-stop NAME...", `Check that service continues while some storage nodes restart

It exits 0 if a majority of the voters is ready without the named nodes, which then rejoin
unaided. Otherwise it exits 75, and names what is missing. It stops and reserves nothing.`,
		"snapws cluster check-stop storage-1\nsnapws cluster check-stop storage-0 storage-3 --identity-dir /etc/snapws/storage",
		func(ctx context.Context, executor *client.Client, names []string) error {
			remainingNames, err := checkStop(ctx, executor, identityDirectory, names)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"remaining": remainingNames}, func(out *textWriter) {
				out.printLine("Service continues on %q", remainingNames)
			})
		})
	command.Flags().StringVar(&identityDirectory, "identity-dir", "", "ask the storage nodes with the certificate in this `directory`, without an executor")
	return command
}

func checkStop(ctx context.Context, executor *client.Client, identityDirectory string, names []string) ([]string, error) {
	if identityDirectory == "" {
		return executor.CheckStop(ctx, names...)
	}
	_, cells, err := connectToStorage(identityDirectory)
	if err != nil {
		return nil, err
	}
	return cells.CheckStop(ctx, names)
}

func (a *app) newClusterMountsCommand() *cobra.Command {
	return a.newClientCommand("mounts", "List the open mounts of all executors", "snapws cluster mounts",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			mounts, err := executor.ListOpenMounts(ctx)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"mounts": mounts}, func(out *textWriter) {
				out.printLine("EXECUTOR\tWORKSPACE\tGENERATION\tOPENED\tLABELS")
				for _, mount := range mounts {
					out.printLine("%s\t%s\t%d\t%s\t%s", mount.Executor, mount.Workspace, mount.Generation, formatTime(mount.OpenedTime), formatLabels(mount.Labels))
				}
			})
		})
}

func (a *app) newClusterContentionCommand() *cobra.Command {
	return a.newClientCommand("contention", `List the paths with the most conflicts

Conflicts that a merge or a rerun then resolved count too. The leader counts in memory,
and forgets a path after an hour without a conflict.`, "snapws cluster contention",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			paths, err := executor.ListContendedPaths(ctx)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"paths": paths}, func(out *textWriter) {
				out.printLine("CONFLICTS\tLAST\tWORKSPACE\tPATH")
				for _, path := range paths {
					out.printLine("%d\t%s\t%s\t%s", path.ConflictCount, formatTime(path.LastConflictTime), path.Workspace, formatPath(path.Path))
				}
			})
		})
}

// getOptionalArgument returns the only argument, or "".
func getOptionalArgument(arguments []string) string { return cmp.Or(arguments...) }

func (a *app) newGCCommand() *cobra.Command {
	return a.newClientCommand("gc [WS]", `Run collection, compaction and re-encoding now, and wait for them

Storage also runs them by itself, at a limited rate.`, "snapws gc\nsnapws gc notes",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			freedBytes, err := executor.Collect(ctx, getOptionalArgument(arguments))
			if err != nil {
				return err
			}
			return a.printApplied(map[string]any{"freed_bytes": freedBytes}, func(out *textWriter) {
				out.printLine("Freed %s", humanize.Bytes(uint64(max(freedBytes, 0))))
			})
		})
}

func (a *app) newVerifyCommand() *cobra.Command {
	return a.newClientCommand("verify [WS]", `Reread every retained generation, and check hashes and redundancy

It exits 1 if it finds a problem.`, "snapws verify\nsnapws verify notes",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			problems, err := executor.Verify(ctx, getOptionalArgument(arguments))
			if err != nil {
				return err
			}
			err = a.printResult(map[string]any{"ok": len(problems) == 0, "problems": problems}, func(out *textWriter) {
				for _, problem := range problems {
					out.printLine("%s", problem)
				}
				out.printLine("Problems found: %d", len(problems))
			})
			if err == nil && len(problems) > 0 {
				return errReported
			}
			return err
		})
}
