package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// PollDrain returns the number of mounts of a draining executor. It fails with ErrNotFound once a cancellation or a restart has ended the drain.
func (c *Client) PollDrain(ctx context.Context) (int, error) {
	response, err := query(ctx, c, c.service.SetDraining, &pb.SetDrainingRequest{Draining: true, IsPoll: true})
	return int(response.GetMountCount()), err
}
