package executor

import (
	"cmp"
	"context"
	"slices"

	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// This file has the calls for operators, and those that use the cache.

type storageAPI = pbconnect.StorageServiceClient

func (s *service) ListOpenMounts(ctx context.Context, request *pb.ListOpenMountsRequest) (*pb.ListOpenMountsResponse, error) {
	pages, err := cellclient.CallCurrent(ctx, s.cells, "", true, func(ctx context.Context, cell *cellclient.Cell) (*pb.ListOpenMountsResponse, error) {
		return cellclient.Read(ctx, cell, storageAPI.ListOpenMounts, request)
	})
	mounts, lastKey := workspaceapi.MergePages(pages,
		func(page *pb.ListOpenMountsResponse) ([]*pb.OpenMountInfo, string) { return page.GetMounts(), "" }, (*pb.OpenMountInfo).GetMountId)
	return &pb.ListOpenMountsResponse{Mounts: mounts, More: lastKey != nil}, err
}

func (s *service) ListContendedPaths(ctx context.Context, request *pb.ListContendedPathsRequest) (*pb.ListContendedPathsResponse, error) {
	lists, err := cellclient.CallCurrent(ctx, s.cells, "", true, func(ctx context.Context, cell *cellclient.Cell) ([]*pb.ContendedPath, error) {
		response, err := cellclient.CallLeader(ctx, cell, storageAPI.ListContendedPaths, request)
		return response.GetPaths(), err
	})
	paths := slices.Concat(lists...)
	slices.SortStableFunc(paths, func(a, b *pb.ContendedPath) int { return cmp.Compare(b.GetConflictCount(), a.GetConflictCount()) })
	return &pb.ListContendedPathsResponse{Paths: paths}, err
}

func (s *service) GetClusterStatus(ctx context.Context, _ *pb.GetClusterStatusRequest) (*pb.ClusterStatus, error) {
	return s.cells.GetClusterStatus(ctx)
}

func (s *service) CheckStop(ctx context.Context, request *pb.CheckStopRequest) (*pb.CheckStopResponse, error) {
	remainingNames, err := s.cells.CheckStop(ctx, request.GetNames())
	return &pb.CheckStopResponse{RemainingNames: remainingNames}, err
}

// Collect starts in no cell unless all that it needs have answered.
func (s *service) Collect(ctx context.Context, request *pb.CollectRequest) (*pb.CollectResponse, error) {
	name, response := request.GetWorkspace(), &pb.CollectResponse{}
	if _, err := cellclient.CallCurrent(ctx, s.cells, name, name == "", func(ctx context.Context, cell *cellclient.Cell) (any, error) {
		return nil, storageclient.MarkUnapplied(s.GetService(cell.Index).GetSession().WaitForCloses(ctx, session.MaxCloseDelay))
	}); err != nil {
		return nil, err
	}
	results, err := cellclient.CallCurrent(ctx, s.cells, name, name == "", func(ctx context.Context, cell *cellclient.Cell) (*pb.CollectResponse, error) {
		return cellclient.CallLeader(ctx, cell, storageAPI.Collect, request)
	})
	for _, result := range results {
		response.FreedBytes += result.GetFreedBytes()
	}
	return response, err
}

func (s *service) Verify(ctx context.Context, request *pb.VerifyRequest) (*pb.VerifyResponse, error) {
	name := request.GetWorkspace()
	problems, err := cellclient.CallCurrent(ctx, s.cells, name, name == "", func(ctx context.Context, cell *cellclient.Cell) ([]string, error) {
		response, err := cellclient.CallLeader(ctx, cell, storageAPI.Verify, request)
		if err != nil || name != "" || cell.Index == 0 {
			return response.GetProblems(), err
		}
		mapProblems, err := s.cells.VerifyNamespaces(ctx, cell)
		return append(response.GetProblems(), mapProblems...), err
	})
	return &pb.VerifyResponse{Problems: slices.Concat(problems...)}, err
}

func (s *service) Prefetch(ctx context.Context, request *pb.WorkspaceRequest) (*pb.GenerationResponse, error) {
	p, err := s.OpenPin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace()})
	if err != nil {
		return nil, err
	}
	defer p.Close()
	view, err := s.fetcher.OpenView(ctx, p.Request)
	if err != nil {
		return nil, err
	}
	view.Release()
	return &pb.GenerationResponse{Generation: uint64(p.Request.Generation)}, nil
}

// Locate precedes every run, and its response is a hint.
func (s *service) Locate(ctx context.Context, request *pb.WorkspaceRequest) (*pb.LocateResponse, error) {
	workspace, err := workspaceapi.Route(ctx, s.Router, request.GetWorkspace(), func(cell *workspaceapi.Service) (*pb.WorkspaceInfo, error) {
		return cell.GetWorkspaceHint(ctx, request.GetWorkspace())
	})
	if err != nil {
		return nil, err
	}
	workspaceID, err := id.FromBytes[id.Workspace](workspace.GetId())
	if err != nil {
		return nil, err
	}
	executors, err := s.fetcher.Locate(ctx, workspaceID, workspaceapi.GetRootID(workspace))
	return &pb.LocateResponse{Executors: executors}, err
}
