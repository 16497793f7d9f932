// Package device shows incomplete cache segments to the kernel as virtual files, whose reads wait for missing content.
//
//	run -> overlayfs -> EROFS -> virtual file -> device server -> the segment's sparse file
//	                                                  | miss, fill
//	                                               executor -> peers and storage
//
// The server is a process of its own, so that reads survive the executor's restart, and its standby lets them survive its own death.
// Its invariants (I3):
//
//  1. A read gets all of its bytes or EIO, never a short reply, which the kernel would fill with zeros.
//  2. A block is served only after the executor has reported that it wrote verified content there.
//     That knowledge is only in memory, and an incomplete segment has no name, so a power loss leaves nothing to distrust.
//  3. Before a read fails, a durable record names its segment.
//  4. A server that ends with its standby while a virtual file is open leaves its marker, which the executor turns into such a record for the server.
//     After a reboot that holds only for the mounts that changed after the server's end, whose time the kernel records.
//
// A mount that depends on a recorded segment or server cannot commit.
package device

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/internal/platform/durable"
)

const (
	blockSize = 4096
	// maxPacketBytes has room for the presence of a segment of 1 GiB.
	maxPacketBytes = 64 << 10
	// A segment comes with segmentFileCount descriptors, and no message with more than maxFileCount.
	segmentFileCount, maxFileCount = 2, 4
)

// errDescriptorsTruncated means that the receiver is at its limit of open files. The connection still works.
var errDescriptorsTruncated = errors.New("the descriptors of a packet were truncated")

// ID names a segment or an instance of the server.
type ID = id.Segment

// directory holds the files that a server and its executor share.
type directory string

func (d directory) getSocketPath() string { return filepath.Join(string(d), "socket") }
func (d directory) getLockPath() string   { return filepath.Join(string(d), "lock") }
func (d directory) getLogPath() string    { return filepath.Join(string(d), "log") }

// getMarkerPath names the file that holds the running server's ID, followed by the ID of the boot.
func (d directory) getMarkerPath() string  { return filepath.Join(string(d), "running") }
func (d directory) getFailurePath() string { return filepath.Join(string(d), "failed") }

// recordFailure is idempotent. The record is an empty file, which also fits on a full disk.
func (d directory) recordFailure(failedID ID) error {
	if err := durable.MakeDirectories(d.getFailurePath(), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(d.getFailurePath(), failedID.String()), nil, 0o600)
}

// recordLostServer turns the marker of a server that no longer runs into a failure. The caller holds the lock.
// After a reboot it records only when the server ended, because its readers may have ended with it.
func (d directory) recordLostServer() error {
	marker, err := os.ReadFile(d.getMarkerPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	bootID, bootErr := readBootID()
	if err = errors.Join(err, bootErr); err == nil && len(marker) > id.Size && string(marker[id.Size:]) == bootID {
		err = d.recordFailure(ID(marker))
	} else if err == nil && len(marker) > id.Size {
		err = d.recordOutage(ID(marker))
	}
	if err != nil {
		return fmt.Errorf("record that the device server was lost: %w", err)
	}
	return os.Remove(d.getMarkerPath())
}

func readBootID() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID), err
}

// Presence has one bit for each block of a segment.
type Presence []byte

// HasRange reports whether every block that overlaps the range is present.
func (p Presence) HasRange(offset, length int64) bool {
	for block := offset / blockSize; block*blockSize < offset+length; block++ {
		if block/8 >= int64(len(p)) || p[block/8]&(1<<(block%8)) == 0 {
			return false
		}
	}
	return true
}

func (p Presence) addRange(offset, length int64) {
	for block := max(offset, 0) / blockSize; block < (offset+length)/blockSize && block/8 < int64(len(p)); block++ {
		p[block/8] |= 1 << (block % 8)
	}
}

// connection carries one message, and the files that accompany it, in each packet. Any goroutine may send, and one receives.
type connection struct {
	*net.UnixConn
	buffer []byte
}

func newConnection(socket *net.UnixConn) *connection {
	return &connection{socket, make([]byte, maxPacketBytes)}
}

func (c *connection) sendMessage(message proto.Message, descriptors ...int) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	_, _, err = c.WriteMsgUnix(data, rights, nil)
	return err
}

// trySendMessage reports whether the socket took message at once. That spares the wake-up of a goroutine that may block.
func (c *connection) trySendMessage(message proto.Message) (isSent bool) {
	data, marshalErr := proto.Marshal(message)
	if socket, err := c.SyscallConn(); err == nil && marshalErr == nil {
		_ = socket.Control(func(descriptor uintptr) { // sendMessage reports every error.
			isSent = unix.Send(int(descriptor), data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL) == nil
		})
	}
	return isSent
}

// receiveMessage returns the files that came with message. The caller closes them.
func (c *connection) receiveMessage(message proto.Message) ([]*os.File, error) {
	return c.readMessage(message, 0)
}

// peekMessage is receiveMessage, but leaves the packet in the socket until discardMessage.
func (c *connection) peekMessage(message proto.Message) ([]*os.File, error) {
	return c.readMessage(message, unix.MSG_PEEK)
}

func (c *connection) discardMessage() error {
	_, _, _, err := c.readPacket(nil, 0)
	return err
}

// readPacket skips ECONNRESET, which the kernel reports once, ahead of the packets that a killed peer has sent.
func (c *connection) readPacket(control []byte, requestFlags int) (length, controlLength, flags int, err error) {
	socket, err := c.SyscallConn()
	if err != nil {
		return 0, 0, 0, err
	}
	waitErr := socket.Read(func(descriptor uintptr) bool {
		for err = unix.EINTR; errors.Is(err, unix.EINTR) || errors.Is(err, unix.ECONNRESET); {
			length, controlLength, flags, _, err = unix.Recvmsg(int(descriptor), c.buffer, control, requestFlags|unix.MSG_CMSG_CLOEXEC)
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return length, controlLength, flags, cmp.Or(waitErr, os.NewSyscallError("recvmsg", err))
}

func (c *connection) readMessage(message proto.Message, requestFlags int) (files []*os.File, err error) {
	control := make([]byte, unix.CmsgSpace(4*maxFileCount))
	length, controlLength, flags, err := c.readPacket(control, requestFlags)
	if err != nil {
		return nil, err
	}
	headers, err := unix.ParseSocketControlMessage(control[:controlLength])
	for index := range headers {
		descriptors, parseErr := unix.ParseUnixRights(&headers[index])
		err = errors.Join(err, parseErr)
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "segment"))
		}
	}
	switch {
	case length == 0:
		err = io.EOF
	case flags&unix.MSG_TRUNC != 0:
		err = errors.New("a packet was truncated")
	case flags&unix.MSG_CTRUNC != 0:
		err = errDescriptorsTruncated
	}
	if err = errors.Join(err, proto.Unmarshal(c.buffer[:length], message)); err != nil {
		closeFiles(files)
		return nil, err
	}
	return files, nil
}

// reopenFile returns a read-only open file description of its own. A sync of the cache's would consume the writeback error that the cache must see.
func reopenFile(descriptor int) (*os.File, error) {
	return os.Open("/proc/self/fd/" + strconv.Itoa(descriptor))
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
