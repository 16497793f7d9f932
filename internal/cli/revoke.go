package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/identity"
)

func (a *app) newClusterRevokeCommand() *cobra.Command {
	return a.newCellsCommand("revoke NAME", `Revoke the identity of a retired executor, for good

The name loses access to every cell and to other executors, open connections included,
and its mounts no longer pin their generations. A certificate that is issued for the
name later is revoked too. For a storage node use cluster remove, which revokes it.
It takes effect at once, and succeeds only when every storage node has stored it.
Use the identity of any storage node.`,
		"snapws cluster revoke executor-7 --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, cells *cellclient.Set, arguments []string) error {
			if err := cells.Revoke(ctx, arguments[0]); err != nil {
				return err
			}
			return a.printApplied(map[string]any{"revoked": arguments[0]}, func(out *textWriter) { out.printLine("Revoked %s", arguments[0]) })
		})
}
