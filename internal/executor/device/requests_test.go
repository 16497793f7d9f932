package device

import (
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel waits for a reply uninterruptibly. A program that lists the server's root through /proc sends this request.
func TestRequestWhoseReplyExceedsTheBufferIsAnswered(t *testing.T) {
	const opcodeReadDirectory = 28
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	replyPipe, err := newMessagePipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, replyPipe.close()) }()
	pipes := make(chan messagePipe, 1)
	pipes <- replyPipe
	loop := requestLoop{connection: pipe[1], pipes: pipes, protocol: fuse.NewProtocolServer(fuse.NewDefaultRawFileSystem(), &fuse.MountOptions{})}
	request := fuse.ReadIn{InHeader: fuse.InHeader{Opcode: opcodeReadDirectory, Unique: 42, NodeId: fuse.FUSE_ROOT_ID}, Size: 4096}
	loop.handleBlocking(unsafe.Slice((*byte)(unsafe.Pointer(&request)), unsafe.Sizeof(request)))

	var reply fuse.OutHeader
	_, err = unix.Read(pipe[0], unsafe.Slice((*byte)(unsafe.Pointer(&reply)), replyHeaderBytes))
	require.NoError(t, err)
	require.Equal(t, fuse.OutHeader{Length: uint32(replyHeaderBytes), Status: -int32(unix.EIO), Unique: 42}, reply)
}
