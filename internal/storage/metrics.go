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
	waitingMountCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "snapws_storage_waiting_mounts", Help: "Mounts that wait for admission by the leader.",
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
		method, duration, level := path.Base(request.Spec().Procedure), time.Since(start), slog.LevelDebug
		if poll, isPoll := request.Any().(*pb.GetNodeStatusRequest); isPoll && poll.GetKnownLeaderId() != 0 {
			method = "LongPollLeader" // Its duration is no latency.
		} else if poll.GetKnownMembershipIndex() != 0 {
			method = "LongPollMembership"
		}
		requestDuration.WithLabelValues(method).Observe(duration.Seconds())
		if apierror.HasCode(err, apierror.Internal) || apierror.HasCode(err, apierror.NoSpace) {
			level = slog.LevelWarn
		}
		slog.Log(ctx, level, "request ended", "method", method, "request_id", request.Header().Get(transport.RequestIDHeader),
			"sender", transport.GetPeer(ctx).Name, "duration", duration, "error", err)
		return response, err
	}
}

func countResult(operation string, result *pb.Result) {
	if !result.GetInProgress() {
		resultCount.WithLabelValues(operation, cmp.Or(result.GetError().GetCode(), "ok")).Inc()
	}
}
