package writeback

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/platform/metrics"
)

var (
	commitAttempts = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_commit_attempts_total", Help: "Deltas that storage judged for this executor, by verdict.",
	}, []string{"verdict"})
	reservationWaitSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "snapws_reservation_wait_seconds", Help: "Time that this executor's writers waited for a reservation.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 10),
	})
)
