package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/executor/fetch"
	"github.com/quillfern/snapws/internal/executor/mountstore"
	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/writeback"
	"github.com/quillfern/snapws/internal/id"
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

func (s *service) Mount(ctx context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
	record, err := s.newMountRecord(ctx, request)
	if err != nil {
		return nil, err
	}
	if earlier := s.findKeyedMount(ctx, request); earlier != nil {
		return s.describeMount(earlier), nil
	}
	m, err := s.mounts.reserve(ctx, string(record.GetDirectory()))
	if err != nil {
		return nil, err
	}
	defer m.release()
	if m.instance != nil {
		if earlier := s.findKeyedMount(ctx, request); earlier != nil {
			return s.describeMount(earlier), nil
		}
		return nil, apierror.New(apierror.InvalidArgument, "%q is already a mount of workspace %q; unmount it first", m.directory, m.record.GetWorkspace().GetName())
	}
	next, err := s.openInstance(ctx, record, &pb.OpenMount{Workspace: request.GetWorkspace(), Generation: request.GetGeneration()})
	if err == nil {
		err = s.publishInstance(ctx, next)
	}
	if err != nil {
		s.mounts.remove(m)
		return nil, err
	}
	m.instance = next
	info := s.describeMount(&mountStatus{id: next.id, record: next.record})
	info.MissingBytes = next.view.AwaitedBytes()
	return info, nil
}

// newMountRecord validates a request and returns the part of its record that does not depend on storage.
func (s *service) newMountRecord(ctx context.Context, request *pb.MountRequest) (*pb.LocalMount, error) {
	directory, err := cleanDirectory(request.GetDirectory())
	if err = cmp.Or(err, manifest.ValidateName("workspace", request.GetWorkspace())); err != nil {
		return nil, err
	}
	caller := getCaller(ctx)
	if directory, err = snapshot.ResolvePath(directory, caller); err != nil {
		return nil, err
	}
	if manifest.IsWithin(directory, s.dataDirectory) {
		return nil, apierror.New(apierror.InvalidArgument, "%q is inside the executor's data directory", directory)
	}
	creator := &pb.Owner{Uid: caller.UID, Gid: caller.GID}
	owner := cmp.Or(request.GetOwner(), creator)
	if caller.UID != 0 && !proto.Equal(owner, creator) {
		return nil, apierror.New(apierror.PermissionDenied, "only root may mount for another owner: the caller is %d:%d and the owner is %d:%d", caller.UID, caller.GID, owner.GetUid(), owner.GetGid())
	}
	return &pb.LocalMount{
		Directory: []byte(directory), ReadOnly: request.GetReadOnly(), Lazy: request.GetLazy() && s.backend.Name() != copyBackend, Owner: owner, Creator: creator, CreatorGroups: caller.Groups,
		Labels: request.GetLabels(), RequestKey: request.GetRequestKey(), Backend: s.backend.Name(), MountedNs: time.Now().UnixNano(),
	}, s.store.CheckSpace(0)
}

// findKeyedMount returns the mount that an earlier request with the same key made, while it exists.
func (s *service) findKeyedMount(ctx context.Context, request *pb.MountRequest) *mountStatus {
	if request.GetRequestKey() == "" {
		return nil
	}
	for _, m := range s.mounts.list() {
		status := m.status.Load()
		if status != nil && status.record.GetRequestKey() == request.GetRequestKey() && status.record.GetWorkspace().GetName() == request.GetWorkspace() && mayUse(ctx, status.record) {
			return status
		}
	}
	return nil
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
			p.request, err = newFetchRequest(p.result.GetWorkspace(), p.result.GetGeneration().GetGeneration(), p.result.GetGeneration().GetDigest(), p.result.GetIndex())
		}
		if err == nil {
			p.request.CatchUp, p.request.CatchUpFrom = response.GetCatchUp(), manifest.Generation(proposal.GetCachedGeneration())
			p.request.TotalBytes = p.result.GetGeneration().GetTotalBytes()
			s.workspaceIDs.Add(open.GetWorkspace(), p.request.WorkspaceID)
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
		return fetch.Request{}, fmt.Errorf("generation %d of workspace %q has a malformed ID %x or digest %x", generation, workspace.GetName(), workspace.GetId(), digest)
	}
	return fetch.Request{WorkspaceID: workspaceID, Generation: manifest.Generation(generation), Digest: manifest.Digest(digest), MinIndex: index}, nil
}

// openInstance pins a generation, completes record with it, and brings it into the cache.
func (s *service) openInstance(ctx context.Context, record *pb.LocalMount, open *pb.OpenMount) (*instance, error) {
	open.Labels = record.GetLabels()
	p, err := s.openPin(ctx, open)
	if err != nil {
		return nil, err
	}
	record.Id, record.PublicId = p.mountID.Bytes(), cmp.Or(record.GetPublicId(), p.mountID.String())
	record.Workspace, record.Index = p.result.GetWorkspace(), p.result.GetIndex()
	record.Generation, record.Digest = uint64(p.request.Generation), p.request.Digest[:]
	next := &instance{id: p.mountID, record: record}
	if next.ledger, err = s.writer.OpenLedger(&mountstore.Mount{ID: p.mountID, Record: record, CommitState: &pb.CommitState{}}); err == nil {
		p.request.Holder, p.request.Lazy, p.request.Prepare = p.mountID, record.GetLazy(), s.backend.Prepare
		next.view, err = s.fetcher.OpenView(ctx, p.request)
	}
	if err != nil {
		s.session.CloseMount(p.mountID)
		return nil, err
	}
	next.ledger.SetBase(next.getBase())
	return next, nil
}

func (s *service) newSpec(i *instance) snapshot.Spec {
	record := i.record
	return snapshot.Spec{
		ID: i.id, Target: string(record.GetDirectory()), Base: i.view, ReadOnly: record.GetReadOnly(), Lazy: record.GetLazy(),
		UID: record.GetOwner().GetUid(), GID: record.GetOwner().GetGid(),
		Caller: snapshot.Credentials{UID: record.GetCreator().GetUid(), GID: record.GetCreator().GetGid(), Groups: record.GetCreatorGroups()},
	}
}

// publishInstance mounts a new instance while its record is synced. After a crash, recovery removes
// a record without a snapshot and a snapshot without a record: no client has seen either.
func (s *service) publishInstance(ctx context.Context, next *instance) (err error) {
	if s.mounting.Acquire(ctx, 1) != nil {
		s.closeInstance(next)
		return apierror.New(apierror.Busy, "the call ended while the executor was creating its limit of %d mounts", maxConcurrentMountChanges)
	}
	stored := make(chan error, 1)
	go func() { stored <- s.store.Add(next.id, next.record) }()
	next.snapshot, err = s.backend.Mount(ctx, s.newSpec(next))
	s.mounting.Release(1)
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
	i.ledger.Close()
	if i.view != nil {
		i.view.Release()
	} else if err := s.fetcher.ReleaseHolder(i.id); err != nil {
		slog.Warn("cannot release the view of a mount", "mount_id", i.id, "error", err)
	}
	s.session.CloseMount(i.id)
}

func (s *service) Unmount(ctx context.Context, request *pb.UnmountRequest) (*pb.UnmountResponse, error) {
	m, err := s.acquireResolved(ctx, request.GetDirectory())
	if err != nil {
		return nil, err
	}
	defer m.release()
	if err := s.recoverMount(ctx, m); m.isRemoved {
		return &pb.UnmountResponse{}, nil
	} else if err != nil && !request.GetDiscard() {
		return nil, err
	}
	if s.unmounting.Acquire(ctx, 1) != nil {
		return nil, apierror.New(apierror.Busy, "the call ended while the executor was removing its limit of %d mounts", maxConcurrentMountChanges)
	}
	switch {
	case m.snapshot == nil:
		err = s.discardUnrecovered(m)
	case request.GetDiscard():
		err = m.snapshot.Unmount(ctx, nil)
	default:
		err = m.snapshot.Unmount(ctx, func(capture *snapshot.Capture) error { return m.checkSaved(ctx, capture) })
	}
	if s.unmounting.Release(1); err != nil {
		return nil, err
	}
	s.removeMount(m)
	return &pb.UnmountResponse{}, nil
}

func (m *mount) checkSaved(ctx context.Context, capture *snapshot.Capture) error {
	changes, _, err := m.ledger.ListChanges(ctx, capture)
	if err != nil || len(changes) == 0 {
		return err
	}
	return apierror.New(apierror.UncommittedChanges, "%q has %d uncommitted change(s), the first to %q", m.directory, len(changes), changes[0].GetPath())
}

func (s *service) ListMounts(ctx context.Context, _ *pb.ListMountsRequest) (*pb.ListMountsResponse, error) {
	response := &pb.ListMountsResponse{}
	for _, m := range s.mounts.list() {
		if status := m.status.Load(); status != nil && mayUse(ctx, status.record) {
			response.Mounts = append(response.Mounts, s.describeMount(status))
		}
	}
	return response, nil
}

func (s *service) SetDraining(ctx context.Context, request *pb.SetDrainingRequest) (*pb.SetDrainingResponse, error) {
	if userID := getCaller(ctx).UID; userID != 0 && int(userID) != os.Geteuid() {
		return nil, apierror.New(apierror.PermissionDenied, "only root or the executor's user may drain it, and the caller is user %d", userID)
	}
	s.mounts.isDraining.Store(request.GetDraining())
	return &pb.SetDrainingResponse{MountCount: uint32(len(s.mounts.list()))}, nil
}

func (s *service) describeMount(status *mountStatus) *pb.MountInfo {
	record := status.record
	info := &pb.MountInfo{
		MountId: record.GetPublicId(), Directory: record.GetDirectory(), Workspace: record.GetWorkspace().GetName(),
		Generation: record.GetGeneration(), Labels: record.GetLabels(), Backend: record.GetBackend(), MountedNs: record.GetMountedNs(),
	}
	var damage error
	if status.base != nil {
		damage = status.base.CheckIntegrity()
	}
	switch {
	case status.recoveryErr != nil:
		info.Problem = status.recoveryErr.Error()
	case damage != nil:
		info.Problem = fmt.Sprintf("its base is damaged, so it cannot commit new content: %v", damage)
	case status.hasPending:
		info.Problem = "the outcome of its last commit is unknown; commit again to get it"
	case s.session.IsExpired(status.id, record.GetIndex()):
		info.Problem = "its lease expired; rebase it, or commit it with --to-fork"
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
	if err := m.acquire(ctx); err != nil {
		return nil, err
	}
	if m.isRemoved {
		err = newNotMountedError(m.directory)
	} else if !mayUse(ctx, m.record) {
		err = apierror.New(apierror.PermissionDenied, "the mount at %q belongs to user %d, and the caller is user %d", m.directory, m.record.GetOwner().GetUid(), getCaller(ctx).UID)
	}
	if err != nil {
		m.release()
		return nil, err
	}
	return m, nil
}

// acquireResolved is acquireMount for the calls that must resolve a pending commit first (I5).
func (s *service) acquireResolved(ctx context.Context, directory []byte) (*mount, error) {
	m, err := s.acquireMount(ctx, directory)
	if err != nil {
		return nil, err
	}
	if err := m.ledger.ResolvePending(ctx); err != nil {
		m.release()
		return nil, err
	}
	return m, nil
}
