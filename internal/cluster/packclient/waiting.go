package packclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/hedge"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// WaitingReadHeader marks a request that a run waits for. A node does not queue it behind bulk reads, and gives it most of a saturated link.
	WaitingReadHeader = "Snapws-Waiting-Read"
	// Each ExtractParameter of a request for one frame is "OFFSET-LENGTH" of a part of the decoded frame. A node that
	// knows it sends only those parts, and sets ExtractedHeader. One of an earlier release sends the frame.
	ExtractParameter = "extract"
	ExtractedHeader  = "Snapws-Extracted"
	// MaxExtractCount bounds the parts of one request.
	MaxExtractCount = 64

	warmConnectionCount = 2
	// extractHedgeDelay is below the delay of bulk reads, which follows their much longer latency.
	extractHedgeDelay = 80 * time.Millisecond
)

type waitingReadKey struct{}

// WithWaitingRead marks the reads under the returned context as those that a run waits for. They have their own
// connections, take no slot of bulk reads, and receive only their chunks of a frame. The caller bounds their number.
func WithWaitingRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, waitingReadKey{}, true)
}

func isWaitingRead(ctx context.Context) bool { return ctx.Value(waitingReadKey{}) != nil }

func acquireBulkSlot(ctx context.Context, slots *semaphore.Weighted) (release func(), err error) {
	if isWaitingRead(ctx) {
		return func() {}, nil
	}
	return func() { slots.Release(1) }, slots.Acquire(ctx, 1)
}

// WarmConnections spares the next waiting reads a handshake with any member.
func (c *Client) WarmConnections(ctx context.Context) {
	var group sync.WaitGroup
	for _, member := range c.cluster.GetMembership().GetMembers() {
		for range warmConnectionCount {
			group.Go(func() { c.probeMember(ctx, member) })
		}
	}
	group.Wait()
}

// ReachesEveryPack reports whether all members but f answer a waiting read. By I1, those can rebuild any pack. It makes one attempt.
func (c *Client) ReachesEveryPack(ctx context.Context) bool {
	membership := c.cluster.GetMembership()
	members := membership.GetMembers()
	results := make(chan bool, len(members))
	for _, member := range members {
		go func() { results <- c.probeMember(context.WithoutCancel(ctx), member) }() // Canceling a request would close its connection.
	}
	for allowedCount, pendingCount := redundancy.CountToleratedFailures(membership), len(members); pendingCount > allowedCount; pendingCount-- {
		select {
		case hasAnswered := <-results:
			if !hasAnswered {
				allowedCount--
			}
		case <-ctx.Done():
			return false
		}
		if allowedCount < 0 {
			return false
		}
	}
	return len(members) > 0
}

// probeMember reports whether member answers on a connection for waiting reads.
func (c *Client) probeMember(ctx context.Context, member *pb.Member) (hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, readStallTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+member.GetAddress()+ShardPathPrefix, nil)
	if err != nil || failpoint.Inject(ctx, "packclient.probe-member") != nil {
		return false
	}
	request.Header.Set(WaitingReadHeader, "1")
	response, err := c.WaitingReadClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxMessageSize))
	return err == nil && response.StatusCode == http.StatusNotFound // The path names no shard.
}

// extractChunks has a holder decode the one frame of chunks. It is not done if the whole frame is as cheap, or if it failed.
func (b *readBatch) extractChunks(ctx context.Context, reader *packReader, chunks []locatedChunk) (isDone bool, _ error) {
	frame, shardSize := chunks[0].Location, reader.layout.GetShardSize()
	shardIndex, offset, length := frame.FrameOffset/uint32(shardSize), int(frame.FrameOffset)%shardSize, int(frame.FrameLength)
	query, byteCount := fmt.Sprintf("?offset=%d&length=%d", offset, length), 0
	for _, located := range chunks {
		size := b.refs[located.refIndex].Size
		query, byteCount = fmt.Sprintf("%s&%s=%d-%d", query, ExtractParameter, located.ChunkOffset, size), byteCount+size
	}
	if byteCount+1 >= length || offset+length > shardSize || len(chunks) > MaxExtractCount {
		return false, nil
	}
	candidates, others := reader.splitHolders(reader.orderHolders(), shardIndex)
	if !reader.layout.IsReplicated() {
		candidates = append(candidates, nil)
	}
	results := make([][]chunk.Content, len(candidates))
	var isBusy atomic.Bool
	succeeded, err := b.client.runHedged(ctx, hedge.Request{
		Candidates: candidates, RequiredCount: 1, HedgeBytes: length * reader.layout.DataShards,
		GetDelay: func(time.Duration) time.Duration { return b.client.load.getExtractHedgeDelay() },
		Attempt: func(ctx context.Context, index int) (err error) {
			var data []byte
			var isExtracted bool
			startTime := time.Now()
			if member := candidates[index]; member != nil {
				data, isExtracted, err = b.client.getFrameParts(ctx, member, getShardURL(member, pack.ShardID{Layout: reader.layout.ID, Index: shardIndex})+query)
				isBusy.Store(apierror.HasCode(err, apierror.Busy))
			} else if isBusy.Load() {
				return apierror.New(apierror.Busy, "reconstruction would add load")
			} else {
				data = make([]byte, length)
				err = reader.readStripe(ctx, others, offset, length, map[uint32][]byte{shardIndex: data})
			}
			if err == nil && !isExtracted {
				data, err = chunk.Decode(nil, data)
			}
			if err == nil {
				b.client.load.recordExtractLatency(time.Since(startTime))
				results[index], err = b.cutChunks(data, isExtracted, chunks)
			}
			return err
		},
	})
	if err != nil {
		return ctx.Err() != nil, err
	}
	return true, b.deliverContents(results[succeeded[0]], chunks)
}

// getFrameParts makes one attempt.
func (c *Client) getFrameParts(ctx context.Context, member *pb.Member, url string) (data []byte, isExtracted bool, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, readStallTimeout, errStalled)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, false, err
	}
	err = c.sendRequest(member, request, func(response *http.Response) error {
		if response.ContentLength < 0 || response.ContentLength > chunk.MaxEncodedSize {
			return errors.New("the response's Content-Length is not that of a frame")
		}
		data, isExtracted = make([]byte, response.ContentLength), response.Header.Get(ExtractedHeader) != ""
		count, err := io.ReadFull(response.Body, data)
		storageFetchBytes.Add(float64(count))
		c.health.RecordReceived(member, count)
		return err
	})
	return data, isExtracted, err
}
