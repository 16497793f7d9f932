// Package calltable admits, bounds, measures and logs the calls that an executor or a gateway serves.
package calltable

import (
	"context"
	"log/slog"
	"net/http"
	"path"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/access"
	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// MaxConcurrentCalls is above the 1,500 writers of one workspace, which may all wait for a reservation here.
	MaxConcurrentCalls = 4096
	// maxCallsBeforeMount leaves the other calls to the runs that have begun, so that an overload refuses new runs and fails no finished one.
	maxCallsBeforeMount = 3072
	// maxWatches is a limit of its own, because a watch can be idle for days.
	maxWatches  = 4096
	watchMethod = "Watch"
	// A call ends this long before the caller's deadline, at most, so that the caller receives the verdict:
	// only the server knows whether a request can still be applied.
	maxDeadlineMargin     = 250 * time.Millisecond
	deadlineMarginDivisor = 10
)

var errHandlerPanicked = apierror.New(apierror.Internal, "the handler panicked")

// Config configures a Table.
type Config struct {
	// Role names the process in errors.
	Role string
	// CallSeconds has the labels method and code.
	CallSeconds  *prometheus.HistogramVec
	RunningCalls prometheus.Gauge
	// ExplainFailure may add a cause to the error of a call.
	ExplainFailure func(error) error
}

// A trackerKey includes the prefix of the call's token, so that a request ID reveals nothing across prefixes.
type trackerKey struct{ prefix, requestID string }

// Table is a connect.Interceptor.
type Table struct {
	config Config

	mutex sync.Mutex
	// runningCount excludes the calls of watchCount.
	runningCount, watchCount int
	isStopping               bool
	running                  sync.WaitGroup
	trackers                 map[trackerKey]*progress.Tracker
}

// New returns an empty Table.
func New(config Config) *Table {
	return &Table{config: config, trackers: map[trackerKey]*progress.Tracker{}}
}

func (t *Table) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = t.runCall(ctx, request.Spec(), request.Header(), func(ctx context.Context) error {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

func (t *Table) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return t.runCall(ctx, connection.Spec(), connection.RequestHeader(), func(ctx context.Context) error { return next(ctx, connection) })
	}
}

func (t *Table) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (t *Table) runCall(ctx context.Context, spec connect.Spec, header http.Header, call func(context.Context) error) (err error) {
	start, method, requestID := time.Now(), path.Base(spec.Procedure), header.Get(transport.RequestIDHeader)
	ctx, tracker := progress.With(transport.WithRequestID(ctx, requestID))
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
		t.config.CallSeconds.WithLabelValues(method, code).Observe(time.Since(start).Seconds())
		logCall(ctx, level, err, slog.String("method", method), slog.String("request_id", requestID),
			slog.String("code", code), slog.Duration("duration", time.Since(start)))
	}()
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/deadlineMarginDivisor, maxDeadlineMargin)))
		defer cancel()
	}
	key := trackerKey{access.GetPrefix(ctx), requestID}
	if err := t.admit(method, key, tracker); err != nil {
		return err
	}
	defer t.finish(method, key, tracker)
	return t.config.ExplainFailure(call(ctx))
}

func (t *Table) admit(method string, key trackerKey, tracker *progress.Tracker) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStopping {
		return apierror.New(apierror.Unavailable, "the %s is stopping", t.config.Role)
	}
	count, maxCount, noun := t.selectCount(method)
	if *count == maxCount {
		return apierror.New(apierror.Busy, "the %s is serving its limit of %d %s", t.config.Role, maxCount, noun)
	} else if method == "Mount" && t.runningCount >= maxCallsBeforeMount {
		return apierror.New(apierror.Busy, "the %s is serving %d calls, and takes no new mount from %d on", t.config.Role, t.runningCount, maxCallsBeforeMount)
	}
	*count++
	t.running.Add(1)
	t.config.RunningCalls.Inc()
	if key.requestID != "" && t.trackers[key] == nil {
		t.trackers[key] = tracker
	}
	return nil
}

// selectCount returns the count that includes the calls of method, which the mutex guards, and its limit.
func (t *Table) selectCount(method string) (count *int, maxCount int, noun string) {
	if method == watchMethod {
		return &t.watchCount, maxWatches, "watches"
	}
	return &t.runningCount, MaxConcurrentCalls, "calls"
}

func (t *Table) finish(method string, key trackerKey, tracker *progress.Tracker) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count, _, _ := t.selectCount(method)
	*count--
	t.running.Done()
	t.config.RunningCalls.Dec()
	if t.trackers[key] == tracker {
		delete(t.trackers, key)
	}
}

// Stop refuses new calls and waits for the running ones.
func (t *Table) Stop() {
	t.mutex.Lock()
	t.isStopping = true
	t.mutex.Unlock()
	t.running.Wait()
}

// GetProgress is the handler of that call.
func (t *Table) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracker := t.trackers[trackerKey{access.GetPrefix(ctx), request.GetRequestId()}]
	if tracker == nil {
		return nil, apierror.New(apierror.NotFound, "no running call has request ID %q", request.GetRequestId())
	}
	return tracker.Get(), nil
}
