package storage

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// requestBudgetBytes bounds the bodies of the running requests. Each also pays for its goroutines and buffers.
	requestBudgetBytes   = 256 << 20
	requestOverheadBytes = 32 << 10
	maxManifestStreams   = 16
	// admissionTimeout is how long a request waits for capacity before it is refused.
	admissionTimeout = 100 * time.Millisecond
)

func acquireCapacity(ctx context.Context, capacity *semaphore.Weighted, weight int64) error {
	if capacity.TryAcquire(weight) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if capacity.Acquire(ctx, weight) != nil {
		overloadCount.Inc()
		return apierror.New(apierror.Busy, "the storage node is overloaded")
	}
	return nil
}

// limitRequestBytes refuses a request before its body is read, once the running ones fill the budget.
func limitRequestBytes(next http.Handler) http.Handler {
	budget, errorWriter := semaphore.NewWeighted(requestBudgetBytes), connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case pbconnect.StorageServiceReserveProcedure, pbconnect.StorageServiceGetNodeStatusProcedure:
			// The reservation queue has its own bound, and failover depends on the status.
		default:
			weight := requestOverheadBytes + max(request.ContentLength, 0)
			if err := acquireCapacity(request.Context(), budget, weight); err != nil {
				_ = errorWriter.Write(writer, request, apierror.ToConnect(err)) // The client is gone if this fails.
				return
			}
			defer budget.Release(weight)
		}
		next.ServeHTTP(writer, request)
	})
}
