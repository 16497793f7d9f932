package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/executor"
)

func (a *app) newDeviceServerCommand() *cobra.Command {
	var isPersistent, isStandby bool
	command := a.newCommand(executor.DeviceServerCommand+" DATA_DIR", `Serve an executor's incomplete mounts to the kernel

An executor starts this process itself, and it outlives the executor, so reads wait through a
restart. Run it separately only where the executor's children end with it, as in a container,
and then give the executor --external-device-server. It ignores SIGTERM. Without --persistent it
exits once no executor is connected and no mount needs it.`,
		"snapws device-server --persistent /var/lib/snapws/executor",
		func(ctx context.Context, arguments []string) error {
			catchBrokenPipe()
			signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
			if isStandby {
				return executor.ServeDeviceStandby(arguments[0])
			}
			if err := executor.ServeDevices(ctx, arguments[0], isPersistent); err != nil || !isPersistent {
				return err
			}
			// An idle server has nothing to keep, and its FUSE connection ends only with its process image.
			return syscall.Exec("/proc/self/exe", os.Args, os.Environ())
		})
	command.Flags().BoolVar(&isPersistent, "persistent", false, "wait for the next executor instead of exiting")
	command.Flags().BoolVar(&isStandby, executor.StandbyFlag, false, "take over when the device server that started this process dies")
	command.Flag(executor.StandbyFlag).Hidden = true
	return command
}
