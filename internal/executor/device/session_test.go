package device

import (
	"errors"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

// The kernel truncates the descriptors that exceed the buffer, as it does those beyond RLIMIT_NOFILE.
func TestSessionSurvivesTruncatedDescriptors(t *testing.T) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var connections [2]*connection
	for index, socket := range sockets {
		file := os.NewFile(uintptr(socket), "socket")
		connection, err := net.FileConn(file)
		require.NoError(t, errors.Join(err, file.Close()))
		defer connection.Close()
		connections[index] = newConnection(connection.(*net.UnixConn))
	}
	server, session := connections[0], newSession(&Client{isClosed: true}, connections[1])
	go session.receiveEvents()
	reply := make(chan struct{}, 1)
	session.mutex.Lock()
	session.replies[1] = reply
	session.mutex.Unlock()
	complete := &pb.DeviceEvent{Event: &pb.DeviceEvent_CompleteId{CompleteId: id.New[ID]().Bytes()}}
	require.NoError(t, server.sendMessage(complete, slices.Repeat([]int{unix.Stderr}, 2*maxFileCount)...))
	require.NoError(t, server.sendMessage(&pb.DeviceEvent{Event: &pb.DeviceEvent_Ticket{Ticket: 1}}))
	select {
	case <-reply:
	case <-session.ctx.Done():
		require.Fail(t, "the session has ended")
	}
}
