package cli

import (
	"context"
	"errors"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newWatchCommand() *cobra.Command {
	var options client.WatchOptions
	var remainingCount uint64
	command := a.newClientCommand("watch WS", `Print each new generation of a workspace as a line of JSON

Generations come once and in order. It waits through failures of storage, and exits 75
if the executor stops; continue with --after and --generation-id.`,
		"snapws watch notes\nsnapws watch notes --after 7 --generation-id ID --path memory --count 1",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if options.After != nil && *options.After > 0 && options.GenerationID == "" {
				return newUsageError("--after above 0 needs --generation-id; each event, and ls and log with --json, give both")
			}
			for event, err := range executor.Watch(ctx, arguments[0], options) {
				if err != nil {
					return err
				}
				if err := a.runStream(ctx, func() error { return writeJSON(os.Stdout, event) }); err != nil {
					return err
				}
				if remainingCount--; remainingCount == 0 {
					break
				}
			}
			return nil
		})
	flags := command.Flags()
	flags.Func("after", "start after generation `N` (default the newest)", func(text string) error {
		generation, err := strconv.ParseUint(text, 10, 64)
		if options.After = &generation; err != nil {
			return errors.New("expected a number from 0")
		}
		return nil
	})
	addNameFlag(flags, &options.Path, "path", "print only the changes at or below `PATH`, and the generations that have one")
	addWorkspaceIDFlag(flags, &options.WorkspaceID)
	addGenerationIDFlag(flags, &options.GenerationID)
	flags.Func("count", "exit after `N` lines (default never)", func(text string) (err error) {
		if remainingCount, err = strconv.ParseUint(text, 10, 64); err != nil || remainingCount == 0 {
			return errors.New("expected a number from 1")
		}
		return nil
	})
	return command
}
