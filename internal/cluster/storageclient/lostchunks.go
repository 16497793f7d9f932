package storageclient

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
)

const defaultLossProbeTimeout = 200 * time.Millisecond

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
		go func() { statuses <- c.pollForLoss(ctx, target) }()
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

// pollForLoss returns the linearizable status of target, or nil. A silent target must first answer a probe, so that it costs pollTimeout only once.
func (c *Client) pollForLoss(ctx context.Context, target *node) *pb.GetNodeStatusResponse {
	if target.isSilent.Load() && !c.probeSilentNode(ctx, target) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	start := time.Now()
	status, err := c.getNodeStatus(ctx, target.api, &pb.GetNodeStatusRequest{IsLinearizable: true})
	target.isSilent.Store(err != nil && time.Since(start) > c.lossProbeTimeout)
	return status
}

// probeSilentNode reports whether target returns its local status within lossProbeTimeout. A later response still clears isSilent.
func (c *Client) probeSilentNode(ctx context.Context, target *node) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	go func() {
		defer cancel()
		if _, err := c.getNodeStatus(ctx, target.api, &pb.GetNodeStatusRequest{}); err == nil {
			target.isSilent.Store(false)
		}
	}()
	select {
	case <-ctx.Done():
	case <-time.After(c.lossProbeTimeout):
	}
	return !target.isSilent.Load()
}
