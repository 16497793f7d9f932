// Package transport carries HTTP between nodes over mutual TLS. It uses HTTP/1.1,
// whose parallel connections move bulk bytes several times faster than HTTP/2 streams.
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

	"golang.org/x/sys/unix"

	"github.com/quillfern/snapws/internal/identity"
)

const (
	dialTimeout = 5 * time.Second
	// unacknowledgedTimeout ends a connection to a silent host, which TCP would retry for 15 minutes.
	unacknowledgedTimeout = 20 * time.Second
	clientIdleTimeout     = 60 * time.Second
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
	var gate dialGate
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		finish, err := gate.admitDial(ctx, address)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotConnected, err)
		}
		defer finish()
		config, err := self.NewClientConfig(serverRole)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotConnected, err)
		}
		dialer := tls.Dialer{Config: config, NetDialer: &net.Dialer{Timeout: dialTimeout, Control: setUnacknowledgedTimeout}}
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotConnected, err)
		}
		return connection, nil
	}
	return &http.Client{Transport: versionSender{requestContextSender{&http.Transport{
		DialTLSContext: dial, MaxIdleConnsPerHost: maxIdlePerHost, IdleConnTimeout: clientIdleTimeout, DisableCompression: true,
	}}}}
}

func setUnacknowledgedTimeout(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	err := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
