package workspaceapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
)

// ErrWatchEnded marks the end that the caller chose, which is no failure of the executor.
var ErrWatchEnded = errors.New("the watch ended")

// Watch follows the workspace's ID, so it never continues in another workspace of the same name. It outlasts any outage of storage,
// but not a loss, after which generation numbers are used again.
func (s *Service) Watch(ctx context.Context, request *pb.WatchRequest, stream *connect.ServerStream[pb.GenerationChanges]) error {
	path, err := normalizePath(request.GetPath())
	if err != nil {
		return err
	}
	fenceIndex, err := s.storage.QueryFenceIndex(ctx)
	if err != nil {
		return err
	}
	workspace, err := s.GetWorkspace(ctx, request.GetWorkspace())
	if err != nil {
		return err
	}
	if err := cmp.Or(checkScope(ctx, workspace), writeback.CheckWorkspaceID(workspace, request.GetWorkspaceId())); err != nil {
		return err
	}
	if err := s.checkAfterGeneration(ctx, request, workspace, *fenceIndex > 0); err != nil {
		return err
	}
	afterGeneration := workspace.GetGeneration()
	if request.AfterGeneration != nil {
		afterGeneration = request.GetAfterGeneration()
	}
	for {
		var generations []*pb.GenerationChanges
		err := memorylimit.GetHeap().RetryInTurn(ctx, func() (err error) {
			generations, err = s.storage.PollChanges(ctx, workspace.GetId(), afterGeneration, fenceIndex)
			return err
		})
		if len(generations) > 0 && access.GetGrant(ctx) != nil {
			if err = s.checkName(ctx, workspace); err != nil {
				generations = nil
			}
		}
		if ctx.Err() != nil {
			return apierror.New(apierror.Unavailable, "%w after generation %d of workspace %q: %w", ErrWatchEnded, afterGeneration, workspace.GetName(), ctx.Err())
		} else if err != nil && !apierror.From(err).Code.IsRetryable() {
			return err
		} else if err != nil {
			slog.Debug("a watch waits for storage", "workspace", workspace.GetName(), "error", err)
		}
		for _, generation := range generations {
			if selected := selectChanges(generation, path); selected != nil {
				selected.WorkspaceId, selected.GenerationId = workspace.GetId(), writeback.ComputeGenerationID(generation.GetInfo())
				release, err := s.watches.admitChanges(ctx, selected)
				if apierror.HasCode(err, apierror.Busy) {
					break // The watch drops the generation, and reads it again.
				} else if err != nil {
					return err
				}
				err = stream.Send(selected)
				if release(); err != nil {
					return apierror.New(apierror.Unavailable, "send generation %d: %w", afterGeneration+1, err)
				}
			}
			afterGeneration++
		}
		if err := failpoint.Inject(ctx, "watch.before-next-poll"); err != nil {
			return err
		}
	}
}

// checkAfterGeneration refuses an after_generation that was lost before the fence index was read. The polls detect a later loss.
func (s *Service) checkAfterGeneration(ctx context.Context, request *pb.WatchRequest, workspace *pb.WorkspaceInfo, hasLostHistory bool) error {
	afterGeneration, expectedID := request.GetAfterGeneration(), request.GetGenerationId()
	if err := writeback.ValidateGenerationID(afterGeneration, expectedID); err != nil || afterGeneration == 0 {
		return err
	}
	pages, err := s.readPath(ctx, &pb.ReadPathRequest{Workspace: workspace.GetName(), Generation: afterGeneration})
	if apierror.HasCode(err, apierror.NotFound) {
		if len(request.GetWorkspaceId()) > 0 && !hasLostHistory && afterGeneration < workspace.GetGeneration() {
			return nil // Only one generation of this workspace has ever had the number.
		}
		return apierror.New(apierror.BaseExpired, "the ID of generation %d cannot be checked (%s); read the workspace again",
			afterGeneration, apierror.From(err).Message)
	} else if err != nil {
		return err
	}
	return cmp.Or(writeback.CheckWorkspaceID(pages[0].GetWorkspace(), workspace.GetId()), writeback.CheckGenerationID(pages[0].GetGeneration(), expectedID))
}

// checkName fails if workspace has lost its name. An undelete can give it one outside the prefix of a token between two polls.
func (s *Service) checkName(ctx context.Context, workspace *pb.WorkspaceInfo) error {
	current, err := s.GetWorkspace(ctx, workspace.GetName())
	return cmp.Or(err, writeback.CheckWorkspaceID(current, workspace.GetId()))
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
