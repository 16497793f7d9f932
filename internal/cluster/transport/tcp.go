package transport

import (
	"context"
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

// Listen returns a listener for the connections of other nodes.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(setRetransmissionTimeout)
	}}
	config.SetMultipathTCP(false) // Its sockets refuse the option.
	return config.Listen(ctx, "tcp", address)
}
