package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/admin/backup"
	"github.com/quillfern/snapws/internal/admin/objectstore"
	"github.com/quillfern/snapws/internal/admin/provision"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

func (a *app) newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Back up the cluster to a directory or an S3-compatible store",
		a.newBackupCreateCommand(), a.newBackupListCommand(), a.newBackupVerifyCommand())
}

func (a *app) newBackupCreateCommand() *cobra.Command {
	var identityDirectory string
	var keepCount uint16
	command := a.newCommand("create LOCATION", `Back up every workspace as of one instant in each cell, while the cluster runs

Only what earlier backups in LOCATION lack is copied. LOCATION is a directory, or
s3://BUCKET/PREFIX with AWS_ENDPOINT_URL set, and keys in the environment or the shared
credentials file. To restore, give the backup's name to 'cluster init' or 'dev up' as --backup.`,
		"snapws backup create /mnt/backups/snapws --keep 14\nsnapws backup create s3://backups/snapws --identity-dir ./storage-0",
		func(ctx context.Context, arguments []string) error {
			self, err := identity.Load(identityDirectory)
			if err != nil {
				return apierror.New(apierror.InvalidArgument, "%w", err)
			}
			owner, err := provision.GetOwner(identityDirectory)
			if err != nil {
				return err
			}
			store, err := objectstore.OpenForOwner(arguments[0], owner.UserID)
			if err != nil {
				return err
			}
			summary, err := backup.Create(ctx, self, store, int(keepCount))
			if err != nil {
				return err
			}
			if count := len(summary.DamagedPacks); count > 0 {
				return &partialFailure{apierror.New(apierror.NotFound, "backup %s lacks the unreadable chunks of %d pack(s) of which storage has no intact copy; "+
					"'snapws verify' lists the affected files", summary.Name, count), summary}
			}
			return a.printApplied(summary, func(out *textWriter) {
				out.printLine("Created backup %s (%s written)", summary.Name, humanize.Bytes(uint64(summary.WrittenBytes)))
				if count := len(summary.LostPacks); count > 0 {
					out.printLine("It lacks %d pack(s) that the cluster has lost. 'snapws verify' lists the affected files.", count)
				}
			})
		})
	command.Flags().StringVar(&identityDirectory, "identity-dir", "/etc/snapws/storage", "a storage node's identity `directory`")
	command.Flags().Uint16Var(&keepCount, "keep", 0, "afterwards, delete all but the newest `count` backups (default: keep all)")
	return command
}

type cellBackups struct {
	Cell    int      `json:"cell"`
	Backups []string `json:"backups"`
}

func (a *app) newBackupListCommand() *cobra.Command {
	return a.newCommand("list LOCATION", "List the complete backups, oldest first", "snapws backup list s3://backups/snapws",
		func(ctx context.Context, arguments []string) error {
			store, err := objectstore.Open(arguments[0])
			if err != nil {
				return err
			}
			wholeNames, namesByCell, err := backup.List(ctx, store)
			if err != nil {
				return err
			}
			var cells []cellBackups
			for cell, names := range namesByCell {
				cells = append(cells, cellBackups{cell, names})
			}
			return a.printResult(map[string]any{"backups": wholeNames, "cells": cells}, func(out *textWriter) {
				for _, cell := range cells {
					for _, name := range cell.Backups {
						if !slices.Contains(wholeNames, name) {
							name += fmt.Sprintf(" (cell %d; another cell lacks it)", cell.Cell)
						} else if len(cells) > 1 {
							name += fmt.Sprintf(" (cell %d)", cell.Cell)
						}
						out.printLine("%s", name)
					}
				}
			})
		})
}

func (a *app) newBackupVerifyCommand() *cobra.Command {
	return a.newCommand("verify LOCATION", `Read every object of every backup, and check its hashes

It needs no cluster, and exits 1 if an object is damaged, or if a retained file needs a pack
that the cluster had lost. Delete a damaged object from LOCATION, and the next backup copies
its content again.`, "snapws backup verify /mnt/backups/snapws",
		func(ctx context.Context, arguments []string) error {
			store, err := objectstore.Open(arguments[0])
			if err != nil {
				return err
			}
			report, err := backup.Verify(ctx, store)
			if err != nil {
				return err
			}
			err = a.printResult(report, func(out *textWriter) {
				for _, problem := range report.Problems {
					out.printLine("%s", problem)
				}
				out.printLine("Backups: %d. Objects: %d. Problems found: %d", len(report.Backups), report.ObjectCount, len(report.Problems))
			})
			if err == nil && !report.IsIntact {
				return errReported
			}
			return err
		})
}
