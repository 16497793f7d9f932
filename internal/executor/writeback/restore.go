package writeback

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/upload"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// PinFunc opens a mount in storage, which the caller closes unless it fails, and returns its manifest, also an invalid one.
type PinFunc func(context.Context, *pb.OpenMount) (id.Mount, manifest.Tree, error)

// restoredSource is the generation that a restore copies.
type restoredSource struct {
	workspaceID id.Workspace
	// repairs make an invalid manifest valid, and originalPaths has the entries that they move.
	repairs       []manifest.Entry
	originalPaths map[string]string
}

// Restore commits the content of an earlier generation on top of the head. It moves no file data.
func (w *Writer) Restore(ctx context.Context, request *pb.RestoreRequest, author string, pin PinFunc) (*pb.GenerationResponse, error) {
	result, err := w.restore(ctx, request, author, pin)
	if err != nil {
		return nil, err
	}
	// Before version 2 storage records no description with a key, and the message tells.
	isUndescribed := result.GetReplayed() && result.GetRequestDescription() == ""
	if generation := result.GetGeneration(); isUndescribed && generation.GetMessage() != formatRestoreMessage(request) {
		return nil, apierror.New(apierror.InvalidArgument, "request ID %q was used for generation %d, which is not a %s",
			request.GetRequestKey(), generation.GetGeneration(), describeRestore(request.GetGeneration()))
	}
	restored := result.GetGeneration()
	return &pb.GenerationResponse{Generation: restored.GetGeneration(), GenerationId: ComputeGenerationID(restored), Replayed: result.GetReplayed()}, nil
}

func formatRestoreMessage(request *pb.RestoreRequest) string {
	return fmt.Sprintf("Restore generation %d", request.GetGeneration())
}

func (w *Writer) restore(ctx context.Context, request *pb.RestoreRequest, author string, pin PinFunc) (*pb.Result, error) {
	workspace, err := Read(ctx, w, pbconnect.StorageServiceClient.GetWorkspace, &pb.GetWorkspaceRequest{Workspace: request.GetWorkspace()})
	if err != nil {
		return nil, err
	}
	workspaceID, err := id.FromBytes[id.Workspace](workspace.GetId())
	if err != nil {
		return nil, err
	}
	// The first request may have succeeded, and its source may have been collected since.
	if result, err := w.lookUpRestore(ctx, workspace.GetId(), request); result != nil || err != nil {
		return result, err
	}
	// This pin also covers the time between two attempts.
	pinID, tree, err := pin(ctx, &pb.OpenMount{Workspace: request.GetWorkspace(), WorkspaceId: workspace.GetId(), Generation: request.GetGeneration()})
	if err != nil {
		return nil, err
	}
	defer w.session.CloseMount(pinID)
	repaired, originalPaths := tree.RepairOrphans()
	restored := restoredSource{workspaceID: workspaceID, repairs: manifest.ListChanges(tree, repaired), originalPaths: originalPaths}
	result, err := w.commitRestore(ctx, request, restored, author)
	for err == nil && !isExactRestore(result) {
		generation := result.GetGeneration().GetGeneration()
		if result, err = w.commitRestore(ctx, newRepeatedRestore(request, generation), restored, author); err != nil {
			return nil, apierror.New(apierror.OutcomeUnknown,
				"generation %d has the restored content with a concurrent commit's modification times, and the restore of those failed: %v", generation, err)
		}
	}
	return result, err
}

// isExactRestore reports whether no commit came between a restore and the head that it read.
// Before version 5, storage accepts a restore after a commit of only modification times, and keeps them. Such a restore is repeated.
func isExactRestore(result *pb.Result) bool {
	return result.GetGeneration().GetGeneration() == result.GetGeneration().GetBaseGeneration()+1
}

// newRepeatedRestore returns the request that follows the inexact restore in generation. Its key is a stored format.
func newRepeatedRestore(request *pb.RestoreRequest, generation uint64) *pb.RestoreRequest {
	repeated := proto.CloneOf(request)
	if request.GetRequestKey() != "" {
		repeated.RequestKey = fmt.Sprint("repeated-restore-", generation)
	}
	return repeated
}

// lookUpRestore returns the last result of the request's key and of its repetitions, or nil.
// It starts no missing repetition, because the caller may have received the inexact result from the previous release.
func (w *Writer) lookUpRestore(ctx context.Context, workspaceID []byte, request *pb.RestoreRequest) (last *pb.Result, _ error) {
	for request.GetRequestKey() != "" {
		result, err := w.lookUpRequest(ctx, newCommitLookup(workspaceID, request.GetRequestKey(), describeRestore(request.GetGeneration())))
		if err != nil || result == nil || isExactRestore(result) {
			return cmp.Or(result, last), err
		}
		last, request = result, newRepeatedRestore(request, result.GetGeneration().GetGeneration())
	}
	return nil, nil
}

// commitRestore makes attempts until one has no conflict.
func (w *Writer) commitRestore(ctx context.Context, request *pb.RestoreRequest, restored restoredSource, author string) (*pb.Result, error) {
	attempt := func(reservationID []byte) (*pb.Result, error) {
		return retryExpired(func() (*pb.Result, error) { return w.attemptRestore(ctx, request, restored, author, reservationID) })
	}
	// Before version 5, only a reservation holds back commits of modification times.
	if w.storage.IsActive(format.StateVersion5) {
		if result, err := attempt(nil); !apierror.HasCode(err, apierror.Conflict) {
			return result, err
		}
	}
	for {
		reservation, _, err := w.Reserve(ctx, &pb.ReserveRequest{
			Read: &pb.ReadEntriesRequest{WorkspaceId: restored.workspaceID.Bytes(), Paths: [][]byte{{}}}, Kind: pb.ReservationKind_RESERVATION_KIND_RESTORE,
		})
		if err != nil {
			return nil, err
		}
		// A staged attempt first publishes the stages that were queued before the reservation, and keeps that for the next one.
		result, err := attempt(reservation.ID.Bytes())
		if apierror.HasCode(err, apierror.Conflict) && reservation.isRenewed() {
			result, err = attempt(reservation.ID.Bytes())
		}
		if reservation.Release(); !apierror.HasCode(err, apierror.Conflict) {
			return result, err
		}
	}
}

// attemptRestore is refused if any commit lands meanwhile. reservationID is nil, or a reservation of the root.
func (w *Writer) attemptRestore(
	ctx context.Context, request *pb.RestoreRequest, restored restoredSource, author string, reservationID []byte,
) (*pb.Result, error) {
	mountID, workspaceID := id.New[id.Mount](), restored.workspaceID
	commit := &pb.Commit{
		MountId: mountID.Bytes(), WorkspaceId: workspaceID.Bytes(), Author: author, Message: formatRestoreMessage(request), Provisional: true,
		HeldReservationId: reservationID, Subject: access.GetSubject(ctx),
	}
	w.session.Hold(mountID)
	defer w.session.CloseMount(mountID)
	opened, err := w.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_OpenMount{OpenMount: &pb.OpenMount{
		MountId: mountID.Bytes(), Workspace: request.GetWorkspace(), WorkspaceId: workspaceID.Bytes(), SourceGeneration: request.GetGeneration(),
		KnowsTrackedReads: true,
	}}})
	if err != nil {
		return nil, storageclient.MarkUnapplied(err)
	}
	headGeneration := opened.GetGeneration().GetGeneration()
	pages, err := w.readChanges(ctx, &pb.ReadManifestRequest{
		MinIndex: opened.GetIndex(), WorkspaceId: workspaceID.Bytes(), FromGeneration: headGeneration, ToGeneration: request.GetGeneration(),
	})
	if err != nil {
		return nil, err
	}
	if len(restored.repairs) > 0 {
		// The last change of a path wins.
		entries := map[string]manifest.Entry{}
		for _, entry := range slices.Concat(append(pages, restored.repairs)...) {
			entries[entry.Path] = entry
		}
		pages = [][]manifest.Entry{slices.SortedFunc(maps.Values(entries), func(a, b manifest.Entry) int { return cmp.Compare(a.Path, b.Path) })}
	}
	writes := func(yield func(upload.Write) bool) {
		for _, page := range pages {
			for _, entry := range page {
				origin := upload.Source{Generation: manifest.Generation(request.GetGeneration()), Path: cmp.Or(restored.originalPaths[entry.Path], entry.Path)}
				if !yield(upload.Write{Entry: entry, BaseGeneration: manifest.Generation(headGeneration), Source: origin, Role: pb.ChangeRole_CHANGE_ROLE_RESTORED}) {
					return
				}
			}
		}
	}
	u := w.uploads.NewUploader(workspaceID, mountID.Bytes())
	defer u.ReleaseStage()
	if commit.Payload, err = u.BuildPayload(ctx, writes, nil); err != nil {
		return nil, err
	}
	commit.ReservationId = selectReservationID(commit.GetPayload(), reservationID)
	commit.Preconditions = []*pb.Precondition{{BaseGeneration: headGeneration}}
	if w.storage.IsActive(format.StateVersion5) {
		commit.ExpectedHead = headGeneration
	}
	if err := failpoint.Inject(ctx, "restore.before-commit"); err != nil {
		return nil, err
	}
	if !u.HasStage() {
		defer w.endReservation(reservationID, false)
	}
	return w.storage.Submit(ctx, &pb.Command{
		RequestKey: request.GetRequestKey(), RequestDescription: describeRestore(request.GetGeneration()), Operation: &pb.Command_Commit{Commit: commit},
	})
}
