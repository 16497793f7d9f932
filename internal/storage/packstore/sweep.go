package packstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// scanLayouts calls visit for every record of the catalog, valid or not, and then replaces listedLayouts.
func (s *Store) scanLayouts(ctx context.Context, visit func(id.Layout, *pb.Pack)) error {
	isListed := map[id.Layout]bool{}
	err := s.scanRecords(ctx, func(record *pb.Pack) error {
		layoutID := id.Layout(record.GetLayoutId()) // Apply has checked its length.
		isListed[layoutID] = true
		visit(layoutID, record)
		return nil
	})
	if err == nil {
		s.listedLayouts.Store(&isListed)
	}
	return err
}

// sweepShards deletes files that can never be listed again. It reads the horizon before it scans the
// catalog, so an entry after that scan cannot carry a receipt below it. Files of earlier boots count
// as stored at bootClock, which is at least the clock of any receipt for them.
//
// A file of a current layout that is listed for another node may be the only copy, as on swapped disks.
// It is deleted only after the listed holders have reread their shards.
func (s *Store) sweepShards(ctx context.Context) error {
	horizon, err := readCatalog(s, Catalog.GetUploadHorizon)
	if err != nil {
		return err
	}
	shardIDs, err := s.shards.listShards()
	if err != nil {
		return err
	}
	unlisted := map[id.Layout][]pack.ShardID{}
	for _, shardID := range shardIDs {
		unlisted[shardID.Layout] = append(unlisted[shardID.Layout], shardID)
	}
	currentRecords := map[id.Layout]*pb.Pack{}
	if err := s.scanLayouts(ctx, func(layoutID id.Layout, record *pb.Pack) {
		if remaining := slices.DeleteFunc(unlisted[layoutID], func(shardID pack.ShardID) bool { return s.isOwnShard(record, shardID) }); len(remaining) > 0 {
			unlisted[layoutID], currentRecords[layoutID] = remaining, record
		} else {
			delete(unlisted, layoutID)
		}
	}); err != nil {
		return err
	}
	for layoutID, shardIDs := range unlisted {
		isDropped, err := readCatalog(s, func(catalog Catalog) (bool, error) { return catalog.IsLayoutDropped(layoutID) })
		if err != nil {
			return err
		}
		isExpired := func(storedClock int64) bool {
			return !s.hold.isActive() && (isDropped || max(storedClock, *s.bootClock) < horizon)
		}
		for _, shardID := range shardIDs {
			if record := currentRecords[layoutID]; record != nil && (!isExpired(s.shards.getStoredClock(shardID)) || !s.isIntactElsewhere(ctx, record)) {
				continue
			}
			if err := s.shards.removeShardIf(shardID, isExpired); err != nil && !errors.Is(err, fs.ErrNotExist) { // An erasure or reclaimSpace came first.
				return fmt.Errorf("sweep shard %s: %w", shardID, err)
			}
		}
	}
	s.shards.forgetReceipts(horizon)
	return nil
}

func (s *Store) isOwnShard(record *pb.Pack, shardID pack.ShardID) bool {
	return slices.ContainsFunc(record.GetShards(), func(shard *pb.Shard) bool {
		return shard.GetNodeId() == s.config.NodeID && shard.GetIndex() == shardID.Index
	})
}

// isIntactElsewhere reads no shard while too few holders answer probes.
func (s *Store) isIntactElsewhere(ctx context.Context, record *pb.Pack) bool {
	view := s.getClusterView()
	isReachable := func(_ *pb.Shard, member *pb.Member) bool { return slices.Contains(view.reachable, member) }
	return redundancy.IsDurable(view.membership, record, isReachable) && s.CheckIntact(ctx, view.membership, record) == nil
}
