package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quillfern/snapws/internal/socketpath"
)

const (
	maxIdleConnections = 64
	// idleTimeout is below the executor's, so no request is sent on a connection that it is closing.
	idleTimeout = time.Minute
	// The executor's deadline precedes the caller's by a fifth of the timeout, and by at
	// most this. Its verdict, which can tell unavailable from outcome_unknown, then arrives in time.
	maxReplyMargin = time.Second
)

// exchange is the transport state of one call.
type exchange struct {
	requestID string
	// isSent says that a byte of the request may have reached the executor.
	isSent atomic.Bool
}

type exchangeKey struct{}

// transport exchanges HTTP/1.1 messages on the caller's goroutine. Unlike http.Transport, it knows whether
// a failed request was sent, and wakes no other thread. See journal/commit-latency.md.
type transport struct {
	socketPath string
	idle       chan *connection
}

type connection struct {
	net.Conn
	reader    *bufio.Reader
	idleSince time.Time // zero for a new connection
}

// Do implements connect.HTTPClient.
func (t *transport) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	state, _ := ctx.Value(exchangeKey{}).(*exchange)
	if state != nil {
		request.Header.Set("Snapws-Request-Id", state.requestID)
	}
	if deadline, ok := ctx.Deadline(); ok {
		timeout := time.Until(deadline)
		timeout -= min(timeout/5, maxReplyMargin)
		request.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(min(max(timeout.Milliseconds(), 1), 1e10-1), 10))
	}
	var message bytes.Buffer
	if err := request.Write(&message); err != nil {
		return nil, err
	}
	for {
		c, err := t.acquireConnection(ctx)
		if err != nil {
			return nil, err
		}
		body := &responseBody{ctx: ctx, transport: t, connection: c, stopWatching: context.AfterFunc(ctx, func() { _ = c.Close() })}
		// A write to a Unix socket whose peer has closed it fails at once. After a partial write there may still be a refusal to read.
		count, err := c.Write(message.Bytes())
		if count == 0 {
			if _ = body.Close(); c.idleSince.IsZero() {
				return nil, cmp.Or(ctx.Err(), err)
			}
			continue
		}
		if state != nil {
			state.isSent.Store(true)
		}
		response, err := http.ReadResponse(c.reader, request)
		if err != nil {
			_ = body.Close()
			return nil, cmp.Or(ctx.Err(), err)
		}
		body.content, body.isKeptAlive, response.Body = response.Body, count == message.Len() && !response.Close, body
		return response, nil
	}
}

func (t *transport) acquireConnection(ctx context.Context) (*connection, error) {
	for ctx.Err() == nil {
		select {
		case c := <-t.idle:
			if time.Since(c.idleSince) < idleTimeout {
				return c, nil
			}
			_ = c.Close()
		default:
			return t.dial(ctx)
		}
	}
	return nil, ctx.Err()
}

func (t *transport) dial(ctx context.Context) (*connection, error) {
	path, release, err := socketpath.Shorten(t.socketPath)
	if err != nil {
		return nil, err
	}
	defer release()
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: socket, reader: bufio.NewReader(socket)}, nil
}

func (t *transport) closeIdleConnections() {
	for {
		select {
		case c := <-t.idle:
			_ = c.Close()
		default:
			return
		}
	}
}

// responseBody owns the connection until it is closed.
type responseBody struct {
	ctx          context.Context
	transport    *transport
	connection   *connection
	stopWatching func() bool
	content      io.Reader
	isKeptAlive  bool
	isComplete   atomic.Bool
	closing      sync.Once
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	count, err := b.content.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.isComplete.Store(true)
	} else if err != nil {
		err = cmp.Or(b.ctx.Err(), err)
	}
	return count, err
}

// Close keeps the connection for another call if the whole response was read.
func (b *responseBody) Close() error {
	b.closing.Do(func() {
		if b.stopWatching() && b.isComplete.Load() && b.isKeptAlive {
			b.connection.idleSince = time.Now()
			select {
			case b.transport.idle <- b.connection:
				return
			default:
			}
		}
		_ = b.connection.Close() // The context's end may have closed it.
	})
	return nil
}
