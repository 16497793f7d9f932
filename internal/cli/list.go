package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"iter"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

// alignedRowCount bounds the rows of a listing that are buffered to align their columns.
const alignedRowCount = 1000

func (a *app) newListCommand() *cobra.Command {
	var listsDeleted bool
	var options client.WorkspaceFilter
	command := a.newClientCommand("list", "List workspaces, sorted by name",
		"snapws list\nsnapws list --prefix acme/ --label plan=pro --limit 100 --after acme/notes\nsnapws list --deleted",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			if listsDeleted {
				return a.printDeletedWorkspaces(executor.ListDeletedWorkspacesWithPrefix(ctx, options.Prefix))
			}
			a.progress.clear()
			if a.json {
				return a.streamWorkspacesAsJSON(prefetchWorkspaces(ctx, executor, options))
			}
			return a.streamWorkspacesAsText(prefetchWorkspaces(ctx, executor, options))
		})
	flags := command.Flags()
	addNameFlag(flags, &options.Prefix, "prefix", "list only the workspaces whose names start with `P`")
	options.Labels = addLabelFlag(flags, "list only the workspaces with `KEY=VALUE`, or for KEY= without that key (repeatable)")
	flags.StringVar(&options.After, "after", "", "list only the names that sort after `NAME`")
	flags.Func("limit", "list at most `N` workspaces", func(text string) (err error) {
		if options.Limit, err = strconv.Atoi(text); err != nil || options.Limit < 1 {
			return errors.New("expected a number from 1")
		}
		return nil
	})
	flags.BoolVar(&listsDeleted, "deleted", false, "list the deleted workspaces that undelete can recover")
	for _, name := range []string{"label", "after", "limit"} {
		command.MarkFlagsMutuallyExclusive("deleted", name)
	}
	return command
}

// prefetchWorkspaces is IterateWorkspaces, and reads the next page while the caller prints.
func prefetchWorkspaces(ctx context.Context, executor *client.Client, filter client.WorkspaceFilter) iter.Seq2[client.Workspace, error] {
	const pageLength = 1000
	type result struct {
		workspace client.Workspace
		err       error
	}
	return func(yield func(client.Workspace, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan result, pageLength)
		go func() {
			defer close(results)
			for workspace, err := range executor.IterateWorkspaces(ctx, filter) {
				results <- result{workspace, err}
			}
		}()
		isStopped := false
		for next := range results {
			if isStopped = isStopped || !yield(next.workspace, next.err); isStopped {
				cancel()
			}
		}
	}
}

// streamWorkspacesAsJSON prints one object. An error after the first workspace becomes its field "error".
func (a *app) streamWorkspacesAsJSON(workspaces iter.Seq2[client.Workspace, error]) error {
	const opening = `{"workspaces":[`
	output, separator := bufio.NewWriterSize(&a.stdout, 64<<10), opening
	writeValue := func(prefix string, value any, suffix string) error {
		data, err := encodeJSON(value)
		if err == nil {
			_, err = output.WriteString(prefix + string(bytes.TrimSuffix(data, []byte("\n"))) + suffix)
		}
		return err
	}
	for workspace, err := range workspaces {
		if err != nil && separator != opening && writeValue(`],"error":`, newErrorReport(err), "}\n") == nil && output.Flush() == nil {
			a.json = false // Standard output has its one object.
		}
		if err == nil {
			err = writeValue(separator, workspace, "")
		}
		if separator = ","; err != nil {
			return err
		}
	}
	_, _ = output.WriteString(strings.TrimSuffix(separator, ",") + "]}\n") // Flush returns the error.
	return output.Flush()
}

func (a *app) streamWorkspacesAsText(workspaces iter.Seq2[client.Workspace, error]) error {
	output := bufio.NewWriterSize(&a.stdout, 64<<10)
	out := &textWriter{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	flush := func() error { return errors.Join(out.table.Flush(), output.Flush()) }
	out.printLine("WORKSPACE\tGENERATION\tCOMMITTED\tLABELS")
	rowCount := 0
	for workspace, err := range workspaces {
		if err != nil {
			return err
		}
		commitTime := "-"
		if !workspace.CommitTime.IsZero() {
			commitTime = formatTime(workspace.CommitTime)
		}
		out.printLine("%s\t%d\t%s\t%s", workspace.Name, workspace.Generation, commitTime, formatLabels(workspace.Labels))
		if rowCount++; rowCount%alignedRowCount == 0 {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	return flush()
}
