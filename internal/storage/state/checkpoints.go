package state

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// A checkpoint is a nameless workspace with one generation, and has that workspace's ID. Its files hold the chunks that the
// original mount's workspace lacks, and the executor's description of the mount, which storage never reads. Since version 2.
//
//   - It is imported, verified, backed up and purged as any workspace is. It never changes, so it is never collected.
//   - From the entry that creates it to the one that removes it, it has a base pin on the original's generation, and pins the
//     original's commits (I7). Like a fork, it does not keep the workspace from being deleted.
//   - A mount that resumes it takes pins of its own, and needs the checkpoint only until it has read it.
//
// inherited.go has the commit rules of resumed mounts. See journal/checkpoints.md.

const statusCheckpoint = pb.WorkspaceStatus_WORKSPACE_STATUS_CHECKPOINT

func (t *transaction) createCheckpoint(r request, create *pb.CreateCheckpoint) (*pb.Result, error) {
	mount, err := t.findOwnMount(r, create.MountId, create.WorkspaceId)
	if err := cmp.Or(err, validatePayload(create.Payload), checkLimit("the length of public_mount_id", len(create.PublicMountId), maxTextBytes)); err != nil {
		return nil, err
	}
	if err := t.checkForgottenCommits(t.getWorkspace(mount.WorkspaceId), mount, &pb.Commit{LastGeneration: &create.LastGeneration}); err != nil {
		return nil, err
	}
	inherited, err := listInheritedCommits(mount, create.LastGeneration)
	if err != nil {
		return nil, err
	}
	holder, totals, err := t.finishImport(r, &pb.CreateWorkspace{WorkspaceId: create.CheckpointId, Payload: create.Payload})
	if err != nil {
		return nil, err
	}
	ttl := cmp.Or(clampDuration(create.TtlNs), t.global.RetentionNs)
	holder.Status, holder.Checkpoint = statusCheckpoint, &pb.CheckpointRecord{
		WorkspaceId: mount.WorkspaceId, ExpiryClock: t.global.Clock + ttl, Inherited: inherited,
		Info: &pb.CheckpointInfo{
			Id: holder.Id, Generation: mount.Generation, Labels: mount.Labels, MountId: create.PublicMountId, CreatedNs: r.WallTimeNs, ExpiresNs: r.WallTimeNs + ttl,
		},
	}
	holder.Checkpoint.Info.IsProposal = create.IsProposal && t.isActive(format.StateVersion4)
	if t.isActive(format.StateVersion5) {
		holder.Checkpoint.RequiredVersion = create.RequiredVersion
	}
	if create.RebasedGeneration > mount.Generation && t.getGeneration(t.getWorkspace(mount.WorkspaceId), create.RebasedGeneration) != nil {
		holder.Checkpoint.RebasedGeneration = create.RebasedGeneration
	}
	if _, err := t.publishGeneration(r, holder, totals, &pb.GenerationRecord{Info: &pb.GenerationInfo{}}); err != nil {
		return nil, err
	}
	t.set(makeKey(tableCheckpoint, mount.WorkspaceId, holder.Id), encodeNumber(mount.Generation))
	t.addCheckpointPins(holder.Checkpoint, 1)
	t.recordChangeSetCount(create)
	t.startTimer(timerCheckpoint, holder.Checkpoint.ExpiryClock, holder.Id, nil)
	info := t.describeCheckpoint(holder.Checkpoint)
	if create.IsLimitedByQuota {
		err = t.checkQuotas(info.Workspace, growth{byteCount: getChargedBytes(holder)})
	}
	return &pb.Result{Checkpoint: info}, err
}

func (t *transaction) addCheckpointPins(checkpoint *pb.CheckpointRecord, delta int64) {
	workspace := t.getWorkspace(checkpoint.WorkspaceId)
	t.addInheritedPins(workspace, checkpoint.Inherited, delta)
	t.saveWorkspace(workspace)
	bases := []*pb.BaseReference{{WorkspaceId: workspace.Id, Generation: checkpoint.Info.Generation}}
	if checkpoint.RebasedGeneration != 0 {
		bases = append(bases, &pb.BaseReference{WorkspaceId: workspace.Id, Generation: checkpoint.RebasedGeneration})
	}
	t.addBasePins(&pb.WorkspaceRecord{Bases: bases}, delta)
}

func (s *store) describeCheckpoint(checkpoint *pb.CheckpointRecord) *pb.CheckpointInfo {
	checkpoint.Info.Workspace = s.getWorkspace(checkpoint.WorkspaceId).GetName()
	return checkpoint.Info
}

// findCheckpoint returns the workspace that holds a checkpoint which has not expired.
func (t *transaction) findCheckpoint(checkpointID []byte) (*pb.WorkspaceRecord, error) {
	holder := t.getWorkspace(checkpointID)
	if holder.GetStatus() != statusCheckpoint || holder.Checkpoint.ExpiryClock <= t.global.Clock {
		return nil, newMissingCheckpointError(checkpointID)
	}
	return holder, nil
}

func newMissingCheckpointError(checkpointID []byte) error {
	return apierror.New(apierror.NotFound, "checkpoint %.16x does not exist: it may have expired or been deleted", checkpointID)
}

func (t *transaction) deleteCheckpoint(deletion *pb.DeleteCheckpoint) (*pb.Result, error) {
	if t.isRemote(deletion.CheckpointId) && t.isActive(format.StateVersion5) {
		return nil, apierror.New(apierror.Unavailable, "checkpoint %.16x is of another cell, which an executor of release 53cc2b5 needs an upgrade to use",
			deletion.CheckpointId)
	}
	holder, err := t.findCheckpoint(deletion.CheckpointId)
	if err != nil {
		return nil, err
	}
	checkpoint := holder.Checkpoint
	if t.isHiddenByPrefix(checkpoint, deletion.WorkspacePrefix) {
		return nil, newMissingCheckpointError(deletion.CheckpointId)
	}
	if deletion.MountId != "" && deletion.MountId != checkpoint.Info.MountId {
		return nil, apierror.New(apierror.PermissionDenied, "checkpoint %x was not made from mount %.32s", holder.Id, deletion.MountId)
	}
	t.removeCheckpoint(holder)
	info := t.describeCheckpoint(checkpoint)
	if t.isActive(format.StateVersion5) {
		info.Generation = max(info.Generation, checkpoint.RebasedGeneration)
	}
	return &pb.Result{Checkpoint: info}, nil
}

// removeCheckpoint does nothing unless holder, which may be nil, holds a checkpoint.
func (t *transaction) removeCheckpoint(holder *pb.WorkspaceRecord) {
	if holder.GetStatus() != statusCheckpoint {
		return
	}
	checkpoint := holder.Checkpoint
	t.delete(makeKey(tableCheckpoint, checkpoint.WorkspaceId, holder.Id))
	t.delete(makeKey(tableTimer, []byte{byte(timerCheckpoint)}, encodeClock(checkpoint.ExpiryClock), holder.Id))
	t.addCheckpointPins(checkpoint, -1)
	holder.Checkpoint = nil
	t.startPurge(holder)
}

// findResumedCheckpoint returns the checkpoint that open names, or nil if it names none.
func (t *transaction) findResumedCheckpoint(workspace *pb.WorkspaceRecord, open *pb.OpenMount) (*pb.CheckpointRecord, error) {
	if len(open.CheckpointId) == 0 {
		return nil, nil
	}
	holder, err := t.findCheckpoint(open.CheckpointId)
	if err != nil {
		return nil, err
	}
	if t.isHiddenByPrefix(holder.Checkpoint, open.WorkspacePrefix) {
		return nil, newMissingCheckpointError(open.CheckpointId)
	}
	if !bytes.Equal(holder.Checkpoint.WorkspaceId, workspace.Id) {
		return nil, apierror.New(apierror.NotFound, "workspace %q has no checkpoint %x: that is one of another workspace, named %q",
			workspace.Name, holder.Id, t.describeCheckpoint(holder.Checkpoint).Workspace)
	}
	if required := holder.Checkpoint.RequiredVersion; getSupportedVersion(open) < required {
		return nil, apierror.New(apierror.InvalidArgument, "checkpoint %x has conditions of format version %d, which this executor would ignore: upgrade it",
			holder.Id, required)
	}
	return holder.Checkpoint, nil
}

// getSupportedVersion returns the newest format version of the executor that sent open.
func getSupportedVersion(open *pb.OpenMount) format.StateVersion {
	if open.KnowsTrackedReads {
		return max(open.SupportedVersion, format.StateVersion4)
	}
	return format.StateVersion3
}

// findCheckpointBefore returns the ID of a checkpoint that pins a generation of the workspace below generation, or nil.
func (s *store) findCheckpointBefore(workspaceID []byte, generation uint64) []byte {
	for checkpointID, pinned := range s.scan(makeKey(tableCheckpoint, workspaceID), nil) {
		if decodeNumber(pinned) < generation {
			return bytes.Clone(checkpointID)
		}
	}
	return nil
}

// ListCheckpoints returns one page of a workspace's checkpoints, by ID.
func (v *View) ListCheckpoints(request *pb.ListCheckpointsRequest) (_ *pb.ListCheckpointsResponse, err error) {
	defer catchFailure(&err)
	workspace, err := v.findWorkspace(request.GetWorkspace())
	if err != nil {
		return nil, err
	}
	clock, response := v.getGlobal().Clock, &pb.ListCheckpointsResponse{}
	var page pageBudget
	for checkpointID := range v.scan(makeKey(tableCheckpoint, workspace.Id), getSuccessor(request.GetAfter())) {
		checkpoint := v.getWorkspace(checkpointID).Checkpoint
		if checkpoint.ExpiryClock <= clock {
			continue
		}
		if response.More = !page.add(checkpoint.Info, maxPageLength); response.More {
			break
		}
		info := v.describeCheckpoint(checkpoint)
		info.Generation = max(info.Generation, checkpoint.RebasedGeneration)
		response.Checkpoints = append(response.Checkpoints, info)
	}
	return response, nil
}

// ListCheckpointHolders returns the workspaces that hold the checkpoints of workspaces, under names that are fit for a message.
func (v *View) ListCheckpointHolders(workspaces []*pb.WorkspaceInfo) (holders []*pb.WorkspaceInfo, err error) {
	defer catchFailure(&err)
	for _, workspace := range workspaces {
		for checkpointID := range v.scan(makeKey(tableCheckpoint, workspace.GetId()), nil) {
			holders = append(holders, &pb.WorkspaceInfo{Id: bytes.Clone(checkpointID), Name: fmt.Sprintf("%s, checkpoint %x", workspace.GetName(), checkpointID)})
		}
	}
	return holders, nil
}
