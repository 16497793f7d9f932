package cache

import "sync"

// A mount's read that the disk fails reaches no process of the executor, and changes no stamp. But Btrfs counts such errors,
// so a new count makes every segment suspect. See journal/bugs/failed-disk-read-leaves-no-record.md.

// readErrorState has the result of Config.CountReadErrors that the segments of a workspace were last made suspect for.
// Its mutex is taken before the workspace's.
type readErrorState struct {
	mutex sync.Mutex
	count uint64
}

// markSuspectAfterReadErrors precedes the check of segments.
func (w *Workspace) markSuspectAfterReadErrors() {
	w.readErrors.mutex.Lock()
	defer w.readErrors.mutex.Unlock()
	count := w.cache.config.CountReadErrors()
	if count == w.readErrors.count {
		return
	}
	w.readErrors.count = count
	for _, segment := range w.listSegments() {
		segment.mutex.Lock()
		segment.detectChange() // It tells another program's write from the cache's own only while the segment is not suspect.
		segment.changeCount++
		segment.mutex.Unlock()
	}
}
