package storage

import (
	"context"
	"log/slog"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// Collect collects and compacts now, and returns once the packs are re-encoded and the unused files are deleted.
func (s *service) Collect(ctx context.Context, request *pb.CollectRequest) (*pb.CollectResponse, error) {
	var workspaceID id.Workspace
	if name := request.GetWorkspace(); name != "" {
		workspace, err := s.GetWorkspace(ctx, &pb.GetWorkspaceRequest{Workspace: name})
		if err != nil {
			return nil, err
		}
		workspaceID = id.Workspace(workspace.GetId())
	}
	if s.packs.HasFullMember() { // Erasure coding frees the room that compaction needs.
		if err := s.packs.MaintainCluster(ctx, workspaceID); err != nil {
			slog.Warn("re-encoding before a collection is incomplete", "error", err)
		}
	}
	freedBytes, err := s.collector.Collect(ctx, request.GetWorkspace())
	if err != nil {
		return nil, err
	}
	return &pb.CollectResponse{FreedBytes: freedBytes}, s.packs.MaintainCluster(ctx, workspaceID)
}
