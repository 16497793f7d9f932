package packclient_test

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/internal/storage/packstore"
	"github.com/quillfern/snapws/internal/storage/packstore/packtest"
	"github.com/quillfern/snapws/proto/pb"
)

// overloadedTransport delays each request by latency, and answers the first busyCount with busy.
type overloadedTransport struct {
	next                       http.RoundTripper
	latency                    time.Duration
	busyCount                  int64
	requestCount, extractCount atomic.Int64
}

func (o *overloadedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Has(packclient.ExtractParameter) {
		o.extractCount.Add(1)
	}
	if o.requestCount.Add(1) <= o.busyCount {
		refusal, err := proto.Marshal(&pb.Error{Code: string(apierror.Busy)})
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(bytes.NewReader(refusal))}, err
	}
	select {
	case <-time.After(o.latency):
		return o.next.RoundTrip(request)
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// runWithWaitingReads runs test in virtual time. Its readChunk makes one waiting read of an erasure-coded chunk through transport.
func runWithWaitingReads(t *testing.T, transport *overloadedTransport, test func(t *testing.T, readChunk func())) {
	cluster := packtest.Start(t, 5, packstore.Config{})
	workspace := cluster.CreateWorkspace(packtest.GenerateContent(1, 3<<20))
	cluster.Maintain()
	link := pacedTransport{next: cluster.NewHTTPClient("a").Transport, runTask: startExternalWorker(t)}
	synctest.Test(t, func(t *testing.T) {
		link.link = time.NewTicker(time.Microsecond)
		transport.next = link
		client := packclient.New(&http.Client{Transport: link}, cluster, "a")
		client.WaitingReadClient = &http.Client{Transport: transport}
		locations, err := client.LocateChunks(t.Context(), workspace.ID, 0, workspace.Refs, func([]chunk.Content) error { return nil })
		require.NoError(t, err)
		test(t, func() {
			ctx := packclient.WithWaitingRead(t.Context())
			require.NoError(t, client.ReadLocated(ctx, workspace.Refs[:1], locations[:1], 0, func([]chunk.Content) error { return nil }))
		})
		time.Sleep(time.Minute) // The canceled responses end.
	})
	require.NotZero(t, transport.extractCount.Load())
}

func TestWaitingReadsStopHedgingWhenEveryNodeIsSlow(t *testing.T) {
	transport := &overloadedTransport{latency: 300 * time.Millisecond}
	runWithWaitingReads(t, transport, func(t *testing.T, readChunk func()) {
		for range 2 {
			readChunk()
		}
		transport.requestCount.Store(0)
		for range 10 {
			readChunk()
		}
		require.EqualValues(t, 10, transport.requestCount.Load())
	})
}

func TestWaitingReadDoesNotReconstructForABusyNode(t *testing.T) {
	transport := &overloadedTransport{busyCount: 1}
	runWithWaitingReads(t, transport, func(t *testing.T, readChunk func()) {
		readChunk()
		require.EqualValues(t, 2, transport.requestCount.Load())
	})
}
