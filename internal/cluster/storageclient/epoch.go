package storageclient

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// GetClusterEpoch returns the cluster epoch that the client has last seen, which may be stale. The caller must not modify it.
func (c *Client) GetClusterEpoch() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterEpoch
}

// QueryClusterEpoch returns the cluster epoch from a linearizable read.
func (c *Client) QueryClusterEpoch(ctx context.Context) ([]byte, error) {
	status, err := CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.GetNodeStatusResponse, error) {
		status, err := c.getNodeStatus(ctx, api, &pb.GetNodeStatusRequest{IsLinearizable: true})
		if format.IsRestoredEpoch(status.GetClusterEpoch()) {
			return nil, apierror.New(apierror.Unavailable, "the restored cluster has not applied its first log entry")
		}
		return status, err
	})
	return format.GetClusterEpoch(status.GetClusterEpoch(), status.GetFenceIndex()), err
}
