package client

import (
	"context"
	"time"

	"github.com/quillfern/snapws/proto/pb"
)

// acknowledgeTimeout bounds acknowledgeFork, which must also work for a result that arrived just before the caller's deadline.
const acknowledgeTimeout = 5 * time.Second

// acknowledgeFork tells the executor that the result of a commit to fork has arrived.
// The fork exists in any case, so a failure is no error: the next commit then returns its result again.
func (c *Client) acknowledgeFork(ctx context.Context, directory []byte, fork string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), acknowledgeTimeout)
	defer cancel()
	_, _ = mutate(ctx, c, c.service.AcknowledgeFork, &pb.AcknowledgeForkRequest{Directory: directory, Fork: fork})
}
