package device

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// pipeBytes holds the largest reply at any alignment. It is the default of fs.pipe-max-size.
const pipeBytes = 2 * maxReadBytes

// A messagePipe carries one request or reply at a time between /dev/fuse and this process. It is empty between two calls.
//
// read(2) and write(2) on /dev/fuse access the caller's memory while they hold the request, and end it with EIO if that fails.
// Every page fault fails once SIGKILL is pending. splice(2) accesses only the pipe's pages, so a kill leaves the request to the standby.
type messagePipe struct{ reader, writer int }

func newMessagePipe() (messagePipe, error) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return messagePipe{}, os.NewSyscallError("pipe2", err)
	}
	p := messagePipe{descriptors[0], descriptors[1]}
	if _, err := unix.FcntlInt(uintptr(p.writer), unix.F_SETPIPE_SZ, pipeBytes); err != nil {
		return messagePipe{}, errors.Join(fmt.Errorf("set the capacity of a pipe to %d bytes: %w", pipeBytes, err), p.close())
	}
	return p, nil
}

func (p messagePipe) close() error { return errors.Join(unix.Close(p.reader), unix.Close(p.writer)) }

// receiveRequest waits for a request of connection, and returns its length. buffer has room for the largest.
func (p messagePipe) receiveRequest(connection int, buffer []byte) (int, error) {
	if _, err := unix.Splice(connection, nil, p.writer, nil, len(buffer), 0); err != nil {
		return 0, err
	}
	return unix.Read(p.reader, buffer)
}

// sendReply copies reply into the pipe. vmsplice(2) would spare that copy, but the default seccomp profile of Podman denies it.
func (p messagePipe) sendReply(connection int, reply []byte) error {
	length, err := unix.Write(p.writer, reply)
	if err == nil && length < len(reply) {
		err = fmt.Errorf("the pipe took %d of %d bytes", length, len(reply))
	}
	if err == nil {
		_, err = unix.Splice(p.reader, nil, connection, nil, length, 0)
	}
	if err != nil {
		_, _ = unix.Read(p.reader, make([]byte, len(reply))) // After EAGAIN the pipe is empty already.
	}
	return err
}
