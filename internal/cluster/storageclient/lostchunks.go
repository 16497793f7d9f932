package storageclient

import (
	"context"
	"slices"
	"strconv"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

// discoverLoss updates MayHaveLostChunks before format version 3, because a leader of an earlier release reports no loss.
// declare-lost changes the membership, so one conclusive poll of the nodes suffices for each membershipChangeIndex.
func (c *Client) discoverLoss(ctx context.Context, membershipChangeIndex uint64) {
	c.mutex.Lock()
	isKnown := c.mayHaveLostChunks || c.formatVersion >= format.StateVersion3 || c.lossPollIndex == membershipChangeIndex
	c.mutex.Unlock()
	if isKnown {
		return
	}
	select {
	case <-ctx.Done():
	case <-c.lossPolls.DoChan(strconv.FormatUint(membershipChangeIndex, 10), func() (any, error) {
		if c.pollUpgradedNode(context.WithoutCancel(ctx)) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.lossPollIndex = membershipChangeIndex
		}
		return struct{}{}, nil
	}):
	}
}

// pollUpgradedNode asks every node for its status, until one that supports format version 3 has answered, or for at most pollTimeout.
// The poll is conclusive if such a node has answered, or every node has.
func (c *Client) pollUpgradedNode(ctx context.Context) (isConclusive bool) {
	c.mutex.Lock()
	nodes := slices.Clone(c.nodes)
	c.mutex.Unlock()
	statuses := make(chan *pb.GetNodeStatusResponse, len(nodes))
	for _, target := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, pollTimeout)
			defer cancel()
			status, _ := c.getNodeStatus(ctx, target.api, &pb.GetNodeStatusRequest{IsLinearizable: true}) // An error leaves status nil.
			statuses <- status
		}()
	}
	isConclusive = true
	for range nodes {
		status := <-statuses
		if status.GetNode().GetSupportedFormatVersion() >= format.StateVersion3 {
			return true
		}
		isConclusive = isConclusive && status != nil
	}
	return isConclusive
}
