package storage

import (
	"context"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) ListCheckpoints(ctx context.Context, request *pb.ListCheckpointsRequest) (*pb.ListCheckpointsResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).ListCheckpoints)
}

func (s *service) FindCommittedChanges(ctx context.Context, request *pb.FindCommittedChangesRequest) (*pb.FindCommittedChangesResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).FindCommittedChanges)
}

func (s *service) CheckCopyGroups(ctx context.Context, request *pb.CheckCopyGroupsRequest) (*pb.CheckCopyGroupsResponse, error) {
	return answerRead(ctx, s.replica, 0, request, (*state.View).CheckCopyGroups)
}
