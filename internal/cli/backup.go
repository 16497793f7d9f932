package cli

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/backup"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/internal/objectstore"
)

func (a *app) newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Back up the cluster to a directory or an S3-compatible store", a.newBackupCreateCommand(), a.newBackupListCommand())
}

func (a *app) newBackupCreateCommand() *cobra.Command {
	var identityDirectory string
	var keepCount uint16
	command := a.newCommand("create LOCATION", `Back up every workspace as of one instant, while the cluster runs

Only what earlier backups in LOCATION lack is copied. LOCATION is a directory, or
s3://BUCKET/PREFIX with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
set. To restore, give the backup's name to 'cluster init' or 'dev up' as --backup.`,
		"snapws backup create /mnt/backups/snapws --keep 14\nsnapws backup create s3://backups/snapws --identity-dir ./storage-0",
		func(ctx context.Context, arguments []string) error {
			self, err := identity.Load(identityDirectory)
			if err != nil {
				return apierror.New(apierror.InvalidArgument, "%w", err)
			}
			store, err := objectstore.Open(arguments[0])
			if err != nil {
				return err
			}
			summary, err := backup.Create(ctx, self, store, int(keepCount))
			if err != nil {
				return err
			}
			return a.printResult(summary, func(out *textWriter) {
				out.printLine("Created backup %s (%s written)", summary.Name, humanize.Bytes(uint64(summary.WrittenBytes)))
			})
		})
	command.Flags().StringVar(&identityDirectory, "identity-dir", "/etc/snapws/storage", "a storage node's identity `directory`")
	command.Flags().Uint16Var(&keepCount, "keep", 0, "afterwards, delete all but the newest `count` backups (default: keep all)")
	return command
}

func (a *app) newBackupListCommand() *cobra.Command {
	return a.newCommand("list LOCATION", "List the complete backups, oldest first", "snapws backup list s3://backups/snapws",
		func(ctx context.Context, arguments []string) error {
			store, err := objectstore.Open(arguments[0])
			if err != nil {
				return err
			}
			names, err := backup.List(ctx, store)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"backups": names}, func(out *textWriter) {
				for _, name := range names {
					out.printLine("%s", name)
				}
			})
		})
}
