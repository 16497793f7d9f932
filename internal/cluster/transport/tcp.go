package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces the kernel's 200 ms, which is many round trips between zones. A read that loses
// its last packet waits for it. The kernel keeps its delayed acknowledgements below it. See journal/cold-reads.md.
const minRetransmissionTimeout = 20 * time.Millisecond

func setRetransmissionTimeout(descriptor uintptr) {
	// Linux has the option since 6.15.
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
}

// setUserTimeout ends the connection once sent bytes stay unacknowledged for timeout.
func setUserTimeout(socket syscall.RawConn, timeout time.Duration) (optionErr error) {
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// isRetransmitting reports whether TCP is backing off, so that new bytes would wait even if the network has healed.
// Unlike a slow response, that distinguishes a broken link from an overloaded server.
func isRetransmitting(socket syscall.RawConn) bool { return getTCPInfo(socket).Retransmits > 1 }

// getIdleTime returns the time since connection last received data, or 0 if it is no TCP connection.
func getIdleTime(connection net.Conn) time.Duration {
	tcpConnection, ok := connection.(*net.TCPConn)
	if !ok {
		return 0
	}
	socket, _ := tcpConnection.SyscallConn() // It fails only for a nil connection.
	return time.Duration(getTCPInfo(socket).Last_data_recv) * time.Millisecond
}

// GetDeliveryRate returns the kernel's latest estimate of the bytes per second that the connection of ctx delivers.
// It is 0 if there is none, or Serve has not accepted the connection.
func GetDeliveryRate(ctx context.Context) uint64 {
	if admitted, ok := ctx.Value(connectionKey{}).(*admittedConnection); ok {
		if tcpConnection, ok := admitted.Conn.(*net.TCPConn); ok {
			socket, _ := tcpConnection.SyscallConn() // It fails only for a nil connection.
			return getTCPInfo(socket).Delivery_rate
		}
	}
	return 0
}

// getDescriptor returns the number of connection's file descriptor, or 0 if it is no TCP connection.
func getDescriptor(connection net.Conn) (number uint64) {
	if tcpConnection, ok := connection.(*net.TCPConn); ok {
		socket, _ := tcpConnection.SyscallConn() // It fails only for a nil connection.
		_ = socket.Control(func(descriptor uintptr) { number = uint64(descriptor) })
	}
	return number
}

// getTCPInfo returns zeros for a closed socket.
func getTCPInfo(socket syscall.RawConn) (result unix.TCPInfo) {
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result = *info
		}
	})
	return result
}

// Listen returns a listener for the connections of other nodes.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(setRetransmissionTimeout)
	}}
	config.SetMultipathTCP(false) // Its sockets refuse the option.
	return config.Listen(ctx, "tcp", address)
}
