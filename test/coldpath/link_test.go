//go:build integration

package coldpath

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/test/testcluster"
)

const (
	packetBytes = 64 << 10
	// maxQueueDelay is how far a connection may run ahead of the link. It covers the resolution of timers.
	maxQueueDelay      = 2 * time.Millisecond
	maxPacketsInFlight = 64
)

// link is one direction of a storage node's network interface, which all of its connections share.
type link struct {
	bytesPerSecond float64
	delay          time.Duration
	byteCount      atomic.Int64

	mutex sync.Mutex
	// idleTime is when the last accepted packet has been sent.
	idleTime time.Time
}

type packet struct {
	data        []byte
	arrivalTime time.Time
}

// reserveTransfer returns the time at which byteCount more bytes have been sent.
func (l *link) reserveTransfer(byteCount int) time.Time {
	l.byteCount.Add(int64(byteCount))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := time.Now(); l.idleTime.Before(now) {
		l.idleTime = now
	}
	l.idleTime = l.idleTime.Add(time.Duration(float64(byteCount) / l.bytesPerSecond * float64(time.Second)))
	return l.idleTime
}

// sleepUntil does not use the runtime's timers, which round the sleeps of an idle process up to a millisecond.
func sleepUntil(deadline time.Time) {
	for delay := time.Until(deadline); delay > 0; delay = time.Until(deadline) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // The loop continues after a signal.
	}
}

// forwardStream copies source to destination, and closes both when either ends.
func (l *link) forwardStream(destination, source net.Conn) {
	packets := make(chan packet, maxPacketsInFlight)
	go func() {
		defer destination.Close()
		for p := range packets {
			sleepUntil(p.arrivalTime)
			if _, err := destination.Write(p.data); err != nil {
				source.Close()
			}
			pool.Put(p.data)
		}
	}()
	defer close(packets)
	for {
		data := pool.Get(packetBytes)
		length, err := source.Read(data)
		if err != nil {
			return
		}
		sentTime := l.reserveTransfer(length)
		packets <- packet{data[:length], sentTime.Add(l.delay)}
		time.Sleep(time.Until(sentTime) - maxQueueDelay)
	}
}

// insertLinks puts a TCP proxy at the address of node, which has not started yet.
func insertLinks(t testing.TB, node *testcluster.Node, inbound, outbound *link) {
	insertProxy(t, node, func(int) (*link, *link) { return inbound, outbound })
}

// getCallerCore returns the core on which the caller connected, because loopback packets are received on the core that sends them.
func getCallerCore(caller *net.TCPConn) (core int) {
	if socket, err := caller.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			core, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_INCOMING_CPU)
		})
	}
	return core
}

func insertProxy(t testing.TB, node *testcluster.Node, selectLinks func(callerCore int) (inbound, outbound *link)) {
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	_, port, err := net.SplitHostPort(node.Address)
	require.NoError(t, err)
	nodeAddress := net.JoinHostPort("127.0.0.2", port)
	node.SetFlag("--listen", nodeAddress)
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			inbound, outbound := selectLinks(getCallerCore(caller.(*net.TCPConn)))
			callee, err := net.Dial("tcp", nodeAddress)
			if err != nil {
				caller.Close()
				continue
			}
			go inbound.forwardStream(callee, caller)
			go outbound.forwardStream(caller, callee)
		}
	}()
}
