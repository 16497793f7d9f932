package writeback

import (
	"context"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// Restore commits the content of an earlier generation on top of the head. It moves no file data.
func (w *Writer) Restore(ctx context.Context, request *pb.RestoreRequest, author string) (*pb.GenerationResponse, error) {
	result, err := w.restore(ctx, request, author)
	if err != nil {
		return nil, err
	}
	// Before version 2 storage records no description with a key, and the message tells.
	if generation := result.GetGeneration(); generation.GetMessage() != formatRestoreMessage(request) {
		return nil, apierror.New(apierror.InvalidArgument, "request ID %q was used for generation %d, which is not a %s",
			request.GetRequestKey(), generation.GetGeneration(), describeRestore(request.GetGeneration()))
	}
	return &pb.GenerationResponse{Generation: result.GetGeneration().GetGeneration(), Replayed: result.GetReplayed()}, nil
}

func formatRestoreMessage(request *pb.RestoreRequest) string {
	return fmt.Sprintf("Restore generation %d", request.GetGeneration())
}

func (w *Writer) restore(ctx context.Context, request *pb.RestoreRequest, author string) (*pb.Result, error) {
	workspace, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: request.GetWorkspace()})
	if err != nil {
		return nil, err
	}
	workspaceID, err := id.FromBytes[id.Workspace](workspace.GetId())
	if err != nil {
		return nil, err
	}
	if key := request.GetRequestKey(); key != "" {
		// The first request may have succeeded, and its source may have been collected since.
		result, err := w.lookUpRequest(ctx, newCommitLookup(workspace.GetId(), key, describeRestore(request.GetGeneration())))
		if result != nil || err != nil {
			return result, err
		}
	}
	for isContended := false; ; isContended = true {
		result, err := retryExpired(func() (*pb.Result, error) { return w.attemptRestore(ctx, request, workspaceID, author, isContended) })
		if !apierror.HasCode(err, apierror.Conflict) {
			return result, err
		}
	}
}

// attemptRestore is refused if any commit lands meanwhile, so with isContended it first reserves the root.
func (w *Writer) attemptRestore(
	ctx context.Context, request *pb.RestoreRequest, workspaceID id.Workspace, author string, isContended bool,
) (*pb.Result, error) {
	mountID := id.New[id.Mount]()
	commit := &pb.Commit{
		MountId: mountID.Bytes(), WorkspaceId: workspaceID.Bytes(), Author: author, Message: formatRestoreMessage(request), Provisional: true,
	}
	if isContended {
		reservation, _, err := w.Reserve(ctx, &pb.ReadEntriesRequest{WorkspaceId: workspaceID.Bytes(), Paths: [][]byte{{}}}, nil)
		if err != nil {
			return nil, err
		}
		defer reservation.Release()
		commit.ReservationId = reservation.ID.Bytes()
	}
	w.session.Hold(mountID)
	defer w.session.CloseMount(mountID)
	opened, err := w.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{
		MountId: mountID.Bytes(), Workspace: request.GetWorkspace(), WorkspaceId: workspaceID.Bytes(), SourceGeneration: request.GetGeneration(),
	}}})
	if err != nil {
		return nil, MarkUnapplied(err)
	}
	headGeneration := opened.GetGeneration().GetGeneration()
	pages, err := w.readChanges(ctx, &pb.ReadManifestRequest{
		MinIndex: opened.GetIndex(), WorkspaceId: workspaceID.Bytes(), FromGeneration: headGeneration, ToGeneration: request.GetGeneration(),
	})
	if err != nil {
		return nil, err
	}
	role := roleNone
	if w.storage.IsActive(format.StateVersion2) {
		role = pb.ChangeRole_CHANGE_ROLE_RESTORED
	}
	writes := func(yield func(write) bool) {
		for _, page := range pages {
			for _, entry := range page {
				origin := source{manifest.Generation(request.GetGeneration()), entry.Path}
				if !yield(write{entry: entry, baseGeneration: manifest.Generation(headGeneration), source: origin, role: role}) {
					return
				}
			}
		}
	}
	u := w.newUploader(workspaceID, mountID.Bytes())
	defer u.releaseStage()
	if commit.Payload, err = u.buildPayload(ctx, writes, nil); err != nil {
		return nil, err
	}
	commit.ReservationId = selectReservationID(commit.GetPayload(), commit.GetReservationId())
	commit.Preconditions = []*pb.Precondition{{BaseGeneration: headGeneration}}
	return w.storage.Submit(ctx, &pb.Command{
		RequestKey: request.GetRequestKey(), RequestDescription: describeRestore(request.GetGeneration()), Operation: &pb.Command_Commit{Commit: commit},
	})
}
