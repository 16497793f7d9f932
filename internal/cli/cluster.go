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
		"Inspect, create and change a cluster", a.newClusterStatusCommand(), a.newClusterMountsCommand(), a.newClusterContentionCommand(),
		a.newClusterInitCommand(), a.newClusterBootstrapCommand(), a.newClusterIssueCommand(), a.newClusterRenewCommand(),
		a.newClusterRotateCommand(), a.newClusterAddCommand(), a.newClusterRemoveCommand(), a.newClusterRevokeCommand(), a.newClusterDeclareLostCommand())
}

func (a *app) newClusterStatusCommand() *cobra.Command {
	return a.newClientCommand("status", `Show the leader and the state of each storage node

A node is ready once its log and packs are caught up, and otherwise recovering or
unreachable. It is diverged if its state differs from that of a majority.
The command needs no quorum.`, "snapws cluster status",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			status, err := executor.GetClusterStatus(ctx)
			if err != nil {
				return err
			}
			return a.printResult(status, func(out *textWriter) {
				out.printLine("Leader: %s", cmp.Or(status.Leader, "none"))
				out.printLine("Format version: %d", status.FormatVersion)
				out.printLine("NAME\tZONE\tSTATE\tMEMBERSHIP\tADDRESS\tAPPLIED\tSUPPORTS")
				for _, node := range status.Nodes {
					out.printLine("%s\t%s\t%s\t%s\t%s\t%d\t%d",
						node.Name, node.Zone, node.State, node.Membership, node.Address, node.AppliedIndex, node.SupportedFormatVersion)
				}
			})
		})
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
