package executor

import (
	"context"
	"log/slog"
	"net/http"
	"path"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// maxConcurrentCalls is above the 1,500 writers of one workspace, which may all wait for a reservation here.
	maxConcurrentCalls    = 4096
	maxConcurrentCaptures = 32
	// maxConcurrentMountChanges bounds the mounts, and separately the unmounts, that can each block a thread in the kernel.
	maxConcurrentMountChanges = 64
	// A call ends this long before the caller's deadline, at most, so that the caller receives the verdict:
	// only the executor knows whether a request can still be applied.
	maxDeadlineMargin     = 250 * time.Millisecond
	deadlineMarginDivisor = 10
)

var (
	callSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "snapws_executor_request_seconds", Help: "Duration of the calls on the executor's socket, by method and error code.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2.5, 14),
	}, []string{"method", "code"})
	runningCalls = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_executor_running_requests", Help: "Calls on the executor's socket that have not ended.",
	})
)

var errHandlerPanicked = apierror.New(apierror.Internal, "the handler panicked")

// callTable is the interceptor that admits, bounds, measures and logs each call.
type callTable struct {
	// explainFailure may add a cause to the error of a call. It is set before the first one.
	explainFailure func(error) error

	mutex        sync.Mutex
	runningCount int
	isStopping   bool
	running      sync.WaitGroup
	trackers     map[string]*progress.Tracker
}

func newCallTable() *callTable { return &callTable{trackers: map[string]*progress.Tracker{}} }

func (t *callTable) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = t.runCall(ctx, request.Spec(), request.Header(), func(ctx context.Context) error {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

func (t *callTable) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return t.runCall(ctx, connection.Spec(), connection.RequestHeader(), func(ctx context.Context) error { return next(ctx, connection) })
	}
}

func (t *callTable) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (t *callTable) runCall(ctx context.Context, spec connect.Spec, header http.Header, call func(context.Context) error) (err error) {
	start, method, requestID := time.Now(), path.Base(spec.Procedure), header.Get(transport.RequestIDHeader)
	ctx, tracker := progress.With(transport.WithRequestID(withExpectedMountID(ctx, header), requestID))
	connectionContext := ctx
	err = errHandlerPanicked // Every return replaces it.
	defer func() {
		code, level := "ok", slog.LevelDebug
		if isCanceled(connectionContext, err) {
			code = canceledCode
		} else if err != nil {
			code = string(apierror.From(err).Code)
			if code == string(apierror.Internal) || code == string(apierror.BaseDamaged) || apierror.Code(code).IsRetryable() {
				level = slog.LevelWarn
			}
		}
		callSeconds.WithLabelValues(method, code).Observe(time.Since(start).Seconds())
		logCall(ctx, level, err, slog.String("method", method), slog.String("request_id", requestID),
			slog.String("code", code), slog.Duration("duration", time.Since(start)))
	}()
	if !hasCaller(ctx) {
		return apierror.New(apierror.PermissionDenied, "the kernel reported no credentials for this connection")
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/deadlineMarginDivisor, maxDeadlineMargin)))
		defer cancel()
	}
	if err := t.admit(requestID, tracker); err != nil {
		return err
	}
	defer t.finish(requestID, tracker)
	return t.explainFailure(call(ctx))
}

func (t *callTable) admit(requestID string, tracker *progress.Tracker) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopping {
		return apierror.New(apierror.Unavailable, "the executor is stopping")
	}
	if t.runningCount == maxConcurrentCalls {
		return apierror.New(apierror.Busy, "the executor is serving its limit of %d calls", maxConcurrentCalls)
	}
	t.runningCount++
	t.running.Add(1)
	runningCalls.Inc()
	if requestID != "" && t.trackers[requestID] == nil {
		t.trackers[requestID] = tracker
	}
	return nil
}

func (t *callTable) finish(requestID string, tracker *progress.Tracker) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	t.running.Done()
	runningCalls.Dec()
	if t.trackers[requestID] == tracker {
		delete(t.trackers, requestID)
	}
}

// stop refuses new calls and waits for the running ones.
func (t *callTable) stop() {
	t.mutex.Lock()
	t.isStopping = true
	t.mutex.Unlock()
	t.running.Wait()
}

func (s *service) GetProgress(_ context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	s.calls.mutex.Lock()
	defer s.calls.mutex.Unlock()
	tracker := s.calls.trackers[request.GetRequestId()]
	if tracker == nil {
		return nil, apierror.New(apierror.NotFound, "no running call has request ID %q", request.GetRequestId())
	}
	return tracker.Get(), nil
}
