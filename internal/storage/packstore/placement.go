package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

// improvementPeriod bounds how long re-encoding delays a requested check for packs that need repair.
const improvementPeriod = 5 * time.Second

var errScanStopped = errors.New("scan stopped")

// maintainPlacement repairs the packs that this node coordinates, then improves some of them.
func (s *Store) maintainPlacement(ctx context.Context) error {
	return s.runPlacementPass(ctx, func() error {
		// One pack at a time, because a paced upload holds a slot on its receiver for long.
		ctx, jobs := packclient.WithPacer(ctx, s.pacer.waitForBytes), &jobGroup{store: s}
		jobs.group.SetLimit(1)
		var startTime time.Time
		return s.improvePacks(ctx, jobs, func(*pb.Pack) bool { return false }, func() bool {
			startTime = cmp.Or(startTime, time.Now())
			period := s.getPassInterval() // Each new pass scans the whole catalog.
			if len(s.placementWakeup) > 0 {
				period = improvementPeriod
			}
			isOver := time.Since(startTime) > period || s.pacer.waiterCount.Load() > 0
			if isOver {
				s.placementWakeup.signal()
			}
			return isOver
		})
	})
}

// sealPacks is maintainPlacement without limits, and without SealAge for one workspace, or for all with the zero ID.
func (s *Store) sealPacks(ctx context.Context, workspaceID id.Workspace) error {
	s.pacer.waiterCount.Add(1)
	defer s.pacer.waiterCount.Add(-1)
	s.probePeers(ctx)
	return s.runPlacementPass(ctx, func() error {
		isInWorkspace := map[id.Pack]bool{}
		if !workspaceID.IsZero() {
			records, err := readCatalog(s, func(catalog Catalog) ([]*pb.Pack, error) { return catalog.ListWorkspacePacks(workspaceID) })
			if err != nil {
				return err
			}
			for _, record := range records {
				isInWorkspace[id.Pack(record.GetId())] = true
			}
		}
		isForced := func(record *pb.Pack) bool { return workspaceID.IsZero() || isInWorkspace[id.Pack(record.GetId())] }
		return s.improvePacks(ctx, &jobGroup{store: s}, isForced, func() bool { return false })
	})
}

func (s *Store) runPlacementPass(ctx context.Context, improve func() error) error {
	if err := s.placementLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.placementLock.Release(1)
	if _, err := s.config.Replica.ReadIndex(ctx); err != nil {
		return err
	}
	// A pack that cannot be repaired must not keep all others replicated.
	return errors.Join(s.repairPacks(ctx), improve())
}

// isCoded reports whether the policy wants a pack erasure coded.
func (s *Store) isCoded(record *pb.Pack, layout pack.Layout, isForced bool) bool {
	isSealed := isForced || !layout.IsReplicated() || time.Duration(s.config.Replica.GetClock()-record.GetWrittenClock()) >= s.config.SealAge
	return !s.config.KeepReplicas && isSealed && layout.FrameBytes >= minCodedSize
}

func (s *Store) repairPacks(ctx context.Context) error {
	jobs, view, packCount := jobGroup{store: s}, s.getClusterView(), 0
	var firstPlanErr error
	err := s.ScanCatalog(ctx, func(record *pb.Pack, layout pack.Layout) error {
		if view.isDurable(record) {
			return nil
		}
		if view = s.getClusterView(); view.isDurable(record) || !view.isCoordinator(s.config.NodeID, record) || redundancy.IsLost(view.membership, record) {
			return nil
		}
		packCount++
		plan, planErr := view.planRepair(record, layout, s.isCoded(record, layout, false))
		if firstPlanErr = cmp.Or(firstPlanErr, planErr); plan == nil {
			return nil
		}
		return jobs.start(ctx, record, func() error { return s.executePlan(ctx, record, plan) })
	})
	underRedundantCount.Set(float64(packCount))
	if err = cmp.Or(jobs.group.Wait(), err, firstPlanErr); err == nil {
		underRedundantCount.Set(0)
	}
	return err
}

// improvePacks stops once the cluster is not stable, or shouldStop returns true ahead of a plan.
func (s *Store) improvePacks(ctx context.Context, jobs *jobGroup, isForced func(*pb.Pack) bool, shouldStop func() bool) error {
	view := s.getClusterView()
	err := s.ScanCatalog(ctx, func(record *pb.Pack, layout pack.Layout) error {
		if !view.isStable {
			return errScanStopped
		}
		if !view.isDurable(record) {
			return nil
		}
		plan := view.planImprovement(record, layout, s.isCoded(record, layout, isForced(record)))
		if plan == nil || !view.isCoordinator(s.config.NodeID, record) {
			return nil
		}
		if shouldStop() {
			return errScanStopped
		}
		err := jobs.start(ctx, record, func() error { return s.executePlan(ctx, record, plan) })
		view = s.getClusterView()
		return err
	})
	if errors.Is(err, errScanStopped) {
		err = nil
	}
	return cmp.Or(jobs.group.Wait(), err)
}

// executePlan writes the new shards, then swaps the record. The old shards stay until the sweep
// sees that swap, so a crash at any step leaves the pack durable.
func (s *Store) executePlan(ctx context.Context, record *pb.Pack, plan *placementPlan) error {
	if plan.usesReserve {
		if err := s.reserveLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.reserveLock.Release(1)
		defer s.returnReserves(ctx)
	}
	receipts, err := s.writeShards(ctx, record, plan)
	next, membership := plan.layout.ToProto(slices.Concat(plan.kept, receipts)), s.config.Replica.GetMembership()
	// A new shard is intact, so it can replace any old one. A mere drop could leave only damaged ones.
	if err == nil && len(plan.kept) > 0 && len(next.Shards) < countHeldShards(membership, record) {
		err = s.CheckIntact(ctx, membership, next)
	}
	if err == nil {
		next.Version = record.GetVersion()
		_, err = s.config.Replica.Submit(ctx, &pb.Command{Operation: &pb.Command_UpdatePack{UpdatePack: &pb.UpdatePack{Pack: next}}})
	}
	if err != nil {
		if plan.layout.ID != id.Layout(record.GetLayoutId()) {
			s.dropLayout(ctx, plan.layout)
		}
		return fmt.Errorf("place pack %s: %w", plan.layout.PackID, err)
	}
	placementCount.Inc()
	return nil
}

// dropLayout lets the next sweep delete the shards of a failed re-encoding. Apply spares a layout that has reached the catalog.
func (s *Store) dropLayout(ctx context.Context, layout pack.Layout) {
	drop := &pb.DropUploads{Layouts: []*pb.UploadedLayout{{PackId: layout.PackID.Bytes(), LayoutId: layout.ID.Bytes()}}}
	_, _ = s.config.Replica.Submit(ctx, &pb.Command{Operation: &pb.Command_DropUploads{DropUploads: drop}}) // Otherwise their receipts expire.
}

func (s *Store) writeShards(ctx context.Context, record *pb.Pack, plan *placementPlan) ([]*pb.Shard, error) {
	if len(plan.writes) == 0 {
		return nil, nil
	}
	_, data, err := s.config.Client.ReadPack(ctx, record)
	if err != nil {
		return nil, err
	}
	return s.putShards(packclient.WithListedPack(ctx), plan, data)
}

// putShards makes the writes of plan, given the data of the whole pack.
func (s *Store) putShards(ctx context.Context, plan *placementPlan, data []byte) ([]*pb.Shard, error) {
	if plan.usesReserve {
		ctx = packclient.WithReserve(ctx)
	}
	shards, err := plan.layout.EncodeShards(data)
	if err != nil {
		return nil, err
	}
	receipts := make([]*pb.Shard, len(plan.writes))
	group, ctx := errgroup.WithContext(ctx)
	for position, write := range plan.writes {
		group.Go(func() error {
			response, err := s.config.Client.PutShard(ctx, write.member, plan.layout.GetShardHeader(write.index), shards[write.index])
			receipts[position] = response.GetReceipt()
			return err
		})
	}
	return receipts, group.Wait()
}
