package fetch

import (
	"github.com/quillfern/snapws/internal/manifest"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	// minEarlyBytes is the workspace size from which chunks are fetched while the manifest still arrives.
	minEarlyBytes = 32 << 20
	// Each early download waits for earlyGrowthFactor times the entries of the one before it.
	earlyGrowthFactor     = 3
	maxEarlyDownloadCount = 2
)

// earlyDownloads fetch the chunks of the first entries of a whole manifest. Reading the rest of it, building
// its tree and listing its chunks use about one core, and would leave the link and the other cores idle.
// The fields are guarded by the workspace's startMutex until isClosed is set.
type earlyDownloads struct {
	downloads []*download
	// pending has the entries that have arrived since the latest download, which had entryCount.
	pending    []*pb.Entry
	entryCount int
	isClosed   bool
}

// canStartEarly excludes a workspace that needs an eviction, because it may not fit at all.
func (o *operation) canStartEarly() bool {
	return o.needsChunks && !o.request.Lazy && o.request.TotalBytes >= minEarlyBytes && o.fetcher.cache.HasRoom(o.request.TotalBytes)
}

// startEarlyDownload receives the entries of one page. They are not checked against the digest yet,
// but each chunk is checked against its hash. It ignores failures, which the later steps meet again.
func (o *operation) startEarlyDownload(messages []*pb.Entry) {
	o.startMutex.Lock()
	defer o.startMutex.Unlock()
	early := &o.early
	if early.isClosed || len(early.downloads) == maxEarlyDownloadCount {
		return
	}
	if early.pending = append(early.pending, messages...); len(early.pending) < earlyGrowthFactor*early.entryCount {
		return
	}
	entries, err := parseEntries(early.pending)
	if early.pending, early.entryCount = nil, len(early.pending); err != nil {
		return
	}
	if _, d, _ := o.planDownloads(manifest.Tree{}.Apply(entries), o.listDownloads()); d != nil {
		d.isEarly, early.downloads = true, append(early.downloads, d)
		d.start()
	}
}

// closeEarlyDownloads lets no more start: the loser of a hedged read can still report entries.
func (o *operation) closeEarlyDownloads() {
	o.startMutex.Lock()
	defer o.startMutex.Unlock()
	o.early.isClosed = true
}
