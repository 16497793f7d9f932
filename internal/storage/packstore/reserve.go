package packstore

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// Compaction and re-encoding write before they free. On full disks they use the reserve, which is most of the
// headroom, for one pack at a time. Only a rewrite that does not need more space than it frees may use it.

// reserveSweepTimeout bounds the sweep that returns the reserve, which also waits for a node's repairs.
const reserveSweepTimeout = 10 * time.Second

// withReserves returns the view in which the selected full members are writable, if they have room for a shard of layout.
func (v clusterView) withReserves(layout pack.Layout, isSelected func(nodeID uint64) bool) clusterView {
	fullIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(v.reserveBytes)), func(nodeID uint64) bool { return !isSelected(nodeID) })
	shardSize := int64(layout.GetPackSize() / max(1, len(v.writable)+len(fullIDs)-v.failureCount))
	v.writable = slices.Clone(v.writable)
	for _, nodeID := range fullIDs {
		if v.reserveBytes[nodeID] > shardSize {
			v.writable = append(v.writable, redundancy.FindMember(v.membership, nodeID))
		}
	}
	return v
}

// planInReserve re-encodes a pack over the writable members and its full holders, if that gives at least minDataShards.
func (v clusterView) planInReserve(record *pb.Pack, layout pack.Layout, isCoded bool, minDataShards int) *placementPlan {
	if len(v.reserveBytes) == 0 {
		return nil
	}
	wider := v.withReserves(layout, func(nodeID uint64) bool {
		return slices.ContainsFunc(record.GetShards(), func(shard *pb.Shard) bool { return shard.GetNodeId() == nodeID })
	})
	dataShards := wider.chooseDataShards(isCoded)
	if dataShards < minDataShards || dataShards <= v.chooseDataShards(isCoded) {
		return nil
	}
	plan := wider.planWrites(layout.Derive(dataShards, v.failureCount), nil, nil)
	if plan != nil {
		plan.usesReserve = true
	}
	return plan
}

// returnReserves has all members delete the files that the last rewrite replaced, and measures their space again.
func (s *Store) returnReserves(parent context.Context) {
	ctx, cancel := context.WithTimeout(parent, reserveSweepTimeout)
	defer cancel()
	_ = s.maintainMembers(ctx, &pb.MaintainStoreRequest{Sweep: true}) // A member that failed has less room, and the probe says so.
	s.probePeers(parent)
}

// UploadToReserve is packclient.Client.Upload for a compaction on full disks. It erasure codes the packs
// at once: replicas of a pack that is half live can take more space than its shards did.
func (s *Store) UploadToReserve(ctx context.Context, refs []chunk.Ref, read packclient.ReadFunc) ([]*pb.Pack, error) {
	s.returnReserves(ctx)
	return s.config.Client.BuildPacks(ctx, refs, read, func(ctx context.Context, layout pack.Layout, data []byte, record *pb.Pack) (err error) {
		view := s.getClusterView().withReserves(layout, func(uint64) bool { return true })
		plan := view.planWrites(layout.Derive(view.chooseDataShards(s.isCoded(record, layout, true)), view.failureCount), nil, nil)
		if plan == nil {
			return apierror.New(apierror.NoSpace, "compaction requires %d nodes with room in their reserve, and there are %d", view.failureCount+1, len(view.writable))
		}
		plan.usesReserve = true
		record.LayoutId, record.DataShards, record.ParityShards = plan.layout.ID.Bytes(), uint32(plan.layout.DataShards), uint32(plan.layout.ParityShards)
		record.Shards, err = s.putShards(ctx, plan, slices.Clip(data))
		return err
	})
}

// ListRunningMembers is ListWritableMembers with the members that only lack space.
func (s *Store) ListRunningMembers(ctx context.Context) []*pb.Member {
	s.probePeers(ctx)
	view := s.getClusterView()
	return slices.DeleteFunc(view.reachable, func(member *pb.Member) bool {
		_, isFull := view.reserveBytes[member.GetId()]
		return !isFull && !slices.Contains(view.writable, member)
	})
}

// HasFullMember reports whether a member lacked only the space for a shard at its latest probe.
func (s *Store) HasFullMember() bool { return len(s.getClusterView().reserveBytes) > 0 }

// CheckUploadSpace fails with no_space if too few members have room for a pack outside their reserve.
// An attempt would leave its replicas on the others until they expire.
func (s *Store) CheckUploadSpace() error {
	if view := s.getClusterView(); len(view.writable) <= view.failureCount && len(view.reserveBytes) > 0 {
		return apierror.New(apierror.NoSpace, "compaction requires %d nodes with free space, and there are %d", view.failureCount+1, len(view.writable))
	}
	return nil
}
