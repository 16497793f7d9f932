package device

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/mountapi"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	maxReadBytes = 1 << 20
	// maxWaitingReads is the kernel's limit. At it, reads of present blocks wait too.
	maxWaitingReads = 65535
	// attributeTimeout lets the kernel keep a file's size, which never changes.
	attributeTimeout    = 365 * 24 * time.Hour
	recordRetryInterval = time.Second
	refusalPeriod       = time.Second
)

// fileSystem is a directory with one file for each segment, which its ID names.
type fileSystem struct {
	fuse.RawFileSystem
	*server
}

func openFUSE() (int, error) {
	connection, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	return connection, os.NewSyscallError("open /dev/fuse", err)
}

// mountFileSystem returns the request loop of s, and the descriptor of its mount, which is attached nowhere.
func mountFileSystem(s *server) (_ requestLoop, root int, err error) {
	connection, err := openFUSE()
	if err != nil {
		return requestLoop{}, -1, err
	}
	options := []string{"ro", "source=snapws", fmt.Sprint("fd=", connection), "rootmode=40000", "user_id=0", "group_id=0", "allow_other", "default_permissions"}
	if root, err = mountapi.CreateMount("fuse", options, mountapi.SafeAttributes); err != nil {
		unix.Close(connection)
		return requestLoop{}, -1, err
	}
	protocol := fuse.NewProtocolServer(fileSystem{fuse.NewDefaultRawFileSystem(), s}, &fuse.MountOptions{
		MaxWrite: maxReadBytes, MaxBackground: maxWaitingReads, DisableXAttrs: true,
		Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// Without asynchronous direct I/O, a waiting reader could not be killed, and one miss would block a whole loop device.
		ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		// Passthrough is unused, and negotiating it would count as one of the kernel's two levels of stacking.
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
	return requestLoop{s, connection, protocol}, root, nil
}

func (f fileSystem) getSegment(nodeID uint64) *segment {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[nodeID]
}

func (v *segment) getAttributes() fuse.Attr {
	return fuse.Attr{Ino: v.nodeID, Mode: unix.S_IFREG | 0o400, Nlink: 1, Size: uint64(v.size), Blksize: blockSize}
}

func (f fileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	segmentID, _ := id.Parse[ID](name) // No segment has the zero ID.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	v := f.segments[segmentID]
	if v == nil {
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = v.nodeID, v.getAttributes()
	out.SetAttrTimeout(attributeTimeout)
	return fuse.OK
}

func (f fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.SetTimeout(attributeTimeout)
	if in.NodeId == fuse.FUSE_ROOT_ID {
		out.Attr = fuse.Attr{Ino: in.NodeId, Mode: unix.S_IFDIR | 0o500, Nlink: 2}
	} else if v := f.getSegment(in.NodeId); v != nil {
		out.Attr = v.getAttributes()
	} else {
		return fuse.ENOENT
	}
	return fuse.OK
}

// Open never lets the kernel cache a virtual file's pages: EROFS then returned wrong bytes on Linux 6.16.
func (f fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	v := f.nodes[in.NodeId]
	if v == nil {
		return fuse.ENOENT
	}
	v.openCount++
	v.wasReadComplete = false
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (f fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (f fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nodes[in.NodeId].openCount--
	f.removeUnused()
}

// Read ignores interrupts. The kernel lets a reader be killed while its request is still waiting here.
func (f fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	v, offset := f.getSegment(in.NodeId), int64(in.Offset)
	buffer = buffer[:max(min(int64(in.Size), v.size-offset), 0)]
	err := f.waitForRange(v, offset, int64(len(buffer)))
	if err == nil {
		_, err = v.file.ReadAt(buffer, offset)
	}
	if err != nil {
		v.recordFailure.Do(func() { f.recordFailedRead(v, err) })
		return nil, fuse.EIO
	}
	f.recordRead(v, offset, int64(len(buffer)))
	return fuse.ReadResultData(buffer), fuse.OK
}

func (s *server) recordRead(v *segment, offset, length int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countServed(v, offset, (length+blockSize-1)&^(blockSize-1))
	if v.isComplete && !v.wasReadComplete { // Its loop device was attached late, or its executor ended early.
		v.wasReadComplete = true
		s.announceComplete(v)
	}
}

// recordFailedRead does not return before the record is durable.
func (s *server) recordFailedRead(v *segment, cause error) {
	slog.Error("a read failed", "segment", v.id, "error", cause)
	failedID, err := id.FromBytes[ID](v.failureID)
	if err != nil {
		failedID = v.id
	}
	for err := s.directory.recordFailure(failedID); err != nil; err = s.directory.recordFailure(failedID) {
		slog.Error("cannot record the failure, so the read waits", "error", err)
		time.Sleep(recordRetryInterval)
	}
}

// waiter is a read of missing blocks.
type waiter struct {
	offset, length int64
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (w *waiter) newMiss(v *segment) *pb.DeviceEvent {
	return &pb.DeviceEvent{Event: &pb.DeviceEvent_Miss{Miss: &pb.DeviceRange{SegmentId: v.id.Bytes(), Offset: w.offset, Length: w.length}}}
}

func (s *server) waitForRange(v *segment, offset, length int64) error {
	s.mutex.Lock()
	if v.presence.HasRange(offset, length) {
		s.mutex.Unlock()
		return nil
	}
	w := &waiter{offset: offset, length: length, done: make(chan struct{})}
	s.sendInBackground(w.newMiss(v))
	timeout := s.readTimeout
	// The kernel repeats a failed read. Without a prompt second failure, a page fault in a program that receives frequent signals would never end.
	if v.hasTimedOut || v.isRefused[[2]int64{offset, length}] {
		timeout = 0
	}
	v.waiters = append(v.waiters, w)
	s.mutex.Unlock()

	select {
	case <-w.done:
	case <-time.After(timeout):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.endWaiters(fmt.Errorf("its content did not arrive within %v", s.readTimeout), func(other *waiter) bool { return other == w })
		v.hasTimedOut = v.hasTimedOut || w.err != nil && timeout > 0
	}
	return w.err
}

// refuseRange fails the reads that wait for a range, and its repeats within refusalPeriod. It requires the mutex.
func (s *server) refuseRange(v *segment, offset, length int64) {
	key := [2]int64{offset, length}
	isWaiting := func(w *waiter) bool { return w.offset == offset && w.length == length }
	if !slices.ContainsFunc(v.waiters, isWaiting) {
		return
	}
	v.endWaiters(errNoSource, isWaiting)
	if v.isRefused == nil {
		v.isRefused = map[[2]int64]bool{}
	}
	v.isRefused[key] = true
	time.AfterFunc(refusalPeriod, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(v.isRefused, key)
	})
}

// endWaiters requires the server's mutex.
func (v *segment) endWaiters(err error, isSelected func(*waiter) bool) {
	v.waiters = slices.DeleteFunc(v.waiters, func(w *waiter) bool {
		if !isSelected(w) {
			return false
		}
		w.err = err
		close(w.done)
		return true
	})
}
