package storageclient

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// A client that cannot reach the leader calls it through another node. It does so only while a relayed probe is far faster
// than a direct one, so neither a dead leader nor a slow one moves traffic. See journal/partial-failures.md.
const (
	// probeDelay is how long a call is outstanding or failing before its route is probed.
	probeDelay = 150 * time.Millisecond
	// probeInterval separates the probes of a node that responds to other calls, and those for one call.
	probeInterval = 2 * time.Second
	// The direct probe starts directProbeLead before the relayed ones, and may finish relayLatencyFactor times their latency after them.
	directProbeLead     = 150 * time.Millisecond
	relayLatencyFactor  = 4
	directProbeTimeout  = 2 * time.Second
	relayedProbeTimeout = time.Second
	// probePaddingBytes fill a jumbo frame, so that a link that drops only large packets fails the probe.
	probePaddingBytes = 9000
)

// route is how calls reach a node. It is guarded by Client.mutex.
type route struct {
	// relay is nil while calls go directly.
	relay     pbconnect.StorageServiceClient
	isProbing bool
	// probeStart and probeEnd are those of the last probe, and responseTime is the end of the last successful call.
	probeStart, probeEnd, responseTime time.Time
}

// needsProbe decides for a call that began at callStart. A slow node is probed less often, and a silent one sooner.
func (r route) needsProbe(callStart time.Time) bool {
	idleTime := time.Since(r.probeEnd)
	isSilent := r.probeEnd.Before(callStart) && time.Since(r.responseTime) >= probeDelay
	return !r.isProbing && (idleTime >= probeInterval || isSilent && idleTime >= pollDelayFactor*r.probeEnd.Sub(r.probeStart))
}

// getRoute returns the client with which to call target.
func (c *Client) getRoute(target *node) pbconnect.StorageServiceClient {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.route.relay != nil {
		return target.route.relay
	}
	return target.api
}

func (c *Client) recordResponse(target *node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.route.responseTime = time.Now()
}

// probeRoute chooses the route to target again in the background, if a call that began at callStart needs that.
func (c *Client) probeRoute(ctx context.Context, target *node, callStart time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !target.route.needsProbe(callStart) || len(c.nodes) == 1 {
		return
	}
	target.route.isProbing, target.route.probeStart = true, time.Now()
	go func(previous pbconnect.StorageServiceClient) {
		ctx := context.WithoutCancel(ctx) // Cancelling a probe would close a pooled connection.
		stream, replyCount := transport.GetStreamClient(c.httpClient, target.member.GetAddress()), uint64(0)
		relay := selectRoute(previous, func() bool { return sendProbe(ctx, target.api, directProbeTimeout) }, func() pbconnect.StorageServiceClient {
			replyCount = stream.GetReplyCount()
			if previous != nil && sendProbe(ctx, previous, relayedProbeTimeout) {
				return previous
			}
			return c.findRelay(ctx, target)
		})
		if previous == nil && stream.GetReplyCount() != replyCount {
			relay = nil // The direct probe only waits behind other replies.
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		target.route.relay, target.route.isProbing, target.route.probeEnd = relay, false, time.Now()
	}(target.route.relay)
}

// selectRoute returns the relay to use after previous, or nil for the direct route. findRelay returns nil if no relay responds.
func selectRoute(
	previous pbconnect.StorageServiceClient, probeDirect func() bool, findRelay func() pbconnect.StorageServiceClient,
) pbconnect.StorageServiceClient {
	direct, isReachable := make(chan struct{}), false
	go func() { isReachable = probeDirect(); close(direct) }()
	waitForDirect := func(timeout time.Duration) bool {
		select {
		case <-direct:
			return isReachable
		case <-time.After(timeout):
			return false
		}
	}
	if waitForDirect(directProbeLead) {
		return nil
	}
	start, relay, margin := time.Now(), findRelay(), directProbeTimeout
	if relay != nil {
		margin = relayLatencyFactor * time.Since(start)
	}
	if waitForDirect(margin) {
		return nil
	}
	return cmp.Or(relay, previous) // Without a response on any route, the direct one is no better.
}

// findRelay returns the first route through another node on which target answers, or nil.
func (c *Client) findRelay(ctx context.Context, target *node) pbconnect.StorageServiceClient {
	nodes := c.listNodes()
	results := make(chan pbconnect.StorageServiceClient, len(nodes))
	for _, other := range nodes {
		go func() {
			relay := pbconnect.NewStorageServiceClient(&c.sender, transport.GetRelayURL(other.member.GetAddress(), target.member.GetId()), withoutCompression)
			if other == target || !sendProbe(ctx, relay, relayedProbeTimeout) {
				relay = nil
			}
			results <- relay
		}()
	}
	for range nodes {
		if relay := <-results; relay != nil {
			return relay
		}
	}
	return nil
}

func sendProbe(ctx context.Context, api pbconnect.StorageServiceClient, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := api.GetNodeStatus(ctx, &pb.GetNodeStatusRequest{Padding: make([]byte, probePaddingBytes)})
	// A node that waits for its own removal is refused everything else, and must still be able to leave a relay.
	return err == nil || connect.CodeOf(err) == connect.CodePermissionDenied
}
