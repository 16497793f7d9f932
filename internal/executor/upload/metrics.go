package upload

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
)
