// Package storageclient calls the storage nodes. It holds the one retry
// policy: leader discovery, failover, hedged reads and backoff.
package storageclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/identity"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// outageTimeout ends a call whose context has no deadline, once storage has been unavailable that long.
	outageTimeout   = 10 * time.Second
	refreshInterval = 30 * time.Second
	// A retry adds to a busy node's load, so it waits busyDelayFactor times as long as one during an election.
	busyDelayFactor = 32
	maxBusyDelay    = 4 * time.Second
	// suspicionPeriod is how long a node that failed or was slow is tried last.
	suspicionPeriod = 5 * time.Second
)

// Chunks are compressed already, and hashes cannot be.
var withoutCompression = connect.WithAcceptCompression("gzip", nil, nil)

type node struct {
	member *pb.Member
	api    pbconnect.StorageServiceClient
	// suspectUntil and nextPollAt are guarded by Client.mutex.
	suspectUntil time.Time
	// nextPollAt is by the known leader's ID in the poll, because a long poll reports only another leader.
	nextPollAt map[uint64]time.Time
}

// Client is safe for concurrent use.
type Client struct {
	self       *identity.Identity
	httpClient *http.Client
	mounts     mountThrottle

	mutex      sync.Mutex
	membership *pb.Membership
	// membershipIndex is a log index at which membership was current, or 0.
	membershipIndex uint64
	nodes           []*node
	observedIndex   uint64
	clock           int64
	leader          leaderGuess
}

// New returns a client for the storage nodes listed in the identity's directory.
func New(self *identity.Identity, httpClient *http.Client) (*Client, error) {
	membership, err := identity.ReadMembership(self.Directory)
	if err != nil {
		return nil, err
	}
	client := &Client{self: self, httpClient: httpClient, leader: leaderGuess{changed: make(chan struct{})}}
	client.mounts.slots = semaphore.NewWeighted(maxThrottledMounts)
	client.setMembership(membership)
	return client, nil
}

// setMembership requires the mutex, and reports whether an address changed.
func (c *Client) setMembership(membership *pb.Membership) bool {
	changed := len(c.nodes) != len(membership.GetMembers())
	var nodes []*node
	for _, member := range membership.GetMembers() {
		existing := c.findNode(member.GetId())
		if existing == nil || existing.member.GetAddress() != member.GetAddress() {
			existing, changed = &node{member: member, nextPollAt: map[uint64]time.Time{}, api: pbconnect.NewStorageServiceClient(c.httpClient, "https://"+member.GetAddress(), withoutCompression)}, true
		}
		nodes = append(nodes, existing)
	}
	c.membership, c.nodes = membership, nodes
	return changed
}

// UpdateMembership adopts a membership that was current at a log index, unless the client has a newer one.
func (c *Client) UpdateMembership(membership *pb.Membership, index uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index <= c.membershipIndex || len(membership.GetMembers()) == 0 {
		return
	}
	c.membershipIndex = index
	if c.setMembership(membership) && c.self.Role == identity.Executor {
		if err := identity.WriteMembership(c.self.Directory, membership); err != nil {
			slog.Warn("cannot save the storage membership", "error", err)
		}
	}
}

// findNode requires the mutex.
func (c *Client) findNode(nodeID uint64) *node {
	if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.member.GetId() == nodeID }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

// GetMembership returns the newest membership seen. The caller must not modify it.
func (c *Client) GetMembership() *pb.Membership {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.membership
}

// GetObservedIndex returns the highest log index of any result received.
func (c *Client) GetObservedIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.observedIndex
}

// listNodes returns the nodes in random order, with this zone's first and suspected ones last.
func (c *Client) listNodes() []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes, now := slices.Clone(c.nodes), time.Now()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	getRank := func(n *node) int {
		switch {
		case now.Before(n.suspectUntil):
			return 2
		case n.member.GetZone() != c.self.Zone:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return getRank(a) - getRank(b) })
	return nodes
}

func (c *Client) suspectNode(n *node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	n.suspectUntil = time.Now().Add(suspicionPeriod)
}

// Run keeps the membership and the log clock current until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	for {
		if err := c.Refresh(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot refresh the storage membership", "error", err)
		}
		if sleep(ctx, refreshInterval/2+rand.N(refreshInterval)) != nil {
			return nil //nolint:nilerr // Cancellation is the normal end.
		}
	}
}

// Refresh reads the membership, the leader and the log clock from one node.
func (c *Client) Refresh(ctx context.Context) error {
	_, err := Read(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.GetNodeStatusResponse, error) {
		return c.getNodeStatus(ctx, api, 0)
	})
	return err
}

func (c *Client) getNodeStatus(ctx context.Context, api pbconnect.StorageServiceClient, knownLeaderID uint64) (*pb.GetNodeStatusResponse, error) {
	status, err := api.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{KnownLeaderId: knownLeaderID})
	if err != nil {
		return nil, err
	}
	// An older build reports its applied membership, and no index for it.
	c.UpdateMembership(status.GetMembership(), cmp.Or(status.GetMembershipIndex(), status.GetNode().GetAppliedIndex()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clock = max(c.clock, status.GetClock())
	if status.GetLeaderId() != 0 && status.GetTerm() >= c.leader.term {
		c.leader.term = status.GetTerm()
		c.leader.confirm(status.GetLeaderId())
	}
	return status, nil
}

// classifyError converts an RPC's error, and reports whether another attempt can succeed.
func classifyError(err error) (coded *apierror.Error, retryable bool) {
	coded, ok := apierror.FromConnect(err)
	if !ok {
		if _, ok = errors.AsType[*apierror.Error](err); !ok {
			return apierror.New(apierror.Unavailable, "%w", err), true
		}
		coded = apierror.From(err)
	}
	return coded, coded.Code == apierror.NotLeader || coded.Code.IsRetryable() && coded.Code != apierror.NoSpace
}

// retrier paces the attempts of one call.
type retrier struct {
	delays       backoff.ExponentialBackOff
	failingSince time.Time
}

func newRetrier() *retrier {
	return &retrier{delays: backoff.ExponentialBackOff{
		InitialInterval: 2 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 1.3, MaxInterval: 500 * time.Millisecond,
	}}
}

// waitForRetry sleeps after a retryable failure, or returns the call's final error.
func (r *retrier) waitForRetry(ctx context.Context, failure *apierror.Error) error {
	delay := r.delays.NextBackOff()
	// Busy comes from a working leader, so it is no outage.
	if r.failingSince.IsZero() || failure.Code == apierror.Busy {
		r.failingSince = time.Now()
	}
	if failure.Code == apierror.Busy {
		delay = min(busyDelayFactor*delay, maxBusyDelay/2+rand.N(maxBusyDelay/2))
	}
	if !hasOutageTimedOut(ctx, r.failingSince) && sleep(ctx, delay) == nil {
		return nil
	}
	if failure.Code == apierror.Busy {
		return failure
	}
	return apierror.New(apierror.Unavailable, "storage is unavailable: %s", failure.Message)
}

func hasOutageTimedOut(ctx context.Context, start time.Time) bool {
	_, hasDeadline := ctx.Deadline()
	return !hasDeadline && time.Since(start) > outageTimeout
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
