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

// requestLoop receives the kernel's requests. It never blocks on one: it answers a read of cached content itself, which
// is nearly every request of a scan, and gives all others to go-fuse on a goroutine of their own. See journal/cold-reads.md.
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
		replyCapacity := maxHeaderBytes
		if in := (*fuse.ReadIn)(unsafe.Pointer(&request[0])); in.Opcode == opcodeRead {
			if length := replyHeaderBytes + int(in.Size); length <= len(reply) && l.readCached(in, reply[replyHeaderBytes:length]) {
				*(*fuse.OutHeader)(unsafe.Pointer(&reply[0])) = fuse.OutHeader{Length: uint32(length), Unique: in.Unique}
				l.sendReply(pipe, reply[:length])
				continue
			}
			replyCapacity += int(in.Size)
		}
		go l.handleBlocking(slices.Clone(request[:length]), replyCapacity)
	}
}

func (l requestLoop) handleBlocking(request []byte, replyCapacity int) {
	reply := pool.Get(replyCapacity)
	defer pool.Put(reply)
	length, status := l.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if !status.Ok() { // go-fuse writes no reply if the largest possible one would not fit, and the caller cannot be killed while it waits.
		length = replyHeaderBytes
		*(*fuse.OutHeader)(unsafe.Pointer(&reply[0])) = fuse.OutHeader{
			Length: uint32(length), Status: -int32(status), Unique: (*fuse.InHeader)(unsafe.Pointer(&request[0])).Unique,
		}
	}
	if length > 0 {
		pipe := <-l.pipes
		l.sendReply(pipe, reply[:length])
		l.pipes <- pipe
	}
}

func (l requestLoop) sendReply(pipe messagePipe, reply []byte) {
	// After ENOENT the request was withdrawn, and after ENODEV serveRequests ends.
	if err := pipe.sendReply(l.connection, reply); err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		slog.Error("the kernel refused a reply", "error", err)
	}
}

// readCached fills buffer, unless that would wait for the executor or the disk.
func (s *server) readCached(in *fuse.ReadIn, buffer []byte) bool {
	offset, length := int64(in.Offset), int64(len(buffer))
	s.mutex.Lock()
	v := s.nodes[in.NodeId]
	isPresent := offset+length <= v.size && v.presence.HasRange(offset, length)
	s.mutex.Unlock()
	if !isPresent {
		return false
	}
	// The kernel keeps the virtual file open during a read, and so the segment's file is open.
	if count, _ := unix.Preadv2(int(v.file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT); count != len(buffer) {
		return false
	}
	s.recordRead(v, offset, length)
	return true
}
