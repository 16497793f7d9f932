package reads

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/platform/failpoint"
)

const (
	// batchInterval lets the kernel merge the events of one file. A queued event keeps its mount busy.
	batchInterval = 5 * time.Millisecond
	// idleInterval bounds how long a group outlives its last Record.
	idleInterval = time.Second
	// maxQueuedEventCount bounds the kernel memory of the queue. Beyond it every Record ends, which drops the queue.
	maxQueuedEventCount = 1 << 20
	// bufferedEventCount bounds the descriptors that one read opens.
	bufferedEventCount = 32
	// A batch has one more reader for each eventsPerReader events. The kernel opens a file for each, so a single one falls behind a parallel search.
	eventsPerReader, maxReaderCount = 64, 8
	// backlogEventCount is the size of a batch after which the next starts at once. The kernel compares each new event with a part of the queue.
	backlogEventCount = 256
)

// A listener passes the events of one fanotify group to the Records of the file systems that they concern. A process has
// one listener, whose group and goroutine exist while it has a Record. mutex guards its fields and those of every Record.
type listener struct {
	mutex sync.Mutex
	// group is nil without a Record. Its goroutine closes it.
	group           *int
	recordsByDevice map[uint64]*Record
}

var processListener = listener{recordsByDevice: map[uint64]*Record{}}

// openGroup asks for descriptors and not for file handles, because an overlay with metacopy cannot decode those.
func (l *listener) openGroup() error {
	group, err := unix.FanotifyInit(unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|unix.FAN_UNLIMITED_QUEUE,
		unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|unix.O_NOATIME|unix.O_LARGEFILE)
	if err != nil {
		return os.NewSyscallError("fanotify_init", err)
	}
	l.group = &group
	go l.serveGroup(&group)
	return nil
}

// serveGroup waits for events only after an empty batch, and not in the runtime's poller. Waking a waiter for each event would double the reader's cost.
func (l *listener) serveGroup(group *int) {
	defer unix.Close(*group)
	for eventCount, isOpen := 0, true; isOpen; {
		if eventCount == 0 {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(*group), Events: unix.POLLIN}}, int(idleInterval.Milliseconds())) // A failure is an early batch.
		}
		if eventCount < backlogEventCount {
			time.Sleep(batchInterval)
		}
		failpoint.Reach("reads.before-batch")
		l.mutex.Lock()
		if l.group == group {
			eventCount = l.readEvents()
		}
		isOpen = l.group == group
		l.mutex.Unlock()
	}
}

// addRecord marks the file system of the directory root, in every mount namespace. The mark ends with that file system.
func (l *listener) addRecord(r *Record, root int) error {
	l.readEvents() // An earlier file system may have had this device number.
	if l.group == nil {
		if err := l.openGroup(); err != nil {
			return err
		}
	}
	if previous := l.recordsByDevice[r.device]; previous != nil {
		previous.addGap()
	}
	l.recordsByDevice[r.device] = r
	// Without FAN_ONDIR, the second mask hides FAN_ACCESS only for files. For a directory that event is a listing.
	return errors.Join(l.markFileSystem(root, unix.FAN_MARK_ADD, unix.FAN_OPEN|unix.FAN_ACCESS|unix.FAN_ONDIR),
		l.markFileSystem(root, unix.FAN_MARK_ADD|unix.FAN_MARK_IGNORE_SURV, unix.FAN_ACCESS))
}

// reportFileReads adds the events that tell a file's reader from its writer. They triple the events of a read.
func (l *listener) reportFileReads(root int) error {
	return errors.Join(l.markFileSystem(root, unix.FAN_MARK_ADD, unix.FAN_CLOSE_NOWRITE),
		l.markFileSystem(root, unix.FAN_MARK_REMOVE|unix.FAN_MARK_IGNORE, unix.FAN_ACCESS))
}

func (l *listener) markFileSystem(root int, flags uint, mask uint64) error {
	return os.NewSyscallError("fanotify_mark", unix.FanotifyMark(*l.group, flags|unix.FAN_MARK_FILESYSTEM, mask, root, "."))
}

func (l *listener) removeRecord(r *Record) {
	if l.recordsByDevice[r.device] == r {
		delete(l.recordsByDevice, r.device)
	}
	if len(l.recordsByDevice) == 0 {
		l.group = nil
	}
}

// readEvents dispatches the events that are queued when it starts, and returns their number.
func (l *listener) readEvents() (eventCount int) {
	if l.group == nil {
		return 0
	}
	queuedBytes, err := unix.IoctlGetUint32(*l.group, unix.TIOCINQ)
	eventCount = int(queuedBytes) / unix.FAN_EVENT_METADATA_LEN
	if err != nil || eventCount > failpoint.Override("reads.max-queued-events", maxQueuedEventCount) {
		for _, r := range l.recordsByDevice {
			r.addGap()
			l.removeRecord(r)
		}
		return 0
	}
	// A queued event holds its inode, so no two inodes of a batch share a number, and the order of its events does not matter.
	var readers sync.WaitGroup
	var dispatchMutex sync.Mutex
	readerCount := min(1+eventCount/eventsPerReader, maxReaderCount)
	for range readerCount - 1 {
		readers.Go(func() { l.readShare(eventCount/readerCount, &dispatchMutex) })
	}
	l.readShare(eventCount/readerCount+eventCount%readerCount, &dispatchMutex)
	readers.Wait()
	return eventCount
}

// readShare dispatches remainingCount events while it holds dispatchMutex. The queue must have that many beside the shares of concurrent calls.
func (l *listener) readShare(remainingCount int, dispatchMutex *sync.Mutex) {
	var buffer [bufferedEventCount * unix.FAN_EVENT_METADATA_LEN]byte
	events, processID := make([]event, 0, min(remainingCount, bufferedEventCount)), os.Getpid()
	isSampled := map[sampleKey]bool{}
	for remainingCount > 0 {
		// The kernel drops an event whose file it cannot open. It ends the read there, and reports only a failure of the first event.
		requestedLength := min(remainingCount, bufferedEventCount) * unix.FAN_EVENT_METADATA_LEN
		length, err := unix.Read(*l.group, buffer[:requestedLength])
		if errors.Is(err, unix.EINTR) {
			continue
		}
		hasLoss := length != requestedLength
		if events = events[:0]; hasLoss {
			remainingCount--
		}
		for data := buffer[:max(length, 0)]; len(data) > 0; data, remainingCount = data[unix.FAN_EVENT_METADATA_LEN:], remainingCount-1 {
			if e, err := decodeEvent(data, processID, isSampled); err != nil {
				hasLoss = true
			} else if e.mask != 0 {
				events = append(events, e)
			}
		}
		dispatchMutex.Lock()
		l.dispatchEvents(events, hasLoss)
		dispatchMutex.Unlock()
	}
}

type event struct {
	mask uint64
	file file
	// openedPath is empty unless the event is the first of its reader with its sampleKey.
	mountID    uint64
	openedPath string
}

// decodeEvent closes the descriptor of the event that starts data. It returns the zero value for an event of processID.
func decodeEvent(data []byte, processID int, isSampled map[sampleKey]bool) (event, error) {
	order := binary.NativeEndian
	descriptor := int(int32(order.Uint32(data[16:])))
	if descriptor < 0 {
		return event{}, unix.EBADF
	}
	defer unix.Close(descriptor)
	if int(order.Uint32(data[20:])) == processID {
		return event{}, nil
	}
	file, mountID, err := statFileAndMount(descriptor, "")
	e := event{mask: order.Uint64(data[8:]), file: file, mountID: mountID}
	if key := (sampleKey{mountID, isLower(file.number)}); !isSampled[key] {
		isSampled[key], e.openedPath = true, readOpenedPath(descriptor)
	}
	return e, err
}

// dispatchEvents gives every Record a gap if hasLoss. With xino, every file of an overlay has the device of its root.
func (l *listener) dispatchEvents(events []event, hasLoss bool) {
	if hasLoss {
		for _, r := range l.recordsByDevice {
			r.addGap()
		}
	}
	for _, e := range events {
		if r := l.recordsByDevice[e.file.device]; r != nil {
			if r.addEvent(e.mask, e.file); e.openedPath != "" {
				r.addSample(sampleKey{e.mountID, isLower(e.file.number)}, sample{e.file.number, e.openedPath})
			}
		}
	}
}
