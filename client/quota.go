package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// Quota has the limits and the usage of the workspaces whose names start with Prefix. A limit of 0 is none.
type Quota struct {
	Prefix         string `json:"prefix"`
	MaxStoredBytes int64  `json:"max_stored_bytes"`
	MaxWorkspaces  int64  `json:"max_workspaces"`
	// StoredBytes includes history, checkpoints, and deleted workspaces until they are purged.
	StoredBytes    int64 `json:"stored_bytes"`
	WorkspaceCount int64 `json:"workspace_count"`
}

func convertQuota(quota *pb.Quota) Quota {
	return Quota{quota.GetPrefix(), quota.GetMaxStoredBytes(), quota.GetMaxWorkspaces(), quota.GetStoredBytes(), quota.GetWorkspaceCount()}
}

// QuotaLimits configures SetQuota. Nil keeps a limit, and 0 removes it.
type QuotaLimits struct {
	StoredBytes, Workspaces *int64
}

// SetQuota limits the workspaces under prefix, which ends in a slash. Beyond a limit, calls that add data give ErrLimitExceeded.
func (c *Client) SetQuota(ctx context.Context, prefix string, limits QuotaLimits) (Quota, error) {
	quota, err := mutate(ctx, c, c.service.SetQuota, &pb.SetQuotaRequest{Prefix: prefix, MaxStoredBytes: limits.StoredBytes, MaxWorkspaces: limits.Workspaces})
	return convertQuota(quota), err
}

// ListQuotas returns the quotas whose prefixes start with prefix, sorted.
func (c *Client) ListQuotas(ctx context.Context, prefix string) ([]Quota, error) {
	quotas := []Quota{}
	for request := (&pb.ListQuotasRequest{Prefix: prefix}); ; request.After = quotas[len(quotas)-1].Prefix {
		response, err := query(ctx, c, c.service.ListQuotas, request)
		if err != nil {
			return nil, err
		}
		quotas = append(quotas, convertAll(response.GetQuotas(), convertQuota)...)
		if !response.GetMore() || len(response.GetQuotas()) == 0 {
			return quotas, nil
		}
	}
}
