package storage

import (
	"context"
	"errors"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// mayHaveLostChunks reports whether the cluster was restored, or members were declared lost. At format version 1 the latter sets no fence_index.
func (s *service) mayHaveLostChunks() bool {
	return len(s.replica.GetLostIDs()) > 0 || s.replica.getGlobal().GetFenceIndex() > 0
}

func (s *service) ListLostChunks(ctx context.Context, request *pb.ListLostChunksRequest) (*pb.ListLostChunksResponse, error) {
	workspaceID, idErr := id.FromBytes[id.Workspace](request.GetWorkspaceId())
	hashes, hashErr := chunk.ParseHashes(request.GetHashes())
	if err := errors.Join(idErr, hashErr); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "list lost chunks: %w", err)
	}
	if len(hashes) > packclient.MaxResolveCount {
		return nil, apierror.New(apierror.LimitExceeded, "request has %d hashes, and the limit is %d", len(hashes), packclient.MaxResolveCount)
	}
	if err := s.replica.waitForRead(ctx, 0); err != nil {
		return nil, err
	}
	lost, err := s.packs.ListLostChunks(ctx, workspaceID, hashes)
	return &pb.ListLostChunksResponse{Hashes: chunk.JoinHashes(lost)}, err
}
