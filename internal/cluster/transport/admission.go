package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/quillfern/snapws/internal/cluster/identity"
	"github.com/quillfern/snapws/internal/platform/requestbody"
)

// A TLS handshake costs a server far more than a request, and HTTP/1.1 opens a connection for each
// request that finds none idle. Without the limits in this file, a slow server attracts
// handshakes until Raft misses its heartbeats. See journal/overload.md.
const (
	acceptRatePerCore = 250
	acceptBurst       = 256
	// Beyond that rate, a connection that has waited for maxBacklogWait is closed. Otherwise the wait would grow past
	// every client's timeout, and all handshakes would be for clients that have left.
	maxBacklogWait = time.Second
	// Accepted connections leave a quarter of RLIMIT_NOFILE, up to maxReservedDescriptors, to files. A node that cannot open one of its log exits.
	maxReservedDescriptors = 2048
	// A storage node lends 1/peerReserveDivisor of that reserve to connections that prove within peerHandshakeTimeout to be another storage node's.
	peerReserveDivisor   = 4
	peerHandshakeTimeout = 2 * time.Second
	// With over busyRequestCount requests in progress, connections wait for a slot to deliver what they have read.
	busyRequestCount      = 256
	readSlotsPerCore      = 2
	minBacklogConnections = 32
	// slowDialAge is the age of a pending dial at which further dials to its address wait for it.
	slowDialAge = 100 * time.Millisecond
)

// admissionListener leaves connections beyond its rate in the kernel's backlog, and requests beyond the processors' capacity in its socket buffers.
type admissionListener struct {
	net.Listener
	limiter *rate.Limiter
	// A connection whose descriptor is firstReservedDescriptor or higher is closed. The kernel assigns the lowest free number, so all below it are in use.
	firstReservedDescriptor uint64
	// peerDescriptorCount descriptors from there on are for other storage nodes.
	peerDescriptorCount uint64
	descriptorWarning   rate.Sometimes
	// requestCount is the number of requests in progress.
	requestCount atomic.Int64
	readSlots    chan struct{}
	streams      *streamGroup
}

func newAdmissionListener(ctx context.Context, listener net.Listener, role identity.Role) *admissionListener {
	coreCount := runtime.GOMAXPROCS(0)
	descriptorLimit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit) // It fails only for an invalid argument.
	reservedCount, peerCount := min(descriptorLimit.Cur/4, maxReservedDescriptors), uint64(0)
	if role == identity.Storage {
		peerCount = reservedCount / peerReserveDivisor
	}
	return &admissionListener{
		Listener: listener, limiter: rate.NewLimiter(rate.Limit(acceptRatePerCore*coreCount), acceptBurst),
		readSlots: make(chan struct{}, readSlotsPerCore*coreCount), streams: newStreamGroup(ctx),
		firstReservedDescriptor: descriptorLimit.Cur - reservedCount, peerDescriptorCount: peerCount,
		descriptorWarning: rate.Sometimes{Interval: time.Minute},
	}
}

func (l *admissionListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		descriptor := getDescriptor(connection)
		isReserved := descriptor >= l.firstReservedDescriptor
		if isReserved {
			l.descriptorWarning.Do(func() {
				slog.Warn("refusing connections at the limit of open files: raise RLIMIT_NOFILE", "open_files", l.firstReservedDescriptor)
			})
		}
		if descriptor < l.firstReservedDescriptor+l.peerDescriptorCount && (l.limiter.Tokens() >= 1 || getIdleTime(connection) < maxBacklogWait) {
			time.Sleep(l.limiter.Reserve().Delay())
			return &admittedConnection{Conn: connection, listener: l, isReserved: isReserved}, nil
		}
		_ = connection.Close() // Its client dials again.
	}
}

type admittedConnection struct {
	net.Conn
	listener *admissionListener
	// hasPriority is set once the peer is known to be a storage node.
	hasPriority atomic.Bool
	// isReserved says that only a storage node may keep the connection.
	isReserved bool
}

// closeUnlessStorage ends a reserved connection once its handshake has failed, or has shown another role.
func closeUnlessStorage(ctx context.Context, connection *tls.Conn) {
	defer time.AfterFunc(peerHandshakeTimeout, func() { _ = connection.NetConn().Close() }).Stop() // The server's own call may run the handshake.
	if connection.HandshakeContext(ctx) != nil || identity.GetSubject(connection.ConnectionState().PeerCertificates[0]).Role != identity.Storage {
		_ = connection.NetConn().Close()
	}
}

// Read keeps the run queue short on a busy server. Goroutines have no priorities, so thousands of requests that
// arrive at once would delay Raft's past the election timeout. A slot is held for one pass through the run queue.
func (c *admittedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 && !c.hasPriority.Load() {
		c.listener.waitForReadSlot()
	}
	return count, err
}

// waitingReadCount is the number of this process's connections that wait for a read slot.
var waitingReadCount atomic.Int64

// HasReadBacklog reports whether requests arrive faster than this process's processors take them. They then wait in their sockets, in no order of priority.
func HasReadBacklog() bool { return waitingReadCount.Load() >= minBacklogConnections }

func (l *admissionListener) waitForReadSlot() {
	if l.requestCount.Load() > busyRequestCount {
		waitingReadCount.Add(1)
		l.readSlots <- struct{}{}
		waitingReadCount.Add(-1)
		runtime.Gosched()
		<-l.readSlots
	}
}

type requestContextKey struct{}

// requestContextSender passes a request's context to the dial function, whose own context outlives the request.
type requestContextSender struct{ *http.Transport }

func (s requestContextSender) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	request = request.WithContext(context.WithValue(request.Context(), requestContextKey{}, ctx))
	if err := requestbody.Buffer(request); err != nil {
		return nil, err
	}
	return s.Transport.RoundTrip(request)
}

type pendingDial struct {
	start time.Time
	done  chan struct{}
}

// dialGate admits parallel dials to an address only while that address completes them quickly.
type dialGate struct {
	// pending maps an address to the *pendingDial by which it is judged.
	pending sync.Map
}

// admitDial returns the function to call when the dial ends. It fails if the request of dialContext ends first.
func (g *dialGate) admitDial(dialContext context.Context, address string) (finish func(), err error) {
	ctx, _ := dialContext.Value(requestContextKey{}).(context.Context)
	for {
		value, isLoaded := g.pending.LoadOrStore(address, &pendingDial{time.Now(), make(chan struct{})})
		dial, _ := value.(*pendingDial)
		if !isLoaded {
			return func() { g.pending.Delete(address); close(dial.done) }, nil
		}
		if time.Since(dial.start) < slowDialAge {
			return func() {}, nil
		}
		select {
		case <-dial.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
