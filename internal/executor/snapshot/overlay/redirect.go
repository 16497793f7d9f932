package overlay

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot"
	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

// evictionInterval is the time between two evictions of a whole metabox.
const evictionInterval = 200 * time.Millisecond

var redirectedChunksTotal = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_overlay_redirected_chunks_total",
	Help: "Chunks of incomplete mounts that the kernel was told to read from the cache, without the device server.",
})

// incompleteSource is a snapshot.Segments that can have incomplete segments of the cache.
type incompleteSource interface {
	// FindIncompleteSegment returns nil for a complete segment.
	FindIncompleteSegment(segmentPath string) snapshot.IncompleteSegment
}

// enableRedirects returns a map that has the segment of each direct device once layout is built.
// With direct I/O, which applies to all devices of an image, a read of a direct device would wait for the disk.
func (f *layerFactory) enableRedirects(layout *erofs.Layout, source snapshot.Segments) map[string]snapshot.IncompleteSegment {
	finder, ok := source.(incompleteSource)
	if !ok || !f.redirectsChunks || source.ForbidsReadahead() {
		return nil
	}
	segments := map[string]snapshot.IncompleteSegment{}
	layout.EnableRedirects(func(segmentPath string) bool {
		segments[segmentPath] = finder.FindIncompleteSegment(segmentPath)
		return segments[segmentPath] != nil
	})
	return segments
}

// A redirector points the chunk indexes of a mounted image at the own files of its incomplete segments, as their chunks arrive.
// Only misses then take the path through a wrapper, a loop device and the device server. See journal/chunk-redirects.md.
//
// An index is redirected only after its chunk was written. Nothing else depends on the redirector: an index that it never reaches, or
// that the kernel has cached, names a wrapper, which is valid for the life of the image. So it may end at any moment, also with the process.
type redirector struct {
	redirects *erofs.Redirects
	segments  []snapshot.IncompleteSegment
	// wake has room for one signal.
	wake chan struct{}

	// metaboxMutex keeps metabox open during an eviction. It is taken before mutex.
	metaboxMutex sync.Mutex
	// mutex guards the remaining fields, and serializes the writes of image. It is taken after the locks of the cache.
	mutex sync.Mutex
	// image belongs to the layer. metabox is nil unless the redirector runs, and either mutex allows its use.
	image, metabox *os.File
	remainingCount int
	// The kernel may have cached outdated pages of the metabox from staleStart to staleEnd, unless that is 0.
	staleStart, staleEnd int64
}

func newRedirector(image *os.File, redirects *erofs.Redirects, segments map[string]snapshot.IncompleteSegment) *redirector {
	r := &redirector{image: image, redirects: redirects, wake: make(chan struct{}, 1)}
	for _, segmentPath := range redirects.Segments {
		r.segments = append(r.segments, segments[segmentPath])
	}
	return r
}

// listSegments returns those of the direct devices, in their order. r may be nil, and has not started.
func (r *redirector) listSegments() []snapshot.IncompleteSegment {
	if r == nil {
		return nil
	}
	return r.segments
}

func openMetabox(mount int) (*os.File, error) {
	root, err := openImageRoot(mount)
	if err != nil {
		return nil, err
	}
	defer unix.Close(root)
	return openImageFile(root, erofs.MetaboxNid)
}

// start takes the mount of the image. The work that grows with the image is done in a goroutine of tasks, which ends with close.
// The returned channel is closed at its end.
func (r *redirector) start(mount int, tasks *sync.WaitGroup) <-chan struct{} {
	var err error
	if r.metabox, err = openMetabox(mount); err != nil {
		slog.Warn("a layer reads all content through loop devices", "error", err)
		r.redirects, r.segments = nil, nil
		return nil
	}
	done := make(chan struct{})
	tasks.Go(func() {
		defer close(done)
		r.watchSegments()
		for r.evictStalePages() {
			<-r.wake
		}
		for r.evictAllPages() {
			select {
			case <-r.wake:
			case <-time.After(evictionInterval):
			}
		}
		r.close()
	})
	return done
}

func (r *redirector) watchSegments() {
	tables := r.redirects.ListTables()
	for _, table := range tables {
		r.remainingCount += table.Len()
	}
	for index, table := range tables {
		r.segments[index].WatchFills(func(offset, length int64) bool { return r.redirectRange(table, offset, length) })
	}
	r.segments = nil
}

// redirectRange reports whether the redirector still runs.
func (r *redirector) redirectRange(table *erofs.RedirectTable, offset, length int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.metabox == nil || r.remainingCount == 0 {
		return false
	}
	change, err := table.Redirect(r.image, offset, length)
	if err != nil {
		slog.Warn("a layer reads its remaining content through loop devices", "error", err)
		r.remainingCount = 0
	} else if change.IndexCount == 0 {
		return true
	}
	redirectedChunksTotal.Add(float64(change.IndexCount))
	if r.remainingCount -= change.IndexCount; r.remainingCount == 0 {
		r.signal()
	} else if residentBytes, _ := countResidentBytes(r.metabox, change.Start, change.End-change.Start); residentBytes > 0 {
		if r.staleEnd == 0 {
			r.staleStart = change.Start
		}
		r.staleStart, r.staleEnd = min(r.staleStart, change.Start), max(r.staleEnd, change.End)
		r.signal()
	}
	return r.remainingCount > 0
}

func (r *redirector) signal() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// evictStalePages reports whether indexes remain. An eviction can wait for every processor, so no write of a segment includes one.
func (r *redirector) evictStalePages() bool {
	r.metaboxMutex.Lock()
	defer r.metaboxMutex.Unlock()
	r.mutex.Lock()
	start, end, remainingCount := r.staleStart, r.staleEnd, r.remainingCount
	r.staleEnd = 0
	r.mutex.Unlock()
	if r.metabox == nil {
		return false
	}
	if pageBytes := int64(os.Getpagesize()); end > 0 {
		start &^= pageBytes - 1
		evictPages(r.metabox, start, (end-start+pageBytes-1)&^(pageBytes-1))
	}
	return remainingCount > 0
}

// evictAllPages reports whether an outdated page may remain, because each eviction skips the pages that are in use.
func (r *redirector) evictAllPages() bool {
	r.metaboxMutex.Lock()
	defer r.metaboxMutex.Unlock()
	if r.metabox == nil {
		return false
	}
	evictPages(r.metabox, 0, 0)
	residentBytes, _ := countResidentBytes(r.metabox, 0, 0)
	return residentBytes > 0
}

// close must precede the close of the image file and of its mount, so that it is not the last one of the mount. r may be nil.
func (r *redirector) close() {
	if r == nil {
		return
	}
	r.metaboxMutex.Lock()
	defer r.metaboxMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.metabox.Close()
	r.metabox = nil
	r.signal()
}
