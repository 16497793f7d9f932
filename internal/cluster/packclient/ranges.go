package packclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/hedge"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxSpanSize bounds one range read.
	maxSpanSize = 1 << 20
	// wholePackConcurrency is the number of parallel reads of ReadPack.
	wholePackConcurrency = 8
)

// packReader reads ranges of one pack from its holders.
type packReader struct {
	client *Client
	layout pack.Layout
	// holders are the members that the record lists, and shardIndexes maps their IDs to their shards.
	holders      []*pb.Member
	shardIndexes map[uint64]uint32
	// firstHolder is the ID of the member to try first, or 0.
	firstHolder uint64
}

func (c *Client) newPackReader(membership *pb.Membership, record *pb.Pack) (*packReader, error) {
	layout, err := pack.ParseLayout(record)
	if err != nil {
		return nil, err
	}
	reader := &packReader{client: c, layout: layout, shardIndexes: map[uint64]uint32{}}
	for _, shard := range record.GetShards() {
		if member := redundancy.FindMember(membership, shard.GetNodeId()); member != nil {
			reader.holders, reader.shardIndexes[member.GetId()] = append(reader.holders, member), shard.GetIndex()
		}
	}
	return reader, nil
}

// ReadIndex reads a pack's index. It tries each holder once.
func (c *Client) ReadIndex(ctx context.Context, record *pb.Pack) (*pack.Index, error) {
	reader, err := c.newPackReader(c.cluster.GetMembership(), record)
	if err != nil {
		return nil, err
	}
	var index *pack.Index
	data := make([]byte, pack.GetIndexSize(reader.layout.ChunkCount))
	err = reader.readVerified(func(holders []*pb.Member) error {
		return reader.readRange(ctx, holders, reader.layout.FrameBytes, data)
	}, func() (err error) {
		index, err = pack.ParseIndex(reader.layout, data)
		return err
	})
	return index, err
}

// ReadPack reads a whole pack and verifies every chunk of it. It tries each holder once.
// The caller bounds how many results exist at once.
func (c *Client) ReadPack(ctx context.Context, record *pb.Pack) (pack.Layout, []byte, error) {
	reader, err := c.newPackReader(c.cluster.GetMembership(), record)
	if err != nil {
		return pack.Layout{}, nil, err
	}
	layout := reader.layout
	padded := make([]byte, layout.DataShards*layout.GetShardSize())
	data := padded[:layout.GetPackSize()]
	err = reader.readVerified(func(holders []*pb.Member) error {
		if layout.IsReplicated() {
			return reader.readRange(ctx, holders, 0, data)
		}
		return reader.readStripes(ctx, holders, padded)
	}, func() error {
		return pack.Walk(layout, data, func(chunk.Ref, []byte) error { return nil })
	})
	return layout, data, err
}

// orderHolders returns the holders in order of preference.
func (r *packReader) orderHolders() []*pb.Member {
	holders := r.client.preferOwnZone(shuffleMembers(slices.Clone(r.holders)))
	if index := slices.IndexFunc(holders, func(holder *pb.Member) bool { return holder.GetId() == r.firstHolder }); index > 0 {
		holders[0], holders[index] = holders[index], holders[0]
	}
	return holders
}

// splitHolders returns those of holders that have a shard, and the others.
func (r *packReader) splitHolders(holders []*pb.Member, shardIndex uint32) (direct, others []*pb.Member) {
	for _, holder := range holders {
		if r.shardIndexes[holder.GetId()] == shardIndex {
			direct = append(direct, holder)
		} else {
			others = append(others, holder)
		}
	}
	return direct, others
}

// readVerified calls read and then verify. Holders check their own blocks, so verify
// rarely returns chunk.ErrCorrupt; then the read is repeated without some holders.
func (r *packReader) readVerified(read func(holders []*pb.Member) error, verify func() error) error {
	holders := r.orderHolders()
	if err := read(holders); err != nil {
		return fmt.Errorf("read pack %s: %w", r.layout.PackID, err)
	}
	err := verify()
	for index := 0; index < len(holders) && errors.Is(err, chunk.ErrCorrupt); index++ {
		// Use one replica at a time, or all shards but one.
		subset := holders[len(holders)-1-index:][:1]
		if !r.layout.IsReplicated() {
			subset = slices.Delete(slices.Clone(holders), index, index+1)
		}
		if read(subset) == nil {
			err = verify()
		}
	}
	if errors.Is(err, chunk.ErrCorrupt) {
		return apierror.New(apierror.Unavailable, "no holder of pack %s returned valid data: %w", r.layout.PackID, err)
	}
	return err
}

// readRange fills destination from offset in the pack, in parts that each lie within one data shard.
func (r *packReader) readRange(ctx context.Context, holders []*pb.Member, offset int, destination []byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(wholePackConcurrency)
	for shardSize := r.layout.GetShardSize(); len(destination) > 0; {
		shardIndex, shardOffset := offset/shardSize, offset%shardSize
		part := destination[:min(len(destination), shardSize-shardOffset, maxSpanSize)]
		if err := waitForPacer(ctx, len(part)); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return r.readPart(ctx, holders, uint32(shardIndex), shardOffset, part) })
		offset, destination = offset+len(part), destination[len(part):]
	}
	return group.Wait()
}

// readPart fills destination from one data shard: from a holder of it, or else by reconstruction.
func (r *packReader) readPart(ctx context.Context, holders []*pb.Member, shardIndex uint32, offset int, destination []byte) error {
	candidates, others := r.splitHolders(holders, shardIndex)
	if !r.layout.IsReplicated() {
		candidates = append(candidates, nil)
	}

	// The first attempt writes to destination, and each later one to its own buffer.
	buffers := make([][]byte, len(candidates))
	defer releaseBuffers(buffers)
	var isDestinationUsed, isBusy atomic.Bool
	succeeded, err := r.client.runHedged(ctx, hedge.Request{
		Candidates: candidates, RequiredCount: 1, Slots: r.client.hedgeSlots, HedgeBytes: len(destination) * r.layout.DataShards,
		GetDelay: func(time.Duration) time.Duration { return r.client.load.getReadHedgeDelay() },
		Attempt: func(ctx context.Context, index int) error {
			buffer := destination
			if isDestinationUsed.Swap(true) {
				buffer = pool.Get(len(destination))
				buffers[index] = buffer
			}
			if candidates[index] == nil {
				if isBusy.Load() {
					return apierror.New(apierror.Busy, "reconstruction would add load")
				}
				return r.readStripe(ctx, others, offset, len(buffer), map[uint32][]byte{shardIndex: buffer})
			}
			err := r.client.getShardRange(ctx, candidates[index], pack.ShardID{Layout: r.layout.ID, Index: shardIndex}, offset, buffer)
			isBusy.Store(apierror.HasCode(err, apierror.Busy))
			return err
		},
	})
	if err == nil {
		copy(destination, buffers[succeeded[0]])
	}
	return err
}

// readStripes fills data, which has room for every data shard. It reads k shards once, whichever are missing.
func (r *packReader) readStripes(ctx context.Context, holders []*pb.Member, data []byte) error {
	holders = slices.SortedFunc(slices.Values(holders), func(a, b *pb.Member) int { return cmp.Compare(r.shardIndexes[a.GetId()], r.shardIndexes[b.GetId()]) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(2, wholePackConcurrency/r.layout.DataShards))
	for offset, shardSize := 0, r.layout.GetShardSize(); offset < shardSize; offset += maxSpanSize {
		length, destinations := min(maxSpanSize, shardSize-offset), map[uint32][]byte{}
		for index := range r.layout.DataShards {
			destinations[uint32(index)] = data[index*shardSize+offset:][:length]
		}
		if err := waitForPacer(ctx, length*r.layout.DataShards); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error { return r.readStripe(ctx, holders, offset, length, destinations) })
	}
	return group.Wait()
}

// readStripe reads the same range of k shards, and fills destinations, which maps indexes of data shards to buffers.
func (r *packReader) readStripe(ctx context.Context, holders []*pb.Member, offset, length int, destinations map[uint32][]byte) error {
	release, err := acquireBulkSlot(ctx, r.client.stripeSlots)
	if err != nil {
		return err
	}
	defer release()
	buffers := make([][]byte, len(holders))
	defer releaseBuffers(buffers)
	succeeded, err := r.client.runHedged(ctx, hedge.Request{
		Candidates: holders, RequiredCount: r.layout.DataShards, HedgeBytes: length,
		GetDelay: func(time.Duration) time.Duration { return r.client.load.getReadHedgeDelay() },
		Attempt: func(ctx context.Context, index int) error {
			buffers[index] = pool.Get(length)
			shardID := pack.ShardID{Layout: r.layout.ID, Index: r.shardIndexes[holders[index].GetId()]}
			return r.client.getShardRange(ctx, holders[index], shardID, offset, buffers[index])
		},
	})
	if err != nil {
		return fmt.Errorf("read %d shards: %w", r.layout.DataShards, err)
	}
	ranges := make([][]byte, r.layout.CountShards())
	for _, index := range succeeded {
		ranges[r.shardIndexes[holders[index].GetId()]] = buffers[index]
	}
	for index, destination := range destinations {
		if copy(destination, ranges[index]) > 0 {
			continue
		}
		reconstructedBytes.Add(float64(length))
		if err := r.layout.ReconstructRange(ranges, int(index), destination); err != nil {
			return fmt.Errorf("reconstruct shard %d: %w", index, err)
		}
	}
	return nil
}

func releaseBuffers(buffers [][]byte) {
	for _, buffer := range buffers {
		pool.Put(buffer)
	}
}
