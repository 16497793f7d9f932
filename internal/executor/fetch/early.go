package fetch

import "github.com/quillfern/snapws/internal/manifest"

// minEarlyBytes is the workspace size from which chunks are fetched while a whole manifest still arrives.
// Reading the manifest and listing its chunks use about two cores, and would leave the link and the others idle.
const minEarlyBytes = 32 << 20

// earlyEntryCounts are the numbers of entries at which the early downloads start: after one page, and after four.
var earlyEntryCounts = [...]int{1, 16_000}

// canStartEarly excludes a workspace that needs an eviction, because it may not fit at all.
func (o *operation) canStartEarly() bool {
	return o.needsChunks && !o.request.Lazy && o.request.TotalBytes >= minEarlyBytes && o.fetcher.cache.HasRoom(o.request.TotalBytes)
}

// startEarlyDownload receives the part of the manifest that has arrived. That is not checked against the digest
// yet, but each chunk is checked against its hash. It ignores failures, which the later steps meet again.
func (o *operation) startEarlyDownload(partial manifest.Tree) {
	if o.earlyAttemptCount == len(earlyEntryCounts) || partial.Len() < earlyEntryCounts[o.earlyAttemptCount] {
		return
	}
	o.earlyAttemptCount++
	o.startMutex.Lock()
	defer o.startMutex.Unlock()
	if _, d, _ := o.planDownloads(partial, o.listDownloads()); d != nil {
		d.isEarly, o.earlyDownloads = true, append(o.earlyDownloads, d)
		d.start()
	}
}
