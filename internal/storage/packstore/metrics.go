package packstore

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/platform/metrics"
)

func newCounter(name, help string) prometheus.Counter {
	return metrics.Factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

func newGauge(name, help string) prometheus.Gauge {
	return metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

var (
	sentBytes = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_pack_sent_bytes_total",
		Help: "Pack data, inline chunks and chunk locations sent, by the receiver's role and by whether it is in this node's zone.",
	}, []string{"role", "zone"})
	rejectedCount = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "snapws_pack_rejected_total", Help: "Requests refused as busy.",
	}, []string{"class"})
	waitingReadSeconds = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "snapws_pack_waiting_read_seconds", Help: "Time to serve a read that a run waits for.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 12),
	})

	writtenBytes        = newCounter("snapws_pack_written_bytes_total", "Bytes of shard files stored.")
	sweptBytes          = newCounter("snapws_pack_swept_bytes_total", "Bytes of shard files deleted.")
	scrubbedBytes       = newCounter("snapws_pack_scrubbed_bytes_total", "Bytes of shard data that the scrubber checked.")
	damagedShardCount   = newCounter("snapws_pack_damaged_shards_total", "Shard files found to be corrupt or unreadable.")
	repairedShardCount  = newCounter("snapws_pack_repaired_shards_total", "Shards of this node that it rebuilt.")
	placementCount      = newCounter("snapws_pack_placements_total", "Packs whose holders or encoding this node changed.")
	storedBytes         = newGauge("snapws_pack_stored_bytes", "Bytes of the shard files that the catalog lists for this node.")
	missingShardCount   = newGauge("snapws_pack_missing_shards", "Shards that the catalog lists for this node and that it lacks.")
	underRedundantCount = newGauge("snapws_pack_under_redundant", "Packs that this node coordinates and that had too few shards at its latest scan.")
	availableDiskBytes  = newGauge("snapws_pack_disk_available_bytes", "Free disk space beyond the headroom for the log.")
)
