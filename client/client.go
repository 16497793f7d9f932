// Package client is the Go client of snapws. It talks to one executor through its Unix socket, or to a gateway over TLS.
//
// A call's context bounds it, retries inside the executor included. Every error
// is an *Error. A call that changes something fails with ErrUnavailable only if
// it will never be applied, and with ErrOutcomeUnknown if it may be.
//
// A call continues the OpenTelemetry trace of its context.
//
// Paths inside a workspace are relative to its root, and may hold any bytes.
// Results marshal to the JSON that the command line prints.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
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
	"go.opentelemetry.io/otel/propagation"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/platform/requestbody"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const (
	progressInterval = 200 * time.Millisecond
	// The executor's deadline precedes the caller's by a fifth of the timeout, and by at
	// most this. Its verdict, which can tell unavailable from outcome_unknown, then arrives in time.
	maxReplyMargin = time.Second
)

// Client is safe for concurrent use.
type Client struct {
	// server names the executor or the gateway in errors.
	server    string
	token     string
	transport *http.Transport
	service   pbconnect.ExecutorServiceClient
	// failedFinalCalls maps a mount's directory to its failed finalCall, until its next commit, rebase, checkpoint or unmount.
	failedFinalCalls sync.Map
	// knownFields has the fields that the server has confirmed to checkFields.
	knownFields   sync.Map
	failedUploads failedUploads
	isGateway     bool
}

// Close closes the idle connections. Mounts are not affected.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// countingConnection counts the writes that may have reached the executor.
type countingConnection struct {
	net.Conn
	writeCount     atomic.Int64
	hasWriteFailed atomic.Bool
}

// Write hides a failure, because the transport would then drop the response of a server that rejected an upload and stopped reading it.
// Without such a response, the next read fails.
func (c *countingConnection) Write(data []byte) (int, error) {
	if c.hasWriteFailed.Load() {
		return len(data), nil
	}
	c.writeCount.Add(1)
	count, err := c.Conn.Write(data)
	if count == 0 {
		c.writeCount.Add(-1)
	}
	if err != nil {
		c.hasWriteFailed.Store(true)
	}
	return len(data), nil
}

// exchange is the transport state of one call.
type exchange struct {
	requestID string
	mutex     sync.Mutex
	// initialCounts holds each connection's writeCount when the call acquired it.
	initialCounts map[*countingConnection]int64
	// connection is that of the current attempt.
	connection *countingConnection
	// isReused says that the current attempt took its connection from the pool.
	isReused atomic.Bool
}

type exchangeKey struct{}

// mountIDKey is the context key of the ID of the only mount on which a call may act.
type mountIDKey struct{}

// WithMountID returns a context under which a call gives ErrNotFound if its directory has another mount than the one with mountID. "" names any mount.
func WithMountID(ctx context.Context, mountID string) context.Context {
	return context.WithValue(ctx, mountIDKey{}, mountID)
}

func (e *exchange) recordConnection(info httptrace.GotConnInfo) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isReused.Store(info.Reused)
	e.connection = info.Conn.(*countingConnection)
	e.initialCounts[e.connection] = e.connection.writeCount.Load()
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

func (e *exchange) hasWriteFailed() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.connection != nil && e.connection.hasWriteFailed.Load()
}

type httpClient struct{ transport *http.Transport }

func (h httpClient) Do(request *http.Request) (*http.Response, error) {
	state, hasState := request.Context().Value(exchangeKey{}).(*exchange)
	if hasState {
		request.Header.Set("Snapws-Request-Id", state.requestID)
	}
	if token, _ := request.Context().Value(tokenKey{}).(string); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	propagation.TraceContext{}.Inject(request.Context(), propagation.HeaderCarrier(request.Header))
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
	if err := c.checkFields(ctx, request); err != nil {
		return *new(Response), err
	}
	return sendCall(ctx, c, lostReplyCode, method, request)
}

// sendCall is call without checkFields.
func sendCall[Request proto.Message, Response any](ctx context.Context, c *Client, lostReplyCode Code,
	method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	// Connect would send an empty request after its own encoding had failed.
	if _, err := proto.Marshal(request); err != nil {
		return *new(Response), newError(ErrInvalidArgument, "names, labels and messages must be UTF-8: %w", err)
	}
	ctx, err := c.addToken(ctx)
	if err != nil {
		return *new(Response), err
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
			unkeyedGeneration: remote.UnkeyedGeneration,
		}
	}
	code := connect.CodeOf(err)
	if connectErr, ok := errors.AsType[*connect.Error](err); ok && connectErr.Unwrap() != nil {
		err = connectErr.Unwrap()
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case !sent && errors.Is(err, os.ErrPermission):
		return newError(ErrPermissionDenied, "connect to %s: %w", c.server, err)
	case !sent && isUntrusted:
		return newError(ErrPermissionDenied, "the certificate of %s is not trusted; SNAPWS_CA_FILE names its CA: %w", c.server, err)
	case !sent:
		return newError(ErrUnavailable, "%s is unreachable: %w", c.server, err)
	case code == connect.CodeUnimplemented:
		return newError(ErrInternal, "%s does not implement this call, so upgrade it: %w", c.server, err)
	case lostReplyCode == ErrOutcomeUnknown:
		return newError(ErrOutcomeUnknown, "no reply from %s, so the request may be applied: %w", c.server, err)
	default:
		return newError(lostReplyCode, "no reply from %s: %w", c.server, err)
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
