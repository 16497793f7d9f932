package packclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/hedge"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/bulkwork"
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// MaxResolveCount bounds the hashes of one ResolveChunks request.
	MaxResolveCount = 8192
	// maxBatchesPerCall lets one batch resolve while another is read.
	maxBatchesPerCall = 3
	// maxSpansPerBatch leaves span slots for other calls.
	maxSpansPerBatch = 24
	// maxSpanGap is the most unneeded bytes that a span includes to save a request.
	maxSpanGap = 16 << 10

	// decodeBufferSize bounds the decoded bytes of one delivery.
	decodeBufferSize = 2 << 20

	resolveTimeout = 10 * time.Second
)

// DeliverFunc receives one verified chunk. It is called concurrently, must not keep
// data, and must not wait for another read of the same Client.
type DeliverFunc = func(hash chunk.Hash, data []byte) error

// DeliverFrameFunc is a DeliverFunc for chunks that are neighbours in a pack.
type DeliverFrameFunc = func(chunks []chunk.Content) error

// ReadChunks is ReadFrames with one call of deliver for each chunk.
func (c *Client) ReadChunks(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver DeliverFunc) error {
	return c.ReadFrames(ctx, workspaceID, minIndex, refs, func(chunks []chunk.Content) error {
		for _, content := range chunks {
			if err := deliver(content.Hash, content.Data); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReadFrames delivers each distinct chunk of refs once. The workspace has those chunks
// at log index minIndex; 0 asks for a linearizable read. Path order is the fastest order of refs.
// The error is not_found for a chunk that the workspace does not have, that of deliver, or retryable.
func (c *Client) ReadFrames(ctx context.Context, workspaceID id.Workspace, minIndex uint64, refs []chunk.Ref, deliver DeliverFrameFunc) error {
	isListed := make(map[chunk.Hash]bool, len(refs))
	distinct := make([]chunk.Ref, 0, len(refs))
	for _, ref := range refs {
		if !isListed[ref.Hash] {
			isListed[ref.Hash], distinct = true, append(distinct, ref)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesPerCall)
	for refs := range slices.Chunk(distinct, MaxResolveCount) {
		batch := &readBatch{client: c, workspaceID: workspaceID, minIndex: minIndex, deliver: deliver, refs: refs}
		group.Go(func() error { return batch.readAll(ctx) })
	}
	return group.Wait()
}

// readBatch reads chunks in rounds. Each round resolves what is still missing, so it follows a
// chunk that compaction or re-encoding has moved.
type readBatch struct {
	client      *Client
	workspaceID id.Workspace
	minIndex    uint64
	deliver     DeliverFrameFunc
	// refs are the chunks that were missing when the round began.
	refs        []chunk.Ref
	isDelivered []bool
	// hasFailed makes later rounds ask a random node, because the preferred one may have an old catalog.
	hasFailed bool
}

// locatedChunk is refs[refIndex] of a batch.
type locatedChunk struct {
	Location
	refIndex int
}

// deliveryError keeps an error of the caller apart from a failed or corrupt read.
type deliveryError struct{ cause error }

func (e deliveryError) Error() string { return e.cause.Error() }

func (b *readBatch) readAll(ctx context.Context) error {
	for len(b.refs) > 0 {
		err := b.client.retryWhileBusy(ctx, maxBusyWait, func() error {
			b.isDelivered = make([]bool, len(b.refs))
			err := b.readRound(ctx)
			if failure, ok := errors.AsType[deliveryError](err); ok {
				return retry.MarkPermanent(failure.cause)
			}
			if apierror.HasCode(err, apierror.NotFound) || apierror.HasCode(err, apierror.InvalidArgument) {
				return retry.MarkPermanent(err)
			}
			b.hasFailed = b.hasFailed || err != nil
			if b.removeDelivered() {
				return nil
			}
			return cmp.Or[error](err, apierror.New(apierror.Unavailable, "storage resolved none of %d chunks", len(b.refs)))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeDelivered reports whether the round delivered anything.
func (b *readBatch) removeDelivered() bool {
	missing := b.refs[:0]
	for index, ref := range b.refs {
		if !b.isDelivered[index] {
			missing = append(missing, ref)
		}
	}
	hasProgressed := len(missing) < len(b.refs)
	b.refs = missing
	return hasProgressed
}

func (b *readBatch) readRound(ctx context.Context) error {
	locations, err := b.locateChunks(ctx)
	if err != nil {
		return err
	}
	return b.readLocated(ctx, locations, 0)
}

// readLocated reads the chunks that have a location. It asks the member with the ID firstHolder first.
func (b *readBatch) readLocated(ctx context.Context, locations []Location, firstHolder uint64) error {
	spans, err := planSpans(locations, isWaitingRead(ctx))
	if err != nil {
		return err
	}
	// A failed span does not stop the others: the next round repeats only what is missing.
	var spanErr error
	var recordOnce sync.Once
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSpansPerBatch)
	for _, span := range spans {
		group.Go(func() error {
			reader := *span[0].reader
			reader.firstHolder = firstHolder
			err := b.readSpan(ctx, &reader, span)
			if _, ok := errors.AsType[deliveryError](err); ok {
				return err
			}
			if err != nil {
				recordOnce.Do(func() { spanErr = err })
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), spanErr)
}

// resolveChunks locates the batch's chunks and delivers the inline ones. It confirms not_found, which fails a run's read, with a
// linearizable request: a cache segment holds chunks of several generations, so the caller's minIndex may be older than some.
func (b *readBatch) resolveChunks(ctx context.Context) (*pb.ResolveChunksResponse, error) {
	response, err := b.resolveChunksAt(ctx, b.minIndex)
	if b.minIndex != 0 && apierror.HasCode(err, apierror.NotFound) {
		return b.resolveChunksAt(ctx, 0)
	}
	return response, err
}

func (b *readBatch) resolveChunksAt(ctx context.Context, minIndex uint64) (*pb.ResolveChunksResponse, error) {
	if err := b.client.resolveSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.client.resolveSlots.Release(1)
	request := &pb.ResolveChunksRequest{MinIndex: minIndex, WorkspaceId: b.workspaceID.Bytes(), Hashes: make([]byte, 0, len(b.refs)*chunk.HashSize)}
	for index := range b.refs {
		request.Hashes = append(request.Hashes, b.refs[index].Hash[:]...)
	}
	// The executors of a zone ask the same node about a workspace, so one node caches its indexes.
	candidates := b.client.preferOwnZone(RankMembers(b.client.cluster.GetMembership().GetMembers(), request.WorkspaceId))
	if b.hasFailed {
		shuffleMembers(candidates)
	}
	responses, refusals := make([]*pb.ResolveChunksResponse, len(candidates)), make([]error, len(candidates))
	succeeded, err := b.client.runHedged(ctx, hedge.Request{
		Candidates: candidates, RequiredCount: 1,
		GetDelay: func(time.Duration) time.Duration {
			return b.client.load.getReadHedgeDelay() + time.Duration(len(b.refs))*10*time.Microsecond
		},
		Attempt: func(ctx context.Context, index int) error {
			ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
			defer cancel()
			response, err := b.client.GetService(candidates[index]).ResolveChunks(ctx, request)
			storageFetchBytes.Add(float64(proto.Size(response)))
			if responses[index], err = response, ConvertError(candidates[index], err); apierror.HasCode(err, apierror.NotFound) {
				refusals[index], err = err, nil
			}
			return err
		},
	})
	if err != nil {
		return nil, fmt.Errorf("resolve chunks: %w", err)
	}
	if refusal := refusals[succeeded[0]]; refusal != nil {
		return nil, refusal
	}
	response := responses[succeeded[0]]
	err = b.deliverInline(response.GetInlineChunks())
	response.InlineChunks = nil
	return response, err
}

// deliverInline relies on the response listing inline chunks in the order of the request.
func (b *readBatch) deliverInline(inlineChunks []*pb.InlineChunk) error {
	index := 0
	for _, inline := range inlineChunks {
		for index < len(b.refs) && !bytes.Equal(b.refs[index].Hash[:], inline.GetHash()) {
			index++
		}
		if index == len(b.refs) {
			return apierror.New(apierror.Unavailable, "storage returned the unexpected inline chunk %x", inline.GetHash())
		}
		if err := b.deliverFrame(inline.GetData(), []locatedChunk{{refIndex: index}}); errors.Is(err, chunk.ErrCorrupt) {
			return apierror.New(apierror.Unavailable, "read an inline chunk: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// deliverFrame decodes a frame, and verifies and delivers those of its chunks that are still missing.
func (b *readBatch) deliverFrame(encoded []byte, chunks []locatedChunk) error {
	frame, err := chunk.Decode(nil, encoded)
	if err != nil {
		return err
	}
	contents, err := b.cutChunks(frame, false, chunks)
	if err != nil {
		return err
	}
	return b.deliverContents(contents, chunks)
}

// cutChunks verifies and returns those of chunks that are still missing. data is their decoded frame or, if isExtracted, their concatenation.
func (b *readBatch) cutChunks(data []byte, isExtracted bool, chunks []locatedChunk) ([]chunk.Content, error) {
	contents, offset := make([]chunk.Content, 0, len(chunks)), 0
	for _, located := range chunks {
		ref := b.refs[located.refIndex]
		if !isExtracted {
			offset = int(located.ChunkOffset)
		}
		if !b.isDelivered[located.refIndex] {
			content, err := pack.ExtractChunk(data, offset, ref)
			if err != nil {
				return nil, err
			}
			contents = append(contents, chunk.Content{Hash: ref.Hash, Data: content})
		}
		offset += ref.Size
	}
	return contents, nil
}

func (b *readBatch) deliverContents(contents []chunk.Content, chunks []locatedChunk) error {
	if len(contents) == 0 {
		return nil
	}
	if err := b.deliver(contents); err != nil {
		return deliveryError{err}
	}
	for _, located := range chunks {
		b.isDelivered[located.refIndex] = true
	}
	return nil
}

// planSpans groups the chunks that have a location into spans: runs of nearby frames of one pack, or single frames.
// The spans are in the order of locations.
func planSpans(locations []Location, isByFrame bool) ([][]locatedChunk, error) {
	chunks := make([]locatedChunk, 0, len(locations))
	for index, location := range locations {
		if location.IsKnown() {
			chunks = append(chunks, locatedChunk{location, index})
		}
	}
	slices.SortFunc(chunks, func(a, b locatedChunk) int {
		return cmp.Or(
			bytes.Compare(a.reader.layout.PackID[:], b.reader.layout.PackID[:]),
			cmp.Compare(a.FrameOffset, b.FrameOffset), cmp.Compare(a.FrameLength, b.FrameLength), cmp.Compare(a.ChunkOffset, b.ChunkOffset),
		)
	})
	var spans [][]locatedChunk
	for len(chunks) > 0 {
		first, count := chunks[0], 1
		for ; count < len(chunks); count++ {
			next, end := chunks[count], chunks[count-1].getFrameEnd()
			isNear := !isByFrame && int(next.FrameOffset) <= end+maxSpanGap && next.getFrameEnd() <= int(first.FrameOffset)+maxSpanSize
			if next.GetFrame().Pack != first.GetFrame().Pack || !isNear && next.FrameOffset != first.FrameOffset {
				break
			}
			if next.getFrameEnd() < end {
				return nil, errInvalidLocations
			}
		}
		spans, chunks = append(spans, chunks[:count]), chunks[count:]
	}
	slices.SortFunc(spans, func(a, b []locatedChunk) int { return a[0].refIndex - b[0].refIndex })
	return spans, nil
}

func (b *readBatch) readSpan(ctx context.Context, reader *packReader, span []locatedChunk) error {
	if isWaitingRead(ctx) {
		if isDone, err := b.extractChunks(ctx, reader, span); isDone {
			return err
		}
	}
	release, err := acquireBulkSlot(ctx, b.client.spanSlots)
	if err != nil {
		return err
	}
	defer release()
	start := int(span[0].FrameOffset)
	data, frameBuffer := pool.Get(span[len(span)-1].getFrameEnd()-start), pool.Get(decodeBufferSize)
	defer releaseBuffers([][]byte{data, frameBuffer})
	read := func(holders []*pb.Member) error { return reader.readRange(ctx, holders, start, data) }
	return reader.readVerified(read, func() error {
		return bulkwork.GetLimiter(ctx).RunTask(ctx, func() error { return b.deliverSpan(frameBuffer, data, span) })
	})
}

// deliverSpan delivers as many frames at once as buffer holds, because the cache then needs fewer writes.
func (b *readBatch) deliverSpan(buffer, data []byte, span []locatedChunk) error {
	var contents []chunk.Content
	start, free, deliveredCount := int(span[0].FrameOffset), buffer, 0
	for index := 0; index < len(span); {
		first, end := span[index], index+1
		for end < len(span) && span[end].FrameOffset == first.FrameOffset {
			end++
		}
		encoded := data[int(first.FrameOffset)-start : first.getFrameEnd()-start]
		frame, err := chunk.Decode(free, encoded)
		if err != nil {
			return err
		}
		cut, err := b.cutChunks(frame, false, span[index:end])
		if err != nil {
			return err
		}
		if contents, free, index = append(contents, cut...), free[len(frame):], end; index == len(span) || len(free) < 2*chunk.MaxSize {
			if err := b.deliverContents(contents, span[deliveredCount:index]); err != nil {
				return err
			}
			contents, free, deliveredCount = contents[:0], buffer, index
		}
	}
	return nil
}
