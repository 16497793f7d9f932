package executor

import (
	"context"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/executor/mount"
	"github.com/quillfern/snapws/proto/pb"
)

// A mountKey is the scope of a mount's request key on one executor.
type mountKey struct{ workspace, requestKey string }

// lockMountKey makes the calls of Mount that have the request's key run one at a time, whatever their directories.
func (s *service) lockMountKey(ctx context.Context, request *pb.MountRequest) (unlock func(), err error) {
	key, done := mountKey{request.GetWorkspace(), request.GetRequestKey()}, make(chan struct{})
	for {
		other, isLocked := s.mounts.keyLocks.LoadOrStore(key, done)
		if !isLocked {
			return func() { s.mounts.keyLocks.Delete(key); close(done) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, apierror.New(apierror.OutcomeUnknown, "an earlier mount with request ID %q is still in progress", request.GetRequestKey())
		}
	}
}

// resolveMountRequest returns request with the directory and the owner of its record, so that two spellings of one request are equal.
func resolveMountRequest(request *pb.MountRequest, record *pb.LocalMount) *pb.MountRequest {
	resolved := proto.CloneOf(request)
	resolved.Directory, resolved.Owner, resolved.ReservationId = record.GetDirectory(), record.GetOwner(), nil
	resolved.PrefersOnDemand = false // A client that is upgraded between a request and its repeat begins to send this.
	return resolved
}

// replayMount returns the mount that an earlier request with the same key made, while it exists. request is resolved.
func (s *service) replayMount(ctx context.Context, request *pb.MountRequest) (*pb.MountInfo, error) {
	for _, m := range slices.Collect(s.mounts.All()) {
		status := m.status.Load()
		if status == nil {
			continue
		}
		record := status.record
		if record.GetRequestKey() != request.GetRequestKey() || record.GetWorkspace().GetName() != request.GetWorkspace() || !mayUse(ctx, record) {
			continue
		}
		first := record.GetRequest()
		if first == nil { // Older builds stored no request, and their records do not say which generation and laziness it had.
			first = resolveMountRequest(request, record)
			first.ReadOnly, first.Labels = record.GetReadOnly(), record.GetLabels()
		}
		if !proto.Equal(first, request) {
			return nil, apierror.New(apierror.InvalidArgument, "request ID %q was used for the mount at %q, and this request has another directory or other options",
				request.GetRequestKey(), record.GetDirectory())
		}
		status, err := s.claimKeyedMount(ctx, m, status)
		if status == nil {
			return nil, err
		}
		info := s.describeMount(status)
		info.Replayed = true
		return info, nil
	}
	return nil, nil
}

// claimKeyedMount returns the status of m once its directory shows the snapshot, and a late CancelMount of the first call cannot remove it.
// It returns nil and no error if the mount has ended.
//
// It takes the lock, which a commit may hold for long, only to wait for a recovery or a removal. It stores the claim and then
// reads the phase, and CancelMount does the reverse. So either the cancellation sees the claim, or the repeat waits for its result.
func (s *service) claimKeyedMount(ctx context.Context, m *mountEntry, status *mountStatus) (*mountStatus, error) {
	if err := s.store.AddClaim(status.record.GetPublicId()); err != nil {
		return nil, err
	}
	s.renewMount(m)
	if m.GetPhase() == mount.Mounted && status.recoveryErr == nil {
		return status, nil
	}
	if err := m.acquire(ctx); err != nil {
		return nil, storageclient.MarkUnapplied(err)
	}
	defer m.release()
	if err := s.recoverMount(ctx, m); m.IsRemoved() {
		s.deleteClaim(status.record) // The removal may have preceded AddClaim.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return m.getStatus(), nil
}

func (s *service) deleteClaim(record *pb.LocalMount) {
	if record.GetRequestKey() == "" {
		return
	}
	if err := s.store.DeleteClaim(record.GetPublicId()); err != nil {
		slog.Warn("cannot delete the claim of a mount that has ended", "mount_id", record.GetPublicId(), "error", err)
	}
}
