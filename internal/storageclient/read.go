package storageclient

import (
	"context"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

// firstHedgeDelay is how long a read may show no progress before another node is asked too. It doubles with each node.
const firstHedgeDelay = 150 * time.Millisecond

// Read calls any replica, this zone's first, and hedges a slow one. call may run concurrently with itself.
func Read[T any](ctx context.Context, c *Client, call func(context.Context, pbconnect.StorageServiceClient) (T, error)) (T, error) {
	return readWithProgress(ctx, c, nil, call)
}

// readWithProgress postpones the next hedge whenever progressed delivers.
func readWithProgress[T any](ctx context.Context, c *Client, progressed <-chan struct{}, call func(context.Context, pbconnect.StorageServiceClient) (T, error)) (T, error) {
	retries := newRetrier()
	for {
		start := time.Now()
		result, err := readOnce(ctx, c, progressed, call)
		if err == nil {
			return result, nil
		}
		failure, retryable := classifyError(err)
		if !retryable {
			return result, failure
		}
		if retries.failingSince.IsZero() {
			retries.failingSince = start
		}
		if err := retries.waitForRetry(ctx, failure); err != nil {
			return result, err
		}
	}
}

// readOnce tries each node at most once.
func readOnce[T any](ctx context.Context, c *Client, progressed <-chan struct{}, call func(context.Context, pbconnect.StorageServiceClient) (T, error)) (T, error) {
	type answer struct {
		source *node
		result T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := c.listNodes()
	answers := make(chan answer, len(nodes))
	startedCount, delay := 0, firstHedgeDelay
	hedge := time.NewTimer(delay)
	defer hedge.Stop()
	startNext := func() {
		if startedCount < len(nodes) {
			target := nodes[startedCount]
			startedCount++
			hedge.Reset(delay)
			go func() {
				result, err := call(ctx, target.api)
				answers <- answer{target, result, err}
			}()
		} else {
			hedge.Reset(outageTimeout)
		}
	}
	startNext()
	var last answer
	for failedCount := 0; failedCount < startedCount; {
		select {
		case <-progressed:
			hedge.Reset(max(delay, time.Second))
		case <-hedge.C:
			if startedCount == len(nodes) && delay >= outageTimeout {
				return last.result, apierror.New(apierror.Unavailable, "no storage node answered")
			}
			c.suspectNode(nodes[startedCount-1])
			if delay *= 2; startedCount == len(nodes) {
				delay = outageTimeout
			}
			startNext()
		case last = <-answers:
			if last.err == nil {
				return last.result, nil
			}
			if _, retryable := classifyError(last.err); !retryable || ctx.Err() != nil {
				return last.result, last.err
			}
			failedCount++
			c.suspectNode(last.source)
			startNext()
		}
	}
	return last.result, last.err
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
// a hedged read calls it, so calls can be concurrent, repeat entries, and follow the return.
func (c *Client) VisitManifest(ctx context.Context, request *pb.ReadManifestRequest, visit func(*pb.ManifestPage)) error {
	_, err := ConvertManifest(ctx, c, request, func(page *pb.ManifestPage) (struct{}, error) { visit(page); return struct{}{}, nil })
	return err
}

// ConvertManifest returns the pages of a manifest or a difference, each converted as it arrives. convert may run concurrently with itself.
func ConvertManifest[T any](ctx context.Context, c *Client, request *pb.ReadManifestRequest, convert func(*pb.ManifestPage) (T, error)) ([]T, error) {
	progressed := make(chan struct{}, 1)
	return readWithProgress(ctx, c, progressed, func(ctx context.Context, api pbconnect.StorageServiceClient) (pages []T, err error) {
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
			select {
			case progressed <- struct{}{}:
			default:
			}
		}
		return pages, stream.Err()
	})
}
