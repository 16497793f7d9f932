package packstore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/proto/pb"
)

// service implements PackService.
type service struct{ store *Store }

func (s service) ResolveChunks(ctx context.Context, request *pb.ResolveChunksRequest) (*pb.ResolveChunksResponse, error) {
	workspaceID, idErr := id.FromBytes[id.Workspace](request.GetWorkspaceId())
	hashes, hashErr := chunk.ParseHashes(request.GetHashes())
	if err := errors.Join(idErr, hashErr); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "resolve chunks: %w", err)
	}
	if len(hashes) > packclient.MaxResolveCount {
		return nil, apierror.New(apierror.LimitExceeded, "request has %d hashes, and the limit is %d", len(hashes), packclient.MaxResolveCount)
	}
	var err error
	if request.GetMinIndex() == 0 {
		_, err = s.store.config.Replica.ReadIndex(ctx)
	} else {
		err = s.store.config.Replica.WaitApplied(ctx, request.GetMinIndex())
	}
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "%w", err)
	}
	release, err := s.store.admission.resolves.admitRequest(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	response, err := s.store.resolveChunks(ctx, workspaceID, hashes)
	s.store.getSentCounter(ctx).Add(float64(proto.Size(response)))
	return response, err
}

func (s service) GetStoreStatus(context.Context, *pb.GetStoreStatusRequest) (*pb.GetStoreStatusResponse, error) {
	if s.store.config.Replica.GetBootID() == 0 {
		return nil, apierror.New(apierror.Unavailable, "the node has not caught up with the log")
	}
	if err := s.store.CheckDisk(); err != nil {
		return nil, err
	}
	_, writableErr := s.store.checkWritable()
	available, withReserve, diskErr := s.store.shards.getAvailableBytes()
	status := &pb.GetStoreStatusResponse{Repaired: s.store.IsRepaired(), ReachableIds: s.store.peers.getReachableIDs()}
	if writableErr == nil && diskErr == nil {
		if status.Writable = available >= pack.MaxSize; !status.Writable {
			status.ReserveBytes = &withReserve
		} else if s.store.shards.isOverQuota() {
			status.Writable, status.ReserveBytes = false, new(int64(0))
		}
	}
	return status, nil
}

func (s service) CheckShard(_ context.Context, request *pb.CheckShardRequest) (*pb.CheckShardResponse, error) {
	layout, err := pack.ParseLayout(request.GetPack())
	if err != nil {
		return nil, err
	}
	expected := layout.GetShardHeader(request.GetIndex())
	err = s.store.shards.readShard(expected.ID, func(stored pack.ShardHeader, file io.ReaderAt) error {
		if stored.PackID != expected.PackID {
			return fmt.Errorf("%w: shard %s belongs to pack %s, expected %s", chunk.ErrCorrupt, expected.ID, stored.PackID, expected.PackID)
		}
		return expected.CopyRange(io.Discard, file, 0, expected.DataSize)
	})
	if err != nil {
		s.store.localWakeup.signal()
		return nil, err
	}
	return &pb.CheckShardResponse{}, nil
}

func (s service) MaintainStore(ctx context.Context, request *pb.MaintainStoreRequest) (*pb.MaintainStoreResponse, error) {
	if request.GetSweep() {
		return &pb.MaintainStoreResponse{}, s.store.maintainLocalShards(ctx)
	}
	var workspaceID id.Workspace
	copy(workspaceID[:], request.GetWorkspaceId())
	return &pb.MaintainStoreResponse{}, s.store.sealPacks(ctx, workspaceID)
}

// MaintainCluster re-encodes the packs of a workspace, or of all for the zero ID, whatever their
// age, and then has every node delete its unused files. It skips members that are unreachable.
func (s *Store) MaintainCluster(ctx context.Context, workspaceID id.Workspace) error {
	s.probePeers(ctx)
	for _, request := range []*pb.MaintainStoreRequest{{WorkspaceId: workspaceID.Bytes()}, {Sweep: true}} {
		if err := s.maintainMembers(ctx, request); err != nil {
			return apierror.New(apierror.Unavailable, "maintain packs: %w", err)
		}
	}
	return nil
}

func (s *Store) maintainMembers(ctx context.Context, request *pb.MaintainStoreRequest) error {
	var group errgroup.Group
	for _, member := range s.getClusterView().reachable {
		group.Go(func() error {
			_, err := s.config.Client.GetService(member).MaintainStore(ctx, request)
			return packclient.ConvertError(member, err)
		})
	}
	return group.Wait()
}
