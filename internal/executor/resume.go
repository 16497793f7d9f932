package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/snapshot"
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
		return next, s.publishInstance(ctx, next)
	}
	if open.GetGeneration() != 0 {
		return nil, apierror.New(apierror.InvalidArgument, "a checkpoint has its own generation, so the mount cannot have generation %d", open.GetGeneration())
	}
	checkpointID, err := s.parseCheckpointID(ctx, record.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	open.CheckpointId = checkpointID.Bytes()
	next, err := s.openInstance(ctx, record, open)
	if err != nil {
		return nil, err
	}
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
	record.CommittedPathHashes = description.GetCommittedPathHashes()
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
	for _, path := range description.GetTornPaths() {
		spec.TornPaths = append(spec.TornPaths, string(path))
	}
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
	if err := next.commitState.RecordFileIDs(ctx, plan.Changes, capture); err != nil {
		return err
	}
	if err := inheritTornFiles(ctx, capture, spec.TornPaths); err != nil {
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

// inheritTornFiles makes a resumed mount refuse to save the files at paths, as the original does.
func inheritTornFiles(ctx context.Context, captureMount writeback.CaptureFunc, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	capture, err := captureMount(ctx)
	if err != nil {
		return err
	}
	defer capture.Close()
	return capture.MarkTornFiles(paths)
}

// createSpool returns a file of size bytes in the data directory, which has no name.
func (s *service) createSpool(size int64) (*os.File, error) {
	file, err := os.CreateTemp(s.dataDirectory, "spool")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		err = s.backend.GuardAllocation(size, func() error { return unix.Fallocate(int(file.Fd()), 0, 0, size) })
	}
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		return nil, errors.Join(fmt.Errorf("allocate %d bytes for a checkpoint in %q: %w", size, s.dataDirectory, err), file.Close())
	}
	return file, nil
}
