package provision

import (
	"context"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/storage/consensus"
)

// DeclareLost records the override in a survivor's identity directory, readable by that node's user. It refuses a member that answers.
func DeclareLost(ctx context.Context, identityDirectory string, memberNames []string) error {
	self, err := identity.Load(identityDirectory)
	if err != nil {
		return err
	}
	client := transport.NewClient(self, identity.Storage)
	defer client.CloseIdleConnections()
	if err := consensus.CheckLost(ctx, client, identityDirectory, memberNames); err != nil {
		return err
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return runForOwner(identityDirectory, identityDirectory, func() error { return consensus.DeclareLost(identityDirectory, memberNames) })
}
