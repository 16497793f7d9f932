package cli

import (
	"context"
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/client"
)

func (a *app) newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Limit the workspaces under a prefix", a.newQuotaSetCommand(), a.newQuotaListCommand())
}

func (a *app) newQuotaSetCommand() *cobra.Command {
	var limits client.QuotaLimits
	command := a.newClientCommand("set PREFIX", `Set the quota of a prefix, which ends in /

Beyond it, calls that add data fail with limit_exceeded, and a mount keeps its
changes. A limit without a flag stays as it is, and 0 removes a limit.`, "snapws quota set acme/ --stored-bytes 50GB --workspaces 1000",
		func(ctx context.Context, executor *client.Client, arguments []string) error {
			if limits == (client.QuotaLimits{}) {
				return newUsageError("expected --stored-bytes or --workspaces")
			}
			quota, err := executor.SetQuota(ctx, arguments[0], limits)
			if err != nil {
				return err
			}
			return a.printApplied(quota, func(out *textWriter) { out.printQuotas(quota) })
		})
	addSizeLimitFlag(command.Flags(), &limits.StoredBytes, "stored-bytes", "limit the compressed `BYTES` of history, forks, checkpoints and deleted workspaces")
	command.Flags().Func("workspaces", "limit the live workspaces to `N`", func(text string) error {
		count, err := strconv.ParseInt(text, 10, 64)
		if limits.Workspaces = &count; err != nil || count < 0 {
			return errors.New("expected a number from 0")
		}
		return nil
	})
	return command
}

func (a *app) newQuotaListCommand() *cobra.Command {
	var prefix string
	command := a.newClientCommand("list", "List the quotas and their usage", "snapws quota list",
		func(ctx context.Context, executor *client.Client, _ []string) error {
			quotas, err := executor.ListQuotas(ctx, prefix)
			if err != nil {
				return err
			}
			return a.printResult(map[string]any{"quotas": quotas}, func(out *textWriter) { out.printQuotas(quotas...) })
		})
	addNameFlag(command.Flags(), &prefix, "prefix", "list only the quotas whose prefixes start with `P`")
	return command
}

func (w *textWriter) printQuotas(quotas ...client.Quota) {
	formatLimit := func(limit int64) string {
		if limit == 0 {
			return "none"
		}
		return strconv.FormatInt(limit, 10)
	}
	w.printLine("PREFIX\tSTORED\tLIMIT\tWORKSPACES\tLIMIT")
	for _, quota := range quotas {
		w.printLine("%s\t%d\t%s\t%d\t%s", quota.Prefix, quota.StoredBytes, formatLimit(quota.MaxStoredBytes), quota.WorkspaceCount, formatLimit(quota.MaxWorkspaces))
	}
}
