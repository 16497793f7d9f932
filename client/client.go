// Package client is the Go client of snapws. It talks to one executor through its Unix socket.
//
// A call's context bounds it, retries inside the executor included. Every error
// is an *Error. A call that changes something fails with ErrUnavailable only if
// it will never be applied, and with ErrOutcomeUnknown if it may be.
//
// Paths inside a workspace are relative to its root, and may hold any bytes.
// Results marshal to the JSON that the command line prints.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/requestbody"
	"github.com/quillfern/snapws/internal/platform/socketpath"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	maxIdleConnections = 64
	progressInterval   = 200 * time.Millisecond
	// The executor's deadline precedes the caller's by a fifth of the timeout, and by at
	// most this. Its verdict, which can tell unavailable from outcome_unknown, then arrives in time.
	maxReplyMargin = time.Second
)

// Client is safe for concurrent use.
type Client struct {
	socketPath string
	transport  *http.Transport
	service    pbconnect.ExecutorServiceClient
}

// New returns a client of the executor at socketPath. It connects on first use.
func New(socketPath string) *Client {
	c := &Client{socketPath: socketPath}
	c.transport = &http.Transport{DialContext: c.dial, MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true}
	c.service = pbconnect.NewExecutorServiceClient(httpClient{c.transport}, "http://executor",
		connect.WithAcceptCompression("gzip", nil, nil))
	return c
}

// Close closes the idle connections. Mounts are not affected.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func (c *Client) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	path, release, err := socketpath.Shorten(c.socketPath)
	if err != nil {
		return nil, err
	}
	defer release()
	connection, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	return &countingConnection{Conn: connection}, nil
}

// countingConnection counts the writes that may have reached the executor.
type countingConnection struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	count, err := c.Conn.Write(data)
	if count == 0 {
		c.writeCount.Add(-1)
	}
	return count, err
}

// exchange is the transport state of one call.
type exchange struct {
	requestID string
	mutex     sync.Mutex
	// initialCounts holds each connection's writeCount when the call acquired it.
	initialCounts map[*countingConnection]int64
	// isReused says that the current attempt took its connection from the pool.
	isReused atomic.Bool
}

type exchangeKey struct{}

// mountIDKey is the context key of the ID of the only mount on which a call may act.
type mountIDKey struct{}

func (e *exchange) recordConnection(info httptrace.GotConnInfo) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isReused.Store(info.Reused)
	connection := info.Conn.(*countingConnection)
	e.initialCounts[connection] = connection.writeCount.Load()
}

func (e *exchange) isSent() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for connection, initialCount := range e.initialCounts {
		if connection.writeCount.Load() != initialCount {
			return true
		}
	}
	return false
}

type httpClient struct{ transport *http.Transport }

func (h httpClient) Do(request *http.Request) (*http.Response, error) {
	state, hasState := request.Context().Value(exchangeKey{}).(*exchange)
	if hasState {
		request.Header.Set("Snapws-Request-Id", state.requestID)
	}
	if mountID, ok := request.Context().Value(mountIDKey{}).(string); ok {
		request.Header.Set("Snapws-Mount-Id", mountID)
	}
	if deadline, ok := request.Context().Deadline(); ok {
		timeout := time.Until(deadline)
		timeout -= min(timeout/5, maxReplyMargin)
		request.Header.Set("Connect-Timeout-Ms", strconv.FormatInt(min(max(timeout.Milliseconds(), 1), 1e10-1), 10))
	}
	if err := requestbody.Buffer(request); err != nil {
		return nil, err
	}
	for {
		response, err := h.transport.RoundTrip(request)
		// The transport does not repeat a POST whose pooled connection ended between its selection and the first write.
		if err == nil || !hasState || !state.isReused.Swap(false) || state.isSent() || request.Context().Err() != nil || request.GetBody == nil {
			return response, err
		}
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

// Progress describes a long transfer. TotalBytes is 0 if it is unknown.
type Progress struct {
	Phase      string
	DoneBytes  int64
	TotalBytes int64
}

type progressKey struct{}

// WithProgress returns a context under which a slow call invokes report several times a second, until it returns.
func WithProgress(ctx context.Context, report func(Progress)) context.Context {
	return context.WithValue(ctx, progressKey{}, report)
}

func (c *Client) pollProgress(ctx context.Context, requestID string, report func(Progress)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		// Progress is cosmetic: the call itself reports any failure.
		progress, err := c.service.GetProgress(ctx, &pb.GetProgressRequest{RequestId: requestID})
		if err == nil && progress.GetPhase() != "" {
			report(Progress{progress.GetPhase(), progress.GetDoneBytes(), progress.GetTotalBytes()})
		}
	}
}

// call runs one RPC. lostReplyCode classifies a transport failure after the request was sent.
func call[Request proto.Message, Response any](ctx context.Context, c *Client, lostReplyCode Code,
	method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	// Connect would send an empty request after its own encoding had failed.
	if _, err := proto.Marshal(request); err != nil {
		return *new(Response), newError(ErrInvalidArgument, "names, labels and messages must be UTF-8: %w", err)
	}
	state := &exchange{requestID: rand.Text(), initialCounts: map[*countingConnection]int64{}}
	if report, ok := ctx.Value(progressKey{}).(func(Progress)); ok {
		pollContext, cancel := context.WithCancel(ctx)
		var poller sync.WaitGroup
		poller.Go(func() { c.pollProgress(pollContext, state.requestID, report) })
		defer poller.Wait()
		defer cancel()
	}
	ctx = httptrace.WithClientTrace(context.WithValue(ctx, exchangeKey{}, state), &httptrace.ClientTrace{GotConn: state.recordConnection})
	response, err := method(ctx, request)
	if err != nil {
		return response, c.classifyError(err, state.isSent(), lostReplyCode)
	}
	return response, nil
}

func query[Request proto.Message, Response any](
	ctx context.Context, c *Client, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return call(ctx, c, ErrUnavailable, method, request)
}

func mutate[Request proto.Message, Response any](
	ctx context.Context, c *Client, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return call(ctx, c, ErrOutcomeUnknown, method, request)
}

func (c *Client) classifyError(err error, sent bool, lostReplyCode Code) *Error {
	if remote, ok := apierror.FromConnect(err); ok {
		return &Error{
			Code: Code(remote.Code), Message: remote.Message, Conflicts: convertAll(remote.Conflicts, convertConflict),
			CommittedGeneration: remote.CommittedGeneration, needsAcknowledgement: remote.NeedsAcknowledgement, concernsEarlierRequest: remote.ConcernsEarlierRequest,
		}
	}
	code := connect.CodeOf(err)
	if connectErr, ok := errors.AsType[*connect.Error](err); ok && connectErr.Unwrap() != nil {
		err = connectErr.Unwrap()
	}
	switch {
	case !sent && errors.Is(err, os.ErrPermission):
		return newError(ErrPermissionDenied, "connect to executor %q: %w", c.socketPath, err)
	case !sent:
		return newError(ErrUnavailable, "executor %q is unreachable: %w", c.socketPath, err)
	case code == connect.CodeUnimplemented:
		return newError(ErrInternal, "executor %q does not implement this call: %w", c.socketPath, err)
	case lostReplyCode == ErrOutcomeUnknown:
		return newError(ErrOutcomeUnknown, "no reply from executor %q, so the request may be applied: %w", c.socketPath, err)
	default:
		return newError(lostReplyCode, "no reply from executor %q: %w", c.socketPath, err)
	}
}

// convertAll never returns nil, so that an empty list marshals as [].
func convertAll[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
