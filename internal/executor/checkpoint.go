package executor

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxConcurrentCheckpoints bounds the checkpoints of one drain, and separately the mounts that are expiring.
	maxConcurrentCheckpoints = 16
	// A drain tries a mount this often while its run keeps writing.
	maxCheckpointAttempts   = 5
	checkpointRetryInterval = 200 * time.Millisecond
)

// parseCheckpointID also requires the format version that has checkpoints. An ID is opaque to clients, so a malformed one is not found.
func (s *service) parseCheckpointID(ctx context.Context, text string) (id.Workspace, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != id.Size {
		return id.Workspace{}, apierror.New(apierror.NotFound, "checkpoint %.80q does not exist: an ID has %d hexadecimal digits", text, 2*id.Size)
	}
	return id.Workspace(data), s.storage.RequireVersion(ctx, format.StateVersion2, "a checkpoint")
}

func (s *service) Checkpoint(ctx context.Context, request *pb.CheckpointRequest) (*pb.CheckpointResponse, error) {
	if err := validateTTL(request.GetTtlNs()); err != nil {
		return nil, err
	}
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	response, _, err := s.checkpointMount(ctx, m, time.Duration(request.GetTtlNs()), false)
	return response, err
}

// checkpointMount stores an acquired mount that has no pending commit, and returns the tree that it captured.
// With skipsSaved, it returns no response for a mount without unsaved work.
func (s *service) checkpointMount(ctx context.Context, m *mount, ttl time.Duration, skipsSaved bool) (_ *pb.CheckpointResponse, tree manifest.Tree, _ error) {
	if err := s.recoverRequests(ctx, m); err != nil {
		return nil, tree, err
	}
	capture, err := flushIfPossible(s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		options := m.commitState.AddCaptureOptions(snapshot.CaptureOptions{AllowOpenFiles: true, AllowTornFiles: true})
		return s.selectCapturedMount(m, options).Capture(ctx, options)
	}))(ctx)
	if err != nil {
		return nil, tree, err
	}
	defer capture.Close()
	if skipsSaved {
		if hasWork, err := m.commitState.HasUnsavedWork(ctx, capture); err != nil {
			return nil, capture.Tree, err
		} else if !hasWork {
			return nil, capture.Tree, m.checkCommitHistory(ctx)
		}
	}
	hasReadFailed, err := s.findReadFailure(ctx, m.record)
	if err != nil {
		return nil, tree, err
	}
	response, err := m.commitState.Checkpoint(ctx, capture, writeback.CheckpointOptions{TTL: ttl, HasReadFailed: hasReadFailed})
	return response, capture.Tree, err
}

func (s *service) CheckpointMounts(ctx context.Context, request *pb.CheckpointMountsRequest) (*pb.CheckpointMountsResponse, error) {
	if err := errors.Join(checkMayDrain(ctx), validateTTL(request.GetTtlNs())); err != nil {
		return nil, err
	}
	mounts := s.mounts.list()
	results := make([]*pb.MountCheckpoint, len(mounts))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCheckpoints)
	for index, m := range mounts {
		group.Go(func() error {
			results[index] = s.checkpointForDrain(ctx, m, time.Duration(request.GetTtlNs()))
			return nil
		})
	}
	response, err := &pb.CheckpointMountsResponse{}, group.Wait()
	for _, result := range results {
		if result != nil {
			response.Mounts = append(response.Mounts, result)
		}
	}
	return response, err
}

// checkpointForDrain returns nil for a mount that has ended or has no unsaved work.
func (s *service) checkpointForDrain(ctx context.Context, m *mount, ttl time.Duration) *pb.MountCheckpoint {
	attempt := func() (*pb.CheckpointResponse, error) {
		if err := m.acquire(ctx); err != nil {
			return nil, err
		}
		defer m.release()
		if m.isRemoved {
			return nil, nil
		}
		if err := m.commitState.WithdrawPending(ctx); err != nil {
			return nil, err
		}
		response, _, err := s.checkpointMount(ctx, m, ttl, true)
		if m.isRemoved {
			return nil, nil
		}
		return response, err
	}
	response, err := attempt()
	for count := 1; count < maxCheckpointAttempts && apierror.HasCode(err, apierror.Busy) && ctx.Err() == nil; count++ {
		time.Sleep(checkpointRetryInterval)
		response, err = attempt()
	}
	if response == nil && err == nil {
		return nil
	}
	result := &pb.MountCheckpoint{Directory: []byte(m.directory), Checkpoint: response.GetCheckpoint()}
	if status := m.status.Load(); status != nil {
		result.Labels = status.record.GetLabels()
	}
	if err != nil {
		result.Error = apierror.ToProto(err)
	} else {
		// The reply can be lost, and the executor destroyed before the drain is repeated.
		logCheckpoint("made a checkpoint for a drain", m.directory, response.GetCheckpoint())
	}
	return result
}

func logCheckpoint(message, directory string, info *pb.CheckpointInfo) {
	slog.Info(message, "checkpoint", hex.EncodeToString(info.GetId()), "workspace", info.GetWorkspace(), "directory", directory, "labels", info.GetLabels())
}

func (s *service) ListCheckpoints(ctx context.Context, request *pb.ListCheckpointsRequest) (*pb.ListCheckpointsResponse, error) {
	if err := s.storage.RequireVersion(ctx, format.StateVersion2, "a checkpoint"); err != nil {
		return nil, err
	}
	return writeback.Read(ctx, s.writer, storageAPI.ListCheckpoints, request)
}

// DeleteCheckpoint deletes, through a mount socket, only the checkpoints of that mount.
func (s *service) DeleteCheckpoint(ctx context.Context, request *pb.DeleteCheckpointRequest) (*pb.CheckpointInfo, error) {
	checkpointID, err := s.parseCheckpointID(ctx, request.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	deletion := &pb.DeleteCheckpoint{CheckpointId: checkpointID.Bytes()}
	if socket, ok := ctx.Value(mountSocketKey{}).(*mountSocket); ok {
		deletion.MountId = socket.record.GetPublicId()
	}
	result, err := s.storage.Submit(ctx, &pb.Command{Operation: &pb.Command_DeleteCheckpoint{DeleteCheckpoint: deletion}})
	return result.GetCheckpoint(), err
}
