package storageclient

import (
	"cmp"
	"context"
	"time"

	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// A client that cannot reach the leader calls it through another node. It does so only while a direct probe fails and a
// relayed one succeeds, so neither a dead leader nor a slow call moves traffic. See journal/partial-failures.md.
const (
	// probeDelay is how long a call is outstanding or failing before its route is probed.
	probeDelay          = 500 * time.Millisecond
	probeInterval       = 2 * time.Second
	directProbeTimeout  = 2 * time.Second
	relayedProbeTimeout = time.Second
	// probePaddingBytes fill a jumbo frame, so that a link that drops only large packets fails the probe.
	probePaddingBytes = 9000
)

// route is how calls reach a node. It is guarded by Client.mutex.
type route struct {
	// relay is nil while calls go directly.
	relay       pbconnect.StorageServiceClient
	isProbing   bool
	nextProbeAt time.Time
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

// probeRoute chooses the route to target again in the background, unless it did so within probeInterval.
func (c *Client) probeRoute(ctx context.Context, target *node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.route.isProbing || time.Now().Before(target.route.nextProbeAt) || len(c.nodes) == 1 {
		return
	}
	target.route.isProbing = true
	go func(relay pbconnect.StorageServiceClient) {
		switch ctx := context.WithoutCancel(ctx); {
		case sendProbe(ctx, target.api, directProbeTimeout):
			relay = nil
		case relay == nil || !sendProbe(ctx, relay, relayedProbeTimeout):
			// Without an answer on any route, the last one stays: the direct one is no better.
			relay = cmp.Or(c.findRelay(ctx, target), relay)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		target.route = route{relay: relay, nextProbeAt: time.Now().Add(probeInterval)}
	}(target.route.relay)
}

// findRelay returns the first route through another node on which target answers, or nil.
func (c *Client) findRelay(ctx context.Context, target *node) pbconnect.StorageServiceClient {
	nodes := c.listNodes()
	results := make(chan pbconnect.StorageServiceClient, len(nodes))
	for _, other := range nodes {
		go func() {
			relay := pbconnect.NewStorageServiceClient(c.httpClient, transport.GetRelayURL(other.member.GetAddress(), target.member.GetId()), withoutCompression)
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
	return err == nil
}
