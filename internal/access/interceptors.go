package access

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/internal/format/manifest"
	"github.com/quillfern/snapws/internal/platform/progress"
	"github.com/quillfern/snapws/proto/pb"
)

// WithReporter is the handler option that redacts a call's error and records its result. It directly follows apierror.WithInterceptor.
func WithReporter() connect.HandlerOption { return connect.WithInterceptors(reporter{}) }

// WithAuthorizer is the handler option that authorizes requests and redacts responses. It follows transport.WithRequestChecks.
func WithAuthorizer() connect.HandlerOption { return connect.WithInterceptors(authorizer{}) }

type handlerInterceptor struct{}

func (handlerInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type reporter struct{ handlerInterceptor }

func (reporter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c := getCall(ctx)
		c.result = string(apierror.Internal) // It stays after a panic.
		response, err := next(ctx, request)
		return response, c.reportError(ctx, err)
	}
}

func (reporter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		c := getCall(ctx)
		c.result = string(apierror.Internal) // It stays after a panic.
		err := next(ctx, connection)
		// An unknown outcome stays one, because permission_denied says that nothing was applied.
		if c.hasExpired() && (apierror.HasCode(err, apierror.Unavailable) || apierror.HasCode(err, apierror.Internal)) {
			err = newExpiryError(c.token.expiry)
		}
		return c.reportError(ctx, err)
	}
}

func (c *call) reportError(ctx context.Context, err error) error {
	if c.recordResult(ctx, err); err == nil || c.token == nil {
		return err
	}
	return c.token.redactError(err)
}

type authorizer struct{ handlerInterceptor }

func (authorizer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c := getCall(ctx)
		if err := c.checkRequest(request.Any(), true); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err == nil {
			c.checkResponse(response.Any())
		}
		if merge, isMerge := request.Any().(*pb.MergeRequest); isMerge {
			c.retainUnsavedUpload(ctx, c.isSaved && !merge.GetDryRun())
		}
		return response, err
	}
}

func (authorizer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		stream := &authorizedStream{StreamingHandlerConn: connection, call: getCall(ctx)}
		err := next(ctx, stream)
		stream.call.retainUnsavedUpload(ctx, stream.call.isSaved)
		return err
	}
}

// retainUnsavedUpload counts against the token what the call has uploaded and no generation names. isSaved says that one has its last payload.
func (c *call) retainUnsavedUpload(ctx context.Context, isSaved bool) {
	byteCount := progress.From(ctx).GetUploadedBytes()
	if isSaved {
		byteCount -= progress.From(ctx).GetPayloadBytes()
	}
	// Less content travels in the log entry itself, and is discarded with it.
	if c.token != nil && byteCount > manifest.MaxInlineBytes/2 {
		c.admission.retainUpload(byteCount)
	}
}

// authorizedStream authorizes the first message. A handler takes its operands from no other.
type authorizedStream struct {
	connect.StreamingHandlerConn
	call        *call
	hasReceived bool
}

func (s *authorizedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	isFirst := !s.hasReceived
	s.hasReceived = true
	return s.call.checkRequest(message, isFirst)
}

func (s *authorizedStream) Send(message any) error {
	s.call.checkResponse(message)
	return s.StreamingHandlerConn.Send(message)
}

func (c *call) checkRequest(message any, isFirst bool) error {
	if isFirst {
		c.recordRequest(message)
	}
	if c.token == nil {
		return nil
	}
	request := message.(proto.Message)
	if isFirst {
		if c.hasExpired() { // The body can arrive long after the headers.
			return newExpiryError(c.token.expiry)
		} else if err := c.rule.authorize(&c.token.Grant, request); err != nil {
			return err
		}
	}
	if _, isUpload := request.(*pb.UploadRequest); !isUpload {
		return nil
	}
	c.receivedBytes += int64(proto.Size(request))
	return c.admission.growUpload(c.receivedBytes)
}

func (c *call) checkResponse(message any) {
	switch response := message.(type) {
	case *pb.CommitResponse:
		c.isSaved = response.GetChanged() && !response.GetReplayed()
	case *pb.CreateResponse:
		c.isSaved = !response.GetReplayed()
	}
	if c.recordResponse(message); c.token != nil {
		c.token.redactResponse(message)
	}
}
