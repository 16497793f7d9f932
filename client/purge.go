package client

import (
	"context"

	"github.com/quillfern/snapws/proto/pb"
)

// PurgeResult is the result of Purge and DeleteAndPurge.
type PurgeResult struct {
	// PurgedGenerations counts the generations that this call dropped, so it is 0 for a repeat.
	PurgedGenerations int64 `json:"purged_generations"`
	// Remaining is empty once the content is erased everywhere but in backups.
	Remaining []ContentHolder `json:"remaining"`
	// UnknownName says that storage has no record of the workspace, which has expired, was lost, or is misspelled.
	UnknownName bool `json:"unknown_name,omitempty"`
}

// ContentHolder may still hold content that only purged generations had.
type ContentHolder struct {
	// Kind is "fork", "checkpoint", "unknown_origin", "storage", "executor", "unknown_executors" or "lost_history".
	Kind string `json:"kind"`
	Name string `json:"name"`
}

// Purge drops the generations below before now, whatever the retention, and starts to erase them. A repeat gives the current Remaining.
// It gives ErrBusy while a mount, checkpoint or tag holds such a generation.
func (c *Client) Purge(ctx context.Context, workspace string, before uint64) (PurgeResult, error) {
	return c.sendPurge(ctx, &pb.PurgeRequest{Workspace: workspace, BeforeGeneration: before})
}

// DeleteAndPurge is Purge for a whole workspace: the live one of this name, or else the one that was deleted last. Undelete cannot recover it.
func (c *Client) DeleteAndPurge(ctx context.Context, workspace string) (PurgeResult, error) {
	return c.sendPurge(ctx, &pb.PurgeRequest{Workspace: workspace, Delete: true})
}

func (c *Client) sendPurge(ctx context.Context, request *pb.PurgeRequest) (PurgeResult, error) {
	response, err := mutate(ctx, c, c.service.Purge, request)
	return PurgeResult{response.GetPurgedGenerations(), convertAll(response.GetRemaining(), func(holder *pb.ContentHolder) ContentHolder {
		return ContentHolder{holder.GetKind(), holder.GetName()}
	}), response.GetIsUnknownName()}, err
}
