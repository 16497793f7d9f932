package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	checkShardTimeout = 15 * time.Second
	readAttemptCount  = 3
)

// packResult is the verdict on one pack.
type packResult struct {
	problems []string
	// isDropped is set if the pack left the catalog before it could be read.
	isDropped bool
	// index is set if all chunks were read and verified.
	index *pack.Index
}

func (r *verification) checkPacks(ctx context.Context, records []*pb.Pack) ([]packResult, error) {
	results := make([]packResult, len(records))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPacks)
	for position, record := range records {
		group.Go(func() (err error) {
			results[position], err = r.checkPack(ctx, record)
			return err
		})
	}
	return results, group.Wait()
}

// checkPack repeats the inspection while it finds problems in a record that has since been replaced.
func (r *verification) checkPack(ctx context.Context, record *pb.Pack) (packResult, error) {
	if err := r.packSlots.Acquire(ctx, 1); err != nil {
		return packResult{}, err
	}
	defer r.packSlots.Release(1)
	packID := id.Pack(record.GetId())
	if _, isIntact := r.intactPacks.Load(packID); isIntact {
		if index, err := r.store.LoadIndex(ctx, record); err == nil {
			return packResult{index: index}, nil
		}
	}
	for {
		result := r.inspectPack(ctx, record)
		if len(result.problems) == 0 {
			r.intactPacks.Store(packID, true)
			return result, nil
		}
		current, err := r.store.ReadCurrentRecord(ctx, packID)
		if err != nil || current == nil {
			return packResult{isDropped: true}, err
		}
		if current.GetVersion() == record.GetVersion() {
			return result, ctx.Err()
		}
		record = current
	}
}

// inspectPack has each holder check its shard, then reads the pack and verifies every chunk.
func (r *verification) inspectPack(ctx context.Context, record *pb.Pack) packResult {
	result := packResult{problems: r.checkShards(ctx, record)}
	policy := retry.Policy{InitialDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond, MaxAttemptCount: readAttemptCount}
	if err := policy.RunAttempts(ctx, func() error {
		layout, data, err := r.client.ReadPack(ctx, record)
		if err == nil {
			result.index, err = pack.ParseIndex(layout, slices.Clone(data[layout.FrameBytes:]))
		}
		return err
	}); err != nil {
		result.problems = append(result.problems, err.Error())
	}
	return result
}

// checkShards reports every damaged or missing shard, and an unreachable holder if the others are too few for I1.
func (r *verification) checkShards(ctx context.Context, record *pb.Pack) (problems []string) {
	membership := r.replica.GetMembership()
	errs := make([]error, len(record.GetShards()))
	var checks sync.WaitGroup
	for position, shard := range record.GetShards() {
		checks.Go(func() {
			errs[position] = r.checkShard(ctx, redundancy.FindMember(membership, shard.GetNodeId()), record, shard)
		})
	}
	checks.Wait()

	// A join is not promoted until packs have its larger f, so only the voters' f is due.
	voterCount := 0
	for _, member := range membership.GetMembers() {
		if member.GetStatus() != pb.MemberStatus_MEMBER_STATUS_JOINING {
			voterCount++
		}
	}
	requiredCount, intactCount, reasons := int(record.GetDataShards())+(voterCount-1)/2, 0, ""
	for _, err := range errs {
		switch {
		case err == nil:
			intactCount++
		case apierror.HasCode(err, apierror.Unavailable):
			reasons += "; " + err.Error()
		default:
			problems = append(problems, fmt.Sprintf("pack %x: %v", record.GetId(), err))
		}
	}
	if intactCount < requiredCount {
		problems = append(problems, fmt.Sprintf("pack %x has %d intact shards, and requires %d%s", record.GetId(), intactCount, requiredCount, reasons))
	}
	return problems
}

func (r *verification) checkShard(parent context.Context, member *pb.Member, record *pb.Pack, shard *pb.Shard) error {
	if member == nil {
		return apierror.New(apierror.Unavailable, "the node with ID %d is not a member", shard.GetNodeId())
	}
	if err, isSilent := r.silentNodes.Load(member.GetId()); isSilent {
		return err.(error)
	}
	ctx, cancel := context.WithTimeout(parent, checkShardTimeout)
	defer cancel()
	_, err := r.client.GetService(member).CheckShard(ctx, &pb.CheckShardRequest{Pack: record, Index: shard.GetIndex()})
	if err = packclient.ConvertError(member, err); err != nil && ctx.Err() != nil {
		r.silentNodes.Store(member.GetId(), err)
	}
	return err
}
