package device

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/failpoint"
	"github.com/quillfern/snapws/internal/platform/mountapi"
	"github.com/quillfern/snapws/proto/pb"
)

const (
	maxReadBytes = 512 << 10
	// maxInitBytes is FUSE_MIN_READ_BUFFER.
	maxInitBytes = 8192
	// resentFlag is FUSE_UNIQUE_RESEND, which marks the ID of a request that is sent again.
	resentFlag = 1 << 63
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

// mountFileSystem returns /dev/fuse, its mount, which is attached nowhere, and the kernel's first request, which awaits its reply.
func mountFileSystem() (connection, root *os.File, initRequest []byte, err error) {
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil, nil, os.NewSyscallError("open /dev/fuse", err)
	}
	connection = os.NewFile(uintptr(descriptor), "/dev/fuse")
	options := []string{"ro", "source=snapws", fmt.Sprint("fd=", descriptor), "rootmode=40000", "user_id=0", "group_id=0", "allow_other", "default_permissions"}
	if descriptor, err = mountapi.CreateMount("fuse", options, mountapi.SafeAttributes); err != nil {
		return nil, nil, nil, errors.Join(err, connection.Close())
	}
	root, initRequest = os.NewFile(uintptr(descriptor), "root"), make([]byte, maxInitBytes)
	length, err := connection.Read(initRequest)
	if err != nil {
		return nil, nil, nil, errors.Join(err, connection.Close(), root.Close())
	}
	return connection, root, initRequest[:length], nil
}

// supportsResend reports whether the kernel that sent initRequest has FUSE_NOTIFY_RESEND (Linux 6.9).
func supportsResend(initRequest []byte) bool {
	var in fuse.InitIn
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&in)), unsafe.Sizeof(in)), initRequest)
	return in.Flags64()&fuse.CAP_HAS_RESEND != 0 && failpoint.Override("device.supports-resend", 1) == 1
}

func newRequestLoop(s *server) (requestLoop, error) {
	pipes := make(chan messagePipe, 2*getLoopCount())
	for range cap(pipes) {
		pipe, err := newMessagePipe()
		if err != nil {
			return requestLoop{}, err
		}
		pipes <- pipe
	}
	protocol := fuse.NewProtocolServer(fileSystem{fuse.NewDefaultRawFileSystem(), s}, &fuse.MountOptions{
		MaxWrite: maxReadBytes, MaxBackground: maxWaitingReads, DisableXAttrs: true,
		Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// Without asynchronous direct I/O, a waiting reader could not be killed, and one miss would block a whole loop device.
		ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		// Passthrough is unused, and negotiating it would count as one of the kernel's two levels of stacking.
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
	return requestLoop{s, int(s.fuse.Fd()), protocol, pipes}, nil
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
	out.Fh = in.Unique &^ resentFlag // A request that is sent again opens the same handle.
	f.openHandle(v, out.Fh)
	v.wasReadComplete = false
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (f fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (f fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if v := f.nodes[in.NodeId]; v != nil { // A request that is sent again may have removed it.
		delete(v.handles, in.Fh)
		f.replicate(&pb.StandbyRecord{NodeId: v.nodeID, Change: &pb.StandbyRecord_ReleasedHandle{ReleasedHandle: in.Fh}})
		f.removeUnused()
	}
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
	timeout        time.Duration
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (w *waiter) newMiss(v *segment) *pb.DeviceEvent {
	return &pb.DeviceEvent{Event: &pb.DeviceEvent_Miss{Miss: &pb.DeviceRange{SegmentId: v.id.Bytes(), Offset: w.offset, Length: w.length}}}
}

// addWaiter returns nil if the range is present. It requires the mutex.
func (s *server) addWaiter(v *segment, offset, length int64) *waiter {
	if v.presence.HasRange(offset, length) {
		return nil
	}
	w := &waiter{offset: offset, length: length, timeout: s.readTimeout, done: make(chan struct{})}
	s.sendInBackground(w.newMiss(v))
	// The kernel repeats a failed read. Without a prompt second failure, a page fault in a program that receives frequent signals would never end.
	if v.hasTimedOut || v.isRefused[[2]int64{offset, length}] {
		w.timeout = 0
	}
	v.waiters = append(v.waiters, w)
	return w
}

// waitForRange takes the result of addWaiter.
func (s *server) waitForRange(v *segment, w *waiter) error {
	if w == nil {
		return nil
	}
	select {
	case <-w.done:
	case <-time.After(w.timeout):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.endWaiters(fmt.Errorf("its content did not arrive within %v", s.readTimeout), func(other *waiter) bool { return other == w })
		v.hasTimedOut = v.hasTimedOut || w.err != nil && w.timeout > 0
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
