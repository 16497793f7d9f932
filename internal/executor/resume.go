package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// damagedBase is the base of a mount that resumes the checkpoint of one whose base was damaged.
type damagedBase struct {
	writeback.Base
	damage string
}

func (b damagedBase) CheckIntegrity() error {
	return fmt.Errorf("before the mount's checkpoint was made: %s", b.damage)
}

// createInstance opens and publishes the first instance of a mount.
func (s *service) createInstance(ctx context.Context, record *pb.LocalMount, request *pb.MountRequest) (*instance, error) {
	open := &pb.OpenMount{Workspace: request.GetWorkspace(), Generation: request.GetGeneration()}
	if record.Checkpoint = request.GetCheckpoint(); record.GetCheckpoint() == "" {
		next, err := s.openInstance(ctx, record, open)
		if err != nil {
			return nil, err
		}
		next.inheritReads(&pb.TrackedReads{Globs: slices.Concat(request.GetTrackReads(), record.GetWorkspace().GetRules().GetTrackReads())})
		return next, s.publishInstance(ctx, next)
	}
	if open.GetGeneration() != 0 {
		return nil, apierror.New(apierror.InvalidArgument, "a checkpoint has its own generation, so the mount cannot have generation %d", open.GetGeneration())
	}
	checkpointID, err := workspaceapi.ParseCheckpointID(record.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	open.CheckpointId, open.WorkspacePrefix = checkpointID.Bytes(), access.GetPrefix(ctx)
	next, err := s.openInstance(ctx, record, open)
	if err != nil {
		return nil, err
	}
	next.inheritReads(&pb.TrackedReads{Globs: request.GetTrackReads()})
	if err = s.resumeCheckpoint(ctx, next, checkpointID); err != nil {
		if next.snapshot != nil {
			err = errors.Join(err, next.snapshot.Unmount(context.WithoutCancel(ctx), nil))
		}
		s.closeInstance(next)
	}
	return next, err
}

// resumeCheckpoint mounts a checkpoint on the base of next. The commit state needs the published
// snapshot, so the record has is_resuming until both exist, and recovery discards such a mount.
func (s *service) resumeCheckpoint(ctx context.Context, next *instance, checkpointID id.Workspace) error {
	plan, err := next.commitState.PlanResume(ctx, checkpointID)
	if err != nil {
		return err
	}
	defer plan.Close()
	isInBase := func(hash chunk.Hash) bool { _, _, ok := next.view.LocateChunkFile(hash); return ok }
	if err := plan.Download(ctx, isInBase, s.createSpool); err != nil {
		return err
	}
	record, description := next.record, plan.Description
	record.Workspace.Rules, record.HasReadFailed, record.InheritedDamage = description.GetRules(), description.GetHasReadFailed(), description.GetBaseDamage()
	record.Fence = description.GetFence()
	next.inheritReads(description.GetTrackedReads())
	if inherited := description.GetRunPreconditions(); inherited != nil {
		record.RunPreconditions = commitfsm.JoinPreconditions(record.GetRunPreconditions(), inherited)
	}
	record.RunOverrides = writeback.JoinOverrides(description.GetRunOverrides(), record.GetRunOverrides())
	if len(description.GetTornPaths()) > 0 {
		record.Fence = next.getFence().Add(apierror.BaseDamaged)
	}
	record.MovedBytes, record.ExemptFiles = snapshot.CountMovedBytes(next.view.Tree(), plan.Changes, description.GetExemptFiles())
	next.commitState.SetBase(next.getBase())
	resuming := proto.CloneOf(record)
	resuming.IsResuming = true
	if err := s.store.Add(next.id, resuming); err != nil {
		return err
	}
	spec := s.newSpec(next)
	spec.Changes, spec.ReadChunk, spec.ExemptBytes = plan.Changes, plan.ReadChunk, description.GetState().GetRebased().GetExemptBytes()
	spec.Layouts = description.GetLayouts()
	if err := s.mountSnapshot(ctx, next, spec); err != nil {
		if size := plan.CountNewBytes() - spec.ExemptBytes; apierror.HasCode(err, apierror.NoSpace) && spec.SizeLimit > 0 && size > spec.SizeLimit {
			return apierror.New(apierror.LimitExceeded, "checkpoint %s has %d bytes of changed files, and the mount's size limit is %d",
				checkpointID, size, spec.SizeLimit)
		}
		return err
	}
	capture := s.newSinglePassCapture(next)
	if err := cmp.Or(next.checkCopiedBytes(), checkVisibleToCaller(ctx, spec.Target), plan.Inherit(ctx, capture)); err != nil {
		return err
	}
	s.recoverRebasedView(ctx, next)
	return s.store.Add(next.id, record)
}

// newSinglePassCapture returns the function that captures all of a new instance, whatever is being written.
func (s *service) newSinglePassCapture(i *instance) writeback.CaptureFunc {
	return s.limitCapture(func(ctx context.Context) (*snapshot.Capture, error) {
		return i.snapshot.Capture(ctx, snapshot.CaptureOptions{AllowOpenFiles: true, SinglePass: true})
	})
}

// createSpool returns a file of size bytes in the data directory, which has no name.
func (s *service) createSpool(size int64) (*os.File, error) {
	file, err := os.CreateTemp(s.dataDirectory, "spool")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		err = unix.Fallocate(int(file.Fd()), 0, 0, size)
	}
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		return nil, errors.Join(fmt.Errorf("allocate %d bytes for a checkpoint in %q: %w", size, s.dataDirectory, err), file.Close())
	}
	return file, nil
}
