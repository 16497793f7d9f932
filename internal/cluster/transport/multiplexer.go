package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/cluster/identity"
)

const (
	// minPooledCommands to one address may use HTTP/1.1 at a time. Each command that HTTP/2 completes within
	// fastCommandLatency allows one more, up to maxIdlePerHost, and a failure takes them all away again.
	minPooledCommands  = 2
	fastCommandLatency = 50 * time.Millisecond
	// maxCommandBytes keeps large requests from delaying the others on the shared connection.
	maxCommandBytes = 512 << 10
	// maxStreams is the number of commands on one connection, beyond which a client opens another.
	maxStreams = 4096
	// sharedUserTimeout is short because a timeout of a request leaves the shared connection open, and
	// TCP's retransmission backoff would keep it silent for long after a partition has healed.
	sharedUserTimeout = 3 * time.Second
	sharedIdleTimeout = 10 * time.Minute
	// pingInterval detects a connection that a middlebox acknowledges and does not forward.
	pingInterval = 30 * time.Second
	// http1OnlyPeriod is how long a server that refused HTTP/2 is not asked again.
	http1OnlyPeriod = time.Minute
)

var errHTTP1Only = errors.New("the server does not support HTTP/2")

// multiplexer bounds the connections that commands need. HTTP/1.1 takes one per outstanding request and closes it on
// a timeout, so a slow server attracts handshakes. HTTP/2 has neither fault, but costs more per request.
// So commands overflow to HTTP/2, and open more HTTP/1.1 connections only to a server that answers quickly.
type multiplexer struct {
	pool, shared http.RoundTripper
	// servers maps an address to its *serverState.
	servers sync.Map
	// streams maps an address to its *StreamClient.
	streams sync.Map
}

type serverState struct {
	// pooledCount commands are outstanding on HTTP/1.1, of at most minPooledCommands + extraPooledLimit.
	pooledCount, extraPooledLimit atomic.Int64
	// http1OnlyUntil is in Unix seconds. It is set for a server of an earlier release.
	http1OnlyUntil atomic.Int64
}

func newMultiplexer(d dialer) *multiplexer {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	return &multiplexer{pool: d.newPool(), shared: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := d.dialTLS(ctx, address, sharedUserTimeout, identity.ProtocolHTTP2)
			if err == nil && connection.(*tls.Conn).ConnectionState().NegotiatedProtocol != identity.ProtocolHTTP2 {
				return nil, errors.Join(errHTTP1Only, connection.Close())
			}
			return connection, err
		},
		Protocols: &protocols, HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval},
		MaxConnsPerHost: 1, IdleConnTimeout: sharedIdleTimeout, DisableCompression: true,
	}}
}

type commandKey struct{}

// MarkAsCommand makes the server-streaming RPCs of the returned context share connections as unary ones do. It is for small responses.
func MarkAsCommand(ctx context.Context) context.Context {
	return context.WithValue(ctx, commandKey{}, true)
}

// isCommand reports whether request is a small RPC that is unary, or marked.
func isCommand(request *http.Request) bool {
	return request.GetBody != nil && request.ContentLength <= maxCommandBytes &&
		(request.Header.Get("Content-Type") == "application/proto" || request.Context().Value(commandKey{}) != nil)
}

// RoundTrip may modify request.
func (m *multiplexer) RoundTrip(request *http.Request) (_ *http.Response, err error) {
	if !isCommand(request) {
		return m.pool.RoundTrip(request)
	}
	value, _ := m.servers.LoadOrStore(request.URL.Host, &serverState{})
	server := value.(*serverState)
	defer func() {
		if err != nil {
			server.extraPooledLimit.Store(0)
		}
	}()
	if server.pooledCount.Add(1) <= min(minPooledCommands+server.extraPooledLimit.Load(), maxIdlePerHost) {
		defer server.pooledCount.Add(-1)
		return m.pool.RoundTrip(request)
	}
	server.pooledCount.Add(-1)
	if start := time.Now(); start.Unix() >= server.http1OnlyUntil.Load() {
		response, err := m.shared.RoundTrip(request)
		if err == nil && time.Since(start) < fastCommandLatency {
			server.extraPooledLimit.Add(1)
		}
		if !errors.Is(err, errHTTP1Only) {
			return response, err
		}
		server.http1OnlyUntil.Store(time.Now().Add(http1OnlyPeriod).Unix())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return m.pool.RoundTrip(request)
}

// CloseIdleConnections is called by http.Client's method of that name.
func (m *multiplexer) CloseIdleConnections() {
	for _, sender := range []http.RoundTripper{m.pool, m.shared} {
		(&http.Client{Transport: sender}).CloseIdleConnections()
	}
}
