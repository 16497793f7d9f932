// Package transport carries HTTP between nodes over mutual TLS. Bulk bytes use HTTP/1.1, whose parallel connections
// are several times faster than HTTP/2 streams. An executor's small calls share a call stream,
// and other concurrent commands one HTTP/2 connection. See journal/overload.md.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

const (
	dialTimeout = 5 * time.Second
	// unacknowledgedTimeout ends a connection to a silent host, which TCP would retry for 15 minutes.
	unacknowledgedTimeout = 20 * time.Second
	poolIdleTimeout       = 60 * time.Second
	maxIdlePerHost        = 256
)

// ErrNotConnected marks a request that failed because no connection could be made. The server received none of it.
var ErrNotConnected = errors.New("cannot connect")

// RequestIDHeader carries the ID under which every node logs a client's call.
const RequestIDHeader = "Snapws-Request-Id"

type requestIDKey struct{}

// WithRequestID makes the requests sent under the returned context carry requestID.
func WithRequestID(ctx context.Context, requestID string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, requestID)
}

// NewClient returns a client for servers that have serverRole, at "https://" + address.
func NewClient(self *identity.Identity, serverRole identity.Role) *http.Client {
	return &http.Client{Transport: versionSender{newMultiplexer(dialer{self: self, serverRole: serverRole})}}
}

type dialer struct {
	self       *identity.Identity
	serverRole identity.Role
}

// newPool returns an HTTP/1.1 transport.
func (d dialer) newPool() http.RoundTripper {
	var gate dialGate
	return requestContextSender{&http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			finish, err := gate.admitDial(ctx, address)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrNotConnected, err)
			}
			defer finish()
			return d.dialTLS(ctx, address, unacknowledgedTimeout)
		},
		// A request with "Expect: 100-continue" sends no body while it is in the server's queue.
		ExpectContinueTimeout: 10 * time.Second,

		MaxIdleConnsPerHost: maxIdlePerHost, IdleConnTimeout: poolIdleTimeout, DisableCompression: true,
	}}
}

// dialTLS offers protocols by ALPN. The connection ends once sent bytes stay unacknowledged for userTimeout.
func (d dialer) dialTLS(ctx context.Context, address string, userTimeout time.Duration, protocols ...string) (net.Conn, error) {
	config, err := d.self.NewClientConfig(d.serverRole, address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotConnected, err)
	}
	config.NextProtos = protocols
	setTimeouts := func(_, _ string, socket syscall.RawConn) error {
		return errors.Join(socket.Control(setRetransmissionTimeout), setUserTimeout(socket, userTimeout))
	}
	tlsDialer := tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: dialTimeout, Control: setTimeouts}}
	connection, err := tlsDialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotConnected, err)
	}
	return connection, nil
}
