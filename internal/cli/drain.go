package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
	"github.com/quillfern/snapws/internal/apierror"
)

const drainPollInterval = 250 * time.Millisecond

func (a *app) newDrainCommand() *cobra.Command {
	var cancel, wait bool
	command := a.newClientCommand("drain", `Stop this executor from taking new mounts

Existing mounts keep working and can commit. A restart or --cancel ends the drain.`, "snapws drain --wait --timeout 1h\nsnapws drain --cancel",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			if cancel && wait {
				return newUsageError("--cancel and --wait exclude each other")
			}
			mountCount, err := executor.SetDraining(ctx, !cancel)
			for err == nil && wait && mountCount > 0 {
				select {
				case <-ctx.Done():
					return apierror.New(apierror.Busy, "the executor is draining, and still has %d mount(s)", mountCount)
				case <-time.After(drainPollInterval):
					mountCount, err = executor.SetDraining(ctx, true)
				}
			}
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"draining": !cancel, "mount_count": mountCount}, func(out *textWriter) {
				out.printLine("draining: %t; mounts: %d", !cancel, mountCount)
			})
		})
	command.Flags().BoolVar(&cancel, "cancel", false, "take new mounts again")
	command.Flags().BoolVar(&wait, "wait", false, "return when no mount is left")
	return command
}

type keptMount struct {
	Path string `json:"path"`
	errorReport
}

func (a *app) newCleanupCommand() *cobra.Command {
	var minAge time.Duration
	command := a.newClientCommand("cleanup", `Unmount the old mounts that crashed runs left on this executor

It keeps and lists each mount that is in use or has unsaved changes.`, "snapws cleanup --older-than 6h",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			mounts, err := executor.ListMounts(ctx)
			if err != nil {
				return err
			}
			unmounted, kept := []string{}, []keptMount{}
			for _, mount := range mounts {
				if time.Since(mount.MountedTime) < minAge {
					continue
				}
				if err := executor.Unmount(ctx, mount.Path, client.UnmountOptions{}); err == nil {
					unmounted = append(unmounted, mount.Path)
				} else {
					kept = append(kept, keptMount{mount.Path, newErrorReport(err)})
				}
			}
			return a.printResult(map[string]any{"unmounted": unmounted, "kept": kept}, func(out *textWriter) {
				out.printLine("unmounted %d, kept %d", len(unmounted), len(kept))
				for _, mount := range kept {
					out.printLine("%s\t%s", formatPath(mount.Path), mount.Message)
				}
			})
		})
	command.Flags().DurationVar(&minAge, "older-than", 24*time.Hour, "consider only mounts that were made at least this `duration` ago")
	return command
}
