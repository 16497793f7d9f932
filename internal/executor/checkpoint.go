package executor

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxConcurrentCheckpoints bounds, for each cell, the checkpoints of one drain, and separately the mounts that are expiring.
	maxConcurrentCheckpoints = 16
	// A drain tries a mount this often while its run keeps writing.
	maxCheckpointAttempts   = 5
	checkpointRetryInterval = 200 * time.Millisecond
)

func (s *service) Checkpoint(ctx context.Context, request *pb.CheckpointRequest) (*pb.CheckpointResponse, error) {
	if err := workspaceapi.ValidateTTL(request.GetTtlNs()); err != nil {
		return nil, err
	}
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	options := writeback.CheckpointOptions{TTL: time.Duration(request.GetTtlNs()), IsLimitedByQuota: true, IsProposal: request.GetIsProposal()}
	if options.IsProposal {
		if err := m.cell.GetStorage().RequireVersion(ctx, format.StateVersion4, "a proposal"); err != nil {
			return nil, err
		}
		options.TTL = cmp.Or(options.TTL, math.MaxInt64) // Storage reduces it to 73 years.
	}
	response, _, err := s.checkpointMount(ctx, m, options, false)
	return response, err
}

// checkpointMount stores an acquired mount that has no pending commit, and returns the tree that it captured.
// With skipsSaved, it returns no response for a mount without unsaved work.
func (s *service) checkpointMount(
	ctx context.Context, m *mountEntry, options writeback.CheckpointOptions, skipsSaved bool,
) (_ *pb.CheckpointResponse, tree manifest.Tree, _ error) {
	if err := s.recoverMount(ctx, m); err != nil {
		return nil, tree, err
	}
	capture, err := flushIfPossible(s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		options := m.commitState.AddCaptureOptions(snapshot.CaptureOptions{AllowOpenFiles: true})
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
			return nil, capture.Tree, cmp.Or(s.checkHistory(ctx, m.instance, m.commitState.MayHaveCommitted()), m.checkCommitHistory(ctx))
		}
	}
	hasReadFailed, err := s.findReadFailure(ctx, m.record)
	if err := cmp.Or(err, s.checkHistory(ctx, m.instance, false)); err != nil {
		return nil, tree, err
	} else if m.getFence().Has(apierror.HistoryLost) { // Storage lacks the base or the commits that the checkpoint would pin.
		return nil, tree, m.getFence().NewError(m.Directory)
	}
	options.HasReadFailed, options.Fence = hasReadFailed, m.getFence()
	response, err := m.commitState.Checkpoint(ctx, capture, options)
	return response, capture.Tree, err
}

func (s *service) CheckpointMounts(ctx context.Context, request *pb.CheckpointMountsRequest) (*pb.CheckpointMountsResponse, error) {
	if err := errors.Join(checkMayDrain(ctx), workspaceapi.ValidateTTL(request.GetTtlNs())); err != nil {
		return nil, err
	}
	mounts := s.mounts.List()
	results := make([]*pb.MountCheckpoint, len(mounts))
	indexesByCell := map[*workspaceapi.Service][]int{} // Each cell has its own workers, so that a stopped one delays no other's mounts.
	for index, m := range mounts {
		var cell *workspaceapi.Service
		if status := m.status.Load(); status != nil {
			cell = status.cell
		}
		indexesByCell[cell] = append(indexesByCell[cell], index)
	}
	var cells errgroup.Group
	for _, indexes := range indexesByCell {
		cells.Go(func() error {
			var group errgroup.Group
			group.SetLimit(maxConcurrentCheckpoints)
			for _, index := range indexes {
				group.Go(func() error {
					results[index] = s.checkpointForDrain(ctx, mounts[index], time.Duration(request.GetTtlNs()))
					return nil
				})
			}
			return group.Wait()
		})
	}
	response, err := &pb.CheckpointMountsResponse{}, cells.Wait()
	for _, result := range results {
		if result != nil {
			response.Mounts = append(response.Mounts, result)
		}
	}
	return response, err
}

// checkpointForDrain returns nil for a mount that has ended or has no unsaved work.
func (s *service) checkpointForDrain(ctx context.Context, m *mountEntry, ttl time.Duration) *pb.MountCheckpoint {
	_ = failpoint.Inject(ctx, "drain.before-checkpoint", m.Directory) // A test only delays it.
	attempt := func() (*pb.CheckpointResponse, error) {
		if err := m.acquire(ctx); err != nil {
			return nil, err
		}
		defer m.release()
		if m.IsRemoved() || m.record.GetReadOnly() {
			return nil, nil
		}
		if err := m.commitState.WithdrawPending(ctx); err != nil {
			return nil, err
		}
		response, _, err := s.checkpointMount(ctx, m, writeback.CheckpointOptions{TTL: ttl}, true)
		if m.IsRemoved() {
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
	result := &pb.MountCheckpoint{Directory: []byte(m.Directory), Checkpoint: response.GetCheckpoint()}
	if status := m.status.Load(); status != nil {
		result.Labels = status.record.GetLabels()
	}
	if err != nil {
		result.Error = apierror.ToProto(err)
	} else {
		// The reply can be lost, and the executor destroyed before the drain is repeated.
		logCheckpoint("made a checkpoint for a drain", m.Directory, response.GetCheckpoint())
	}
	return result
}

func logCheckpoint(message, directory string, info *pb.CheckpointInfo) {
	slog.Info(message, "checkpoint", hex.EncodeToString(info.GetId()), "workspace", info.GetWorkspace(), "directory", directory, "labels", info.GetLabels())
}
