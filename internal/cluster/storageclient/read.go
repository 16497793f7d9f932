package storageclient

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/hedge"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// firstHedgeDelay is how long a read may show no progress before another node is asked too.
	firstHedgeDelay = 150 * time.Millisecond
	// The read's age, up to maxHedgeDelay, is added to each later delay, which thus doubles with each slow node.
	maxHedgeDelay = 2 * time.Second
)

// CallReplica calls any replica, this zone's first, and hedges a slow one. call may run concurrently with itself.
func (c *Client) CallReplica(ctx context.Context, call Call[any]) (any, error) {
	return readWithOptions(ctx, c, readOptions{}, call)
}

type readOptions struct {
	// progressTime, if set, is when an attempt last received a page. That postpones the next hedge.
	progressTime *atomic.Pointer[time.Time]
	// preferredID is the node to ask first, or 0.
	preferredID uint64
	// hedgeDelay replaces firstHedgeDelay unless it is 0.
	hedgeDelay time.Duration
}

// preferredID is the node to ask first, or 0.
func newStreamOptions() readOptions { return readOptions{progressTime: new(atomic.Pointer[time.Time])} }

func (o readOptions) reportProgress() { o.progressTime.Store(new(time.Now())) }

func (o readOptions) hasProgressedWithin(period time.Duration) bool {
	return o.progressTime != nil && o.progressTime.Load() != nil && time.Since(*o.progressTime.Load()) < period
}

func readWithOptions[T any](ctx context.Context, c *Client, options readOptions, call Call[T]) (result T, _ error) {
	retries := retrier{failingSince: time.Now()}
	err := retries.runAttempts(ctx, func() (_ *apierror.Error, err error) {
		if result, err = readOnce(ctx, c, options, call); err == nil {
			return nil, nil
		}
		failure, retryable := classifyError(err)
		if !retryable {
			return nil, failure
		}
		return failure, nil
	})
	return result, c.annotateOutage(err)
}

// readOnce tries each node at most once, unless it was busy.
func readOnce[T any](ctx context.Context, c *Client, options readOptions, call Call[T]) (result T, _ error) {
	nodes := c.listNodesFrom(options.preferredID)
	members, results, refusals := make([]*pb.Member, len(nodes)), make([]T, len(nodes)), make([]error, len(nodes))
	for index, n := range nodes {
		members[index] = n.member
	}
	var startedCount atomic.Int32
	start := time.Now()
	getDelay := func(time.Duration) time.Duration {
		return cmp.Or(options.hedgeDelay, firstHedgeDelay) + min(time.Since(start), maxHedgeDelay)
	}
	succeeded, err := hedge.RunRequest(ctx, c.health, hedge.Request{
		Candidates: members, RequiredCount: 1, GetDelay: getDelay, FinalTimeout: outageTimeout, FailurePeriod: suspicionPeriod, LostHedgePeriod: suspicionPeriod,
		IsProgressing: func(int, time.Duration) bool {
			if int(startedCount.Load()) >= len(nodes) {
				return options.hasProgressedWithin(outageTimeout)
			}
			return options.hasProgressedWithin(max(getDelay(0), time.Second))
		},
		Attempt: func(ctx context.Context, index int) (err error) {
			startedCount.Add(1)
			if results[index], err = call(ctx, nodes[index].api); err == nil {
				return nil
			}
			failure, retryable := classifyError(err)
			if retryable {
				return failure
			}
			refusals[index] = failure
			return nil
		},
	})
	if err != nil {
		return result, err
	}
	return results[succeeded[0]], refusals[succeeded[0]]
}

// ReadManifest returns all pages of a manifest or a difference, joined.
func (c *Client) ReadManifest(ctx context.Context, request *pb.ReadManifestRequest) (*pb.ManifestPage, error) {
	pages, err := ConvertManifest(ctx, c, request, func(page *pb.ManifestPage) (*pb.ManifestPage, error) { return page, nil })
	joined := &pb.ManifestPage{}
	for _, page := range pages {
		joined.Entries = append(joined.Entries, page.GetEntries()...)
		joined.Existed = append(joined.Existed, page.GetExisted()...)
		joined.InlineChunks = append(joined.InlineChunks, page.GetInlineChunks()...)
	}
	return joined, err
}

// VisitManifest passes visit each page of a manifest or a difference as it arrives. Each attempt of
// a hedged read calls it, so calls can be concurrent and repeat entries.
func (c *Client) VisitManifest(ctx context.Context, request *pb.ReadManifestRequest, visit func(*pb.ManifestPage)) error {
	_, err := ConvertManifest(ctx, c, request, func(page *pb.ManifestPage) (struct{}, error) { visit(page); return struct{}{}, nil })
	return err
}

// ConvertManifest returns the pages of a manifest or a difference, each converted as it arrives. convert may run concurrently with itself.
func (c *Client) ConvertManifest(ctx context.Context, request *pb.ReadManifestRequest, convert func(*pb.ManifestPage) (any, error)) ([]any, error) {
	if request.GetFromGeneration() != 0 {
		ctx = transport.MarkAsCommand(ctx) // A backlog of mounts must not open a connection for each.
	}
	options := newStreamOptions()
	return readWithOptions(ctx, c, options, func(ctx context.Context, api pbconnect.StorageServiceClient) (pages []any, err error) {
		stream, err := api.ReadManifest(ctx, request)
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			page, err := convert(stream.Msg())
			if err != nil {
				return nil, err
			}
			pages = append(pages, page)
			options.reportProgress()
		}
		return pages, stream.Err()
	})
}
