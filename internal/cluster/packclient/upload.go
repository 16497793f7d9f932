package packclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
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
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxFramesInFlight bounds the frames of one pack that are being read or compressed.
	maxFramesInFlight = 32
	// frameMemory is the content buffer and the encoding buffer of one such frame.
	frameMemory = 3 * chunk.MaxSize
	// maxFrameChunks keeps a frame of tiny files from being read by one goroutine for long.
	maxFrameChunks = 512

	// An import below maxPipelinedBytes gets a pack for each minPipelinedPackBytes of content. See journal/large-commits.md.
	maxPipelinedBytes     = 4 * pack.MaxSize
	minPipelinedPackBytes = 12 << 20

	// maxBusyWait is how long a read or a large pack waits for busy nodes without progress.
	// It is half of the upload grace period, so that the receipt of the pack's first replica is still valid.
	maxBusyWait = 5 * time.Minute
	// uploadSilencePeriod is the time without progress after which a large upload is hedged even under overload.
	uploadSilencePeriod = 5 * time.Second
)

// ReadFunc returns the content of refs[index]. The result may alias buffer, which has that chunk's size.
type ReadFunc = func(index int, buffer []byte) ([]byte, error)

// UploadError is an upload that failed for lack of space, or because of its InventoryHeader. Packs are not durable, and may have left files.
type UploadError struct {
	Packs []*pb.Pack
	cause error
}

func (e *UploadError) Error() string { return e.cause.Error() }

// Unwrap keeps the cause's code.
func (e *UploadError) Unwrap() error { return e.cause }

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
	return c.uploadPacks(ctx, refs, read, math.MaxInt)
}

// UploadPipelined is Upload for an import. One that would fill only a few packs gets smaller ones, so that building, sending and syncing overlap.
func (c *Client) UploadPipelined(ctx context.Context, refs []chunk.Ref, read ReadFunc) ([]*pb.Pack, error) {
	if totalBytes := sumSizes(refs); totalBytes < maxPipelinedBytes {
		return c.uploadPacks(ctx, refs, read, totalBytes/max(totalBytes/minPipelinedPackBytes, 1)+1)
	}
	return c.Upload(ctx, refs, read)
}

func (c *Client) uploadPacks(ctx context.Context, refs []chunk.Ref, read ReadFunc, packBytes int) ([]*pb.Pack, error) {
	return c.buildPacks(ctx, refs, read, packBytes, func(int) StoreFunc {
		return func(ctx context.Context, layout pack.Layout, data []byte, record *pb.Pack) error {
			return c.storeReplicas(ctx, layout, data, record, nil)
		}
	})
}

func sumSizes(refs []chunk.Ref) (byteCount int) {
	for _, ref := range refs {
		byteCount += ref.Size
	}
	return byteCount
}

// StoreFunc stores one new pack durably, and completes its record.
type StoreFunc = func(ctx context.Context, layout pack.Layout, data []byte, record *pb.Pack) error

// BuildPacks is Upload with another way to store each pack.
func (c *Client) BuildPacks(ctx context.Context, refs []chunk.Ref, read ReadFunc, store StoreFunc) ([]*pb.Pack, error) {
	return c.buildPacks(ctx, refs, read, math.MaxInt, func(int) StoreFunc { return store })
}

// measureStripe returns how many of the first frames it takes to hold contentBytes, and the buffer size for their pack.
func measureStripe(frames []framePlan, contentBytes int) (frameCount, capacity int) {
	for capacity = pack.GetIndexSize(0); frameCount < len(frames) && contentBytes > 0; frameCount++ {
		contentBytes, capacity = contentBytes-frames[frameCount].size, capacity+frames[frameCount].getMaxPackBytes()
	}
	return frameCount, min(capacity, pack.MaxSize)
}

// buildPacks ends a pack when it is full, or has stripeBytes of uncompressed content.
func (c *Client) buildPacks(ctx context.Context, refs []chunk.Ref, read ReadFunc, stripeBytes int, getStore func(packIndex int) StoreFunc) ([]*pb.Pack, error) {
	frames, err := planFrames(refs)
	if err != nil {
		return nil, err
	}
	var records []*pb.Pack
	callContext := ctx
	addStored, stopRenewals := c.startRenewals(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for len(frames) > 0 {
			// All memory of a pack is reserved at once, so no call waits while it holds a part.
			stripeLength, capacity := measureStripe(frames, stripeBytes)
			workerCount := min(stripeLength, 2*runtime.GOMAXPROCS(0), maxFramesInFlight)
			if err := c.uploadMemory.Acquire(ctx, int64(capacity+workerCount*frameMemory)); err != nil {
				return err
			}
			buffer := c.packBuffers.getBuffer(capacity)
			builder := pack.NewBuilder(buffer)
			frameCount, err := fillPack(ctx, builder, frames[:stripeLength], workerCount, read)
			c.uploadMemory.Release(int64(workerCount * frameMemory))
			frames = frames[frameCount:]
			layout, data := builder.Finish()
			record, store := layout.ToProto(nil), getStore(len(records))
			records = append(records, record)
			if err != nil {
				c.releasePack(buffer)
				return err
			}
			group.Go(func() error {
				defer c.releasePack(buffer)
				err := store(ctx, layout, data, record)
				if err == nil {
					addStored(record)
				}
				return err
			})
		}
		return nil
	})
	err = group.Wait()
	if stopRenewals(); apierror.HasCode(err, apierror.NoSpace) {
		return nil, &UploadError{Packs: records, cause: err}
	} else if cause := context.Cause(callContext); err != nil && apierror.HasCode(cause, apierror.BaseExpired) {
		return nil, &UploadError{Packs: records, cause: cause}
	} else if err != nil {
		return nil, err
	}
	c.renewReceipts(callContext, records)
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

// storeReplicas uploads the pack to f + 1 nodes, those with preferredIDs or else across zones, and adds the receipts to record.
func (c *Client) storeReplicas(ctx context.Context, layout pack.Layout, data []byte, record *pb.Pack, preferredIDs []uint64) error {
	// A holder's membership replaces this client's, which may be half a minute old.
	var reported *pb.Membership
	uploadStart := time.Now()
	addMissingReplicas := func() error {
		for {
			attemptStart := time.Now()
			responses, err := c.addReplicas(ctx, cmp.Or(reported, c.cluster.GetMembership()), layout, data, record.Shards, preferredIDs)
			for _, response := range responses {
				record.Shards, reported = append(record.Shards, response.GetReceipt()), response.GetMembership()
			}
			if len(responses) > 0 {
				continue
			}
			if apierror.HasCode(err, apierror.Busy) {
				uploadStart = time.Now() // A busy node is no outage.
			}
			// An attempt on silent nodes takes long, so the next one must also end within RetryTimeout, which bounds a call without a deadline.
			_, hasDeadline := ctx.Deadline()
			isTooLate := !hasDeadline && time.Since(uploadStart)+time.Since(attemptStart) > c.RetryTimeout
			if apierror.HasCode(err, apierror.NoSpace) || isTooLate && apierror.HasCode(err, apierror.Unavailable) && len(record.Shards) == 0 {
				return retry.MarkPermanent(err)
			}
			return err
		}
	}
	var busyTimeout time.Duration
	if isLargeUpload(layout.GetShardHeader(0)) {
		busyTimeout = maxBusyWait
	}
	if err := c.retryWhileBusy(ctx, busyTimeout, addMissingReplicas); err != nil {
		return fmt.Errorf("upload pack %s: %w", layout.PackID, err)
	}
	return nil
}

// addReplicas stores as many replicas as receipts lacks under membership. It returns the successes, also with an error.
func (c *Client) addReplicas(
	ctx context.Context, membership *pb.Membership, layout pack.Layout, data []byte, receipts []*pb.Shard, preferredIDs []uint64,
) ([]*pb.PutShardResponse, error) {
	var holders, candidates, suspects, leaving []*pb.Member
	countsLeaving := redundancy.CountsOneLeavingMember(membership)
	for _, member := range membership.GetMembers() {
		switch isLeaving := redundancy.IsLeaving(member); {
		case isLeaving && !countsLeaving:
		case slices.ContainsFunc(receipts, func(receipt *pb.Shard) bool { return receipt.GetNodeId() == member.GetId() }):
			if holders = append(holders, member); isLeaving {
				countsLeaving, leaving = false, nil
			}
		case isLeaving:
			leaving = append(leaving, member)
		case c.health.IsSuspect(member):
			suspects = append(suspects, member)
		default:
			candidates = append(candidates, member)
		}
	}
	requiredCount := redundancy.CountToleratedFailures(membership) + 1 - len(holders)
	if requiredCount <= 0 {
		return nil, nil
	}
	candidates = slices.Concat(moveToFront(SpreadOverZones(shuffleMembers(candidates), holders), preferredIDs), shuffleMembers(suspects), leaving)
	responses := make([]*pb.PutShardResponse, len(candidates))
	header, progressTimes := layout.GetShardHeader(0), make([]atomic.Pointer[time.Time], len(candidates))
	_, err := c.runHedged(ctx, hedge.Request{
		Candidates: candidates, RequiredCount: requiredCount, IsPartialUseful: true, GetDelay: c.GetUploadHedgeDelay,
		Attempt: func(ctx context.Context, index int) (err error) {
			recordProgress := func() { progressTimes[index].Store(new(time.Now())) }
			recordProgress()
			if responses[index], err = c.putShard(ctx, candidates[index], header, data, recordProgress); apierror.HasCode(err, apierror.Busy) {
				c.load.recordBusyUpload()
			}
			return err
		},
		// If every replica is slow, or nodes refuse uploads, the cause is load, to which a hedge would add.
		IsProgressing: func(index int, firstLatency time.Duration) bool {
			progressTime := progressTimes[index].Load()
			return isLargeUpload(header) && (firstLatency == 0 || c.load.isOverloaded()) && (progressTime == nil || time.Since(*progressTime) < uploadSilencePeriod)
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
