package device

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"
)

const (
	opcodeRead       = 15
	replyHeaderBytes = int(unsafe.Sizeof(fuse.OutHeader{}))
	// maxHeaderBytes is the room for all that a request or reply has besides content.
	maxHeaderBytes = 4096
)

// getLoopCount returns how many threads receive the requests. More would sleep between them, and a wake-up costs more than a small read.
func getLoopCount() int { return min(max(runtime.GOMAXPROCS(0)/2, 2), 8) }

// requestLoop receives the kernel's requests. It never blocks on one: it answers a read of cached content itself, reports a miss
// itself, and leaves the rest to goroutines. go-fuse handles all requests but reads. See journal/cold-reads.md.
type requestLoop struct {
	*server
	connection int
	protocol   *fuse.ProtocolServer
	// pipes has the idle pipes: one for each thread to take, and as many that the goroutines share.
	pipes chan messagePipe
}

// serveRequests returns when the connection is aborted.
func (l requestLoop) serveRequests() error {
	pipe := <-l.pipes
	request, reply := make([]byte, maxHeaderBytes+maxReadBytes), make([]byte, replyHeaderBytes+maxReadBytes)
	for {
		length, err := pipe.receiveRequest(l.connection, request)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) { // After ENOENT the request was withdrawn.
			continue
		} else if err != nil {
			return os.NewSyscallError("read /dev/fuse", err)
		}
		in := (*fuse.ReadIn)(unsafe.Pointer(&request[0]))
		if in.Opcode != opcodeRead {
			go l.handleBlocking(slices.Clone(request[:length]))
			continue
		}
		r := l.beginRead(in)
		if message := reply[:replyHeaderBytes+int(r.length)]; r.waiter == nil && r.readCached(message[replyHeaderBytes:]) {
			l.recordRead(r.segment, r.offset, r.length)
			l.sendReply(pipe, setReplyHeader(message, r.unique, fuse.OK))
		} else {
			go l.finishRead(r)
		}
	}
}

// setReplyHeader returns reply, without its content unless status is OK.
func setReplyHeader(reply []byte, unique uint64, status fuse.Status) []byte {
	if !status.Ok() {
		reply = reply[:replyHeaderBytes]
	}
	*(*fuse.OutHeader)(unsafe.Pointer(&reply[0])) = fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(status), Unique: unique}
	return reply
}

func (l requestLoop) handleBlocking(request []byte) {
	reply := pool.Get(maxHeaderBytes)
	defer pool.Put(reply)
	length, status := l.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if !status.Ok() { // go-fuse writes no reply if the largest possible one would not fit, and the caller cannot be killed while it waits.
		l.sendSharedReply(setReplyHeader(reply, (*fuse.InHeader)(unsafe.Pointer(&request[0])).Unique, status))
	} else if length > 0 {
		l.sendSharedReply(reply[:length])
	}
}

// sendSharedReply is sendReply for a goroutine that has no pipe.
func (l requestLoop) sendSharedReply(reply []byte) {
	pipe := <-l.pipes
	l.sendReply(pipe, reply)
	l.pipes <- pipe
}

func (l requestLoop) sendReply(pipe messagePipe, reply []byte) {
	// After ENOENT the request was withdrawn, and after ENODEV serveRequests ends.
	if err := pipe.sendReply(l.connection, reply); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		slog.Error("the kernel refused a reply", "error", err)
	}
}

// read is a request for a range of a virtual file. The kernel keeps that file open during the request, and so the segment's file is open.
type read struct {
	unique         uint64
	segment        *segment
	offset, length int64
	// waiter is nil if the range was present.
	waiter *waiter
}

// beginRead tells the executor if the range is missing.
func (s *server) beginRead(in *fuse.ReadIn) read {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := read{unique: in.Unique, segment: s.nodes[in.NodeId], offset: int64(in.Offset)}
	r.length = max(min(int64(in.Size), r.segment.size-r.offset), 0)
	r.waiter = s.addWaiter(r.segment, r.offset, r.length)
	return r
}

// readCached fills buffer from a range that is present, unless that would wait for the disk.
func (r read) readCached(buffer []byte) bool {
	count, _ := unix.Preadv2(int(r.segment.file.Fd()), [][]byte{buffer}, r.offset, unix.RWF_NOWAIT)
	return count == len(buffer)
}

// finishRead ignores interrupts. The kernel lets a reader be killed while its request is still waiting here.
func (l requestLoop) finishRead(r read) {
	err := l.waitForRange(r.segment, r.waiter)
	reply, status := pool.Get(replyHeaderBytes+int(r.length)), fuse.OK
	defer pool.Put(reply)
	if err == nil {
		_, err = r.segment.file.ReadAt(reply[replyHeaderBytes:], r.offset)
	}
	if err != nil {
		r.segment.recordFailure.Do(func() { l.recordFailedRead(r.segment, err) })
		status = fuse.EIO
	} else {
		l.recordRead(r.segment, r.offset, r.length)
	}
	l.sendSharedReply(setReplyHeader(reply, r.unique, status))
}
