package packclient

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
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
	// defaultReceiptRenewalInterval lets several renewals fail within the upload grace period of ten minutes.
	defaultReceiptRenewalInterval = time.Minute
)

// startRenewals keeps the receipts of the packs that are passed to addStored from expiring, until stop is called. Only it uses those records meanwhile.
func (c *Client) startRenewals(ctx context.Context) (addStored func(*pb.Pack), stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	var stored []*pb.Pack
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for ticks := time.Tick(c.ReceiptRenewalInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			mutex.Lock()
			records := slices.Clone(stored)
			mutex.Unlock()
			c.confirmReceipts(ctx, records, defaultReceiptRenewalInterval, func(uint64) bool { return true })
		}
	})
	addStored = func(record *pb.Pack) {
		mutex.Lock()
		defer mutex.Unlock()
		stored = append(stored, record)
	}
	return addStored, func() { cancel(); renewer.Wait() }
}

// renewReceipts replaces the receipts of holders that have restarted during an upload, which apply would refuse.
func (c *Client) renewReceipts(ctx context.Context, records []*pb.Pack) {
	membership := c.reportedMembership.Load()
	hasRestarted := map[uint64]bool{}
	for _, record := range records {
		for _, receipt := range record.GetShards() {
			if redundancy.FindMember(membership, receipt.GetNodeId()).GetBootId() != receipt.GetBootId() {
				hasRestarted[receipt.GetNodeId()] = true // Boot IDs have no order, so any of its receipts may be the older one.
			}
		}
	}
	c.confirmReceipts(ctx, records, renewalTimeout, func(nodeID uint64) bool { return hasRestarted[nodeID] })
}

// confirmReceipts replaces the receipts of the selected holders. A receipt stays as it is if its holder does not confirm the file within timeout.
func (c *Client) confirmReceipts(ctx context.Context, records []*pb.Pack, timeout time.Duration, isSelected func(nodeID uint64) bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	membership := c.reportedMembership.Load()
	var renewals errgroup.Group
	renewals.SetLimit(maxConcurrentRenewals)
	for _, record := range records {
		layout, err := pack.ParseLayout(record)
		for position, receipt := range record.GetShards() {
			member := redundancy.FindMember(membership, receipt.GetNodeId())
			if err != nil || member == nil || !isSelected(member.GetId()) {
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
