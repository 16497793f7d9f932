package fetch

import (
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/cluster/packclient"
	"github.com/quillfern/snapws/internal/format/chunk"
)

// Usage is what a workspace's views have cost. Views that are open together share downloads, so each of them reports those.
type Usage struct {
	// StorageBytes and PeerBytes are uncompressed.
	StorageBytes, PeerBytes, ManifestBytes int64
	// ReadWait is the sum of the times for which reads waited for missing chunks.
	ReadWait time.Duration
}

type usageCounters struct{ storageBytes, peerBytes, manifestBytes, readWaitNanos atomic.Int64 }

// readSince returns the usage after an earlier reading.
func (c *usageCounters) readSince(start Usage) Usage {
	return Usage{
		StorageBytes: c.storageBytes.Load() - start.StorageBytes, PeerBytes: c.peerBytes.Load() - start.PeerBytes,
		ManifestBytes: c.manifestBytes.Load() - start.ManifestBytes, ReadWait: time.Duration(c.readWaitNanos.Load()) - start.ReadWait,
	}
}

func (c *usageCounters) addReadWait(start time.Time) { c.readWaitNanos.Add(int64(time.Since(start))) }

// countDelivered adds the chunks that deliver receives to counter.
func countDelivered(counter *atomic.Int64, deliver packclient.DeliverFrameFunc) packclient.DeliverFrameFunc {
	return func(chunks []chunk.Content) error {
		for _, content := range chunks {
			counter.Add(int64(len(content.Data)))
		}
		return deliver(chunks)
	}
}

// viewUsage is the part of its workspace's usage that a view reports.
type viewUsage struct {
	start Usage
	// total is set if the view was complete when it was opened, so that later downloads are not its own.
	total *Usage
}

// GetUsage returns the workspace's usage since the view began to be opened.
func (v *View) GetUsage() Usage {
	if v.usage.total != nil {
		return *v.usage.total
	}
	return v.workspace.usage.readSince(v.usage.start)
}
