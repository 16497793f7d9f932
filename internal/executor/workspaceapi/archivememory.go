package workspaceapi

import (
	"context"
	"math"

	"github.com/quillfern/snapws/internal/platform/keyedsemaphore"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
)

// archiveStepBytes is how far a charge grows beyond the archive.
const archiveStepBytes = 1 << 20

// archiveMemory bounds the entries and the zstd windows of the archives that are being imported.
//
// Only an archive shows its size, so a charge grows, and uploads that each hold a part of budget could wait for each other.
// Such an upload also waits for overflow, of which it takes all that it may still need. The holders of overflow never wait again.
type archiveMemory struct {
	budget, overflow     *keyedsemaphore.Shared
	capacity, shareBytes int64
}

func getArchiveCapacity() int64 { return memorylimit.GetCacheBudget(3, 16<<20, math.MaxInt64) }

func newArchiveMemory(capacity int64) *archiveMemory {
	return &archiveMemory{keyedsemaphore.NewShared(capacity, capacity/2), keyedsemaphore.NewShared(capacity, capacity/2), capacity, capacity / 2}
}

// An archiveCharge is one upload's part of archiveMemory.
type archiveCharge struct {
	memory    *archiveMemory
	byteCount int64
	releases  []func()
	// checkedBytes is the size up to which the archive is known to fit in the process's memory.
	checkedBytes int64
}

// growTo charges byteCount, and fails unless that also fits in the process's memory.
func (c *archiveCharge) growTo(ctx context.Context, byteCount int64) error {
	if err := c.growCharge(ctx, byteCount); err != nil || byteCount <= max(c.checkedBytes, archiveStepBytes) {
		return err
	}
	const subject = "the archive's list of entries"
	heap, addedBytes := memorylimit.GetHeap(), byteCount-c.checkedBytes
	c.checkedBytes = byteCount + archiveStepBytes
	if err := heap.CheckSize(memorylimit.NewWork, byteCount, subject); err != nil {
		return err
	}
	return heap.Check(memorylimit.NewWork, addedBytes, subject)
}

// growCharge raises the charge to at least byteCount, or to all that the caller may have.
func (c *archiveCharge) growCharge(ctx context.Context, byteCount int64) error {
	maxBytes := c.memory.capacity
	if getTenant(ctx) != "" {
		maxBytes = c.memory.shareBytes
	}
	if byteCount <= max(c.byteCount, freeListBytes) || c.byteCount == maxBytes {
		return nil
	}
	byteCount = min(byteCount+archiveStepBytes, maxBytes)
	if release, isAcquired := c.memory.budget.TryAcquire(getTenant(ctx), byteCount-c.byteCount); isAcquired {
		c.byteCount, c.releases = byteCount, append(c.releases, release)
		return nil
	}
	targets := map[*keyedsemaphore.Shared]int64{c.memory.budget: byteCount}
	if c.byteCount > 0 {
		targets[c.memory.overflow] = maxBytes
	}
	return c.waitForAny(ctx, targets)
}

// waitForAny raises the charge to one of targets, from the budget that is its key.
func (c *archiveCharge) waitForAny(ctx context.Context, targets map[*keyedsemaphore.Shared]int64) (err error) {
	type grant struct {
		byteCount int64
		release   func()
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	grants, heldBytes := make(chan grant), c.byteCount
	for budget, byteCount := range targets {
		go func() {
			release, err := waitForMemory(ctx, budget, byteCount-heldBytes, "imports of archives")
			grants <- grant{byteCount, release, err}
		}()
	}
	for range targets {
		result := <-grants
		if cancel(); result.err != nil {
			err = result.err
		} else {
			c.byteCount, c.releases = max(c.byteCount, result.byteCount), append(c.releases, result.release)
		}
	}
	if c.byteCount > heldBytes {
		return nil
	}
	return err
}

func (c *archiveCharge) release() {
	for _, release := range c.releases {
		release()
	}
}
