package storageclient

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// IsActive reports whether storage has shown this client that version is active. Every result of a command shows the active version.
func (c *Client) IsActive(version format.StateVersion) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.formatVersion >= version
}

// QueryActive is IsActive, but asks the leader before it returns false.
func (c *Client) QueryActive(ctx context.Context, version format.StateVersion) (bool, error) {
	if c.IsActive(version) {
		return true, nil
	}
	_, err := CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.GetNodeStatusResponse, error) {
		return c.getNodeStatus(ctx, api, &pb.GetNodeStatusRequest{})
	})
	return c.IsActive(version), err
}

// RequireVersion fails with unavailable until version is active. feature names what needs it.
func (c *Client) RequireVersion(ctx context.Context, version format.StateVersion, feature string) error {
	if isActive, err := c.QueryActive(ctx, version); isActive || err != nil {
		return err
	}
	return apierror.New(apierror.Unavailable, "%s needs format version %d, which becomes active once every storage node is upgraded and running", feature, version)
}

// checkOldestVersion keeps commands from a leader that would apply them by older rules than this build expects.
func (c *Client) checkOldestVersion(ctx context.Context, leader pbconnect.StorageServiceClient) error {
	if c.IsActive(format.OldestStateVersion) {
		return nil
	}
	status, err := c.getNodeStatus(ctx, leader, &pb.GetNodeStatusRequest{})
	if err != nil || c.IsActive(format.OldestStateVersion) {
		return err
	}
	return apierror.New(apierror.Unavailable, "format version %d is active, and this build needs version %d; every storage node must run release %s or later",
		max(status.GetFormatVersion(), format.StateVersion1), format.OldestStateVersion, format.IntermediateRelease)
}
