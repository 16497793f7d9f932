package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) printCreated(result client.CreateResult, err error) error {
	if err != nil {
		return err
	}
	return a.printApplied(result, func(out *textWriter) {
		out.printSkipped(result.Skipped)
		out.printLine("Created %s at generation %d", result.Workspace, result.Generation)
	})
}

// printGeneration prints the result of a command that returns a generation. format takes that generation.
func (a *app) printGeneration(format string, generation uint64, err error) error {
	if err != nil {
		return err
	}
	return a.printApplied(map[string]any{"generation": generation}, func(out *textWriter) { out.printLine(format, generation) })
}

const profileUsage = "add the rules of `PROFILE`; agent suits concurrent coding agents"

func (a *app) newCreateCommand() *cobra.Command {
	var options client.CreateOptions
	var archivePath string
	command := a.newClientCommand("create WS", "Create a workspace, empty or as a copy of a directory or tar archive",
		"snapws create scratch\nsnapws create notes --from ./notes\ngit archive HEAD | snapws create project --from-tar -",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if archivePath != "" {
				archive, err := openInput(archivePath)
				if err != nil {
					return err
				}
				defer archive.Close()
				options.FromTar = newInterruptibleInput(ctx, archive)
			}
			return a.printCreated(executor.Create(ctx, arguments[0], options))
		})
	addNameFlag(command.Flags(), &options.From, "from", "copy the content of `DIR`")
	addNameFlag(command.Flags(), &archivePath, "from-tar", "read the tar archive `FILE`, plain, gzip or zstd; - is standard input")
	addNameFlag(command.Flags(), &options.Profile, "profile", profileUsage)
	command.MarkFlagsMutuallyExclusive("from", "from-tar")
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
	addTTLFlag(command.Flags(), &options.TTL, "delete the fork after this `duration`, or once its last mount has ended")
	addRequestIDFlag(command.Flags(), &options.RequestID)
	return command
}

func (a *app) printDeletedWorkspaces(workspaces []client.DeletedWorkspace, err error) error {
	if err != nil {
		return err
	}
	return a.printResult(map[string]any{"workspaces": workspaces}, func(out *textWriter) {
		out.printLine("WORKSPACE\tID\tGENERATION\tDELETED")
		for _, workspace := range workspaces {
			out.printLine("%s\t%s\t%d\t%s", workspace.Name, workspace.ID, workspace.Generation, formatTime(workspace.DeletedTime))
		}
	})
}

func (a *app) newDeleteCommand() *cobra.Command {
	var purges bool
	command := a.newClientCommand("delete WS", `Delete a workspace

It exits 75 while the workspace is mounted. undelete recovers it within the retention period,
unless it is purged. --purge also takes the workspace of that name that was deleted last.`, "snapws delete experiment\nsnapws delete experiment --purge",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if purges {
				return a.printPurged(executor.DeleteAndPurge(ctx, arguments[0]))
			}
			workspace, err := executor.Delete(ctx, arguments[0])
			if err != nil {
				return err
			}
			return a.printApplied(workspace, func(out *textWriter) { out.printLine("Deleted %s; 'snapws undelete' recovers it", arguments[0]) })
		})
	command.Flags().BoolVar(&purges, "purge", false, "erase it now, as 'purge' erases generations")
	return command
}

func (a *app) newUndeleteCommand() *cobra.Command {
	var options client.UndeleteOptions
	command := a.newClientCommand("undelete WS", "Recover a deleted workspace", "snapws undelete experiment\nsnapws undelete experiment --as experiment-old",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			workspace, err := executor.UndeleteWithOptions(ctx, arguments[0], options)
			if err != nil {
				return err
			}
			return a.printApplied(workspace, func(out *textWriter) {
				out.printLine("Recovered %s at generation %d", workspace.Name, workspace.Generation)
			})
		})
	addNameFlag(command.Flags(), &options.ID, "id", "recover the workspace with this `ID` in 'list --deleted' (default the one deleted last)")
	addNameFlag(command.Flags(), &options.NewName, "as", "recover it under the name `NEW`")
	return command
}

func (a *app) newConfigCommand() *cobra.Command {
	var changes client.PathRules
	var profile string
	var mergeFlags []string
	var maxBytes *int64
	var labels map[string]string
	command := a.newClientCommand("config WS", `Show or set a workspace's path rules, size limit and labels

A flag replaces the workspace's globs of its kind, and leaves the other kinds as they
are. An empty glob clears the kind. All flags apply together or not at all. These defaults always apply in addition:
Git repositories and known databases are atomic, and __pycache__/,
.pytest_cache/, .ninja_log, .ninja_deps and directories with CACHEDIR.TAG are regenerable.`,
		`snapws config notes
snapws config notes --atomic 'index/' --exclude node_modules/ --exclude '*.tmp'
snapws config notes --merge '*.log=union' --merge 'state.json=json'
snapws config notes --exclude ''
snapws config project --profile agent
snapws config notes --max-bytes 2GB
snapws config notes --label owner=ana`,
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			mergeRules, err := parseMergeRules(mergeFlags)
			if err != nil {
				return err
			}
			update := client.ConfigurationUpdate{MaxBytes: maxBytes, Labels: labels, TrackReads: removeEmptyGlobs(changes.TrackReads), Rules: client.PathRules{
				Atomic: removeEmptyGlobs(changes.Atomic), Regenerable: removeEmptyGlobs(changes.Regenerable),
				Exclude: removeEmptyGlobs(changes.Exclude), Merge: mergeRules,
			}}
			update.Profile, update.GitCheckout = profile, changes.GitCheckout
			update.GitShared, update.RegenerableIfIgnored = removeEmptyGlobs(changes.GitShared), removeEmptyGlobs(changes.RegenerableIfIgnored)
			rules, hasChanges, err := applyConfiguration(ctx, executor, arguments[0], update)
			if err != nil {
				return err
			}
			printRules := a.printResult
			if hasChanges {
				printRules = a.printApplied
			}
			return printRules(rules, func(out *textWriter) {
				var merge []string
				for _, rule := range rules.Merge {
					merge = append(merge, rule.Glob+"="+rule.Mode)
				}
				out.printLine("atomic:\t%q\nregenerable:\t%q\nexclude:\t%q\nmerge:\t%q", rules.Atomic, rules.Regenerable, rules.Exclude, merge)
				if len(rules.RegenerableIfIgnored) > 0 {
					out.printLine("regenerable if ignored:\t%q", rules.RegenerableIfIgnored)
				}
				if rules.GitCheckout != "" || len(rules.GitShared) > 0 {
					out.printLine("git checkout:\t%s\ngit shared:\t%q", cmp.Or(rules.GitCheckout, "shared"), rules.GitShared)
				}
				if len(rules.TrackReads) > 0 {
					out.printLine("track reads:\t%q", rules.TrackReads)
				}
				out.printLine("max bytes:\t%d\nlabels:\t%s", rules.MaxBytes, formatLabels(rules.Labels))
			})
		})
	flags := command.Flags()
	addSizeLimitFlag(flags, &maxBytes, "max-bytes", "refuse a commit that grows the sum of the file sizes beyond `BYTES`; 0 removes the limit")
	labels = addLabelFlag(flags, "set the label `KEY=VALUE` and keep the others; KEY= removes it (repeatable)")
	flags.StringArrayVar(&changes.Atomic, "atomic", nil, "paths matching `GLOB` conflict as a group and are never merged (repeatable)")
	flags.StringArrayVar(&changes.Regenerable, "regenerable", nil, "paths matching `GLOB` are saved unless another commit came first (repeatable)")
	flags.StringArrayVar(&changes.RegenerableIfIgnored, "regenerable-if-ignored", nil,
		"a match of `GLOB` is regenerable if .gitignore ignores it and Git tracks nothing there (repeatable)")
	addNameFlag(flags, &changes.GitCheckout, "git-checkout", "`MODE` is shared, or private to save only the refs and objects of a run that ends on another branch")
	flags.StringArrayVar(&changes.GitShared, "git-shared", nil, "a private checkout saves paths matching `GLOB` from its work tree (repeatable)")
	addNameFlag(flags, &profile, "profile", profileUsage)
	flags.StringArrayVar(&changes.Exclude, "exclude", nil, "new paths matching `GLOB` are saved only by --save or with their atomic group (repeatable)")
	flags.StringArrayVar(&changes.TrackReads, "track-reads", nil, "every new mount tracks its reads of paths matching `GLOB` (repeatable)")
	flags.StringArrayVar(&mergeFlags, "merge", nil,
		"`GLOB=MODE` merges matching paths as text, union, json, json-unordered or none; the last match applies (repeatable)")
	return command
}

// applyConfiguration makes one call. It prefers those that work below format version 4.
func applyConfiguration(
	ctx context.Context, executor *client.Client, workspace string, update client.ConfigurationUpdate,
) (rules client.PathRules, hasChanges bool, err error) {
	hasRules := update.Rules.Atomic != nil || update.Rules.Regenerable != nil || update.Rules.Exclude != nil || update.Rules.Merge != nil
	hasLimit, hasLabels := update.MaxBytes != nil, len(update.Labels) > 0
	hasNewKinds := update.TrackReads != nil || update.GitShared != nil || update.RegenerableIfIgnored != nil || update.GitCheckout != "" || update.Profile != ""
	switch {
	case hasNewKinds, hasRules && hasLimit, hasLabels && (hasRules || hasLimit):
		rules, err = executor.UpdateConfiguration(ctx, workspace, update)
	case hasRules:
		rules, err = executor.UpdateRules(ctx, workspace, update.Rules)
	case hasLimit:
		rules, err = executor.SetMaxBytes(ctx, workspace, *update.MaxBytes)
	case hasLabels:
		rules, err = executor.UpdateLabels(ctx, workspace, update.Labels)
	default:
		rules, err = executor.GetRules(ctx, workspace)
	}
	return rules, hasRules || hasLimit || hasLabels || hasNewKinds, err
}

// parseMergeRules splits each value at its last equals sign, since a glob may contain one. It skips empty values, and returns nil only for nil.
func parseMergeRules(values []string) (rules []client.MergeRule, err error) {
	if values != nil {
		rules = []client.MergeRule{}
	}
	for _, value := range values {
		if index := strings.LastIndexByte(value, '='); index >= 0 {
			rules = append(rules, client.MergeRule{Glob: value[:index], Mode: value[index+1:]})
		} else if value != "" {
			return nil, newUsageError("--merge is %q, expected GLOB=MODE, such as '*.log=union'", value)
		}
	}
	return rules, nil
}

func removeEmptyGlobs(globs []string) []string {
	return slices.DeleteFunc(globs, func(glob string) bool { return glob == "" })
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
