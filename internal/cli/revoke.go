package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

func (a *app) newClusterRevokeCommand() *cobra.Command {
	return a.newAdministratorCommand("revoke NAME", `Revoke the identity of a retired executor, for good

The name loses access to storage and to other executors, open connections included,
and its mounts no longer pin their generations. A certificate that is issued for the
name later is revoked too. For a storage node use cluster remove, which revokes it.
Use the identity of any storage node.`,
		"snapws cluster revoke executor-7 --identity-dir /etc/snapws/storage",
		func(ctx context.Context, _ *identity.Identity, storage *storageclient.Client, arguments []string) error {
			if _, err := storageclient.CallLeader(ctx, storage, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.RevokeResponse, error) {
				return api.Revoke(ctx, &pb.RevokeIdentity{Name: arguments[0]})
			}); err != nil {
				return err
			}
			return a.printApplied(map[string]any{"revoked": arguments[0]}, func(out *textWriter) { out.printLine("Revoked %s", arguments[0]) })
		})
}
