package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// Usage is the size of a workspace.
type Usage struct {
	Workspace string `json:"workspace"`
	// EntryCount and LogicalBytes are the newest generation's entries and the sum of its file sizes.
	EntryCount   int64 `json:"entry_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	// StoredBytes is compressed and includes history. It excludes redundancy, and what a fork inherits.
	StoredBytes int64 `json:"stored_bytes"`
	// CheckpointBytes is the compressed size of the workspace's checkpoints.
	CheckpointBytes int64 `json:"checkpoint_bytes"`
	// MetadataBytes is the size of the entries and generation records that were written since format version 4, with history.
	MetadataBytes int64 `json:"metadata_bytes"`
}

// ListUsage returns the size of a workspace or, for "", of each one, sorted by name.
func (c *Client) ListUsage(ctx context.Context, workspace string) ([]Usage, error) {
	usages := []Usage{}
	for request := (&pb.ListUsageRequest{Workspace: workspace}); ; request.After = usages[len(usages)-1].Workspace {
		response, err := query(ctx, c, c.service.ListUsage, request)
		if err != nil {
			return nil, err
		}
		for _, usage := range response.GetWorkspaces() {
			usages = append(usages, Usage{
				usage.GetWorkspace(), usage.GetEntryCount(), usage.GetLogicalBytes(), usage.GetStoredBytes(), usage.GetCheckpointBytes(), usage.GetMetadataBytes(),
			})
		}
		if !response.GetMore() || len(response.GetWorkspaces()) == 0 {
			return usages, nil
		}
	}
}

// SetMaxBytes makes storage refuse, with ErrLimitExceeded, a commit that grows the workspace's LogicalBytes beyond maxBytes.
// 0 removes the limit. It returns the workspace's configuration, as GetRules does.
func (c *Client) SetMaxBytes(ctx context.Context, workspace string, maxBytes int64) (PathRules, error) {
	stored, err := mutate(ctx, c, c.service.Configure, &pb.ConfigureRequest{Workspace: workspace, MaxBytes: &maxBytes})
	return convertRules(stored), err
}
