package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/environment"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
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
	if m.instance != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%q is already a mount of workspace %q; unmount it first", m.directory, m.record.GetWorkspace().GetName())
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
	s.renewMount(m)
	info := s.describeMount(&mountStatus{id: next.id, record: next.record, view: next.view, rebasedGeneration: next.commitState.GetRebased().GetGeneration()})
	info.MissingBytes = next.view.AwaitedBytes()
	// A download that has just ended leaves the mount dependent on the device server all the same.
	info.Incomplete = info.Incomplete || len(next.record.GetReadDependencies()) > 0
	return info, nil
}

// newMountRecord validates a request and returns the part of its record that does not depend on storage.
func (s *service) newMountRecord(ctx context.Context, request *pb.MountRequest) (*pb.LocalMount, error) {
	directory, err := cleanDirectory(request.GetDirectory())
	if err = cmp.Or(err, manifest.ValidateName("workspace", request.GetWorkspace()), validateTTL(request.GetTtlNs())); err != nil {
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
	cgroupPath, err := s.resolveCgroup(request, caller)
	if err != nil {
		return nil, err
	}
	return &pb.LocalMount{
		Directory: []byte(directory), ReadOnly: request.GetReadOnly(), OnDemand: request.GetLazy(),
		Owner: owner, Creator: creator, CreatorGroups: caller.Groups,
		TtlNs: request.GetTtlNs(), DiscardsOnExpiry: request.GetDiscardsOnExpiry(), CallId: getCallID(ctx),
		Labels: request.GetLabels(), RequestKey: request.GetRequestKey(), Backend: s.backend.Name(), MountedNs: time.Now().UnixNano(),
		MountSocket: socketPath, Cgroup: cgroupPath, SizeLimit: sizeLimit, ReservationId: request.GetReservationId(),
	}, s.store.CheckSpace(0)
}

// A pin is a generation that storage keeps until the session closes mountID.
type pin struct {
	mountID id.Mount
	result  *pb.Result
	request fetch.Request
}

// openPin reads a generation and pins it in one round trip, which also brings a small difference from the cached generation.
func (s *service) openPin(ctx context.Context, open *pb.OpenMount) (*pin, error) {
	if err := manifest.ValidateName("workspace", open.GetWorkspace()); err != nil {
		return nil, err
	}
	progress.From(ctx).Enter(progress.PhasePin)
	proposal := &pb.ProposeRequest{}
	if workspaceID, ok := s.workspaceIDs.Get(open.GetWorkspace()); ok {
		proposal.CachedWorkspaceId, proposal.CachedGeneration = workspaceID.Bytes(), uint64(s.fetcher.GetCachedGeneration(workspaceID))
	}
	for {
		mountID := id.New[id.Mount]()
		open.MountId = mountID.Bytes()
		proposal.Command = s.storage.NewCommand()
		proposal.Command.Operation = &pb.Command_OpenMount{OpenMount: open}
		s.session.Hold(mountID)
		response, err := s.storage.Propose(ctx, proposal)
		p := &pin{mountID: mountID, result: response.GetResult()}
		if err == nil {
			p.request, err = newFetchRequest(p.result.GetWorkspace(), p.result.GetGeneration().GetGeneration(),
				p.result.GetGeneration().GetDigest(), p.result.GetIndex())
		}
		if err == nil {
			p.request.CatchUp, p.request.CatchUpFrom = response.GetCatchUp(), manifest.Generation(proposal.GetCachedGeneration())
			p.request.DigestKey, p.request.KeyedDigest = manifest.ParseDigestKey(p.result.GetDigestKey()), p.result.GetGeneration().GetKeyedDigest()
			p.request.TotalBytes, p.request.EntryCount = p.result.GetGeneration().GetTotalBytes(), p.result.GetGeneration().GetEntryCount()
			s.writer.RecordCachedName(p.result.GetWorkspace())
			s.workspaceIDs.Add(open.GetWorkspace(), p.request.WorkspaceID)
			s.session.ObserveLeaseTTL(time.Duration(p.result.GetLeaseTtlNs()))
			return p, nil
		}
		if apierror.HasCode(err, apierror.OutcomeUnknown) {
			s.session.CloseMount(mountID)
		} else {
			s.session.Release(mountID)
		}
		if !apierror.HasCode(err, apierror.RequestExpired) {
			return nil, writeback.MarkUnapplied(err)
		}
	}
}

func newFetchRequest(workspace *pb.WorkspaceInfo, generation uint64, digest []byte, index uint64) (fetch.Request, error) {
	workspaceID, err := id.FromBytes[id.Workspace](workspace.GetId())
	if err != nil || len(digest) != len(manifest.Digest{}) {
		return fetch.Request{}, fmt.Errorf("generation %d of workspace %q has a malformed ID %x or digest %x",
			generation, workspace.GetName(), workspace.GetId(), digest)
	}
	return fetch.Request{
		WorkspaceID: workspaceID, RootID: getRootID(workspace), Generation: manifest.Generation(generation), Digest: manifest.Digest(digest), MinIndex: index,
	}, nil
}

// getRootID returns zero unless workspace is a fork.
func getRootID(workspace *pb.WorkspaceInfo) id.Workspace {
	rootID, _ := id.FromBytes[id.Workspace](workspace.GetRootId())
	return rootID
}

// openInstance pins a generation, completes record with it, and brings it into the cache.
func (s *service) openInstance(ctx context.Context, record *pb.LocalMount, open *pb.OpenMount) (*instance, error) {
	open.Labels, open.ReplacedMountId = record.GetLabels(), record.GetId() // Only the record of a rebase has an ID yet.
	if s.storage.MayHaveLostChunks() && !record.GetReadOnly() {
		fenceIndex, err := s.storage.QueryFenceIndex(ctx) // It precedes openPin, so that every loss after the pin changes it.
		if err != nil {
			return nil, err
		}
		record.FenceIndex = fenceIndex
	}
	finishPinning, err := s.mounting.admit(ctx)
	if err != nil {
		return nil, err
	}
	p, err := s.openPin(ctx, open)
	if finishPinning(); err != nil {
		return nil, err
	}
	record.Id, record.PublicId = p.mountID.Bytes(), cmp.Or(record.GetPublicId(), p.mountID.String())
	record.Workspace, record.Index = p.result.GetWorkspace(), p.result.GetIndex()
	record.Generation, record.Digest = uint64(p.request.Generation), p.request.Digest[:]
	record.DigestKey, record.KeyedDigest = p.result.GetDigestKey(), p.request.KeyedDigest
	next := &instance{id: p.mountID, record: record}
	if next.commitState, err = s.writer.OpenCommitState(&mountstore.Mount{ID: p.mountID, Record: record, CommitState: &pb.CommitState{}}); err == nil {
		next.view, err = s.fetcher.OpenView(ctx, s.addViewOptions(p.request, p.mountID, record.GetOnDemand()))
	}
	if err != nil {
		s.session.CloseMount(p.mountID)
		return nil, err
	}
	record.ReadDependencies = next.view.ListReadDependencies()
	next.commitState.SetBase(next.getBase())
	return next, nil
}

func (s *service) addViewOptions(request fetch.Request, holder id.Mount, isOnDemand bool) fetch.Request {
	request.Holder, request.OnDemand = holder, isOnDemand && s.supportsOnDemand
	if preparer, ok := s.backend.(snapshot.TreePreparer); ok {
		request.OnColdTree = func(tree manifest.Tree) { preparer.PrepareTree(request.WorkspaceID, tree) }
	}
	request.OnComplete = func(view *fetch.View) { s.backend.Prepare(view) }
	return request
}

// mountSnapshot builds the layers while it checks that their missing content has a source (P5), and then mounts them.
func (s *service) mountSnapshot(ctx context.Context, i *instance, spec snapshot.Spec) (err error) {
	if !i.view.IsComplete() {
		var preparation sync.WaitGroup
		preparation.Go(func() { s.backend.Prepare(i.view) })
		err := i.view.CheckReachable(ctx)
		if preparation.Wait(); err != nil {
			return err
		}
	}
	if err := s.mounting.acquire(ctx); err != nil {
		return err
	}
	defer s.mounting.release()
	beforeCopy, finishCopy := s.guardCopy(spec.Target, spec.UID)
	spec.BeforeCopy = beforeCopy
	i.snapshot, err = s.backend.Mount(ctx, spec)
	finishCopy(err == nil)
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
	i.setRebasedView(nil)
	if i.view != nil {
		i.view.Release()
	} else if err := s.fetcher.ReleaseHolder(i.id); err != nil {
		slog.Warn("cannot release the view of a mount", "mount_id", i.id, "error", err)
	}
	s.session.CloseMount(i.id)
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
		return nil, apierror.New(apierror.NotFound, "mount %s has ended, and %q now has mount %s", expected, m.directory, m.record.GetPublicId())
	}
	if request.GetUnlessRenewed() {
		if err := s.checkNotRenewed(m); err != nil {
			return nil, err
		}
	}
	if err := m.commitState.WithdrawPending(callerContext); err != nil { // It can wait for a whole outage.
		return nil, err
	}
	if m.checkReported() != nil || m.commitState.HasRevocableOutcome() {
		// A client may have recorded or revoked its acknowledgement. After a failure the stored state holds.
		if _ = s.recoverRequests(callerContext, m); m.isRemoved {
			return &pb.UnmountResponse{}, nil
		}
	}
	if err := m.checkReported(); err != nil && request.GetUnlessUnreported() {
		return nil, err
	}
	response := &pb.UnmountResponse{UnreportedCommit: m.commitState.DescribeUnreported()}
	if request.GetDiscard() {
		return response, s.endMount(ctx, m, nil)
	}
	return response, s.endMount(ctx, m, func(capture *snapshot.Capture) error { return m.checkSaved(ctx, capture) })
}

// endMount unmounts an acquired mount that has no pending commit. A nil check discards its changes.
func (s *service) endMount(ctx context.Context, m *mount, check func(*snapshot.Capture) error) (err error) {
	m.isEnding = true
	defer func() {
		if m.isEnding = false; m.isRemoved {
			logUnreported(m.directory, m.commitState.DescribeUnreported())
		}
	}()
	if err := s.recoverMount(ctx, m); m.isRemoved {
		return nil
	} else if err != nil && check != nil {
		return err
	}
	if s.unmounting.Acquire(ctx, 1) != nil {
		return apierror.New(apierror.Busy, "the call ended while the executor was removing its limit of %d mounts", maxConcurrentMountChanges)
	}
	if m.snapshot == nil {
		err = s.discardUnrecovered(m)
	} else {
		err = m.snapshot.UnmountFiltered(ctx, m.selectUnmountFilter(), check)
	}
	if s.unmounting.Release(1); err == nil {
		s.removeMount(m)
	}
	return err
}

func (m *mount) checkSaved(ctx context.Context, capture *snapshot.Capture) error {
	changes, _, err := m.commitState.ListChanges(ctx, capture)
	if err != nil {
		return err
	} else if len(changes) == 0 {
		return m.confirmUnchanged(ctx)
	}
	return apierror.New(apierror.UncommittedChanges, "%q has %d uncommitted change(s), the first to %q", m.directory, len(changes), changes[0].GetPath())
}

func (s *service) ListMounts(ctx context.Context, _ *pb.ListMountsRequest) (*pb.ListMountsResponse, error) {
	s.adoptIdleRecords(ctx)
	response := &pb.ListMountsResponse{}
	for _, m := range s.mounts.list() {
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
		s.mounts.isDraining.Store(request.GetDraining())
		s.fetcher.SetDraining(ctx, request.GetDraining())
	} else if !s.mounts.isDraining.Load() {
		return nil, apierror.New(apierror.NotFound, "the drain has ended: it was cancelled, or the executor restarted")
	}
	return &pb.SetDrainingResponse{MountCount: uint32(len(s.mounts.list()))}, nil
}

func (s *service) describeMount(status *mountStatus) *pb.MountInfo {
	record := status.record
	info := &pb.MountInfo{
		MountId: record.GetPublicId(), Directory: record.GetDirectory(), Workspace: record.GetWorkspace().GetName(),
		Generation: max(record.GetGeneration(), status.rebasedGeneration), Labels: record.GetLabels(), Backend: record.GetBackend(), MountedNs: record.GetMountedNs(),
		MountSocket: record.GetMountSocket(), Cgroup: record.GetCgroup(), SizeLimit: record.GetSizeLimit(),
	}
	info.Checkpoint, info.TtlNs = record.GetCheckpoint(), record.GetTtlNs()
	var damage, dataLoss error
	if status.snapshot != nil {
		dataLoss = status.snapshot.CheckIntegrity()
	}
	if status.base != nil {
		damage = status.base.CheckIntegrity()
	}
	info.Incomplete = status.view == nil || !status.view.IsComplete()
	hasReadFailed, _ := s.hasReadFailed(record) // A commit reports that the records cannot be read.
	switch {
	case status.recoveryErr != nil:
		info.Problem = status.recoveryErr.Error()
	case dataLoss != nil:
		info.Problem = dataLoss.Error()
	case hasReadFailed:
		info.Problem = readFailureProblem
	case damage != nil:
		info.Problem = fmt.Sprintf("its base is damaged, so it cannot commit new content: %v", damage)
	case status.hasPending:
		info.Problem = "the outcome of its last commit is unknown; repeat that commit, with the same options, to get it"
	case s.session.IsExpired(status.id):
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

// mayUse reports whether the caller is the mount's owner, its creator or root.
func mayUse(ctx context.Context, record *pb.LocalMount) bool {
	userID := getCaller(ctx).UID
	return userID == 0 || userID == record.GetOwner().GetUid() || userID == record.GetCreator().GetUid()
}

// acquireMount returns the caller's mount at a directory. The caller releases it.
func (s *service) acquireMount(ctx context.Context, directory []byte) (*mount, error) {
	m, err := s.mounts.find(directory, getCaller(ctx))
	if err != nil {
		return nil, err
	}
	if err := m.checkExpectedID(ctx); err != nil {
		return nil, err
	}
	if err := m.acquire(ctx); err != nil {
		return nil, err
	}
	if m.isRemoved {
		err = newNotMountedError(m.directory)
	} else if err = m.checkExpectedID(ctx); err == nil && !mayUse(ctx, m.record) {
		err = apierror.New(apierror.PermissionDenied, "the mount at %q belongs to user %d, and the caller is user %d",
			m.directory, m.record.GetOwner().GetUid(), getCaller(ctx).UID)
	}
	if err != nil {
		m.release()
		return nil, err
	}
	return m, nil
}

// acquireResolved is acquireMount for the calls other than Commit that must end a pending commit first (I5). It applies none.
func (s *service) acquireResolved(ctx context.Context, directory []byte) (*mount, error) {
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
