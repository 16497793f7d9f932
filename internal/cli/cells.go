package cli

import (
	"context"
	"errors"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format/id"
)

// addCellFlag leaves cell nil without the flag.
func addCellFlag(flags *pflag.FlagSet, cell **int, usage string) {
	flags.Func("cell", usage, func(text string) error {
		index, err := strconv.Atoi(text)
		if *cell = &index; err != nil || index < 0 || index >= id.MaxCellCount {
			return errors.New("expected a number from 0 to " + strconv.Itoa(id.MaxCellCount-1))
		}
		return nil
	})
}

func (a *app) newNamespaceCommand() *cobra.Command {
	return newGroupCommand("namespace", "Assign namespaces to cells, and list them", a.newNamespaceCreateCommand(), a.newNamespaceListCommand())
}

func (a *app) newNamespaceCreateCommand() *cobra.Command {
	var options client.NamespaceOptions
	command := a.newClientCommand("create NAME", `Assign a namespace to a cell, for good

A workspace's namespace is the part of its name before the first /. The first workspace
assigns it anyway, so this command only chooses the cell. Repeating it is harmless.`, "snapws namespace create acme --cell 2",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			namespace, err := executor.CreateNamespace(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printApplied(namespace, func(out *textWriter) { out.printLine("Namespace %s is in cell %d", namespace.Name, namespace.Cell) })
		})
	addCellFlag(command.Flags(), &options.Cell, "the cell's index `N` (default: the one with the fewest namespaces)")
	return command
}

func (a *app) newNamespaceListCommand() *cobra.Command {
	return a.newClientCommand("list", "List the namespaces and their cells", "snapws namespace list",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			namespaces, err := executor.ListNamespaces(ctx)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"namespaces": namespaces}, func(out *textWriter) {
				out.printLine("NAME\tCELL")
				for _, namespace := range namespaces {
					out.printLine("%s\t%d", namespace.Name, namespace.Cell)
				}
			})
		})
}

func (a *app) newClusterAddCellCommand() *cobra.Command {
	return a.newCellsCommand("add-cell", `Add a running cell to the deployment, or announce the new nodes of a restored one

Use the identity of one of its nodes. Every node of cell 0 must be running. It returns
once new namespaces can be assigned to the cell. Executors need no restart.`,
		"snapws cluster add-cell --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, cells *cellclient.Set, _ []string) error {
			if err := cells.AddHomeCell(ctx); err != nil {
				return err
			}
			cell := cells.GetHome().Index
			return a.printApplied(map[string]any{"cell": cell}, func(out *textWriter) { out.printLine("Cell %d is open", cell) })
		})
}
