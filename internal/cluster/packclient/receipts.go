package packclient

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/format/redundancy"
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// renewalTimeout bounds all renewals of one upload. A node answers them soon after its boot ID is recorded.
	renewalTimeout        = 5 * time.Second
	maxConcurrentRenewals = 16
)

// renewReceipts replaces the receipts of holders that have restarted during an upload, which apply would refuse.
// A receipt stays as it is if its holder does not confirm the file.
func (c *Client) renewReceipts(ctx context.Context, records []*pb.Pack) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	membership := c.reportedMembership.Load()
	hasRestarted := map[uint64]bool{}
	for _, record := range records {
		for _, receipt := range record.GetShards() {
			if redundancy.FindMember(membership, receipt.GetNodeId()).GetBootId() != receipt.GetBootId() {
				hasRestarted[receipt.GetNodeId()] = true // Boot IDs have no order, so any of its receipts may be the older one.
			}
		}
	}
	var renewals errgroup.Group
	renewals.SetLimit(maxConcurrentRenewals)
	for _, record := range records {
		layout, err := pack.ParseLayout(record)
		for position, receipt := range record.GetShards() {
			member := redundancy.FindMember(membership, receipt.GetNodeId())
			if err != nil || member == nil || !hasRestarted[member.GetId()] {
				continue
			}
			renewals.Go(func() error {
				return retry.Policy{InitialDelay: 50 * time.Millisecond, MaxDelay: 500 * time.Millisecond}.RunAttempts(ctx, func() error {
					renewed, err := c.confirmShard(ctx, member, layout.GetShardHeader(receipt.GetIndex()))
					if err == nil {
						record.Shards[position] = renewed
					} else if !apierror.From(err).Code.IsRetryable() {
						return retry.MarkPermanent(err)
					}
					return err
				})
			})
		}
	}
	_ = renewals.Wait() // Apply decides whether enough receipts are valid.
}

// confirmShard returns a new receipt for a shard that member has stored.
func (c *Client) confirmShard(ctx context.Context, member *pb.Member, header pack.ShardHeader) (*pb.Shard, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, getShardURL(member, header.ID), bytes.NewReader(header.Encode()))
	if err != nil {
		return nil, err
	}
	response, err := c.requestReceipt(member, header, request)
	return response.GetReceipt(), err
}
