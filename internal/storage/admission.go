package storage

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// requestBudgetBytes bounds the bodies of the running requests. Each also pays for its goroutines and buffers.
	requestBudgetBytes   = 256 << 20
	requestOverheadBytes = 32 << 10
	maxManifestStreams   = 16
	// maxOpeningMounts bounds the new work that the leader starts at once. Further mounts wait in order and cost no processor time,
	// so under overload the commits of running work and Raft's messages keep their latency. See journal/overload.md.
	maxOpeningMounts = 64
	// maxWaitingMounts leaves half of requestBudgetBytes to other requests.
	maxWaitingMounts = requestBudgetBytes / requestOverheadBytes / 2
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

// admitCommand waits for the command's turn. The caller calls finish once the command has been applied.
func (s *service) admitCommand(ctx context.Context, command *pb.Command) (finish func(), err error) {
	if command.GetOpenMount() == nil {
		return s.admitCommit(ctx, command.GetCommit())
	}
	if err := acquireCapacity(ctx, s.mountQueueSlots, 1); err != nil {
		return nil, err
	}
	defer s.mountQueueSlots.Release(1)
	waitingMountCount.Inc()
	defer waitingMountCount.Dec()
	if err := s.mountSlots.Acquire(ctx, 1); err != nil {
		return nil, apierror.New(apierror.Busy, "the leader is overloaded: %w", err)
	}
	return func() { s.mountSlots.Release(1) }, nil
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
