// Package storageclient calls the storage nodes. It finds the leader, follows it through elections, and hedges reads.
package storageclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/health"
	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// outageTimeout ends a call whose context has no deadline, once storage has been unavailable that long.
	outageTimeout = 10 * time.Second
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
	// nextPollAt is by the known leader's ID in the poll, because a long poll reports only another leader. Client.mutex guards it.
	nextPollAt map[uint64]time.Time
	route      route
}

// Client is safe for concurrent use.
type Client struct {
	self              *identity.Identity
	httpClient        *http.Client
	sender            cellSender
	mounts            mountThrottle
	revocations       revocations
	dataDirectory     string
	identityDirectory string
	onOtherCells      func([]*pb.Membership)
	health            *health.Tracker
	changePolls       singleflight.Group
	// fullCatchUps admits one OpenMount of each workspace, by ID, to ask for a large difference.
	fullCatchUps *keyedsemaphore.Semaphore[string]

	mutex      sync.Mutex
	membership *pb.Membership
	// mayHaveLostChunks is never reset.
	mayHaveLostChunks bool
	logCongestion     logCongestion
	// membershipIndex is a log index at which membership was current, or 0. confirmedIndex is that of the last confirmed one.
	membershipIndex uint64
	confirmedIndex  uint64
	fenceIndex      uint64
	clusterEpoch    []byte
	savedMembers    []*pb.Member
	nodes           []*node
	observedIndex   uint64
	clock           int64
	formatVersion   uint32
	leader          leaderGuess
	heartbeat       heartbeat
	// outageCause is the last GetNodeStatusResponse.outage_cause since a node reported a leader.
	outageCause string
}

// New returns a client for the storage nodes listed in the identity's directory.
func New(self *identity.Identity, httpClient *http.Client) (*Client, error) {
	return NewWithOptions(self, httpClient, Options{})
}

// NewWithOptions is New with more sources of addresses.
func NewWithOptions(self *identity.Identity, httpClient *http.Client, options Options) (*Client, error) {
	client := &Client{self: self, httpClient: httpClient, dataDirectory: options.DataDirectory, leader: leaderGuess{changed: make(chan struct{})}}
	client.sender.httpClient, client.fullCatchUps = httpClient, keyedsemaphore.New[string](1)
	client.health, client.mounts, client.heartbeat = health.NewTracker(nil), newMountThrottle(), newHeartbeat()
	client.identityDirectory, client.onOtherCells = cmp.Or(options.IdentityDirectory, self.Directory), options.OnOtherCells
	if err := client.loadMembership(options); err != nil {
		return nil, err
	}
	return client, nil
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

// GetObservedIndex returns the highest log index of any result received since storage last recovered from a loss.
func (c *Client) GetObservedIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.observedIndex
}

// listNodes returns the nodes in random order, with this zone's first and suspected ones last.
func (c *Client) listNodes() []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := slices.Clone(c.nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	getRank := func(n *node) int {
		switch {
		case c.health.IsSuspect(n.member):
			return 2
		case n.member.GetZone() != c.self.Zone:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return getRank(a) - getRank(b) })
	return nodes
}

// GetHealth returns the tracker that receives the leader's reports.
func (c *Client) GetHealth() *health.Tracker { return c.health }

// Refresh reads the membership, the leader and the log clock from a node that knows a leader.
func (c *Client) Refresh(ctx context.Context) error {
	_, err := Read(ctx, c, c.getCurrentStatus)
	return err
}

// getNodeStatus sets the request's known_revocation_index.
func (c *Client) getNodeStatus(ctx context.Context, api pbconnect.StorageServiceClient, request *pb.GetNodeStatusRequest) (*pb.GetNodeStatusResponse, error) {
	request.KnownRevocationIndex = new(c.revocations.index.Load())
	c.mutex.Lock()
	known := logEpoch{c.fenceIndex, c.leader.term}
	c.mutex.Unlock()
	status, err := api.GetNodeStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := c.checkCell(status); err != nil {
		return nil, err
	} else if c.onOtherCells != nil {
		c.onOtherCells(status.GetOtherCells())
	}
	isRestored := known.isAfter(status)
	if isRestored && !request.GetIsLinearizable() {
		// The node may be stale. Only a linearizable status proves that the log was replaced.
		ctx, cancel := context.WithTimeout(ctx, maxPollInterval)
		defer cancel()
		if current, err := c.getNodeStatus(ctx, api, &pb.GetNodeStatusRequest{IsLinearizable: true}); err == nil {
			return current, nil
		}
		isRestored = false
	}
	c.forgetLostHistory(status, isRestored)
	c.revocations.update(status, c.self.Role)
	if index := status.GetMembershipIndex(); status.GetLeaderId() != 0 {
		c.UpdateMembership(status.GetMembership(), index)
	} else {
		c.addUnconfirmedMembership(status.GetMembership(), index)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clock, c.formatVersion = max(c.clock, status.GetClock()), max(c.formatVersion, status.GetFormatVersion())
	c.mayHaveLostChunks = c.mayHaveLostChunks || status.GetMayHaveLostChunks()
	if status.GetLeaderId() != 0 || status.GetOutageCause() != "" {
		c.outageCause = status.GetOutageCause()
	}
	if status.GetLeaderId() != 0 && status.GetTerm() >= c.leader.term {
		c.leader.term = status.GetTerm()
		c.leader.confirm(status.GetLeaderId())
	}
	return status, nil
}

// IsLogCongested reports whether commits should put their content in packs.
func (c *Client) IsLogCongested() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.logCongestion.isActive()
}

// MayHaveLostChunks reports whether a response had may_have_lost_chunks. That of every mount that was opened after a loss has it.
func (c *Client) MayHaveLostChunks() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayHaveLostChunks
}

// logEpoch has the values that decrease only if a backup is restored.
type logEpoch struct{ fenceIndex, term uint64 }

// isAfter reports whether status names a leader, and has a lower fence index or term.
func (e logEpoch) isAfter(status *pb.GetNodeStatusResponse) bool {
	return status.GetLeaderId() != 0 && cmp.Or(cmp.Compare(e.fenceIndex, status.GetFenceIndex()), cmp.Compare(e.term, status.GetTerm())) > 0
}

// forgetLostHistory resets the log positions by which the client orders statuses and results, if storage has recovered from a loss since the last call.
func (c *Client) forgetLostHistory(status *pb.GetNodeStatusResponse, isRestored bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isRestored {
		c.clock, c.formatVersion = status.GetClock(), status.GetFormatVersion()
	}
	if fenceIndex := status.GetFenceIndex(); isRestored || fenceIndex > c.fenceIndex {
		c.fenceIndex, c.membershipIndex, c.confirmedIndex, c.observedIndex, c.leader.term = fenceIndex, 0, 0, 0, 0
		c.revocations.index.Store(0)
	}
	if status.GetFenceIndex() == c.fenceIndex && !format.IsRestoredEpoch(status.GetClusterEpoch()) {
		c.clusterEpoch = format.GetClusterEpoch(status.GetClusterEpoch(), c.fenceIndex)
	}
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
	return coded, coded.Code == apierror.NotLeader || coded.Code.IsRetryable() && coded.Code != apierror.NoSpace && !coded.IsWrongCell
}

var retryPolicy = retry.Policy{InitialDelay: 2 * time.Millisecond, Multiplier: 1.3, MaxDelay: 500 * time.Millisecond}

// retrier paces the attempts of one call.
type retrier struct {
	// getDelay is nil until the first failure of an outage, which is at failingSince.
	getDelay     retry.DelayFunc
	failingSince time.Time
}

// runAttempts calls attempt until it returns no retryable failure, and then returns its error.
func (r *retrier) runAttempts(ctx context.Context, attempt func() (retryable *apierror.Error, _ error)) (result error) {
	var failure *apierror.Error
	_ = retry.RunAttempts(ctx, func() (time.Duration, bool) { return r.getNextDelay(ctx, failure) }, func() error { // failure has the cause.
		if failure, result = attempt(); failure == nil {
			return nil
		}
		return failure
	})
	switch {
	case failure == nil:
		return result
	case failure.Code == apierror.Busy:
		return failure
	}
	return apierror.New(apierror.Unavailable, "storage is unavailable: %s", failure.Message)
}

func (r *retrier) getNextDelay(ctx context.Context, failure *apierror.Error) (_ time.Duration, isRetried bool) {
	if r.getDelay == nil {
		r.getDelay = retryPolicy.NewDelayFunc()
	}
	delay, _ := r.getDelay()
	// Busy comes from a working leader, so it is no outage.
	if r.failingSince.IsZero() || failure.Code == apierror.Busy {
		r.failingSince = time.Now()
	}
	if failure.Code == apierror.Busy {
		delay = min(busyDelayFactor*delay, maxBusyDelay/2+rand.N(maxBusyDelay/2))
	}
	return delay, !hasOutageTimedOut(ctx, r.failingSince)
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
