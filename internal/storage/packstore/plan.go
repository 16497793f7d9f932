package packstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// minCodedSize is the smallest pack that is erasure coded. Compaction merges smaller ones.
const minCodedSize = 256 << 10

// placementPlan is the next record of one pack: a layout, the shards that it has already, and those to write.
type placementPlan struct {
	layout pack.Layout
	kept   []*pb.Shard
	writes []shardWrite
	// usesReserve lets the writes go to full members.
	usesReserve bool
}

type shardWrite struct {
	member *pb.Member
	index  uint32
}

// isCoordinator reports whether nodeID changes this pack's placement. Two nodes that both
// believe so only waste work, because a change is conditional on the record's version.
func (v clusterView) isCoordinator(nodeID uint64, record *pb.Pack) bool {
	return len(v.writable) > 0 && packclient.RankMembers(v.writable, record.GetId())[0].GetId() == nodeID
}

func (v clusterView) isDurable(record *pb.Pack) bool {
	return redundancy.IsDurable(v.membership, record, func(shard *pb.Shard, _ *pb.Member) bool { return v.isCounted[shard.GetNodeId()] })
}

// chooseDataShards returns k. A coded pack uses every writable member, so k = N - f in a healthy cluster.
func (v clusterView) chooseDataShards(isCoded bool) int {
	if !isCoded || v.failureCount == 0 { // Without parity, more data shards would only make a pack depend on more nodes.
		return 1
	}
	return max(1, len(v.writable)-v.failureCount)
}

// listCountedShards returns the shards of record that count, with their holders.
func (v clusterView) listCountedShards(record *pb.Pack) (shards []*pb.Shard, holders []*pb.Member) {
	for _, shard := range record.GetShards() {
		if v.isCounted[shard.GetNodeId()] {
			shards, holders = append(shards, shard), append(holders, redundancy.FindMember(v.membership, shard.GetNodeId()))
		}
	}
	return shards, holders
}

// planRepair restores k + f shards of a pack that has fewer: within its layout if enough
// members are free, and otherwise in a new layout that fits the writable members.
func (v clusterView) planRepair(record *pb.Pack, layout pack.Layout, isCoded bool) (*placementPlan, error) {
	kept, holders := v.listCountedShards(record)
	if plan := v.planWrites(layout, kept, holders); plan != nil {
		return plan, nil
	}
	if plan := v.planInReserve(record, layout, isCoded, layout.DataShards); plan != nil {
		return plan, nil
	}
	if plan := v.planWrites(layout.Derive(v.chooseDataShards(isCoded), v.failureCount), nil, nil); plan != nil {
		return plan, nil
	}
	return nil, fmt.Errorf("pack %s requires %d writable nodes, and there are %d", layout.PackID, v.failureCount+1, len(v.writable))
}

// planImprovement gives a durable pack in a stable cluster its intended encoding and no surplus
// shards. It returns nil if the pack has both.
func (v clusterView) planImprovement(record *pb.Pack, layout pack.Layout, isCoded bool) *placementPlan {
	if plan := v.planInReserve(record, layout, isCoded, layout.DataShards+1); plan != nil {
		return plan
	}
	dataShards := v.chooseDataShards(isCoded)
	// While a member's disk is full, only a change that saves space is made.
	if dataShards > layout.DataShards || dataShards < layout.DataShards && len(v.writable) == len(v.isCounted) {
		return v.planWrites(layout.Derive(dataShards, v.failureCount), nil, nil)
	}
	// A surplus shard may stand in for one that a recovering member has not rebuilt yet.
	requiredCount := layout.DataShards + v.failureCount
	if len(record.GetShards()) == requiredCount || !v.isRepaired {
		return nil
	}
	kept, holders := v.listCountedShards(record)
	holders = packclient.SpreadOverZones(packclient.RankMembers(holders, layout.ID.Bytes()), nil)[:requiredCount]
	return &placementPlan{layout: layout, kept: slices.DeleteFunc(kept, func(shard *pb.Shard) bool {
		return !slices.ContainsFunc(holders, func(holder *pb.Member) bool { return holder.GetId() == shard.GetNodeId() })
	})}
}

// rotateMembers orders members so that the data shards of consecutive packs go round all of them.
// A download takes as long as its busiest node, which a random order gives about a third more than its share.
func rotateMembers(members []*pb.Member, layout pack.Layout) []*pb.Member {
	slices.SortFunc(members, func(a, b *pb.Member) int { return cmp.Compare(a.GetId(), b.GetId()) })
	start := layout.GetSequence() * layout.DataShards % len(members)
	return slices.Concat(members[start:], members[:start])
}

// planWrites completes kept to k + f shards on distinct members. It returns nil if that is impossible.
func (v clusterView) planWrites(layout pack.Layout, kept []*pb.Shard, holders []*pb.Member) *placementPlan {
	requiredCount := layout.DataShards + v.failureCount
	free := slices.DeleteFunc(packclient.RankMembers(v.writable, layout.ID.Bytes()), func(member *pb.Member) bool { return slices.Contains(holders, member) })
	if len(kept)+len(free) < requiredCount || !layout.IsReplicated() && layout.CountShards() < requiredCount {
		return nil
	}
	if layout.IsReplicated() {
		free = packclient.SpreadOverZones(free, holders)
	} else if len(kept) == 0 {
		free = rotateMembers(free, layout)
	}
	plan := &placementPlan{layout: layout, kept: kept}
	for index := uint32(0); len(kept)+len(plan.writes) < requiredCount; index++ {
		if layout.IsReplicated() {
			index = 0
		} else if slices.ContainsFunc(kept, func(shard *pb.Shard) bool { return shard.GetIndex() == index }) {
			continue
		}
		plan.writes = append(plan.writes, shardWrite{member: free[len(plan.writes)], index: index})
	}
	return plan
}
