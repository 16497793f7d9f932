package workspaceapi

import (
	"context"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *Service) ListCheckpoints(ctx context.Context, request *pb.ListCheckpointsRequest) (*pb.ListCheckpointsResponse, error) {
	return writeback.Read(ctx, s.writer, storageAPI.ListCheckpoints, request)
}

// DeleteCheckpoint deletes only the checkpoints of Scope.MountID, if that is set.
func (s *Service) DeleteCheckpoint(ctx context.Context, request *pb.DeleteCheckpointRequest) (*pb.CheckpointInfo, error) {
	checkpointID, err := ParseCheckpointID(request.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	deletion := &pb.DeleteCheckpoint{CheckpointId: checkpointID.Bytes(), MountId: getScope(ctx).MountID, WorkspacePrefix: access.GetPrefix(ctx)}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_DeleteCheckpoint{DeleteCheckpoint: deletion}})
	return result.GetCheckpoint(), err
}
