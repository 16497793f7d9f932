package client

import (
	"cmp"
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

const uploadMessageBytes = 256 << 10

// receiveStream runs a server-streaming query, and passes each message to receive until that returns false.
func receiveStream[Request proto.Message, Response any](ctx context.Context, c *Client,
	method func(context.Context, Request) (*connect.ServerStreamForClient[Response], error), request Request, receive func(*Response) bool,
) error {
	_, err := query(ctx, c, func(ctx context.Context, request Request) (struct{}, error) {
		ctx, cancel := context.WithCancel(ctx)
		stream, err := method(ctx, request)
		if err != nil {
			cancel()
			return struct{}{}, err
		}
		defer stream.Close()
		defer cancel() // Close would otherwise read the rest of the stream.
		for stream.Receive() && receive(stream.Msg()) {
		}
		return struct{}{}, stream.Err()
	}, request)
	return err
}

// copyStream is receiveStream for messages whose data goes to output.
func copyStream[Request proto.Message, Response any](ctx context.Context, c *Client,
	method func(context.Context, Request) (*connect.ServerStreamForClient[Response], error), request Request, output io.Writer, getData func(*Response) []byte,
) error {
	var writeErr error
	err := receiveStream(ctx, c, method, request, func(message *Response) bool {
		_, writeErr = output.Write(getData(message))
		return writeErr == nil
	})
	if writeErr != nil {
		return newError(ErrInternal, "write the output: %w", writeErr)
	}
	return err
}

// An uploadPart is a message of a client's stream, and the content that follows it, which may be nil.
type uploadPart struct {
	message *pb.UploadRequest
	content io.Reader
}

// upload runs a client-streaming mutation. The server changes nothing without the last message, so only a failure after that leaves the outcome unknown.
// After an error it rewinds each content that can seek, so that a repeat sends the same bytes. It refuses a repeat with other content that it has read.
func upload[Response any](ctx context.Context, c *Client,
	method func(context.Context) (*connect.ClientStreamForClientSimple[pb.UploadRequest, Response], error), parts ...uploadPart,
) (_ *Response, resultErr error) {
	var readErr error
	var isComplete bool
	if err := checkContents(parts); err != nil {
		return nil, err
	}
	for index := range parts {
		var setOffset func(error)
		parts[index].content, setOffset = trackOffset(parts[index].content)
		defer func() { setOffset(resultErr) }()
		if target := getUploadTarget(parts[0], parts[index]); target.path != "" {
			var endTracking func(error)
			parts[index].content, endTracking = c.failedUploads.trackRemainder(target, parts[index].content)
			defer func() { endTracking(resultErr) }()
		}
	}
	response, err := mutate(ctx, c, func(ctx context.Context, message *pb.UploadRequest) (*Response, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := method(ctx)
		if err != nil {
			return nil, err
		}
		state := ctx.Value(exchangeKey{}).(*exchange)
		for buffer, remaining := make([]byte, uploadMessageBytes), parts; !isComplete && !state.hasWriteFailed(); {
			var isPartComplete bool
			if message.Data, isPartComplete, readErr = readPart(ctx, remaining[0].content, buffer); readErr != nil {
				cancel()
				break
			}
			isComplete = isPartComplete && len(remaining) == 1
			if message.IsLast = isComplete; stream.Send(message) != nil {
				break // The response has the cause.
			}
			if message = new(pb.UploadRequest); isPartComplete && !isComplete {
				message, remaining = remaining[1].message, remaining[1:]
			}
		}
		return stream.CloseAndReceive()
	}, parts[0].message)
	switch remainder, isRemainder := errors.AsType[remainderError](readErr); {
	case isRemainder:
		return nil, remainder.rejection
	case readErr != nil && ctx.Err() == nil:
		return nil, newError(ErrInvalidArgument, "read the input: %w", readErr)
	case !isComplete && errors.Is(err, ErrOutcomeUnknown):
		return nil, newError(ErrUnavailable, "the upload to %s was interrupted, and nothing was changed: %w", c.server,
			cmp.Or(ctx.Err(), errors.Unwrap(errors.Unwrap(err))))
	}
	return response, err
}

// readPart fills buffer, unless content ends. If ctx ends first it returns, and the pending read keeps buffer.
func readPart(ctx context.Context, content io.Reader, buffer []byte) (data []byte, isLast bool, _ error) {
	if content == nil {
		return nil, true, nil
	}
	count, result := 0, make(chan error, 1)
	go func() {
		var err error
		for readCount := 0; count < len(buffer) && err == nil && ctx.Err() == nil; count += readCount {
			readCount, err = content.Read(buffer[count:])
		}
		result <- err
	}()
	select {
	case err := <-result:
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a failure of the reader.
			return buffer[:count], true, nil
		}
		return buffer[:count], false, err
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}
