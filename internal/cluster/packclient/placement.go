package packclient

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quillfern/snapws/proto/pb"
)

// RankMembers returns members in rendezvous order for key: the same on every node,
// uniform over keys, and stable when other members come and go.
func RankMembers(members []*pb.Member, key []byte) []*pb.Member {
	computeScore := func(member *pb.Member) uint64 {
		return xxhash.Sum64(binary.LittleEndian.AppendUint64(slices.Clip(key), member.GetId()))
	}
	return slices.SortedFunc(slices.Values(members), func(a, b *pb.Member) int { return cmp.Compare(computeScore(a), computeScore(b)) })
}

// SpreadOverZones orders candidates so that each is in the zone with the fewest holders and
// earlier candidates. Ties keep their order.
func SpreadOverZones(candidates, holders []*pb.Member) []*pb.Member {
	zoneCounts := map[string]int{}
	for _, holder := range holders {
		zoneCounts[holder.GetZone()]++
	}
	rounds := map[*pb.Member]int{}
	for _, candidate := range candidates {
		rounds[candidate] = zoneCounts[candidate.GetZone()]
		zoneCounts[candidate.GetZone()]++
	}
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b *pb.Member) int { return cmp.Compare(rounds[a], rounds[b]) })
}

// preferOwnZone moves the members of this client's zone to the front, in place.
func (c *Client) preferOwnZone(members []*pb.Member) []*pb.Member {
	getDistance := func(member *pb.Member) int {
		if member.GetZone() == c.zone {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b *pb.Member) int { return getDistance(a) - getDistance(b) })
	return members
}

func shuffleMembers(members []*pb.Member) []*pb.Member {
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}
