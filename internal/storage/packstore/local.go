package packstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// scrubPause separates the end of one pass of the scrubber from the start of the next.
const scrubPause = time.Hour

// maintainLocalShards makes this node's files match the catalog: it deletes the ones that are
// not listed, then rebuilds the listed ones that are missing or damaged.
func (s *Store) maintainLocalShards(ctx context.Context) error {
	if err := s.localLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.localLock.Release(1)
	if _, err := s.config.Replica.ReadIndex(ctx); err != nil {
		return err
	}
	if s.bootClock == nil {
		s.bootClock = new(s.config.Replica.GetClock())
	}
	listedBytes, missingCount := int64(0), 0
	err := s.scanOwnShards(ctx, func(record *pb.Pack, header pack.ShardHeader) error {
		listedBytes += header.GetFileSize()
		if s.needsRebuild(record, header) {
			missingCount++
		}
		return nil
	})
	if err != nil {
		return err
	}
	storedBytes.Set(float64(listedBytes))
	missingShardCount.Set(float64(missingCount))
	if missingCount > 0 {
		s.isRepaired.Store(false)
	}
	sweepErr := s.sweepShards(ctx)
	if missingCount > 0 {
		if err := s.rebuildMissingShards(ctx); err != nil {
			return err
		}
		missingShardCount.Set(0)
	}
	if s.config.OnRepaired != nil {
		s.config.OnRepaired()
	}
	s.isRepaired.Store(true)
	return sweepErr
}

func (s *Store) scanOwnShards(ctx context.Context, visit func(*pb.Pack, pack.ShardHeader) error) error {
	return s.ScanCatalog(ctx, func(record *pb.Pack, layout pack.Layout) error {
		for _, shard := range record.GetShards() {
			if shard.GetNodeId() == s.config.NodeID {
				return visit(record, layout.GetShardHeader(shard.GetIndex()))
			}
		}
		return nil
	})
}

// needsRebuild is false for a shard of a lost pack, which would keep the node recovering for ever.
func (s *Store) needsRebuild(record *pb.Pack, header pack.ShardHeader) bool {
	return !s.shards.hasShard(header) && !redundancy.IsLost(s.config.Replica.GetMembership(), record)
}

func (s *Store) rebuildMissingShards(ctx context.Context) error {
	jobs := jobGroup{store: s}
	err := s.scanOwnShards(ctx, func(record *pb.Pack, header pack.ShardHeader) error {
		if !s.needsRebuild(record, header) {
			return nil
		}
		return jobs.start(ctx, record, func() error { return s.rebuildShard(ctx, record, header) })
	})
	return cmp.Or(jobs.group.Wait(), err)
}

// rebuildShard needs no log entry: the catalog lists the shard already.
func (s *Store) rebuildShard(ctx context.Context, record *pb.Pack, header pack.ShardHeader) error {
	layout, data, err := s.config.Client.ReadPack(ctx, record)
	if err != nil {
		return fmt.Errorf("rebuild shard %s: %w", header.ID, err)
	}
	if err := s.shards.writeShardOfPack(layout, data, header, s.newListedCheck(ctx), s.config.Replica.GetClock); err != nil {
		return err
	}
	repairedShardCount.Inc()
	missingShardCount.Dec()
	return nil
}

// scrubShards rereads every file at ScrubRate, from the start of the node on. The order is random,
// so a node that restarts often still covers all files. Reading a damaged file schedules its repair.
func (s *Store) scrubShards(ctx context.Context) {
	output := limitedDiscard{ctx: ctx, limiter: rate.NewLimiter(rate.Limit(s.config.ScrubRate), pack.MaxSize)}
	for delay := time.Duration(0); wakeup(nil).wait(ctx, delay); delay = scrubPause {
		shardIDs, err := s.shards.listShards()
		if err != nil {
			slog.Error("the scrubber cannot list shards", "error", err)
		}
		for _, index := range rand.Perm(len(shardIDs)) {
			err := s.shards.readShard(shardIDs[index], func(header pack.ShardHeader, file io.ReaderAt) error {
				return header.CopyRange(output, file, 0, header.DataSize)
			})
			if ctx.Err() != nil {
				return
			}
			if err != nil && !apierror.HasCode(err, apierror.NotFound) {
				slog.Warn("the scrubber cannot read a shard", "error", err)
			}
		}
	}
}

// limitedDiscard drops what it is given, at the rate of limiter.
type limitedDiscard struct {
	ctx     context.Context
	limiter *rate.Limiter
}

func (d limitedDiscard) Write(data []byte) (int, error) {
	scrubbedBytes.Add(float64(len(data)))
	return len(data), d.limiter.WaitN(d.ctx, len(data))
}
