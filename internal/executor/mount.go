package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/commitfsm"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/pathrules"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/workspaceapi"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) Mount(ctx context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
	record, err := s.newMountRecord(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.GetRequestKey() != "" {
		unlock, err := s.lockMountKey(ctx, request)
		if err != nil {
			return nil, err
		}
		defer unlock()
		record.Request = resolveMountRequest(request, record)
		if earlier, err := s.replayMount(ctx, record.GetRequest()); earlier != nil || err != nil {
			return earlier, err
		}
	}
	m, err := s.mounts.reserve(ctx, string(record.GetDirectory()))
	if err != nil {
		return nil, err
	}
	defer m.release()
	if m.GetPhase() != mount.Creating {
		return nil, apierror.New(apierror.InvalidArgument, "%q is already a mount of workspace %q; unmount it first", m.Directory, m.record.GetWorkspace().GetName())
	}
	if err := cmp.Or(s.checkNotCanceled(record), s.openMountSocket(m, record)); err != nil {
		s.mounts.remove(m)
		return nil, err
	}
	next, err := s.createInstance(ctx, record, request)
	if err != nil {
		s.mounts.remove(m)
		return nil, err
	}
	m.instance = next
	m.MarkMounted()
	s.renewMount(m)
	info := s.describeMount(&mountStatus{
		id: next.id, record: next.record, cell: next.cell, view: next.view, reads: next.reads, rebased: next.commitState.GetRebased(),
	})
	info.MissingBytes = next.view.AwaitedBytes()
	// A download that has just ended leaves the mount dependent on the device server all the same.
	info.Incomplete = info.Incomplete || len(next.record.GetReadDependencies()) > 0
	return info, nil
}

// newMountRecord validates a request and returns the part of its record that does not depend on storage.
func (s *service) newMountRecord(ctx context.Context, request *pb.MountRequest) (*pb.LocalMount, error) {
	directory, err := cleanDirectory(request.GetDirectory())
	if err = cmp.Or(err, manifest.ValidateName("workspace", request.GetWorkspace()), workspaceapi.ValidateTTL(request.GetTtlNs())); err != nil {
		return nil, err
	}
	overrides := request.GetRunOverrides()
	if err := cmp.Or(workspaceapi.NormalizePreconditions(request.GetRunPreconditions().GetRequireUnchanged()),
		workspaceapi.NormalizeSelection(overrides.GetSavedPaths()), workspaceapi.NormalizeSelection(overrides.GetOmittedPaths())); err != nil {
		return nil, err
	}
	if err := pathrules.ValidateTrackedGlobs(request.GetTrackReads()); err != nil {
		return nil, err
	}
	caller := getCaller(ctx)
	if directory, err = snapshot.ResolvePath(directory, caller, s.mounts.findOwningMount); err != nil {
		return nil, err
	}
	if manifest.IsWithin(directory, s.dataDirectory) {
		return nil, apierror.New(apierror.InvalidArgument, "%q is inside the executor's data directory", directory)
	}
	socketPath, err := s.resolveSocketPath(request.GetMountSocket(), directory, caller)
	if err != nil {
		return nil, err
	}
	creator := &pb.Owner{Uid: caller.UID, Gid: caller.GID}
	owner := cmp.Or(request.GetOwner(), creator)
	if caller.UID != 0 && !proto.Equal(owner, creator) {
		return nil, apierror.New(apierror.PermissionDenied, "only root may mount for another owner: the caller is %d:%d and the owner is %d:%d",
			caller.UID, caller.GID, owner.GetUid(), owner.GetGid())
	}
	if err := cmp.Or(environment.CheckCaller(caller), environment.CheckOwner(owner.GetUid())); err != nil {
		return nil, err
	}
	sizeLimit, err := s.sizeLimits.resolve(request.GetSizeLimit())
	if err != nil {
		return nil, err
	}
	cgroupPath, err := s.resolveCgroup(ctx, request, caller)
	if err != nil {
		return nil, err
	}
	isDetachable := request.GetPrefersOnDemand() && !request.GetLazy() && s.supportsDetachable && s.devices.ExpectsStandby()
	return &pb.LocalMount{
		Directory: []byte(directory), ReadOnly: request.GetReadOnly(), OnDemand: request.GetLazy() || isDetachable, IsDetachable: isDetachable,
		Owner: owner, Creator: creator, CreatorGroups: caller.Groups,
		TtlNs: request.GetTtlNs(), DiscardsOnExpiry: request.GetDiscardsOnExpiry(), CallId: getCallID(ctx),
		Labels: request.GetLabels(), RequestKey: request.GetRequestKey(), Backend: s.backend.Name(), MountedNs: time.Now().UnixNano(),
		MountSocket: socketPath, Cgroup: cgroupPath, SizeLimit: sizeLimit, ReservationId: request.GetReservationId(),
		RunPreconditions: request.GetRunPreconditions(), RunOverrides: request.GetRunOverrides(), RequiresReview: request.GetRequiresReview(),
	}, s.store.CheckSpace(0)
}

// openInstance pins a generation, completes record with it, and brings it into the cache.
func (s *service) openInstance(ctx context.Context, record *pb.LocalMount, open *pb.OpenMount) (*instance, error) {
	// Only the record of a rebase has IDs yet.
	open.Labels, open.ReplacedMountId, open.PublicMountId = record.GetLabels(), record.GetId(), record.GetPublicId()
	p, err := workspaceapi.Route(ctx, s.Router, open.GetWorkspace(), func(cell *workspaceapi.Service) (*workspaceapi.Pin, error) {
		finishPinning, err := s.getMountQueue(cell).admit(ctx)
		if err != nil {
			return nil, err
		}
		defer finishPinning()
		return cell.OpenPin(ctx, open)
	})
	if err != nil {
		return nil, err
	}
	if open.GetGeneration() == 0 && len(open.GetCheckpointId()) == 0 {
		s.recentMounts.recordPin(p)
	}
	if len(record.GetId()) == 0 && len(open.GetCheckpointId()) == 0 || p.Result.GetIndex() < record.GetMinUploadIndex() { // A loss lowers the index.
		record.MinUploadIndex = p.Result.GetIndex()
	}
	record.Id, record.PublicId = p.MountID.Bytes(), cmp.Or(record.GetPublicId(), p.MountID.String())
	record.Workspace, record.Index, record.ClusterEpoch = p.Result.GetWorkspace(), p.Result.GetIndex(), p.Result.GetClusterEpoch()
	record.Generation, record.Digest = uint64(p.Request.Generation), p.Request.Digest[:]
	record.GenerationId = writeback.ComputeGenerationID(p.Result.GetGeneration())
	record.DigestKey, record.KeyedDigest = p.Result.GetDigestKey(), p.Request.KeyedDigest
	next := &instance{id: p.MountID, record: record, cell: p.Cell, isCopy: s.backend.GetTraits().CopiesFiles}
	if next.commitState, err = p.Cell.GetWriter().OpenCommitState(&mountstore.Mount{ID: p.MountID, Record: record, CommitState: &pb.CommitState{}}); err == nil {
		next.view, err = s.fetcher.OpenView(ctx, s.addViewOptions(p.Request, next, record.GetOnDemand()))
	}
	if err == nil && next.isCopy {
		if err = admitCopy(ctx, int64(next.view.Tree().Len())); err != nil {
			next.view.Release()
		}
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	record.ReadDependencies = next.view.ListReadDependencies()
	next.commitState.SetBase(next.getBase())
	return next, nil
}

func (s *service) addViewOptions(request fetch.Request, i *instance, isOnDemand bool) fetch.Request {
	request.Holder, request.IsDetachable = i.id, i.record.GetIsDetachable()
	request.OnDemand = isOnDemand && s.supportsOnDemand && (!request.IsDetachable || s.backend.GetTraits().SwitchesVirtualFiles)
	request.OnColdTree = func(tree manifest.Tree) { s.backend.PrepareTree(request.WorkspaceID, tree) }
	request.OnComplete = func(view *fetch.View) { s.backend.Prepare(view) }
	return request
}

// mountSnapshot builds the layers while it checks that their missing content has a source (P5), and then mounts them.
func (s *service) mountSnapshot(ctx context.Context, i *instance, spec snapshot.Spec) (err error) {
	if !i.view.IsComplete() {
		var preparation sync.WaitGroup
		endForeground := i.view.BeginForeground()
		preparation.Go(func() {
			defer endForeground()
			s.backend.Prepare(i.view)
		})
		err := i.view.CheckReachable(ctx)
		if preparation.Wait(); err != nil {
			return err
		}
	}
	queue := s.getMountQueue(i.cell)
	if err := queue.acquire(ctx); err != nil {
		return err
	}
	defer queue.release()
	if spec.Replaces == nil {
		if err := checkFreeDescriptors(1); err != nil {
			return err
		}
	}
	beforeCopy, finishCopy := s.guardCopy(spec.Target, spec.UID)
	spec.BeforeCopy = beforeCopy
	i.prepareReadTracking(&spec)
	i.snapshot, err = s.backend.Mount(ctx, spec)
	finishCopy(err == nil)
	if err == nil {
		i.recordRenames(false)
	}
	return err
}

func (s *service) newSpec(i *instance) snapshot.Spec {
	record, sizeLimit := i.record, i.record.GetSizeLimit()
	if sizeLimit > 0 {
		sizeLimit += min(record.GetMovedBytes(), math.MaxInt64-sizeLimit)
	}
	return snapshot.Spec{
		ID: i.id, Target: string(record.GetDirectory()), Base: i.view, ReadOnly: record.GetReadOnly(), HasDeadLower: record.GetLazy(),
		UID: record.GetOwner().GetUid(), GID: record.GetOwner().GetGid(), SizeLimit: sizeLimit,
		// A resumed mount starts with changes even if it is read-only, and can inherit exempt bytes.
		IsUpdatable: len(record.GetCgroup()) > 0 || record.GetCheckpoint() != "", ExemptBytes: i.commitState.GetRebased().GetExemptBytes(),
		Caller: snapshot.Credentials{UID: record.GetCreator().GetUid(), GID: record.GetCreator().GetGid(), Groups: record.GetCreatorGroups()},
	}
}

// publishInstance mounts a new instance while its record is synced. After a crash, recovery removes
// a record without a snapshot and a snapshot without a record: no client has seen either.
func (s *service) publishInstance(ctx context.Context, next *instance) (err error) {
	stored := make(chan error, 1)
	go func() { stored <- s.store.Add(next.id, next.record) }()
	err = s.mountSnapshot(ctx, next, s.newSpec(next))
	if storeErr := <-stored; err == nil {
		if err = cmp.Or(storeErr, next.checkCopiedBytes(), checkVisibleToCaller(ctx, string(next.record.GetDirectory()))); err != nil {
			err = errors.Join(err, next.snapshot.Unmount(context.WithoutCancel(ctx), nil))
		}
	}
	if err != nil {
		s.closeInstance(next)
	}
	return err
}

// closeInstance deletes an instance that has no snapshot in place, and releases what it held.
func (s *service) closeInstance(i *instance) {
	if err := s.store.Delete(i.id); err != nil {
		slog.Error("cannot delete the record of a mount; the next start removes it", "mount_id", i.id, "error", err)
	}
	i.commitState.Close()
	i.reads.record.Close()
	i.setRebasedView(nil)
	if i.view != nil {
		i.view.Release()
	} else if err := s.fetcher.ReleaseHolder(i.id); err != nil {
		slog.Warn("cannot release the view of a mount", "mount_id", i.id, "error", err)
	}
	i.cell.GetSession().CloseMount(i.id)
}

func (s *service) Unmount(ctx context.Context, request *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	if err := environment.CheckCaller(getCaller(ctx)); err != nil {
		return nil, err
	}
	ctx = getCallerContext(ctx)
	callerContext := ctx
	if outlivesCaller(request) { // A canceled run waits for it only briefly.
		var cancel context.CancelFunc
		ctx, cancel = s.detachFromCaller(ctx)
		defer cancel()
	}
	m, err := s.acquireMount(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if expected := request.GetMountId(); expected != "" && expected != m.record.GetPublicId() {
		return nil, apierror.New(apierror.NotFound, "mount %s has ended, and %q now has mount %s", expected, m.Directory, m.record.GetPublicId())
	}
	if request.GetUnlessRenewed() {
		if err := s.checkNotRenewed(m); err != nil {
			return nil, err
		}
	}
	if err := m.commitState.WithdrawPending(callerContext); err != nil { // It can wait for a whole outage.
		return nil, err
	}
	if err := m.checkReported(); err != nil && request.GetUnlessUnreported() {
		return nil, err
	}
	response := &pb.UnmountResponse{UnreportedCommit: m.commitState.DescribeUnacknowledged()}
	if request.GetDiscard() {
		return response, s.endMount(ctx, m, nil)
	}
	return response, s.endMount(ctx, m, func(capture *snapshot.Capture) error { return m.checkSaved(ctx, capture) })
}

// endMount unmounts an acquired mount that has no pending commit. A nil check discards its changes.
func (s *service) endMount(ctx context.Context, m *mountEntry, check func(*snapshot.Capture) error) error {
	return s.endFilteredMount(ctx, m, func() snapshot.CaptureFilter { return m.commitState.Capture }, check)
}

// endFilteredMount calls getFilter after recovery, which can replace the mount's instance.
func (s *service) endFilteredMount(
	ctx context.Context, m *mountEntry, getFilter func() snapshot.CaptureFilter, check func(*snapshot.Capture) error,
) (err error) {
	defer m.BeginEnding()()
	defer func() {
		if m.IsRemoved() {
			logUnreported(m.Directory, m.commitState.DescribeUnacknowledged())
		}
	}()
	if err := s.recoverMount(ctx, m); m.IsRemoved() {
		return nil
	} else if err != nil && check != nil {
		return err
	}
	if s.removeChangeFile(m.instance); check != nil {
		check = s.addRetention(ctx, m, check)
	}
	if s.unmounting.Acquire(ctx, 1) != nil {
		return apierror.New(apierror.Busy, "the call ended while the executor was removing its limit of %d mounts", maxConcurrentMountChanges)
	}
	if m.snapshot == nil {
		err = s.discardUnrecovered(m)
	} else {
		err = m.snapshot.UnmountFiltered(ctx, getFilter(), check)
	}
	if s.unmounting.Release(1); err == nil {
		s.removeMount(m)
	} else {
		s.removeChangeFile(m.instance)
	}
	return err
}

func (m *mountEntry) checkSaved(ctx context.Context, capture *snapshot.Capture) error {
	changes, _, err := m.commitState.ListChanges(ctx, capture, false)
	if err != nil {
		return err
	} else if len(changes) == 0 {
		return m.confirmUnchanged(ctx)
	}
	return apierror.New(apierror.UncommittedChanges, "%q has %d uncommitted change(s), the first to %q", m.Directory, len(changes), changes[0].GetPath())
}

func (s *service) ListMounts(ctx context.Context, _ *pb.ListMountsRequest) (*pb.ListMountsResponse, error) {
	response := &pb.ListMountsResponse{}
	for _, m := range s.mounts.List() {
		if status := m.status.Load(); status != nil && mayUse(ctx, status.record) {
			response.Mounts = append(response.Mounts, s.describeMount(status))
		}
	}
	return response, nil
}

func checkMayDrain(ctx context.Context) error {
	if userID := getCaller(ctx).UID; userID != 0 && int(userID) != os.Geteuid() {
		return apierror.New(apierror.PermissionDenied, "only root or the executor's user may drain it, and the caller is user %d", userID)
	}
	return nil
}

func (s *service) SetDraining(ctx context.Context, request *pb.SetDrainingRequest) (*pb.SetDrainingResponse, error) {
	if err := checkMayDrain(ctx); err != nil {
		return nil, err
	}
	if !request.GetIsPoll() {
		s.mounts.IsDraining.Store(request.GetDraining())
		s.fetcher.SetDraining(ctx, request.GetDraining())
	} else if !s.mounts.IsDraining.Load() {
		return nil, apierror.New(apierror.NotFound, "the drain has ended: it was cancelled, or the executor restarted")
	}
	return &pb.SetDrainingResponse{MountCount: uint32(len(s.mounts.List()))}, nil
}

func (s *service) describeMount(status *mountStatus) *pb.MountInfo {
	record := status.record
	info := &pb.MountInfo{
		MountId: record.GetPublicId(), Directory: record.GetDirectory(), Workspace: record.GetWorkspace().GetName(),
		Generation: record.GetGeneration(), GenerationId: record.GetGenerationId(),
		Labels: record.GetLabels(), Backend: record.GetBackend(), MountedNs: record.GetMountedNs(),
		MountSocket: record.GetMountSocket(), Cgroup: record.GetCgroup(), SizeLimit: record.GetSizeLimit(),
	}
	if rebased := status.rebased; rebased.GetGeneration() > info.Generation {
		info.Generation, info.GenerationId = rebased.GetGeneration(), rebased.GetGenerationId()
	}
	if status.rebasedGeneration > info.Generation {
		info.Generation, info.GenerationId = status.rebasedGeneration, nil
	}
	info.Checkpoint, info.TtlNs, info.ReadTracking = record.GetCheckpoint(), record.GetTtlNs(), status.reads.describe(record)
	var damage, dataLoss error
	if status.snapshot != nil {
		dataLoss = status.snapshot.CheckIntegrity()
	}
	if status.base != nil {
		damage = status.base.CheckIntegrity()
	}
	info.Incomplete = status.view == nil || !status.view.IsComplete() || awaitsDetachment(record)
	hasReadFailed, _ := s.hasReadFailed(record) // A commit reports that the records cannot be read.
	switch {
	case status.recoveryErr != nil:
		info.Problem = status.recoveryErr.Error()
	case len(record.GetFence()) > 0:
		info.Problem = string(commitfsm.Fence(record.GetFence()).GetCode())
	case dataLoss != nil:
		info.Problem = dataLoss.Error()
	case hasReadFailed:
		info.Problem = readFailureProblem
	case damage != nil:
		info.Problem = fmt.Sprintf("its base is damaged, so it cannot commit new content: %v", damage)
	case status.protocol.Phase() == commitfsm.Pending:
		info.Problem = "the outcome of its last commit is unknown; repeat that commit, with the same options, to get it"
	case status.cell.GetSession().IsExpired(status.id):
		info.Problem = "its lease expired; rebase it, or commit it with --to-fork"
	case status.unreported != nil:
		info.Problem = "no caller has received the result of its last commit; repeat that commit, with the same options, to get it"
	}
	if problem := s.describeExpiry(status); problem != "" {
		info.Problem = strings.TrimPrefix(info.GetProblem()+"; "+problem, "; ")
	}
	info.Problem = strings.ToValidUTF8(info.GetProblem(), "\uFFFD")
	return info
}

// mayUse reports whether the caller is the mount's owner, its creator or root, and isWithinToken holds.
func mayUse(ctx context.Context, record *pb.LocalMount) bool {
	userID := getCaller(ctx).UID
	return isWithinToken(ctx, record) && (userID == 0 || userID == record.GetOwner().GetUid() || userID == record.GetCreator().GetUid())
}

// isWithinToken reports whether the call has no token, or one that could have made the mount.
func isWithinToken(ctx context.Context, record *pb.LocalMount) bool {
	grant := access.GetGrant(ctx)
	return grant == nil || grant.Covers(record.GetWorkspace().GetName()) && (record.GetReadOnly() || slices.Contains(grant.Rights, access.Write))
}

// checkToken hides a mount that the call's token could not have made, and names the workspace for the audit log. m need not be acquired.
func (m *mountEntry) checkToken(ctx context.Context) error {
	if status := m.status.Load(); status != nil {
		if access.RecordWorkspace(ctx, status.record.GetWorkspace().GetName()); !isWithinToken(ctx, status.record) {
			return newNotMountedError(m.Directory)
		}
	}
	return nil
}

// acquireMount returns the caller's mount at a directory. The caller releases it.
func (s *service) acquireMount(ctx context.Context, directory []byte) (*mountEntry, error) {
	m, err := s.mounts.find(directory, getCaller(ctx))
	if err != nil {
		return nil, err
	}
	if err := m.acquireAsCaller(ctx, ""); err != nil {
		return nil, err
	}
	return m, nil
}

// acquireAsCaller acquires m if it still exists, the call names no other mount, and the caller may use it. ticket may be empty.
func (m *mountEntry) acquireAsCaller(ctx context.Context, ticket string) (err error) {
	if err := cmp.Or(m.checkToken(ctx), m.checkExpectedID(ctx)); err != nil {
		return err
	}
	if err := m.acquireWithTicket(ctx, ticket); err != nil {
		return err
	}
	if m.IsRemoved() {
		err = newNotMountedError(m.Directory)
	} else if err = m.checkExpectedID(ctx); err == nil && !mayUse(ctx, m.record) {
		err = apierror.New(apierror.PermissionDenied, "the mount at %q belongs to user %d, and the caller is user %d",
			m.Directory, m.record.GetOwner().GetUid(), getCaller(ctx).UID)
	}
	if err != nil {
		m.release()
	}
	return err
}

// acquireResolved is acquireMount for the calls other than Commit that must end a pending commit first (I5). It applies none.
func (s *service) acquireResolved(ctx context.Context, directory []byte) (*mountEntry, error) {
	m, err := s.acquireMount(ctx, directory)
	if err != nil {
		return nil, err
	}
	if err := m.commitState.WithdrawPending(ctx); err != nil {
		m.release()
		return nil, err
	}
	return m, nil
}
