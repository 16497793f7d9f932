package writeback

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/platform/metrics"
)

var (
	uploadedBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_upload_bytes_total", Help: "Uncompressed bytes that this executor uploaded in packs.",
	})
	earlyUploadBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_early_upload_bytes_total", Help: "Uncompressed bytes whose upload began before a commit.",
	})
	usedEarlyUploadBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_early_upload_used_bytes_total", Help: "Uncompressed bytes of early uploads that a commit sent a reference to.",
	})
	commitAttempts = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_commit_attempts_total", Help: "Deltas that storage judged for this executor, by verdict.",
	}, []string{"verdict"})
	reservationWaitSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "snapws_reservation_wait_seconds", Help: "Time that this executor's writers waited for a reservation.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 10),
	})
)
