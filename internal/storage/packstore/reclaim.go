package packstore

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// The sweep needs a current catalog, which a node cannot download while collected packs fill its disk.
// Such a node asks another which of its layouts are unlisted. Their files can never be listed again if the
// other has applied this boot's ID, which voids all earlier receipts, and this boot has issued none for them.

const (
	reclaimInterval   = time.Second
	reclaimTimeout    = 30 * time.Second
	maxReclaimedFiles = 4096
)

// reclaimWhileBlocked runs until ctx ends.
func (s *Store) reclaimWhileBlocked(ctx context.Context) {
	for s.config.GetBlockedBootID != nil && wakeup(nil).wait(ctx, reclaimInterval) {
		if bootID := s.config.GetBlockedBootID(); bootID != 0 {
			if err := s.reclaimSpace(ctx, bootID); err != nil {
				slog.Debug("cannot delete collected packs yet", "error", err)
			}
		}
	}
}

// reclaimSpace deletes the unlisted ones of some random files.
func (s *Store) reclaimSpace(ctx context.Context, bootID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(s.getClusterView().reachable), func(member *pb.Member) bool { return member.GetId() == s.config.NodeID })
	shardIDs, err := s.shards.listShards()
	if err != nil || len(others) == 0 {
		return err
	}
	rand.Shuffle(len(shardIDs), func(a, b int) { shardIDs[a], shardIDs[b] = shardIDs[b], shardIDs[a] })
	shardIDs = shardIDs[:min(len(shardIDs), maxReclaimedFiles)]
	// The sweep forgets an expired receipt, which may have been valid when the other node read its catalog.
	shardIDs = slices.DeleteFunc(shardIDs, func(shardID pack.ShardID) bool { return s.shards.getStoredClock(shardID) != 0 })
	request, member := &pb.FindUnlistedLayoutsRequest{NodeId: s.config.NodeID, BootId: bootID}, others[rand.IntN(len(others))]
	for _, shardID := range shardIDs {
		request.LayoutIds = append(request.LayoutIds, shardID.Layout.Bytes())
	}
	response, err := s.config.Client.GetService(member).FindUnlistedLayouts(ctx, request)
	for _, position := range response.GetPositions() {
		if int(position) < len(shardIDs) {
			err = cmp.Or(err, s.shards.removeShardIf(shardIDs[position], func(storedClock int64) bool { return storedClock == 0 && !s.hold.isActive() }))
		}
	}
	return packclient.ConvertError(member, err)
}

func (s service) FindUnlistedLayouts(ctx context.Context, request *pb.FindUnlistedLayoutsRequest) (*pb.FindUnlistedLayoutsResponse, error) {
	if _, err := s.store.config.Replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if member := redundancy.FindMember(s.store.config.Replica.GetMembership(), request.GetNodeId()); member == nil || member.GetBootId() != request.GetBootId() {
		return nil, apierror.New(apierror.Unavailable, "boot ID %d of node %d is not recorded", request.GetBootId(), request.GetNodeId())
	}
	isListed := map[string]bool{}
	if err := s.store.scanLayouts(ctx, func(layoutID id.Layout, _ *pb.Pack) { isListed[string(layoutID[:])] = true }); err != nil {
		return nil, err
	}
	response := &pb.FindUnlistedLayoutsResponse{}
	for position, layoutID := range request.GetLayoutIds() {
		if !isListed[string(layoutID)] {
			response.Positions = append(response.Positions, uint32(position))
		}
	}
	return response, nil
}
