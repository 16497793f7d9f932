package storageclient

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// MembershipPollPeriod is how long a node delays its response to a heartbeat while the membership is unchanged.
	MembershipPollPeriod = 5 * time.Second
	// InstanceReportInterval is how often the leader hears of an executor's instance.
	InstanceReportInterval = 5 * time.Second
	// heartbeatTimeout is how long a heartbeat waits for one node, and how long its response replaces other calls.
	heartbeatTimeout = MembershipPollPeriod + maxPollInterval
)

// The heartbeat is a long poll for the node's status. It also reports the instance to the leader, and returns the purge counter.
// Each of those has its own call for when the heartbeat reaches a follower, an earlier release or no node. See journal/request-path.md.
//
// heartbeat is guarded by Client.mutex.
type heartbeat struct {
	// instance is "" unless the leader's last response said that no other instance uses this identity.
	instance     string
	purgeCounter *pb.PurgeCounter
	// instanceTime and purgeCounterTime are those of the last heartbeats that confirmed them.
	instanceTime, purgeCounterTime time.Time
	instanceChanges, purgeChanges  chan struct{}
	// denial is the permission_denied of a heartbeat, until another succeeds.
	denial error
}

func newHeartbeat() heartbeat {
	return heartbeat{instanceChanges: make(chan struct{}, 1), purgeChanges: make(chan struct{}, 1)}
}

func notifyReceiver(changes chan<- struct{}) {
	select {
	case changes <- struct{}{}:
	default:
	}
}

// Run keeps the membership and the log clock current until ctx ends. One heartbeat is always outstanding,
// because an operator can replace every node that the client knows within a second.
func (c *Client) Run(ctx context.Context) error {
	for {
		start, delay := time.Now(), minPollInterval
		if err := c.sendHeartbeat(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot refresh the storage membership", "error", err)
			delay = max(delay, MembershipPollPeriod-time.Since(start))
		} else if time.Since(start) >= MembershipPollPeriod {
			delay = 0 // The next request then finds the node's threads awake.
		}
		if sleep(ctx, delay) != nil {
			return nil //nolint:nilerr // Cancellation is the normal end.
		}
	}
}

// sendHeartbeat is Refresh, but waits for a change of a confirmed membership.
func (c *Client) sendHeartbeat(ctx context.Context) error {
	var options readOptions
	c.mutex.Lock()
	request := &pb.GetNodeStatusRequest{KnownMembershipIndex: c.confirmedIndex, KnownFenceIndex: c.fenceIndex}
	leader := c.findNode(c.leader.nodeID)
	if c.formatVersion >= format.StateVersion4 && c.heartbeat.instance != "" && leader != nil && leader.route.relay == nil && !c.health.IsSuspect(leader.member) {
		request.Instance, options.preferredID = c.heartbeat.instance, c.leader.nodeID
	}
	c.mutex.Unlock()
	if request.KnownMembershipIndex != 0 {
		options.hedgeDelay = heartbeatTimeout
	}
	status, err := readWithOptions(ctx, c, options, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.GetNodeStatusResponse, error) {
		return requireLeader(c.getNodeStatus(ctx, api, proto.CloneOf(request)))
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heartbeat.recordResponse(request, status); err == nil || apierror.HasCode(err, apierror.PermissionDenied) {
		c.heartbeat.denial = err
	}
	return err
}

// CheckAccess fails while storage denies this client's heartbeats, as after a revocation.
func (c *Client) CheckAccess() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heartbeat.denial
}

// recordResponse takes a nil status for a failure.
func (h *heartbeat) recordResponse(request *pb.GetNodeStatusRequest, status *pb.GetNodeStatusResponse) {
	if status.GetIsSoleInstance() {
		h.instanceTime = time.Now()
	} else if request.GetInstance() != "" {
		h.instance = ""
		notifyReceiver(h.instanceChanges)
	}
	if counter := status.GetPurgeCounter(); counter != nil {
		if !proto.Equal(counter, h.purgeCounter) {
			notifyReceiver(h.purgeChanges)
		}
		h.purgeCounter, h.purgeCounterTime = counter, time.Now()
	}
}

// ReportInstance tells the leader that instance uses this identity, and returns who else does. If nobody does, the heartbeats repeat the report.
func (c *Client) ReportInstance(ctx context.Context, instance string) (*pb.ReportInstanceResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, InstanceReportInterval)
	defer cancel()
	response, err := CallLeader(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.ReportInstanceResponse, error) {
		return api.ReportInstance(ctx, &pb.ReportInstanceRequest{Instance: instance})
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heartbeat.instance = ""; err == nil && response.GetOtherInstance() == "" {
		c.heartbeat.instance = instance
	}
	return response, err
}

// IsSoleInstance reports whether the heartbeats repeat ReportInstance, and the leader knows of no other instance.
// changes has one receiver, and signals that this may have become false.
func (c *Client) IsSoleInstance() (_ bool, changes <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heartbeat.instance != "" && time.Since(c.heartbeat.instanceTime) < heartbeatTimeout, c.heartbeat.instanceChanges
}

// GetPurgeCounter returns a counter that may be stale, and that the caller must not modify. It needs version 4.
func (c *Client) GetPurgeCounter(ctx context.Context) (*pb.PurgeCounter, error) {
	c.mutex.Lock()
	counter, isRecent := c.heartbeat.purgeCounter, time.Since(c.heartbeat.purgeCounterTime) < heartbeatTimeout
	c.mutex.Unlock()
	if isRecent {
		return counter, nil
	}
	return Read(ctx, c, func(ctx context.Context, api pbconnect.StorageServiceClient) (*pb.PurgeCounter, error) {
		return api.GetPurgeCounter(ctx, &pb.GetPurgeCounterRequest{})
	})
}

// GetPurgeCounterChanges returns a channel for one receiver, which signals that a heartbeat has brought another counter.
func (c *Client) GetPurgeCounterChanges() <-chan struct{} { return c.heartbeat.purgeChanges }
