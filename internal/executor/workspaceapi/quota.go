package workspaceapi

import (
	"context"

	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *Service) SetQuota(ctx context.Context, request *pb.SetQuotaRequest) (*pb.Quota, error) {
	if err := s.storage.RequireVersion(ctx, format.StateVersion4, "a quota"); err != nil {
		return nil, err
	}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetQuota{SetQuota: request}})
	return result.GetQuota(), err
}

func (s *Service) ListQuotas(ctx context.Context, request *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	if isActive, err := s.storage.QueryActive(ctx, format.StateVersion4); !isActive {
		return &pb.ListQuotasResponse{}, err
	}
	return writeback.Read(ctx, s.writer, storageAPI.ListQuotas, request)
}

func (s *Service) UpdateLabels(ctx context.Context, request *pb.UpdateLabelsRequest) (*pb.PathRules, error) {
	if err := s.storage.RequireVersion(ctx, format.StateVersion4, "a workspace label"); err != nil {
		return nil, err
	}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_UpdateLabels{UpdateLabels: request}})
	return describeRules(result.GetWorkspace()), err
}
