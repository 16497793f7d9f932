package storageclient

import (
	"context"
	"log/slog"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
)

const discoveryRetryInterval = time.Second

// DiscoverMembership returns once the client has a membership. One that was given only Options.Addresses needs it before any other call.
func (c *Client) DiscoverMembership(ctx context.Context) error {
	for len(c.GetMembership().GetMembers()) == 0 {
		err := c.Refresh(ctx)
		if apierror.HasCode(err, apierror.PermissionDenied) {
			return err
		} else if err == nil && len(c.GetMembership().GetMembers()) > 0 {
			break
		}
		slog.Warn("waiting for a storage node at --storage-address to name the members", "error", err)
		if err := sleep(ctx, discoveryRetryInterval); err != nil {
			return err
		}
	}
	return nil
}
