package packclient

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/chunk"
	"github.com/quillfern/snapws/internal/pack"
	"github.com/quillfern/snapws/internal/redundancy"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxFramesInFlight bounds the frames of one pack that are being read or compressed.
	maxFramesInFlight = 32
	// frameMemory is the content buffer and the encoding buffer of one such frame.
	frameMemory = 3 * chunk.MaxSize
	// maxFrameChunks keeps a frame of tiny files from being read by one goroutine for long.
	maxFrameChunks = 512
)

// ReadFunc returns the content of refs[index]. The result may alias buffer, which has that chunk's size.
type ReadFunc = func(index int, buffer []byte) ([]byte, error)

// framePlan lists the chunks of one frame, and their indexes in the argument of Upload.
type framePlan struct {
	refs    []chunk.Ref
	indexes []int
	size    int
}

// getMaxPackBytes bounds what the frame adds to a pack.
func (f framePlan) getMaxPackBytes() int {
	return f.size + 1 + pack.GetIndexSize(len(f.refs)) - pack.GetIndexSize(0)
}

// Upload stores each distinct chunk of refs, in that order, in new packs. It calls read
// concurrently, and returns once every pack is durable (I1). The receipts in the result expire
// with the upload horizon, so a caller with very much data uploads and stages it in parts.
func (c *Client) Upload(ctx context.Context, refs []chunk.Ref, read ReadFunc) ([]*pb.Pack, error) {
	frames, err := planFrames(refs)
	if err != nil {
		return nil, err
	}
	remainingBytes := pack.GetIndexSize(0)
	for _, frame := range frames {
		remainingBytes += frame.getMaxPackBytes()
	}
	var records []*pb.Pack
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for len(frames) > 0 {
			// All memory of a pack is reserved at once, so no call waits while it holds a part.
			capacity := min(remainingBytes, pack.MaxSize)
			workerCount := min(len(frames), 2*runtime.GOMAXPROCS(0), maxFramesInFlight)
			if err := c.uploadMemory.Acquire(ctx, int64(capacity+workerCount*frameMemory)); err != nil {
				return err
			}
			buffer := c.packBuffers.getBuffer(capacity)
			builder := pack.NewBuilder(buffer)
			frameCount, err := fillPack(ctx, builder, frames, workerCount, read)
			c.uploadMemory.Release(int64(workerCount * frameMemory))
			for _, frame := range frames[:frameCount] {
				remainingBytes -= frame.getMaxPackBytes()
			}
			frames = frames[frameCount:]
			layout, data := builder.Finish()
			record := layout.ToProto(nil)
			records = append(records, record)
			if err != nil {
				c.releasePack(buffer)
				return err
			}
			group.Go(func() error {
				defer c.releasePack(buffer)
				return c.storeReplicas(ctx, layout, data, record)
			})
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return records, nil
}

func (c *Client) releasePack(buffer []byte) {
	c.packBuffers.putBuffer(buffer)
	c.uploadMemory.Release(int64(len(buffer)))
}

func planFrames(refs []chunk.Ref) ([]framePlan, error) {
	var frames []framePlan
	isPlanned := make(map[chunk.Hash]bool, len(refs))
	for index, ref := range refs {
		if ref.Size <= 0 || ref.Size > chunk.MaxSize {
			return nil, apierror.New(apierror.InvalidArgument, "chunk %s has size %d, expected 1 to %d", ref.Hash, ref.Size, chunk.MaxSize)
		}
		if isPlanned[ref.Hash] {
			continue
		}
		isPlanned[ref.Hash] = true
		if last := len(frames) - 1; last < 0 || frames[last].size+ref.Size > chunk.MaxSize || len(frames[last].refs) == maxFrameChunks {
			frames = append(frames, framePlan{})
		}
		frame := &frames[len(frames)-1]
		frame.refs, frame.indexes, frame.size = append(frame.refs, ref), append(frame.indexes, index), frame.size+ref.Size
	}
	return frames, nil
}

// fillPack encodes a prefix of frames in parallel, adds it to builder in order, and returns its length.
// It stops when the next frame might not fit, assuming that the frames in flight do not compress.
func fillPack(ctx context.Context, builder *pack.Builder, frames []framePlan, workerCount int, read ReadFunc) (int, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	var savedBytes atomic.Int64
	maxPackBytes, chunkCount, frameCount := pack.GetIndexSize(0), 0, 0
	previousAdded := make(chan struct{})
	close(previousAdded)
	for _, frame := range frames {
		maxPackBytes, chunkCount = maxPackBytes+frame.getMaxPackBytes(), chunkCount+len(frame.refs)
		if maxPackBytes-int(savedBytes.Load()) > pack.MaxSize || chunkCount > pack.MaxChunkCount {
			break
		}
		frameCount++
		previous, added := previousAdded, make(chan struct{})
		previousAdded = added
		group.Go(func() error {
			buffer := pool.Get(2 * chunk.MaxSize)
			defer pool.Put(buffer)
			encoded, err := encodeFrame(ctx, buffer[:0], frame, read)
			if err != nil {
				return err
			}
			savedBytes.Add(int64(frame.size + 1 - len(encoded)))
			select {
			case <-previous:
			case <-ctx.Done():
				return ctx.Err()
			}
			builder.AddFrame(frame.refs, encoded)
			close(added)
			return nil
		})
	}
	return frameCount, group.Wait()
}

func encodeFrame(ctx context.Context, destination []byte, frame framePlan, read ReadFunc) ([]byte, error) {
	content := pool.Get(chunk.MaxSize)[:0]
	defer pool.Put(content)
	for position, ref := range frame.refs {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		start := len(content)
		data, err := read(frame.indexes[position], content[start:start+ref.Size])
		if err != nil {
			return nil, err
		}
		if len(data) != ref.Size {
			return nil, fmt.Errorf("%w: chunk %s has %d bytes, expected %d", chunk.ErrCorrupt, ref.Hash, len(data), ref.Size)
		}
		content = append(content, data...)
		if err := chunk.Verify(ref.Hash, content[start:]); err != nil {
			return nil, err
		}
	}
	return chunk.Encode(destination, content), nil
}

// storeReplicas uploads the pack to f + 1 nodes across zones, and adds the receipts to record.
func (c *Client) storeReplicas(ctx context.Context, layout pack.Layout, data []byte, record *pb.Pack) error {
	// A holder's membership replaces this client's, which may be half a minute old.
	var reported *pb.Membership
	err := c.retryRequests(ctx, func() error {
		for {
			responses, err := c.addReplicas(ctx, cmp.Or(reported, c.cluster.GetMembership()), layout, data, record.Shards)
			for _, response := range responses {
				record.Shards, reported = append(record.Shards, response.GetReceipt()), response.GetMembership()
			}
			if len(responses) > 0 {
				continue
			}
			if apierror.HasCode(err, apierror.NoSpace) {
				return backoff.Permanent(err)
			}
			return err
		}
	})
	if err != nil {
		return fmt.Errorf("upload pack %s: %w", layout.PackID, err)
	}
	return nil
}

// addReplicas stores as many replicas as receipts lacks under membership. It returns the successes, also with an error.
func (c *Client) addReplicas(ctx context.Context, membership *pb.Membership, layout pack.Layout, data []byte, receipts []*pb.Shard) ([]*pb.PutShardResponse, error) {
	var holders, candidates, suspects []*pb.Member
	for _, member := range membership.GetMembers() {
		switch {
		case member.GetStatus() == pb.MemberStatus_MEMBER_STATUS_LEAVING:
		case slices.ContainsFunc(receipts, func(receipt *pb.Shard) bool { return receipt.GetNodeId() == member.GetId() }):
			holders = append(holders, member)
		case c.health.isSuspect(member):
			suspects = append(suspects, member)
		default:
			candidates = append(candidates, member)
		}
	}
	requiredCount := redundancy.CountToleratedFailures(membership) + 1 - len(holders)
	if requiredCount <= 0 {
		return nil, nil
	}
	candidates = append(SpreadOverZones(shuffleMembers(candidates), holders), shuffleMembers(suspects)...)
	responses := make([]*pb.PutShardResponse, len(candidates))
	_, err := c.runHedged(ctx, hedgedRequest{
		candidates: candidates, requiredCount: requiredCount, isPartialUseful: true, getDelay: getUploadHedgeDelay,
		attempt: func(ctx context.Context, index int) (err error) {
			responses[index], err = c.PutShard(ctx, candidates[index], layout.GetShardHeader(0), data)
			return err
		},
	})
	return slices.DeleteFunc(responses, func(response *pb.PutShardResponse) bool { return response == nil }), err
}

// getUploadHedgeDelay compares the replicas of one pack with each other, because no fixed time
// suits every link. At most f nodes fail, so one of the first f + 1 attempts succeeds.
func getUploadHedgeDelay(firstLatency time.Duration) time.Duration {
	if firstLatency == 0 {
		return uploadStallTimeout / 4
	}
	return minHedgeDelay + firstLatency
}
