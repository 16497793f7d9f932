package storageclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// ChangePollPeriod is how long the leader holds a poll for changes while no generation is committed.
	ChangePollPeriod = 5 * time.Second
	// changePollTimeout bounds an attempt whose reply was lost while the leader stayed.
	changePollTimeout = 2 * ChangePollPeriod
	// minBytesPerChange is the memory of a decoded change, beyond its encoding.
	minBytesPerChange = 96
	// maxUncheckedChangeBytes keeps an ordinary commit from waiting for memory.
	maxUncheckedChangeBytes = 32 << 10
	// ChangesSubject names the result of PollChanges in the errors of a memorylimit.Heap.
	ChangesSubject = "the list of the next generation's changes"
)

// PollChanges returns some of the generations after afterGeneration, or none after ChangePollPeriod.
// It fails with base_expired if storage has recovered from a loss since QueryFenceIndex returned fenceIndex, unless that is nil.
// Concurrent calls with the same arguments share one request and its result, which they must not modify.
func (c *Client) PollChanges(ctx context.Context, workspaceID []byte, afterGeneration uint64, fenceIndex *uint64) ([]*pb.GenerationChanges, error) {
	request := &pb.PollChangesRequest{WorkspaceId: workspaceID, AfterGeneration: afterGeneration, FenceIndex: fenceIndex}
	key := fmt.Sprintf("%x/%d/%t/%d", workspaceID, afterGeneration, fenceIndex != nil, request.GetFenceIndex())
	results := c.changePolls.DoChan(key, func() (any, error) {
		// The request outlives its first caller by one poll, or one outage timeout, at most.
		return c.readChanges(context.WithoutCancel(ctx), request)
	})
	select {
	case result := <-results:
		return result.Val.([]*pb.GenerationChanges), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// QueryFenceIndex returns GlobalRecord.fence_index from a linearizable read. A node that is catching up has a lower one.
func (c *Client) QueryFenceIndex(ctx context.Context) (*uint64, error) {
	status, err := CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.GetNodeStatusResponse, error) {
		return c.getNodeStatus(ctx, api, &pb.GetNodeStatusRequest{IsLinearizable: true})
	})
	if err != nil {
		return nil, err
	}
	return new(status.GetFenceIndex()), nil
}

// GetFenceIndex returns the GlobalRecord.fence_index that the client has last adopted, which may be stale.
func (c *Client) GetFenceIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fenceIndex
}

// estimateChangeBytes returns the memory of response, and of one encoding of it.
func estimateChangeBytes(response *pb.PollChangesResponse) int64 {
	byteCount := 2 * proto.Size(response)
	for _, generation := range response.GetGenerations() {
		byteCount += len(generation.GetChanges()) * minBytesPerChange
	}
	return int64(byteCount)
}

// readChanges joins the pages of a generation that exceeds one. It fails with memorylimit.ErrExhausted while they do not fit in memory.
func (c *Client) readChanges(ctx context.Context, request *pb.PollChangesRequest) ([]*pb.GenerationChanges, error) {
	var earlier []*pb.PathChange
	var byteCount int64
	for {
		response, err := CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.PollChangesResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, changePollTimeout)
			defer cancel()
			return api.PollChanges(ctx, request)
		})
		if len(response.GetGenerations()) == 0 {
			return nil, err
		}
		first := response.GetGenerations()[0]
		if byteCount += estimateChangeBytes(response); byteCount > maxUncheckedChangeBytes {
			heap := memorylimit.GetHeap()
			if err := cmp.Or(heap.CheckSize(memorylimit.NewWork, byteCount, ChangesSubject), heap.Check(memorylimit.NewWork, 0, ChangesSubject)); err != nil {
				return nil, err
			}
		}
		if first.Changes = append(earlier, first.GetChanges()...); !response.GetIsIncomplete() {
			return response.GetGenerations(), nil
		}
		earlier = first.GetChanges()
		request.AfterPath = earlier[len(earlier)-1].GetPath()
	}
}
