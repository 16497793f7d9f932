package overlay

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/executor/snapshot/erofs"
	"github.com/quillfern/snapws/internal/platform/metrics"
)

const (
	// minRecycledFileBytes selects a fifth of a typical workspace's files, with 87% of its bytes.
	minRecycledFileBytes = 16 << 10
	// A file above maxRecycledFileBytes keeps its pages. The device server may have served all of it, and then dropped the segment's copy.
	maxRecycledFileBytes = 32 << 20
	// eventInterval lets events accumulate, because a wake-up for each would cost the reader more than the event does.
	eventInterval = 4 * time.Millisecond
	// groupIdleInterval bounds how long the group outlives its last image.
	groupIdleInterval = time.Second
	// maxEventsPerEntry ends the watch of an image whose runs keep reading the same files.
	maxEventsPerEntry = 3
	// retainedBytes is the size of the most recently read files, which keep their pages. So a run that reads less loses none.
	retainedBytes = 16 << 20
	// minRecycledImageBytes is the size of its large files from which an image is watched.
	minRecycledImageBytes = 4 * retainedBytes
)

var recycledBytesTotal = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "snapws_overlay_recycled_bytes_total",
	Help: "Size of the files whose second copy in the page cache was dropped after their first read.",
})

// A pageRecycler drops the image's copy of each large file after the first read of it, so that a scan reuses a few pages where it would
// take as many new ones as the workspace has. The segment's copy stays, for peers and for the second read. See journal/page-cache.md.
//
// It learns of reads from one fanotify group, which exists, with its goroutine, while it has images. A lost event only keeps pages. The zero value is ready.
type pageRecycler struct {
	mutex sync.Mutex
	// group is valid if images is not nil.
	group  int
	images map[unix.Fsid]*recycledImage
}

type recycledImage struct {
	recycler     *pageRecycler
	fileSystemID unix.Fsid

	// mutex guards the remaining fields. It is taken before the recycler's.
	mutex sync.Mutex
	// root is -1 once the watch has ended.
	root int
	// files is ordered by nid. A file that was read has the size 0.
	files               []erofs.File
	unreadBytes         int64
	remainingEventCount int
	retainedFiles       []erofs.File
	retainedFileBytes   int64
}

// addImage returns nil if the image at mount is too small, or cannot be watched.
func (r *pageRecycler) addImage(mount int, layout *erofs.Layout, entryCount int) *recycledImage {
	i := &recycledImage{recycler: r, files: layout.ListFiles(minRecycledFileBytes, maxRecycledFileBytes), remainingEventCount: maxEventsPerEntry * entryCount}
	for _, file := range i.files {
		i.unreadBytes += file.Size
	}
	if i.unreadBytes < minRecycledImageBytes {
		return nil
	}
	var err error
	if i.root, err = openImageRoot(mount); err == nil {
		if err = r.markImage(i); err == nil {
			return i
		}
		unix.Close(i.root)
	}
	slog.Debug("a scan of a layer keeps two copies in the page cache", "error", err)
	return nil
}

func (r *pageRecycler) markImage(i *recycledImage) error {
	var status unix.Statfs_t
	if err := unix.Fstatfs(i.root, &status); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.images == nil {
		group, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_REPORT_FID, unix.O_RDONLY)
		if err != nil {
			return os.NewSyscallError("fanotify_init", err)
		}
		r.group, r.images = group, map[unix.Fsid]*recycledImage{}
		go r.serveEvents(group)
	}
	if err := r.changeMark(unix.FAN_MARK_ADD, i.root); err != nil {
		return err
	}
	i.fileSystemID, r.images[status.Fsid] = status.Fsid, i
	return nil
}

// changeMark requires the mutex.
func (r *pageRecycler) changeMark(operation uint, root int) error {
	return os.NewSyscallError("fanotify_mark", unix.FanotifyMark(r.group, operation|unix.FAN_MARK_FILESYSTEM, unix.FAN_CLOSE_NOWRITE, root, "."))
}

// serveEvents owns group. It does not use the runtime's poller, which each event would wake.
func (r *pageRecycler) serveEvents(group int) {
	defer unix.Close(group)
	for buffer := make([]byte, 64<<10); !r.stopIfIdle(); {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(group), Events: unix.POLLIN}}, int(groupIdleInterval.Milliseconds())) // A failure is an early read.
		time.Sleep(eventInterval)
		for length := len(buffer); length > len(buffer)/2; {
			length, _ = unix.Read(group, buffer)
			r.dispatchEvents(buffer[:max(length, 0)])
		}
	}
}

func (r *pageRecycler) stopIfIdle() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.images) == 0 {
		r.images = nil
	}
	return r.images == nil
}

// dispatchEvents takes events that each have one struct fanotify_event_info_fid, but for the report of an overflow.
func (r *pageRecycler) dispatchEvents(events []byte) {
	const handleOffset = 20
	for order := binary.NativeEndian; len(events) > 0; events = events[order.Uint32(events):] {
		info := events[unix.FAN_EVENT_METADATA_LEN:order.Uint32(events)]
		if len(info) < handleOffset {
			continue
		}
		r.mutex.Lock()
		i := r.images[unix.Fsid{Val: [2]int32{int32(order.Uint32(info[4:])), int32(order.Uint32(info[8:]))}}]
		r.mutex.Unlock()
		if nid, ok := erofs.ParseHandle(int32(order.Uint32(info[16:])), info[handleOffset:]); ok && i != nil && !i.recordRead(nid) {
			i.close()
		}
	}
}

// recordRead reports whether the watch is still worth its events.
func (i *recycledImage) recordRead(nid uint64) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	index, found := slices.BinarySearchFunc(i.files, nid, func(file erofs.File, nid uint64) int { return cmp.Compare(file.Nid, nid) })
	if found && i.files[index].Size > 0 {
		file := i.files[index]
		i.files[index].Size, i.unreadBytes = 0, i.unreadBytes-file.Size
		i.retainedFiles, i.retainedFileBytes = append(i.retainedFiles, file), i.retainedFileBytes+file.Size
	}
	for ; i.retainedFileBytes > retainedBytes; i.retainedFiles = i.retainedFiles[1:] {
		oldest := i.retainedFiles[0]
		if file, err := openImageFile(i.root, oldest.Nid); err == nil {
			evictPages(file, 0, 0)
			file.Close()
			recycledBytesTotal.Add(float64(oldest.Size))
		}
		i.retainedFileBytes -= oldest.Size
	}
	i.remainingEventCount--
	return i.remainingEventCount > 0 && i.unreadBytes > 0
}

// close must precede the close of the image's mount, so that it is not the last one of the mount. i may be nil.
func (i *recycledImage) close() {
	if i == nil {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.root < 0 {
		return
	}
	r := i.recycler
	r.mutex.Lock()
	_ = r.changeMark(unix.FAN_MARK_REMOVE, i.root) // The events of a mark that remains are ignored.
	delete(r.images, i.fileSystemID)
	r.mutex.Unlock()
	unix.Close(i.root)
	i.root, i.files, i.retainedFiles, i.retainedFileBytes = -1, nil, nil, 0
}
