package device

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/format/id"
	"github.com/quillfern/snapws/proto/pb"
)

func newConnectionPair(t *testing.T) (connections [2]*connection) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	for index, socket := range sockets {
		connections[index], err = newFileConnection(os.NewFile(uintptr(socket), "socket"))
		require.NoError(t, err)
		t.Cleanup(func() { connections[index].Close() })
	}
	return connections
}

// The socket takes some requests at once, and the others wait in the queue.
func TestRequestsOfEachSenderArriveInOrder(t *testing.T) {
	const senderCount, requestCount = 4, 500
	connections := newConnectionPair(t)
	require.NoError(t, connections[1].SetWriteBuffer(1))
	session := newSession(nil, connections[1])
	for sender := range int64(senderCount) {
		go func() {
			for index := range int64(requestCount) {
				session.sendRequest(&pb.DeviceRequest{Operation: &pb.DeviceRequest_Fill{Fill: &pb.DeviceRange{Offset: sender, Length: index}}})
			}
		}()
	}
	var receivedCounts [senderCount]int64
	for range senderCount * requestCount {
		var request pb.DeviceRequest
		_, err := connections[0].receiveMessage(&request)
		require.NoError(t, err)
		require.Equal(t, receivedCounts[request.GetFill().GetOffset()], request.GetFill().GetLength())
		receivedCounts[request.GetFill().GetOffset()]++
	}
}

// The kernel truncates the descriptors that exceed the buffer, as it does those beyond RLIMIT_NOFILE.
func TestSessionSurvivesTruncatedDescriptors(t *testing.T) {
	connections := newConnectionPair(t)
	server, session := connections[0], newSession(&Client{isClosed: true}, connections[1])
	go session.receiveEvents()
	reply := make(chan *pb.DeviceEvent, 1)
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
