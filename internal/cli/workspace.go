package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) printCreated(result client.CreateResult, err error) error {
	if err != nil {
		return err
	}
	return a.printResult(result, func(out *textWriter) {
		out.printSkipped(result.Skipped)
		out.printLine("Created %s at generation %d", result.Workspace, result.Generation)
	})
}

// printGeneration prints the result of a command that returns a generation. format takes that generation.
func (a *app) printGeneration(format string, generation uint64, err error) error {
	if err != nil {
		return err
	}
	return a.printResult(map[string]any{"generation": generation}, func(out *textWriter) { out.printLine(format, generation) })
}

func (a *app) newCreateCommand() *cobra.Command {
	var options client.CreateOptions
	command := a.newClientCommand("create WS", "Create a workspace, empty or as a copy of a directory",
		"snapws create scratch\nsnapws create notes --from ./notes",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			return a.printCreated(executor.Create(ctx, arguments[0], options))
		})
	addNameFlag(command.Flags(), &options.From, "from", "copy the content of `DIR`")
	addRequestIDFlag(command.Flags(), &options.RequestID)
	return command
}

func (a *app) newForkCommand() *cobra.Command {
	var options client.ForkOptions
	command := a.newClientCommand("fork WS NEW", "Create a workspace from a generation of another, copying no file data",
		"snapws fork notes experiment\nsnapws fork notes experiment --generation 7",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			return a.printCreated(executor.Fork(ctx, arguments[0], arguments[1], options))
		})
	addGenerationFlag(command.Flags(), &options.Generation)
	addRequestIDFlag(command.Flags(), &options.RequestID)
	return command
}

func (a *app) newListCommand() *cobra.Command {
	return a.newClientCommand("list", "List the cluster's workspaces", "snapws list",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			workspaces, err := executor.ListWorkspaces(ctx)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"workspaces": workspaces}, func(out *textWriter) {
				out.printLine("WORKSPACE\tGENERATION")
				for _, workspace := range workspaces {
					out.printLine("%s\t%d", workspace.Name, workspace.Generation)
				}
			})
		})
}

func (a *app) newDeleteCommand() *cobra.Command {
	return a.newClientCommand("delete WS", `Delete a workspace

It exits 75 while the workspace is mounted. undelete recovers it within the retention period.`, "snapws delete experiment",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			workspace, err := executor.Delete(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(workspace, func(out *textWriter) { out.printLine("Deleted %s; 'snapws undelete' recovers it", arguments[0]) })
		})
}

func (a *app) newUndeleteCommand() *cobra.Command {
	return a.newClientCommand("undelete WS", "Recover a deleted workspace", "snapws undelete experiment",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			workspace, err := executor.Undelete(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(workspace, func(out *textWriter) {
				out.printLine("Recovered %s at generation %d", workspace.Name, workspace.Generation)
			})
		})
}

func (a *app) newConfigCommand() *cobra.Command {
	var changes client.PathRules
	command := a.newClientCommand("config WS", `Show or set a workspace's path rules

A flag replaces the workspace's globs of its kind, and leaves the other kinds as they
are. An empty glob clears the kind. These defaults always apply in addition:
each .git directory and each SQLite database is atomic, and __pycache__/ and
.pytest_cache/ are regenerable.`,
		`snapws config notes
snapws config notes --atomic 'index/' --exclude node_modules/ --exclude '*.tmp'
snapws config notes --exclude ''`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			rules, err := executor.GetRules(ctx, arguments[0])
			if err == nil && (changes.Atomic != nil || changes.Regenerable != nil || changes.Exclude != nil) {
				rules, err = executor.SetRules(ctx, arguments[0], client.PathRules{
					Atomic:      replaceGlobs(rules.Atomic, changes.Atomic),
					Regenerable: replaceGlobs(rules.Regenerable, changes.Regenerable),
					Exclude:     replaceGlobs(rules.Exclude, changes.Exclude),
				})
			}
			if err != nil {
				return err
			}
			return a.printResult(rules, func(out *textWriter) {
				out.printLine("atomic:\t%q\nregenerable:\t%q\nexclude:\t%q", rules.Atomic, rules.Regenerable, rules.Exclude)
			})
		})
	flags := command.Flags()
	flags.StringArrayVar(&changes.Atomic, "atomic", nil, "paths matching `GLOB` conflict as a group and are never merged (repeatable)")
	flags.StringArrayVar(&changes.Regenerable, "regenerable", nil, "paths matching `GLOB` take upstream's version under --merge (repeatable)")
	flags.StringArrayVar(&changes.Exclude, "exclude", nil, "new paths matching `GLOB` are never saved (repeatable)")
	return command
}

func replaceGlobs(current, replacement []string) []string {
	if replacement == nil {
		return current
	}
	return slices.DeleteFunc(replacement, func(glob string) bool { return glob == "" })
}

func (a *app) newPrefetchCommand() *cobra.Command {
	return a.newClientCommand("prefetch WS", "Cache a workspace on this executor", "snapws prefetch notes",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			generation, err := executor.Prefetch(ctx, arguments[0])
			return a.printGeneration("Cached generation %d", generation, err)
		})
}

func (a *app) newLocateCommand() *cobra.Command {
	return a.newClientCommand("locate WS", "List the executors that have cached a workspace, best first", "snapws locate notes",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			locations, err := executor.Locate(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"executors": locations}, func(out *textWriter) {
				out.printLine("EXECUTOR\tZONE\tGENERATION\tCOMPLETE")
				for _, location := range locations {
					out.printLine("%s\t%s\t%d\t%t", location.Name, location.Zone, location.Generation, location.Complete)
				}
			})
		})
}
