package executor

import (
	"context"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/session"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) ListUsage(ctx context.Context, request *pb.ListUsageRequest) (*pb.ListUsageResponse, error) {
	if err := s.storage.RequireVersion(ctx, format.StateVersion2, "usage"); err != nil {
		return nil, err
	}
	return writeback.Read(ctx, s.writer, storageAPI.ListUsage, request)
}

func (s *service) setMaxBytes(ctx context.Context, workspace string, maxBytes int64) (*pb.WorkspaceInfo, error) {
	if err := s.storage.RequireVersion(ctx, format.StateVersion2, "max_bytes"); err != nil {
		return nil, err
	}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_SetMaxBytes{SetMaxBytes: &pb.SetMaxBytes{Workspace: workspace, MaxBytes: maxBytes}}})
	return result.GetWorkspace(), err
}

// submitWhenUnpinned is for a command that a pin refuses. Unmounts release their pins in the background, so a refusal is checked again for a short time.
func (s *service) submitWhenUnpinned(ctx context.Context, command *pb.Command) (*pb.Result, error) {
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

func (s *service) Purge(ctx context.Context, request *pb.PurgeRequest) (*pb.PurgeResponse, error) {
	if err := manifest.ValidateName("workspace", request.GetWorkspace()); err != nil {
		return nil, err
	}
	if request.GetDelete() && request.GetBeforeGeneration() != 0 {
		return nil, apierror.New(apierror.InvalidArgument, "delete purges every generation, and before_generation is %d", request.GetBeforeGeneration())
	}
	if err := s.storage.RequireVersion(ctx, format.StateVersion2, "a purge"); err != nil {
		return nil, err
	}
	plan, err := writeback.Read(ctx, s.writer, storageAPI.PlanPurge, request)
	if request.GetDelete() && apierror.HasCode(err, apierror.NotFound) && s.storage.GetFenceIndex() > 0 {
		return nil, apierror.New(apierror.NotFound,
			"%s; if storage has lost its creation, create an empty workspace of that name and purge it, which also erases the lost one from executors' caches",
			apierror.From(err).Message)
	} else if err != nil {
		return nil, err
	}
	if plan.GetOperation() != nil {
		if _, err := s.submitWhenUnpinned(ctx, &pb.Command{Operation: &pb.Command_PurgeWorkspace{PurgeWorkspace: plan.GetOperation()}}); err != nil {
			return nil, err
		}
	}
	response, err := writeback.Read(ctx, s.writer, storageAPI.ListContentHolders, &pb.ListContentHoldersRequest{WorkspaceId: plan.GetWorkspaceId()})
	if err != nil && plan.GetOperation() != nil {
		return nil, apierror.New(apierror.OutcomeUnknown, "the generations are purged, and a repeat lists who may still hold their content: %s", err)
	} else if err != nil {
		return nil, err
	}
	response.PurgedGenerations = plan.GetGenerationCount()
	return response, nil
}
