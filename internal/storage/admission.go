package storage

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// requestBudgetBytes bounds the bodies of the running requests. Each also pays for its goroutines and buffers.
	requestBudgetBytes   = 256 << 20
	requestOverheadBytes = 32 << 10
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

// admitCommand waits until the command may be proposed. The caller calls finish once the command has been applied.
func (s *service) admitCommand(ctx context.Context, command *pb.Command) (finish func(), err error) {
	if command.GetOpenMount() == nil {
		unlock, err := s.admitCommit(ctx, command.GetCommit())
		if err != nil {
			return nil, err
		}
		releaseSlot, err := s.largeCommitSlots.admitCommit(ctx, command.GetCommit())
		if err != nil {
			unlock()
			return nil, err
		}
		return func() { releaseSlot(); unlock() }, nil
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
	budget := semaphore.NewWeighted(requestBudgetBytes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case pbconnect.StorageServiceReserveProcedure, pbconnect.StorageServiceGetNodeStatusProcedure:
			// The reservation queue has its own bound, and failover depends on the status.
		default:
			weight := requestOverheadBytes + max(request.ContentLength, 0)
			if err := acquireCapacity(request.Context(), budget, weight); err != nil {
				transport.WriteError(writer, request, err)
				return
			}
			defer budget.Release(weight)
		}
		next.ServeHTTP(writer, request)
	})
}
