package executor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

// errWatchEnded marks the end that the caller chose, which is no failure of the executor.
var errWatchEnded = errors.New("the watch ended")

// Watch follows the workspace's ID, so it never continues in another workspace of the same name. It outlasts any outage of storage,
// but not a loss, after which generation numbers are used again.
func (s *service) Watch(ctx context.Context, request *pb.WatchRequest, stream *connect.ServerStream[pb.GenerationChanges]) error {
	path, err := normalizePath(request.GetPath())
	if err != nil {
		return err
	}
	if err := s.storage.RequireVersion(ctx, format.StateVersion2, "watch"); err != nil {
		return err
	}
	fenceIndex, err := s.storage.QueryFenceIndex(ctx)
	if err != nil {
		return err
	}
	workspace, err := s.getWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return err
	}
	if err := cmp.Or(checkSocketWorkspace(ctx, workspace), writeback.CheckWorkspaceID(workspace, request.GetWorkspaceId())); err != nil {
		return err
	}
	if err := s.checkAfterGeneration(ctx, request, workspace, fenceIndex); err != nil {
		return err
	}
	afterGeneration := workspace.GetGeneration()
	if request.AfterGeneration != nil {
		afterGeneration = request.GetAfterGeneration()
	}
	for {
		generations, err := s.storage.PollChanges(ctx, workspace.GetId(), afterGeneration, fenceIndex)
		if ctx.Err() != nil {
			return apierror.New(apierror.Unavailable, "%w after generation %d of workspace %q: %w", errWatchEnded, afterGeneration, workspace.GetName(), ctx.Err())
		} else if err != nil && !apierror.From(err).Code.IsRetryable() {
			return err
		} else if err != nil {
			slog.Debug("a watch waits for storage", "workspace", workspace.GetName(), "error", err)
		}
		for _, generation := range generations {
			if selected := selectChanges(generation, path); selected != nil {
				selected.WorkspaceId, selected.GenerationId = workspace.GetId(), writeback.ComputeGenerationID(generation.GetInfo())
				if err := stream.Send(selected); err != nil {
					return apierror.New(apierror.Unavailable, "send generation %d: %w", afterGeneration+1, err)
				}
			}
			afterGeneration++
		}
		if fenceIndex == nil { // The leader may have been upgraded. The next poll reports a failure of storage.
			fenceIndex, _ = s.storage.QueryFenceIndex(ctx)
		}
	}
}

// checkAfterGeneration refuses an after_generation that was lost before fenceIndex was read. The polls detect a later loss.
func (s *service) checkAfterGeneration(ctx context.Context, request *pb.WatchRequest, workspace *pb.WorkspaceInfo, fenceIndex *uint64) error {
	afterGeneration, expectedID := request.GetAfterGeneration(), request.GetGenerationId()
	switch err := writeback.ValidateGenerationID(expectedID); {
	case err != nil:
		return err
	case afterGeneration > workspace.GetGeneration() && fenceIndex != nil && *fenceIndex > 0:
		return apierror.New(apierror.BaseExpired,
			"the newest generation of workspace %q is %d, and storage recovered from a loss that may include generation %d; read the workspace again",
			workspace.GetName(), workspace.GetGeneration(), afterGeneration)
	case len(expectedID) == 0:
		return nil
	case afterGeneration == 0:
		return apierror.New(apierror.InvalidArgument, "a generation ID needs the number of its generation in --after, which is unset or 0")
	}
	pages, err := s.readPath(ctx, &pb.ReadPathRequest{Workspace: workspace.GetName(), Generation: afterGeneration})
	if apierror.HasCode(err, apierror.NotFound) {
		return apierror.New(apierror.BaseExpired, "the ID of generation %d cannot be checked (%s); read the workspace again",
			afterGeneration, apierror.From(err).Message)
	} else if err != nil {
		return err
	}
	return cmp.Or(writeback.CheckWorkspaceID(pages[0].GetWorkspace(), workspace.GetId()), writeback.CheckGenerationID(pages[0].GetGeneration(), expectedID))
}

// selectChanges returns a copy of generation with its changes at or below path, or nil if path is not the root and has none.
func selectChanges(generation *pb.GenerationChanges, path string) *pb.GenerationChanges {
	if path == "" {
		return &pb.GenerationChanges{Info: generation.GetInfo(), Changes: generation.GetChanges()}
	}
	selected := &pb.GenerationChanges{Info: generation.GetInfo()}
	for _, change := range generation.GetChanges() {
		if manifest.IsWithin(string(change.GetPath()), path) {
			selected.Changes = append(selected.Changes, change)
		}
	}
	if len(selected.Changes) == 0 {
		return nil
	}
	return selected
}

// normalizePath is normalizePaths for one path.
func normalizePath(path []byte) (string, error) {
	paths := [][]byte{path}
	err := normalizePaths(paths)
	return string(paths[0]), err
}
