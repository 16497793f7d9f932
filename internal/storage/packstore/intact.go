package packstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const checkShardTimeout = 15 * time.Second

// CheckIntact has the holders among membership reread their shards of record, and fails unless the intact ones satisfy I1.
// It precedes each change that lowers a pack's number of shards. A holder that finds damage rebuilds its shard.
func (s *Store) CheckIntact(ctx context.Context, membership *pb.Membership, record *pb.Pack) error {
	ctx, cancel := context.WithTimeout(ctx, checkShardTimeout)
	defer cancel()
	errs, indexes := make([]error, len(record.GetShards())), map[*pb.Shard]int{}
	var checks sync.WaitGroup
	for index, shard := range record.GetShards() {
		indexes[shard] = index
		if member := redundancy.FindMember(membership, shard.GetNodeId()); member != nil {
			checks.Go(func() {
				_, err := s.config.Client.GetService(member).CheckShard(ctx, &pb.CheckShardRequest{Pack: record, Index: shard.GetIndex()})
				errs[index] = packclient.ConvertError(member, err)
			})
		}
	}
	checks.Wait()
	if redundancy.IsDurable(membership, record, func(shard *pb.Shard, _ *pb.Member) bool { return errs[indexes[shard]] == nil }) {
		return nil
	}
	return errors.Join(append([]error{fmt.Errorf("pack %x would have too few intact shards", record.GetId())}, errs...)...)
}

// countHeldShards returns the number of shards of record that are on members.
func countHeldShards(membership *pb.Membership, record *pb.Pack) (shardCount int) {
	for _, shard := range record.GetShards() {
		if redundancy.FindMember(membership, shard.GetNodeId()) != nil {
			shardCount++
		}
	}
	return shardCount
}
