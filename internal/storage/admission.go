package storage

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/storage/admission"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	// requestBudgetBytes bounds the bodies of the running requests of one kind. Each also pays for its goroutines and buffers.
	// The small commands that wait for admission take half of theirs.
	requestBudgetBytes   = 2 * 2 * admission.MaxWaitingCount * requestOverheadBytes
	requestOverheadBytes = 32 << 10
	maxSmallRequestBytes = 32 << 10
	// maxPollCount bounds the polls of watches, each of which waits for seconds. An executor or gateway has one for each watched workspace.
	maxPollCount = 1 << 15
	// admissionTimeout is how long a request waits for capacity before it is refused.
	admissionTimeout = 100 * time.Millisecond
)

// requestBudgets has a budget for each kind of request, so that no backlog of another kind delays a small commit.
type requestBudgets struct{ smallCommands, smallReads, largeRequests, polls *semaphore.Weighted }

func newRequestBudgets() requestBudgets {
	return requestBudgets{
		smallCommands: semaphore.NewWeighted(requestBudgetBytes), smallReads: semaphore.NewWeighted(requestBudgetBytes),
		largeRequests: semaphore.NewWeighted(requestBudgetBytes), polls: semaphore.NewWeighted(maxPollCount),
	}
}

func (b requestBudgets) selectBudget(procedure string, byteCount int64) (budget *semaphore.Weighted, weight int64) {
	switch {
	case byteCount > maxSmallRequestBytes:
		budget = b.largeRequests
	case procedure == pbconnect.StorageServicePollChangesProcedure:
		return b.polls, 1
	case procedure == pbconnect.StorageServiceProposeProcedure:
		budget = b.smallCommands
	default:
		budget = b.smallReads
	}
	return budget, requestOverheadBytes + byteCount
}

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
	getNamespace := func() string { return s.applyBudget.findNamespace(command) }
	if command.GetOpenMount() != nil {
		return s.admission.AdmitMount(ctx, getNamespace)
	}
	commit := command.GetCommit()
	if commit == nil {
		return s.applyBudget.admitCommand(ctx, command)
	}
	var releases []func()
	finish = func() {
		for _, release := range slices.Backward(releases) {
			release()
		}
	}
	for _, admit := range []func() (func(), error){
		func() (func(), error) { return s.admitCommit(ctx, commit) },
		func() (func(), error) { return s.largeCommitSlots.admitCommit(ctx, commit) },
		func() (func(), error) { return s.applyBudget.admitCommand(ctx, command) },
		func() (func(), error) { return s.admission.AdmitCommit(ctx, getNamespace) },
	} {
		release, err := admit()
		if err != nil {
			finish()
			return nil, err
		}
		releases = append(releases, release)
	}
	return finish, nil
}

// admitRequest rejects a request once the running ones fill its budget.
func (s *service) admitRequest(ctx context.Context, procedure string, byteCount int64) (release func(), _ error) {
	if procedure == pbconnect.StorageServiceReserveProcedure || procedure == pbconnect.StorageServiceGetNodeStatusProcedure {
		return func() {}, nil // The reservation queue has its own bound, and failover depends on the status.
	}
	budget, weight := s.requestBudgets.selectBudget(procedure, byteCount)
	if err := acquireCapacity(ctx, budget, weight); err != nil {
		return nil, err
	}
	return func() { budget.Release(weight) }, nil
}

// limitRequestBytes applies admitRequest before the body is read.
func (s *service) limitRequestBytes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		release, err := s.admitRequest(request.Context(), request.URL.Path, max(request.ContentLength, 0))
		if err != nil {
			transport.WriteError(writer, request, err)
			return
		}
		defer release()
		next.ServeHTTP(writer, request)
	})
}
