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
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
	"github.com/quillfern/snapws/proto/pb/pbconnect"
)

const progressInterval = 200 * time.Millisecond

// Client is safe for concurrent use.
type Client struct {
	transport *transport
	service   pbconnect.ExecutorServiceClient
}

// New returns a client of the executor at socketPath. It connects on first use.
func New(socketPath string) *Client {
	t := &transport{socketPath: socketPath, idle: make(chan *connection, maxIdleConnections)}
	return &Client{t, pbconnect.NewExecutorServiceClient(t, "http://executor", connect.WithAcceptCompression("gzip", nil, nil))}
}

// Close closes the idle connections. Mounts are not affected.
func (c *Client) Close() { c.transport.closeIdleConnections() }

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
	state := &exchange{requestID: rand.Text()}
	if report, ok := ctx.Value(progressKey{}).(func(Progress)); ok {
		pollContext, cancel := context.WithCancel(ctx)
		var poller sync.WaitGroup
		poller.Go(func() { c.pollProgress(pollContext, state.requestID, report) })
		defer poller.Wait()
		defer cancel()
	}
	ctx = context.WithValue(ctx, exchangeKey{}, state)
	response, err := method(ctx, request)
	if err != nil {
		return response, c.classifyError(err, state.isSent.Load(), lostReplyCode)
	}
	return response, nil
}

func query[Request proto.Message, Response any](ctx context.Context, c *Client, method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	return call(ctx, c, ErrUnavailable, method, request)
}

func mutate[Request proto.Message, Response any](ctx context.Context, c *Client, method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	return call(ctx, c, ErrOutcomeUnknown, method, request)
}

func (c *Client) classifyError(err error, sent bool, lostReplyCode Code) *Error {
	if remote, ok := apierror.FromConnect(err); ok {
		return &Error{Code: Code(remote.Code), Message: remote.Message, Conflicts: convertAll(remote.Conflicts, convertConflict)}
	}
	code := connect.CodeOf(err)
	if connectErr, ok := errors.AsType[*connect.Error](err); ok && connectErr.Unwrap() != nil {
		err = connectErr.Unwrap()
	}
	switch {
	case !sent && errors.Is(err, os.ErrPermission):
		return newError(ErrPermissionDenied, "connect to executor %q: %w", c.transport.socketPath, err)
	case !sent:
		return newError(ErrUnavailable, "executor %q is unreachable: %w", c.transport.socketPath, err)
	case code == connect.CodeUnimplemented:
		return newError(ErrInternal, "executor %q does not implement this call: %w", c.transport.socketPath, err)
	case lostReplyCode == ErrOutcomeUnknown:
		return newError(ErrOutcomeUnknown, "no reply from executor %q, so the request may be applied: %w", c.transport.socketPath, err)
	default:
		return newError(lostReplyCode, "no reply from executor %q: %w", c.transport.socketPath, err)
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
