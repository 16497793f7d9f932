package cache

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/descriptorlimit"
	"github.com/quillfern/snapws/internal/platform/memorylimit"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

var (
	usedBytes      = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_cache_bytes", Help: "Bytes in the cache directory."})
	limitBytes     = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_cache_limit_bytes", Help: "The limit of snapws_cache_bytes."})
	workspaceCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{Name: "snapws_cache_workspaces", Help: "Workspaces in the cache."})
	evictedBytes   = metrics.Factory.NewCounter(prometheus.CounterOpts{Name: "snapws_cache_evicted_bytes_total", Help: "Bytes of evicted workspaces."})
	copiedBytes    = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_cache_copied_bytes_total", Help: "Bytes copied out of sparse or damaged segments.",
	})
	verifiedBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_cache_verified_bytes_total", Help: "Bytes of segments that were hashed again.",
	})
	damagedSegments = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "snapws_cache_damaged_segments_total", Help: "Segments that were found changed or deleted.",
	})
)

const (
	maintenanceInterval = time.Second
	// Workspaces without references stay loaded within activeMemoryLimit or a quarter of the process's limit, and within
	// idleMemoryLimit once the whole cache has not been used for idleTimeout.
	activeMemoryLimit = 256 << 20
	idleMemoryLimit   = 32 << 20
	idleTimeout       = 15 * time.Second
	// Their segments take at most 1/descriptorDivisor of RLIMIT_NOFILE.
	descriptorDivisor = 16
	// The estimated heap bytes of the parts of a loaded workspace.
	bytesPerWorkspace = 64 << 10
	bytesPerEntry     = 200
	bytesPerChunk     = 140
	bytesPerChange    = 1 << 10
	// minLogGarbage is the least growth that makes a log worth rewriting.
	minLogGarbage = 64 << 10
)

// Run compacts, evicts and unloads in the background until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	isBusy := func() bool { return c.writerCount.Load() > 0 || c.config.IsContended() }
	group.Go(func() { c.pages.run(ctx, c.config.Directory, isBusy) })
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for wasIdle := false; ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			idle := c.maintain(now)
			if idle && !wasIdle {
				runtime.GC() // Pooled buffers survive one collection.
				debug.FreeOSMemory()
			}
			wasIdle = idle
		}
	}
}

// maintain does one round of background work, and reports whether the cache is idle.
func (c *Cache) maintain(now time.Time) bool {
	c.evictInBackground(now)
	slots := c.listSlots()
	c.mutex.Lock()
	idle := len(slots) == 0 || now.Sub(slots[0].usedTime) > idleTimeout
	c.mutex.Unlock()
	budget := loadBudget{memoryBytes: memorylimit.GetBudget(4, idleMemoryLimit, activeMemoryLimit), descriptorCount: descriptorlimit.Get() / descriptorDivisor}
	if idle {
		budget.memoryBytes = idleMemoryLimit
	}
	var err error
	for _, s := range slots {
		err = errors.Join(err, c.maintainSlot(s, now, &budget))
	}
	c.flushSummaries()
	if size, stale := c.stateLog.getStatus(); stale || size > 2*c.rewrittenStateSize+minLogGarbage {
		err = errors.Join(err, c.stateLog.rewrite(c.encodeState))
	}
	if err != nil {
		slog.Warn("cache maintenance failed", "error", err)
	}
	usedBytes.Set(float64(c.used.Load()))
	workspaceCount.Set(float64(len(slots)))
	return idle
}

// A loadBudget is what the remaining workspaces may keep while they are loaded.
type loadBudget struct {
	memoryBytes     int64
	descriptorCount int
}

// maintainSlot maintains a loaded workspace, and unloads it if it is unused and exceeds budget.
func (c *Cache) maintainSlot(s *slot, now time.Time, budget *loadBudget) error {
	if !s.loadMutex.TryLock() {
		return nil
	}
	defer s.loadMutex.Unlock()
	w := s.loaded
	if w == nil {
		return nil
	}
	err := w.maintain(now)
	if memory, segmentCount := w.estimateMemory(), len(w.listSegments()); memory <= budget.memoryBytes && segmentCount <= budget.descriptorCount {
		budget.memoryBytes, budget.descriptorCount = budget.memoryBytes-memory, budget.descriptorCount-segmentCount
	} else if _, unused := c.detachUnused(s); unused {
		err = errors.Join(err, w.unload())
	}
	return err
}

// EstimateLoadBytes returns the memory that Acquire would add for a workspace, which is 0 if it is loaded.
func (c *Cache) EstimateLoadBytes(workspaceID id.Workspace) int64 {
	if w := c.AcquireIfLoaded(workspaceID); w != nil {
		w.ReleaseUnused()
		return 0
	}
	getFileSize := func(name string) int64 {
		return makeStamp(os.Stat(filepath.Join(c.getDirectory(workspaceID), name))).size
	}
	return getFileSize("manifests")/typicalEntryBytes*bytesPerEntry + getFileSize("index")/indexBytesPerChunk*bytesPerChunk
}

func (w *Workspace) estimateMemory() int64 {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return bytesPerWorkspace + int64(w.trees[w.getRecentKey()].Len()*bytesPerEntry+w.index.Len()*bytesPerChunk) + w.changeWeight.Load()*bytesPerChange
}

func (w *Workspace) maintain(now time.Time) error {
	var err error
	chunkCount := 0
	for _, segment := range w.listCurrentSegments() {
		segment.mutex.Lock()
		quiet := now.Sub(segment.appendTime) > idleTimeout
		segment.mutex.Unlock()
		if quiet {
			err = errors.Join(err, segment.publish())
		}
		if segment.scrub(now) {
			w.CheckSegments()
		}
	}
	w.compact(now)
	w.flushIndex()
	w.FlushManifests()

	for _, segment := range w.listSegments() {
		chunkCount += len(segment.getExtents())
	}
	if size, stale := w.indexLog.getStatus(); stale || size > 2*int64(chunkCount)*indexBytesPerChunk+minLogGarbage {
		err = errors.Join(err, w.indexLog.rewrite(w.encodeIndex))
	}
	w.mutex.RLock()
	pruneWeight := max(minPruneWeight, w.trees[w.getRecentKey()].Len()/8)
	w.mutex.RUnlock()
	if _, stale := w.manifestLog.getStatus(); stale || w.changeWeight.Load() > int64(pruneWeight) {
		err = errors.Join(err, w.manifestLog.rewrite(w.pruneManifests))
	}
	return err
}
