package storage

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/cluster/storageclient"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/storage/state"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	revocationPollInterval = 100 * time.Millisecond
	// revocationTimeout bounds the wait for the members. One that is down or cut off follows when it has caught up.
	revocationTimeout = 2 * time.Second
)

// revocationList holds the revoked names as of the entry at index, which added the last of them.
type revocationList struct {
	index uint64
	names []string
	// horizon and isReconciled are the results of state.View.GetRevocationHorizon.
	horizon      int64
	isReconciled bool
}

// loadRevocations enforces the applied revocations, and then publishes them in s.revocations.
func (s *service) loadRevocations() error {
	s.revocationMutex.Lock()
	defer s.revocationMutex.Unlock()
	loaded, denylist := s.revocations.Load(), s.replica.client.GetDenylist()
	list, err := s.readRevocations(loaded.index)
	if err != nil {
		return err
	}
	if denylist.Add(list.names...); list.index <= loaded.index {
		list.index, list.names = loaded.index, loaded.names
	}
	denylist.SetHorizon(list.horizon)
	s.revocations.Store(&list)
	return nil
}

// initializeRevocations enforces what the node knows without its state.
func (s *service) initializeRevocations(revokedNames []string) {
	horizon, denylist := format.GetFoundingTime(s.replica.client.GetMembership().GetClusterId()), s.replica.client.GetDenylist()
	denylist.Add(revokedNames...)
	denylist.SetHorizon(horizon)
	s.revocations.Store(&revocationList{horizon: horizon})
}

func (s *service) watchRevocations(ctx context.Context) error {
	for ticks := time.Tick(revocationPollInterval); ; {
		_ = s.loadRevocations() // A node that cannot read its state answers nothing.
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// revokeMissing submits a revocation for each of names that the sorted revokedNames lack.
func revokeMissing(ctx context.Context, submit func(context.Context, *pb.Command) (*pb.Result, error), revokedNames, names []string) error {
	for _, name := range names {
		if _, isRevoked := slices.BinarySearch(revokedNames, name); isRevoked {
			continue
		}
		_, err := submit(ctx, &pb.Command{Operation: &pb.Command_RevokeIdentity{RevokeIdentity: &pb.RevokeIdentity{Name: name}}})
		if err != nil && !apierror.HasCode(err, apierror.InvalidArgument) { // A cell does not revoke its own members.
			return err
		}
	}
	return nil
}

// recordRevocations puts the names of identity.ReadRevokedNames in the state, from which executors and later members learn them.
func (s *service) recordRevocations(ctx context.Context, names []string) error {
	for ticks := time.Tick(revocationPollInterval); len(names) > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		if !s.replica.Status().IsLeader {
			continue
		}
		if list, err := s.readRevocations(0); err == nil && revokeMissing(ctx, s.replica.Submit, list.names, names) == nil {
			break
		}
	}
	return nil
}

// readRevocations leaves out the names unless one was added after knownIndex.
func (s *service) readRevocations(knownIndex uint64) (revocationList, error) {
	return queryState(s.replica, func(view *state.View) (list revocationList, err error) {
		clusterID := cmp.Or(s.replica.GetMembership(), s.replica.client.GetMembership()).GetClusterId()
		if list.horizon, list.isReconciled, err = view.GetRevocationHorizon(clusterID); err == nil {
			list.index, list.names, err = view.ListRevokedNames(clusterID, knownIndex)
		}
		return list, err
	})
}

// refuseRevoked leaves RemoveMember to check for itself, because a node may ask about its own removal, on any route, until that is complete.
func (s *service) refuseRevoked(next http.Handler) http.Handler {
	denylist := s.replica.client.GetDenylist()
	guarded := denylist.Wrap(next)
	formerMembers := s.replica.WrapRefusal(guarded)
	var isLoaded atomic.Bool
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A crash takes the state back, so a node that has just caught up may not have seen an old revocation yet.
		if !isLoaded.Load() && s.replica.Status().IsRecovered && s.loadRevocations() == nil {
			isLoaded.Store(true)
		}
		isRemoval := transport.GetProcedure(request) == pbconnect.StorageServiceRemoveMemberProcedure
		switch peer := transport.GetPeer(request.Context()); {
		case isRemoval && !transport.IsRelayed(request):
			next.ServeHTTP(writer, request)
		case transport.IsRelayed(request) && denylist.Check(peer) != nil: // Its sender would take permission_denied for its own.
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "the relay %q was removed from the cluster", peer.Name))
		case denylist.IsBeforeHorizon(peer) && (!isLoaded.Load() || !s.revocations.Load().isReconciled):
			writer.Header().Set("Connection", "close") // Only a new connection presents a renewed certificate.
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable,
				"storage node %q may lack a revocation of %q until the cells have compared theirs, which needs every cell and format version 5", s.self.Name, peer.Name))
		case peer.Role == identity.Storage && denylist.Check(peer) != nil:
			formerMembers.ServeHTTP(writer, request)
		default:
			guarded.ServeHTTP(writer, request)
		}
	})
}

func (s *service) Revoke(ctx context.Context, request *pb.RevokeIdentity) (*pb.RevokeResponse, error) {
	if err := checkAdministrator(ctx); err != nil {
		return nil, err
	}
	if err := s.checkLeader(); err != nil {
		return nil, err
	}
	pendingNames, err := s.enforceRevocations(ctx, &pb.Command{Operation: &pb.Command_RevokeIdentity{RevokeIdentity: request}})
	if err != nil {
		return nil, err
	}
	time.Sleep(storageclient.RevocationDelay)
	return &pb.RevokeResponse{PendingMembers: pendingNames}, nil
}

// enforceRevocations applies operation, and waits until the members that run enforce every revocation up to it. It returns the names of the others.
// A member applies only entries that it has synced.
func (s *service) enforceRevocations(ctx context.Context, operation *pb.Command) (pendingNames []string, _ error) {
	for isDue := true; isDue; {
		result, err := s.appendOwnCommand(ctx, operation)
		if err != nil {
			return nil, err
		} else if result.GetError() != nil {
			return nil, apierror.FromProto(result.GetError())
		}
		isDue = result.GetInProgress()
	}
	list, err := s.readRevocations(math.MaxUint64)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	members := s.replica.GetMembership().GetMembers()
	pendingNames = make([]string, len(members))
	var polls sync.WaitGroup
	for index, member := range members {
		polls.Go(func() {
			status, err := s.pollMember(ctx, member)
			for ; err == nil && status.GetRevocationIndex() < list.index; status, err = s.pollMember(ctx, member) {
				time.Sleep(revocationPollInterval / 4)
			}
			if err != nil {
				pendingNames[index] = member.GetName()
			}
		})
	}
	polls.Wait()
	return slices.DeleteFunc(pendingNames, func(name string) bool { return name == "" }), nil
}
