package cache

import (
	"maps"
	"os"
	"slices"
	"time"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/id"
)

const (
	minEvictionAge = time.Minute
	// workspaceOverhead is what file sizes omit: the directory, and the last block of each log.
	workspaceOverhead = 3 * BlockSize
)

// anyTime is later than every use, also one recorded before the clock stepped back.
var anyTime = time.Unix(1<<40, 0)

// getCapacity is the limit less a headroom, of which manifests may take half. Other logs grow without a reservation.
func (c *Cache) getCapacity() int64 { return c.config.SizeLimit - min(c.config.SizeLimit/32, 256<<20) }

// GetUsage returns the bytes that the cache has on disk.
func (c *Cache) GetUsage() int64 { return c.used.Load() }

func (c *Cache) getExcess(byteCount int64) int64 {
	c.mutex.Lock()
	byteCount += int64(len(c.slots)) * workspaceOverhead
	c.mutex.Unlock()
	// A write adds to used before it subtracts from reserved, so this order never misses it.
	reserved := c.reserved.Load()
	return reserved + c.used.Load() + byteCount - c.getCapacity()
}

// tryReserve reserves byteCount bytes if that needs no eviction.
func (c *Cache) tryReserve(byteCount int64) bool { return c.tryReserveWithin(byteCount, 0) }

// tryReserveWithin is tryReserve for a capacity that is larger by maxExcess.
func (c *Cache) tryReserveWithin(byteCount, maxExcess int64) bool {
	c.spaceMutex.Lock()
	defer c.spaceMutex.Unlock()
	if byteCount > 0 && c.getExcess(byteCount) > maxExcess {
		return false
	}
	c.reserved.Add(byteCount)
	return true
}

// reserve reserves byteCount bytes. It evicts nothing if evicting everything unused is not enough.
func (c *Cache) reserve(byteCount int64) error {
	for !c.tryReserve(byteCount) {
		excess := c.getExcess(byteCount)
		if unused := c.getUnusedBytes(); unused < excess || excess > 0 && !c.evictOldest(anyTime) {
			return apierror.New(apierror.NoSpace,
				"the cache needs %d more bytes, but its limit of %d bytes leaves %d beside what mounts use: unmount something or raise --cache-size",
				byteCount, c.config.SizeLimit, max(0, byteCount-excess+unused))
		}
	}
	return nil
}

// reserveManifest is reserve, but lets a cache that mounts have filled take small manifests.
func (c *Cache) reserveManifest(byteCount int64) error {
	if c.tryReserveWithin(byteCount, (c.config.SizeLimit-c.getCapacity())/2) {
		return nil
	}
	return c.reserve(byteCount)
}

// Evict frees at least byteCount bytes if it can, for when the disk fills before the
// limit is reached. It reports whether it evicted anything.
func (c *Cache) Evict(byteCount int64) bool {
	defer c.waitForDeletions()
	return c.evictBytes(byteCount, anyTime)
}

func (c *Cache) waitForDeletions() {
	c.deletionMutex.Lock()
	defer c.deletionMutex.Unlock()
}

// evictInBackground keeps room for the next cold mounts. For that room it evicts nothing that was used recently.
func (c *Cache) evictInBackground(now time.Time) {
	c.evictBytes(c.getExcess(0), anyTime)
	c.evictBytes(c.getExcess(min(c.config.SizeLimit/16, 8<<30)), now.Add(-minEvictionAge))
}

func (c *Cache) evictBytes(byteCount int64, usedBy time.Time) bool {
	target, evicted := c.used.Load()-byteCount, false
	for c.used.Load() > target && c.evictOldest(usedBy) {
		evicted = true
	}
	return evicted
}

func (c *Cache) getUnusedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var total int64
	for _, s := range c.slots {
		if s.referenceCount == 0 {
			total += s.usage.Load() + workspaceOverhead
		}
	}
	return total
}

// listSlots returns all slots, the most recently used first.
func (c *Cache) listSlots() []*slot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.SortedFunc(maps.Values(c.slots), func(a, b *slot) int { return b.usedTime.Compare(a.usedTime) })
}

// evictOldest evicts the least recently used workspace that has no references and no use after usedBy,
// and reports whether there was one. Concurrent calls may share one eviction.
func (c *Cache) evictOldest(usedBy time.Time) bool {
	var oldest *slot
	c.mutex.Lock()
	for _, s := range c.slots {
		if s.referenceCount == 0 && !s.usedTime.After(usedBy) && (oldest == nil || s.usedTime.Before(oldest.usedTime)) {
			oldest = s
		}
	}
	c.mutex.Unlock()
	if oldest == nil {
		return false
	}
	oldest.loadMutex.Lock()
	defer oldest.loadMutex.Unlock()
	w, unused := c.detachUnused(oldest)
	if !unused {
		return true
	}
	if w != nil {
		w.closeFiles()
	}
	directory := c.getDirectory(oldest.id)
	c.removeFiles(directory, func(string) bool { return false })
	_ = os.Remove(directory)
	evictedBytes.Add(float64(oldest.usage.Load()))
	oldest.addUsage(-oldest.usage.Load())
	c.retainSummaries(oldest, func(id.Workspace) bool { return false })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if oldest.referenceCount == 0 {
		delete(c.slots, oldest.id)
	}
	return true
}

// detachUnused takes the loaded workspace, if any, from a slot without references. The caller
// holds the slot's loadMutex, so a new Acquire waits until the caller has finished with the files.
func (c *Cache) detachUnused(s *slot) (w *Workspace, unused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.referenceCount > 0 || c.slots[s.id] != s {
		return nil, false
	}
	w, s.loaded = s.loaded, nil
	return w, true
}
