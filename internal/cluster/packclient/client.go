// Package packclient writes chunks to the storage nodes as packs and reads them
// back. Executors and storage nodes both use it. One Client serves a whole
// process, because its limits bound the memory of all calls together.
package packclient

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/health"
	"github.com/quillfern/snapws/internal/format/pack"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/retry"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// uploadMemoryLimit bounds the packs that are being built or sent.
	uploadMemoryLimit = 224 << 20
	// minUploadMemory builds one pack.
	minUploadMemory = pack.MaxSize + maxFramesInFlight*frameMemory
	// maxConcurrentSpans bounds the range reads in flight. Each holds at most maxSpanSize and decodeBufferSize.
	// Each also needs a connection, whose handshake costs as much processor time as the span.
	maxConcurrentSpans = 32
	// maxConcurrentHedges bounds the reads that are hedged against silence at once, and so
	// the duplicate bytes when every node looks silent because the processor is saturated.
	maxConcurrentHedges = 2
	// maxConcurrentStripes bounds the reads that hold a buffer for each of k shards.
	maxConcurrentStripes  = 16
	maxConcurrentResolves = 32

	// defaultRetryTimeout is how long a call repeats failed requests without any progress.
	defaultRetryTimeout = 20 * time.Second
)

// FetchBytes counts the bytes that this process received, by source: "storage" or "peer".
var FetchBytes = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
	Name: "snapws_fetch_bytes_total", Help: "Bytes of workspace content received.",
}, []string{"source"})

var (
	storageFetchBytes = FetchBytes.WithLabelValues("storage")
	_                 = FetchBytes.WithLabelValues("peer")

	hedgeCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_pack_hedges_total", Help: "Pack requests that were started because another one was slow.",
	})
	reconstructedBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_pack_reconstructed_bytes_total", Help: "Pack bytes that were computed from parity.",
	})
)

// Cluster tells a Client which storage nodes exist.
type Cluster interface {
	GetMembership() *pb.Membership
}

// Client is safe for concurrent use.
type Client struct {
	// reportedMembership came with the latest receipt, so it has recent boot IDs.
	reportedMembership atomic.Pointer[pb.Membership]
	// RetryTimeout is how long a call repeats failed requests without any progress. Set it before the first call.
	RetryTimeout time.Duration
	// ReceiptRenewalInterval is how often an upload renews the receipts of its stored packs. Set it before the first call.
	ReceiptRenewalInterval time.Duration
	// GetUploadHedgeDelay is the hedge.Request.GetDelay of uploads. Set it before the first call.
	GetUploadHedgeDelay func(firstLatency time.Duration) time.Duration
	// WaitingReadClient carries the reads that a run waits for, so that they find an idle connection. Set it before the first call.
	WaitingReadClient *http.Client

	httpClient  *http.Client
	cluster     Cluster
	zone        string
	health      *health.Tracker
	load        loadEstimate
	packBuffers packBuffers

	uploadMemory, spanSlots, stripeSlots, resolveSlots *semaphore.Weighted
	hedgeSlots                                         chan struct{}
}

// New returns a Client for a node in zone.
func New(httpClient *http.Client, cluster Cluster, zone string) *Client {
	return &Client{
		RetryTimeout: defaultRetryTimeout, WaitingReadClient: httpClient, httpClient: httpClient, cluster: cluster, zone: zone,
		ReceiptRenewalInterval: defaultReceiptRenewalInterval,
		GetUploadHedgeDelay:    getUploadHedgeDelay,
		health:                 health.NewTracker(cluster), load: loadEstimate{readLatency: initialReadLatency},
		uploadMemory: semaphore.NewWeighted(memorylimit.GetBudget(4, minUploadMemory, uploadMemoryLimit)),
		spanSlots:    semaphore.NewWeighted(maxConcurrentSpans),
		stripeSlots:  semaphore.NewWeighted(maxConcurrentStripes),
		resolveSlots: semaphore.NewWeighted(maxConcurrentResolves),
		hedgeSlots:   make(chan struct{}, maxConcurrentHedges),
	}
}

// GetService returns an RPC client for one member.
func (c *Client) GetService(member *pb.Member) pbconnect.PackServiceClient {
	return pbconnect.NewPackServiceClient(c.httpClient, "https://"+member.GetAddress())
}

// ConvertError returns the error that member sent, or classifies a failure of the transport as unavailable.
func ConvertError(member *pb.Member, err error) error {
	if err == nil {
		return nil
	}
	code := apierror.Unavailable
	if sent, ok := apierror.FromConnect(err); ok {
		code, err = sent.Code, sent
	}
	return apierror.New(code, "node %s: %w", member.GetName(), err)
}

// retryWhileBusy is retryRequests, and goes on for busyTimeout while operation fails as busy.
// A busy node is serving other requests, so RetryTimeout, which detects an outage, does not apply.
func (c *Client) retryWhileBusy(ctx context.Context, busyTimeout time.Duration, operation func() error) error {
	for deadline := time.Now().Add(busyTimeout); ; {
		if err := c.retryRequests(ctx, operation); !apierror.HasCode(err, apierror.Busy) || ctx.Err() != nil || !time.Now().Before(deadline) {
			return err
		}
	}
}

// retryRequests repeats operation for RetryTimeout, or until it returns a permanent error.
func (c *Client) retryRequests(ctx context.Context, operation func() error) error {
	policy := retry.Policy{InitialDelay: 20 * time.Millisecond, MaxDelay: time.Second, Timeout: c.RetryTimeout}
	var lastErr error
	err := policy.RunAttempts(ctx, func() error {
		err := operation()
		if ctx.Err() == nil {
			lastErr = err
		}
		return err
	})
	if err != nil && ctx.Err() != nil && lastErr != nil {
		return apierror.New(apierror.Unavailable, "%w; last failure: %v", ctx.Err(), lastErr) //nolint:errorlint // The code of lastErr must not classify the result.
	}
	return err
}
