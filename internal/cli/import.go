package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

type importOutcome struct {
	Workspace string `json:"workspace"`
	// Status is "created", "existing" or "failed".
	Status  string               `json:"status"`
	Error   string               `json:"error,omitempty"`
	Skipped []client.SkippedPath `json:"skipped,omitempty"`
}

func (a *app) newImportCommand() *cobra.Command {
	var prefix string
	var jobCount uint8
	command := a.newCommand("import DIR", `Create one workspace from each directory in DIR

A workspace appears only when it is complete, and one that exists is left as it is, so
running the command again resumes it. It exits 1 if a directory could not be imported.`,
		"snapws import /srv/workspaces --prefix team/",
		func(ctx context.Context, arguments []string) error {
			outcomes, err := importDirectories(ctx, client.New(a.getSocket()), arguments[0], prefix, max(int(jobCount), 1), func(doneCount, totalCount int) {
				if !a.json && isTerminal(os.Stderr) {
					fmt.Fprintf(os.Stderr, "%d of %d workspaces\r", doneCount, totalCount)
				}
			})
			if err != nil {
				return err
			}
			isComplete := !slices.ContainsFunc(outcomes, func(outcome importOutcome) bool { return outcome.Error != "" })
			err = a.printResult(map[string]any{"ok": isComplete, "workspaces": outcomes}, func(out *textWriter) {
				for _, outcome := range outcomes {
					out.printLine("%-8s  %s\t%s", outcome.Status, outcome.Workspace, outcome.Error)
					out.printSkipped(outcome.Skipped)
				}
			})
			if err == nil && !isComplete {
				return errReported
			}
			return err
		})
	command.Flags().StringVar(&prefix, "prefix", "", "`text` that precedes each directory's name in its workspace's name")
	command.Flags().Uint8Var(&jobCount, "jobs", 4, "`count` of directories to import at once")
	return command
}

// importDirectories goes on after a directory's own error, and stops at one that the others would share.
func importDirectories(ctx context.Context, executor *client.Client, parent, prefix string, jobCount int, report func(doneCount, totalCount int)) ([]importOutcome, error) {
	entries, err := os.ReadDir(parent)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
		info, err := os.Stat(filepath.Join(parent, entry.Name()))
		return err == nil && !info.IsDir()
	})
	workspaces, err := executor.ListWorkspaces(ctx)
	if err != nil {
		return nil, err
	}
	exists := map[string]bool{}
	for _, workspace := range workspaces {
		exists[workspace.Name] = true
	}
	outcomes := make([]importOutcome, len(entries))
	var doneCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(jobCount)
	for index, entry := range entries {
		group.Go(func() error {
			defer func() { report(int(doneCount.Add(1)), len(entries)) }()
			outcome := &outcomes[index]
			if outcome.Workspace, outcome.Status = prefix+entry.Name(), "existing"; exists[outcome.Workspace] {
				return nil
			}
			result, err := executor.Create(ctx, outcome.Workspace, client.CreateOptions{From: filepath.Join(parent, entry.Name())})
			switch code := client.GetCode(err); {
			case err == nil:
				outcome.Status, outcome.Skipped = "created", result.Skipped
			case code.IsRetryable() && code != client.ErrBusy:
				return err
			case code != client.ErrAlreadyExists:
				outcome.Status, outcome.Error = "failed", err.Error()
			}
			return nil
		})
	}
	return outcomes, group.Wait()
}
