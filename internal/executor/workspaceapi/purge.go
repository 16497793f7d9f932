package workspaceapi

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/cellclient"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *Service) ListUsage(ctx context.Context, request *pb.ListUsageRequest) (*pb.ListUsageResponse, error) {
	return writeback.Read(ctx, s.writer, storageAPI.ListUsage, request)
}

func (s *Service) setMaxBytes(ctx context.Context, workspace string, maxBytes int64) (*pb.WorkspaceInfo, error) {
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetMaxBytes{SetMaxBytes: &pb.SetMaxBytes{Workspace: workspace, MaxBytes: maxBytes}}})
	return result.GetWorkspace(), err
}

// submitWhenUnpinned is for a command that a pin refuses. Unmounts release their pins in the background, so a refusal is checked again for a short time.
func (s *Service) submitWhenUnpinned(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	for delay := session.MaxCloseDelay / 8; ; delay *= 2 {
		result, err := s.storage.Submit(ctx, command)
		if err == nil {
			s.deletionIndex.Store(result.GetIndex())
		}
		if !apierror.HasCode(err, apierror.Busy) || delay > session.MaxCloseDelay || s.session.WaitForCloses(ctx, delay) != nil {
			return result, err
		}
	}
}

// Purge drops the generations in their own cell, and then repeats the purge in every other cell.
func (r *Router) Purge(ctx context.Context, request *pb.PurgeRequest) (*pb.PurgeResponse, error) {
	if err := manifest.ValidateName("workspace", request.GetWorkspace()); err != nil {
		return nil, err
	}
	if request.GetDelete() && request.GetBeforeGeneration() != 0 {
		return nil, apierror.New(apierror.InvalidArgument, "delete purges every generation, and before_generation is %d", request.GetBeforeGeneration())
	}
	// Nothing is dropped unless every cell answers.
	if _, err := cellclient.CallCurrent(ctx, r.cells, "", true, func(ctx context.Context, cell *cellclient.Cell) (*pb.CellRecord, error) {
		if err := cell.Storage.RequireVersion(ctx, format.StateVersion4, "a purge"); err != nil {
			return nil, err
		}
		return cellclient.Read(ctx, cell, storageAPI.GetCellRecord, &pb.GetCellRecordRequest{})
	}); err != nil {
		return nil, err
	}
	var home *Service
	plan, err := Route(ctx, r, request.GetWorkspace(), func(s *Service) (*pb.PurgePlan, error) {
		home = s
		return writeback.Read(ctx, s.writer, storageAPI.PlanPurge, request)
	})
	if err == nil {
		err = home.submitPurge(ctx, plan)
	}
	if err != nil {
		return nil, err
	}
	responses, err := cellclient.CallCurrent(ctx, r.cells, "", true, func(ctx context.Context, cell *cellclient.Cell) (*pb.PurgeResponse, error) {
		if s := r.GetService(cell.Index); s != home {
			if cellPlan, err := cellclient.Read(ctx, cell, storageAPI.PlanRemotePurge, plan.GetRemotePurge()); len(cellPlan.GetWorkspaceId()) == 0 {
				return nil, err // Release 6d97976 plans nothing in a cell without a descendant.
			} else if err := s.submitPurge(ctx, cellPlan); err != nil {
				return nil, err
			}
		}
		listing := &pb.ListContentHoldersRequest{WorkspaceId: plan.GetWorkspaceId(), ClusterEpoch: plan.GetRemotePurge().GetClusterEpoch()}
		return cellclient.Read(ctx, cell, storageAPI.ListContentHolders, listing)
	})
	if err != nil && plan.GetOperation() != nil {
		return nil, apierror.New(apierror.OutcomeUnknown, "the generations are purged, and a repeat lists who may still hold their content: %s", err)
	} else if err != nil {
		return nil, err
	}
	joined, isListed := &pb.PurgeResponse{PurgedGenerations: plan.GetGenerationCount()}, map[[2]string]bool{}
	for _, response := range responses {
		joined.IsUnknownName = joined.IsUnknownName || response.GetIsUnknownName()
		for _, holder := range response.GetRemaining() {
			if key := [2]string{holder.GetKind(), holder.GetName()}; !isListed[key] {
				isListed[key], joined.Remaining = true, append(joined.Remaining, holder)
			}
		}
	}
	return joined, nil
}

// submitPurge does nothing for a plan without an operation.
func (s *Service) submitPurge(ctx context.Context, plan *pb.PurgePlan) (err error) {
	if plan.GetOperation() != nil {
		_, err = s.submitWhenUnpinned(ctx, &pb.Command{Operation: &pb.Command_PurgeWorkspace{PurgeWorkspace: plan.GetOperation()}})
	}
	return err
}
