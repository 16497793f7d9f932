package storage

import (
	"context"

	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) ReadHead(ctx context.Context, request *pb.ReadHeadRequest) (*pb.ReadHeadResponse, error) {
	result, err := answerRead(ctx, s.replica, 0, request, (*state.View).ReadHead)
	if err != nil {
		return nil, err
	}
	cached := &pb.ProposeRequest{CachedWorkspaceId: result.GetWorkspace().GetId(), CachedGeneration: request.GetCachedGeneration()}
	return &pb.ReadHeadResponse{Head: result, CatchUp: s.readCatchUp(cached, result)}, nil
}

func (s *service) ReadHeadTotals(_ context.Context, request *pb.ReadHeadTotalsRequest) (*pb.ReadHeadTotalsResponse, error) {
	return queryState(s.replica, func(view *state.View) (*pb.ReadHeadTotalsResponse, error) { return view.ReadHeadTotals(request) })
}
