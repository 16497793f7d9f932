package cli

import (
	"context"
	"errors"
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
	// Status is "created", "identical", "different", "ignored" or "failed".
	Status string `json:"status"`
	// Generation has the source's content, if the status is "created" or "identical".
	Generation uint64 `json:"generation,omitempty"`
	// Error says why the status is "different" or "failed".
	Error   string               `json:"error,omitempty"`
	Skipped []client.SkippedPath `json:"skipped,omitempty"`
}

func (a *app) newImportCommand() *cobra.Command {
	var prefix string
	var jobCount uint8
	command := a.newCommand("import DIR", `Create one workspace from each directory in DIR

A workspace appears only when it is complete, and one that exists is left as it is, so
running the command again resumes it. Each source is reported as created, identical (to
the workspace's newest or first generation), different, ignored (it is no directory) or
failed. It exits 1 if one is different or failed.`,
		"snapws import /srv/workspaces --prefix team/",
		func(ctx context.Context, arguments []string) error {
			executor, err := a.newClient()
			if err != nil {
				return err
			}
			outcomes, err := importDirectories(ctx, executor, arguments[0], prefix, max(int(jobCount), 1), func(doneCount, totalCount int) {
				if !a.json && isTerminal(os.Stderr) {
					fmt.Fprintf(os.Stderr, "%d of %d workspaces\r", doneCount, totalCount)
				}
			})
			if err != nil {
				return err
			}
			isComplete := !slices.ContainsFunc(outcomes, func(outcome importOutcome) bool { return outcome.Error != "" })
			err = a.printApplied(map[string]any{"ok": isComplete, "workspaces": outcomes}, func(out *textWriter) {
				for _, outcome := range outcomes {
					out.printLine("%-9s  %s\t%s", outcome.Status, outcome.Workspace, outcome.Error)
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
func importDirectories(
	ctx context.Context, executor *client.Client, parent, prefix string, jobCount int, report func(doneCount, totalCount int),
) ([]importOutcome, error) {
	entries, err := os.ReadDir(parent)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%w", err)
	}
	workspaces, err := executor.ListWorkspacesWithPrefix(ctx, prefix)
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
			workspace := prefix + entry.Name()
			outcome, err := importSource(ctx, executor, filepath.Join(parent, entry.Name()), workspace, exists[workspace])
			if code := client.GetCode(err); code == client.ErrOutcomeUnknown || code.IsRetryable() && code != client.ErrBusy {
				return err
			} else if err != nil {
				outcome = importOutcome{Status: "failed", Error: err.Error()}
			}
			outcome.Workspace = workspace
			outcomes[index] = outcome
			return nil
		})
	}
	return outcomes, group.Wait()
}

func importSource(ctx context.Context, executor *client.Client, source, workspace string, exists bool) (importOutcome, error) {
	if info, err := os.Stat(source); err == nil && !info.IsDir() {
		return importOutcome{Status: "ignored"}, nil
	}
	if !exists {
		result, err := executor.Create(ctx, workspace, client.CreateOptions{From: source})
		if !errors.Is(err, client.ErrAlreadyExists) {
			return importOutcome{Status: "created", Generation: result.Generation, Skipped: result.Skipped}, err
		}
	}
	comparison, err := executor.CompareSource(ctx, workspace, source)
	if comparison.Generation == 0 {
		return importOutcome{Status: "different", Error: fmt.Sprintf("the workspace exists, and differs from the source at %q", comparison.DifferentPath)}, err
	}
	return importOutcome{Status: "identical", Generation: comparison.Generation, Skipped: comparison.Skipped}, nil
}
