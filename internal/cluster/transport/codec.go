package transport

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/apierror"
	"github.com/quillfern/snapws/proto/pb"
)

// WithRequestChecks refuses a request that would be costly to decode, and a JSON request with an unknown field,
// which Connect's own codec drops. It must follow apierror.WithInterceptor.
//
// Connect sends a codec's error without running the interceptors, so it would have no Error detail, and a client would
// take it for a failure of the transport. The codec therefore leaves its error in the message, and an interceptor returns it.
func WithRequestChecks() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(binaryCodec{}), connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
		connect.WithInterceptors(decodeErrorInterceptor{}),
		connect.WithCompression("gzip", nil, nil), // No client compresses, and a compressed request can expand a thousandfold.
	)
}

// decodeErrorField is the unknown field that holds the codec's Error. No schema can declare it.
const decodeErrorField = protowire.FirstReservedNumber

type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if len(data) > maxUnmeasuredBytes {
		if err := new(requestCost).addBinary(data, message.ProtoReflect().Descriptor()); err != nil {
			return setDecodeError(message, err)
		}
	}
	return proto.Unmarshal(data, message)
}

// A strictJSONCodec is its own name.
type strictJSONCodec string

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if err := new(requestCost).addJSON(data); err != nil {
		return setDecodeError(message, err)
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		return setDecodeError(message,
			apierror.New(apierror.InvalidArgument, "the JSON is not a valid %s: %.500s", message.ProtoReflect().Descriptor().Name(), err.Error()))
	}
	return nil
}

func setDecodeError(message proto.Message, decodeErr error) error {
	data, err := proto.Marshal(apierror.ToProto(decodeErr))
	proto.Reset(message)
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, decodeErrorField, protowire.BytesType), data))
	return err
}

func getDecodeError(target any) error {
	unknown := target.(proto.Message).ProtoReflect().GetUnknown()
	number, _, length := protowire.ConsumeTag(unknown)
	if number != decodeErrorField {
		return nil
	}
	data, _ := protowire.ConsumeBytes(unknown[length:])
	decodeErr := &pb.Error{}
	// A client can send the field too, so it must not choose the code that is counted, or the cost of decoding.
	if len(data) > maxUnmeasuredBytes || proto.Unmarshal(data, decodeErr) != nil || decodeErr.GetCode() != string(apierror.LimitExceeded) {
		return apierror.New(apierror.InvalidArgument, "%s", decodeErr.GetMessage())
	}
	return apierror.New(apierror.LimitExceeded, "%s", decodeErr.GetMessage())
}

type decodeErrorInterceptor struct{}

func (decodeErrorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := getDecodeError(request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (decodeErrorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return next(ctx, decodeErrorConnection{connection})
	}
}

func (decodeErrorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type decodeErrorConnection struct{ connect.StreamingHandlerConn }

func (c decodeErrorConnection) Receive(message any) error {
	if err := c.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return getDecodeError(message)
}
