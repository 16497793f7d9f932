package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newUsageCommand() *cobra.Command {
	return a.newClientCommand("usage [WS]", `Show the size of a workspace, or of each one

LOGICAL is the sum of the newest generation's file sizes. STORED is compressed,
includes history, and excludes CHECKPOINTS and what a fork inherits.`, "snapws usage\nsnapws usage notes --json",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			var workspace string
			if len(arguments) > 0 {
				if workspace = arguments[0]; workspace == "" {
					return newUsageError("WS is empty; omit it to list all workspaces")
				}
			}
			usages, err := executor.ListUsage(ctx, workspace)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"workspaces": usages}, func(out *textWriter) {
				out.printLine("WORKSPACE\tENTRIES\tLOGICAL\tSTORED\tCHECKPOINTS\tMETADATA")
				for _, usage := range usages {
					out.printLine("%s\t%d\t%d\t%d\t%d\t%d",
						usage.Workspace, usage.EntryCount, usage.LogicalBytes, usage.StoredBytes, usage.CheckpointBytes, usage.MetadataBytes)
				}
			})
		})
}

func (a *app) newPurgeCommand() *cobra.Command {
	var before uint64
	command := a.newClientCommand("purge WS", `Drop a workspace's older generations now, and erase their content

Erasing goes on in the background. Repeat the command until it names nobody who may
still hold the content. It exits 75 while a mount, checkpoint or tag holds such a
generation. Backups are not touched.`, "snapws purge notes --before 42",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if before == 0 {
				return newUsageError("--before is required")
			}
			return a.printPurged(executor.Purge(ctx, arguments[0], before))
		})
	command.Flags().Func("before", "drop the generations before `N` (required)", func(text string) (err error) {
		before, err = parseGeneration(text)
		return err
	})
	return command
}

const unknownNameNotice = "No workspace has this name, so none was purged; check its spelling. The purge covers only what has expired"

func (a *app) printPurged(result client.PurgeResult, err error) error {
	if err != nil {
		return err
	}
	if result.UnknownName && a.json {
		fmt.Fprintln(&a.stderr, "snapws: "+unknownNameNotice)
	}
	return a.printApplied(result, func(out *textWriter) {
		erased := "The content"
		if result.UnknownName {
			erased = "Expired content"
			out.printLine(unknownNameNotice)
		} else {
			out.printLine("Purged %d generation(s)", result.PurgedGenerations)
		}
		if len(result.Remaining) == 0 {
			out.printLine("%s is erased everywhere but in backups", erased)
			return
		}
		out.printLine("These may still hold the content; repeat the command to check again:")
		for _, holder := range result.Remaining {
			out.printLine("%s\t%s", holder.Kind, cmp.Or(holder.Name, "(not shown to this token)"))
		}
		if slices.ContainsFunc(result.Remaining, func(holder client.ContentHolder) bool { return holder.Kind == "unknown_origin" }) {
			out.printLine("An operator resolves unknown_origin with snapws cluster declare-origins")
		}
	})
}
