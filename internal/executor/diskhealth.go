package executor

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/quillfern/snapws/internal/executor/diskmonitor"
)

const spacePollInterval = 100 * time.Millisecond

var isDiskHung = newGauge("snapws_executor_disk_is_hung", "1 while the data directory's disk completes no write.")

// monitorDisk probes the data directory, and takes the executor out of locate while that hangs, until ctx ends.
// A write of the mount store that waits for free space counts as a hang.
func (s *service) monitorDisk(ctx context.Context, isWaitingForSpace func() bool) {
	monitor := s.GetWriter(0).GetDiskMonitor()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		monitor.Run(ctx, func() {
			diskmonitor.WriteProbe(filepath.Join(s.dataDirectory, "disk-probe"))
			for isWaitingForSpace() && ctx.Err() == nil {
				time.Sleep(spacePollInterval)
			}
		})
	})
	for monitor.Hung.WaitFor(ctx, true) == nil {
		isDiskHung.Set(1)
		s.fetcher.SetDiskHung(true)
		if monitor.Hung.WaitFor(ctx, false) != nil {
			return
		}
		isDiskHung.Set(0)
		s.fetcher.SetDiskHung(false)
	}
}
