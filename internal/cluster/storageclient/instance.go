package storageclient

import (
	"context"
	"time"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// InstanceReportInterval is how often an executor calls ReportInstance.
const InstanceReportInterval = 5 * time.Second

// ReportInstance tells the leader that instance uses this identity, and returns who else does. Before format version 2 that is nobody.
func (c *Client) ReportInstance(ctx context.Context, instance string) (*pb.ReportInstanceResponse, error) {
	if !c.IsActive(format.StateVersion2) {
		return &pb.ReportInstanceResponse{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, InstanceReportInterval)
	defer cancel()
	return CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.ReportInstanceResponse, error) {
		return api.ReportInstance(ctx, &pb.ReportInstanceRequest{Instance: instance})
	})
}
