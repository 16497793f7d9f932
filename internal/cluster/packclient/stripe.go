package packclient

import (
	"context"
	"math"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// minStripeBytes keeps an upload in one pack while its transfer is shorter than the fsyncs of more packs.
	minStripeBytes = 160 << 10
	// maxStripeBytes leaves room in a pack for the last frame and the index.
	maxStripeBytes = pack.MaxSize - 2<<20
)

// UploadStriped is Upload for a caller that waits. One node receives at a fraction of the rate at which this client can send,
// so it cuts refs into a pack for each node, and gives every node the same share of the replicas. The price is smaller packs,
// which compaction merges, and that a zone may have no replica of some. See journal/large-commits.md.
func (c *Client) UploadStriped(ctx context.Context, refs []chunk.Ref, read ReadFunc) ([]*pb.Pack, error) {
	membership := c.cluster.GetMembership()
	ring := slices.DeleteFunc(slices.Clone(membership.GetMembers()), func(member *pb.Member) bool {
		return member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_LEAVING || c.health.IsSuspect(member)
	})
	ring = SpreadOverZones(shuffleMembers(ring), nil)
	replicaCount, totalBytes := redundancy.CountToleratedFailures(membership)+1, sumSizes(refs)
	if len(ring) <= replicaCount || totalBytes < len(ring)*minStripeBytes {
		return c.Upload(ctx, refs, read)
	}
	stripeCount := len(ring) * int(math.Ceil(float64(totalBytes)/float64(len(ring)*maxStripeBytes)))
	return c.buildPacks(ctx, refs, read, totalBytes/stripeCount+1, func(packIndex int) StoreFunc {
		preferredIDs := make([]uint64, replicaCount)
		for index := range preferredIDs {
			preferredIDs[index] = ring[(packIndex*replicaCount+index)%len(ring)].GetId()
		}
		return func(ctx context.Context, layout pack.Layout, data []byte, record *pb.Pack) error {
			return c.storeReplicas(ctx, layout, data, record, preferredIDs)
		}
	})
}

// moveToFront reorders members in place, so that those with preferredIDs come first.
func moveToFront(members []*pb.Member, preferredIDs []uint64) []*pb.Member {
	getRank := func(member *pb.Member) int {
		if slices.Contains(preferredIDs, member.GetId()) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b *pb.Member) int { return getRank(a) - getRank(b) })
	return members
}
