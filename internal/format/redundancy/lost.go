package redundancy

import "github.com/quillfern/snapws/proto/pb"

// IsLost reports whether pack can never be rebuilt, because fewer than k of its shards are on members.
// Only members that were declared lost leave such packs behind.
func IsLost(membership *pb.Membership, pack *pb.Pack) bool {
	return IsLostWithout(pack, func(nodeID uint64) bool { return FindMember(membership, nodeID) == nil })
}

// IsLostWithout reports whether pack has fewer than k distinct shards outside the nodes that isExcluded selects.
func IsLostWithout(pack *pb.Pack, isExcluded func(nodeID uint64) bool) bool {
	indexes := map[uint32]bool{}
	for _, shard := range pack.GetShards() {
		if !isExcluded(shard.GetNodeId()) {
			indexes[shard.GetIndex()] = true
		}
	}
	return len(indexes) < int(pack.GetDataShards())
}
