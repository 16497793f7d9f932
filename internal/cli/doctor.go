package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/admin/doctor"
)

func (a *app) newDoctorCommand() *cobra.Command {
	var config doctor.Config
	command := a.newCommand("doctor", `Check this machine's kernel, privilege, disk and connectivity

Run it as the node's user. It names the snapshot backend that an executor would use,
and exits 1 if a check fails.`,
		"snapws doctor\nsnapws doctor --identity-dir /etc/snapws/executor --data-dir /var/lib/snapws/executor",
		func(ctx context.Context, _ []string) error {
			config.Socket = a.getSocket()
			report := doctor.Run(ctx, config)
			err := a.printResult(report, func(out *textWriter) {
				for _, check := range report.Checks {
					out.printLine("%s\t%s\t%s", string(check.Status), check.Name, check.Detail)
				}
				out.printLine("\nSnapshot backend: %s", report.Backend)
			})
			if err == nil && !report.OK {
				return errReported
			}
			return err
		})
	addNameFlag(command.Flags(), &config.DataDirectory, "data-dir", "check the file system of this `directory` (default the temporary directory)")
	addNameFlag(command.Flags(), &config.Identity.Directory, "identity-dir", "check the certificate in this `directory`, and connect with it to each storage node")
	addIssuerFlags(command.Flags(), &config.Identity.Files, &config.StorageAddresses)
	return command
}
