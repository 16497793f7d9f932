package workspaceapi

import (
	"context"
	"math"

	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

// archiveMemory bounds the entries and the zstd windows of the archives that are being imported.
type archiveMemory struct {
	budget               *keyedsemaphore.Shared
	capacity, shareBytes int64
}

func newArchiveMemory() *archiveMemory {
	capacity := memorylimit.GetCacheBudget(3, 16<<20, math.MaxInt64)
	return &archiveMemory{keyedsemaphore.NewShared(capacity, capacity/2), capacity, capacity / 2}
}

// An archiveCharge is one upload's part of archiveMemory. Only the archive shows its size, so the charge grows.
// Uploads that wait for each other's memory are busy after maxExportWait.
type archiveCharge struct {
	memory    *archiveMemory
	byteCount int64
	releases  []func()
}

// growTo raises the charge to at least byteCount, or to all that the caller may have.
func (c *archiveCharge) growTo(ctx context.Context, byteCount int64) error {
	const stepBytes = 1 << 20
	maxBytes := c.memory.capacity
	if getTenant(ctx) != "" {
		maxBytes = c.memory.shareBytes
	}
	if byteCount <= max(c.byteCount, freeListBytes) || c.byteCount == maxBytes {
		return nil
	}
	byteCount = min(byteCount+stepBytes, maxBytes)
	release, err := waitForMemory(ctx, c.memory.budget, byteCount-c.byteCount, "imports of archives")
	if err == nil {
		c.byteCount, c.releases = byteCount, append(c.releases, release)
	}
	return err
}

func (c *archiveCharge) release() {
	for _, release := range c.releases {
		release()
	}
}
