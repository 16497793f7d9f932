package storage

import (
	"cmp"
	"context"
	"log/slog"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/cluster/transport"
	"github.com/quillfern/snapws/internal/platform/metrics"
	"github.com/quillfern/snapws/internal/platform/tracing"
	"github.com/quillfern/snapws/proto/pb"
)

var (
	requestDuration = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "snapws_storage_request_duration_seconds", Help: "Latency of unary storage RPCs.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	}, []string{"method"})
	resultCount = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_storage_results_total", Help: "Results that this node returned as leader, by operation and error code.",
	}, []string{"operation", "code"})
	overloadCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_storage_overloads_total", Help: "Storage RPCs refused by admission control.",
	})
	diskFreeBytes = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_storage_disk_free_bytes", Help: "Free space on the data directory's filesystem.",
	})
	diskSizeBytes = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_storage_disk_size_bytes", Help: "Size of the data directory's filesystem."})
)

func measureRequests(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start := time.Now()
		response, err := next(ctx, request)
		recordRequest(ctx, request.Spec().Procedure, request.Header().Get(transport.RequestIDHeader), request.Any(), time.Since(start), err)
		return response, err
	}
}

func recordRequest(ctx context.Context, procedure, requestID string, request any, duration time.Duration, err error) {
	method, level := path.Base(procedure), slog.LevelDebug
	if poll, isPoll := request.(*pb.GetNodeStatusRequest); isPoll && poll.GetKnownLeaderId() != 0 {
		method = "LongPollLeader" // Its duration is no latency.
	} else if poll.GetKnownMembershipIndex() != 0 {
		method = "LongPollMembership"
	}
	requestDuration.WithLabelValues(method).Observe(duration.Seconds())
	if apierror.HasCode(err, apierror.Internal) || apierror.HasCode(err, apierror.NoSpace) {
		level = slog.LevelWarn
	}
	if err != nil {
		tracing.RecordResult(ctx, string(apierror.From(err).Code))
	}
	if slog.Default().Enabled(ctx, level) {
		slog.Log(ctx, level, "request ended", "method", method, "request_id", requestID, "sender", transport.GetPeer(ctx).Name, "duration", duration, "error", err)
	}
}

func countResult(operation string, result *pb.Result) {
	if !result.GetInProgress() {
		resultCount.WithLabelValues(operation, cmp.Or(result.GetError().GetCode(), "ok")).Inc()
	}
}
