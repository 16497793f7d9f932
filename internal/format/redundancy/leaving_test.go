package redundancy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quillfern/snapws/proto/pb"
)

func TestAcceptedPackStaysDurableThroughEveryOrderOfRemovals(t *testing.T) {
	random, onLeavingCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 20000 {
		membership, pack := &pb.Membership{}, &pb.Pack{DataShards: 1 + random.Uint32N(3)}
		for index := range 2 + random.Uint32N(8) {
			member := &pb.Member{Id: uint64(index + 1), Status: pb.MemberStatus_MEMBER_STATUS_VOTER}
			if index > 0 && random.IntN(4) == 0 {
				member.Status = pb.MemberStatus_MEMBER_STATUS_LEAVING
			}
			if membership.Members = append(membership.Members, member); random.IntN(4) > 0 {
				pack.Shards = append(pack.Shards, &pb.Shard{NodeId: member.Id, Index: index})
			}
		}
		if !IsDurableAfterRemovals(membership, pack) {
			continue
		}
		if !IsDurable(membership, pack, func(_ *pb.Shard, member *pb.Member) bool { return !IsLeaving(member) }) {
			onLeavingCount++
		}
		for slices.ContainsFunc(membership.Members, IsLeaving) {
			if index := random.IntN(len(membership.Members)); IsLeaving(membership.Members[index]) {
				membership.Members = slices.Delete(membership.Members, index, index+1)
			}
			require.True(t, IsDurable(membership, pack, func(*pb.Shard, *pb.Member) bool { return true }), "%v in %v", pack, membership)
		}
	}
	require.Greater(t, onLeavingCount, 500)
}
