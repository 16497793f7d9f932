package executor

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/metrics"
)

const gaugeInterval = 5 * time.Second

func newGauge(name, help string) prometheus.Gauge {
	return metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

var (
	diskFreeBytes  = newGauge("snapws_executor_disk_free_bytes", "Free space of the data directory's file system.")
	diskSizeBytes  = newGauge("snapws_executor_disk_size_bytes", "Size of the data directory's file system.")
	diskFreeInodes = newGauge("snapws_executor_disk_free_inodes", "Free inodes of the data directory's file system.")
	diskInodes     = newGauge("snapws_executor_disk_inodes", "Inodes of the data directory's file system, or 0 if it has no limit.")
	oldestMountAge = newGauge("snapws_oldest_mount_age_seconds", "Age of this executor's oldest mount, or 0 without mounts.")
)

// updateGauges runs until ctx ends.
func (s *service) updateGauges(ctx context.Context) {
	for ticks := time.Tick(gaugeInterval); ; {
		var disk unix.Statfs_t
		if err := unix.Statfs(s.dataDirectory, &disk); err != nil {
			slog.Warn("cannot measure the free space", "directory", s.dataDirectory, "error", err)
		}
		diskFreeBytes.Set(float64(disk.Bavail) * float64(disk.Bsize))
		diskSizeBytes.Set(float64(disk.Blocks) * float64(disk.Bsize))
		diskFreeInodes.Set(float64(disk.Ffree))
		diskInodes.Set(float64(disk.Files))
		var maxAge time.Duration
		for _, m := range s.mounts.List() {
			if status := m.status.Load(); status != nil {
				maxAge = max(maxAge, time.Since(time.Unix(0, status.record.GetMountedNs())))
			}
		}
		oldestMountAge.Set(maxAge.Seconds())
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
