package storageclient

import (
	"context"
	"fmt"
	"time"

	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// ChangePollPeriod is how long the leader holds a poll for changes while no generation is committed.
	ChangePollPeriod = 5 * time.Second
	// changePollTimeout bounds an attempt whose reply was lost while the leader stayed.
	changePollTimeout = 2 * ChangePollPeriod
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

// readChanges joins the pages of a generation that exceeds one.
func (c *Client) readChanges(ctx context.Context, request *pb.PollChangesRequest) ([]*pb.GenerationChanges, error) {
	var earlier []*pb.PathChange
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
		if first.Changes = append(earlier, first.GetChanges()...); !response.GetIsIncomplete() {
			return response.GetGenerations(), nil
		}
		earlier = first.GetChanges()
		request.AfterPath = earlier[len(earlier)-1].GetPath()
	}
}
