package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A call stream carries a client's small unary calls over one WebSocket, in the format of stream.proto. It only saves the cost
// of an HTTP request for each: every call can be made without it, and is while there is none. See journal/request-path.md.
const (
	// StreamPath is where NewStreamHandler's handler is served.
	StreamPath = "/calls"
	// maxStreamedBytes keeps large requests from delaying the others, and spares the server the measurement of their cost.
	maxStreamedBytes = maxUnmeasuredBytes
	maxHeaderBytes   = 1 << 10
	// maxStreamCalls bounds the running calls of one stream.
	maxStreamCalls = 4096
)

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// encodeMessage returns a buffer of messageBuffers. body may be nil.
func encodeMessage(header, body proto.Message) (*bytes.Buffer, error) {
	buffer, headerBytes := messageBuffers.Get().(*bytes.Buffer), proto.Size(header)
	buffer.Reset()
	buffer.Grow(protowire.SizeBytes(headerBytes) + proto.Size(body))
	options := proto.MarshalOptions{UseCachedSize: true}
	data, headerErr := options.MarshalAppend(protowire.AppendVarint(buffer.AvailableBuffer(), uint64(headerBytes)), header)
	data, bodyErr := options.MarshalAppend(data, body)
	buffer.Write(data)
	return buffer, errors.Join(headerErr, bodyErr)
}

// writeMessage returns buffer to messageBuffers. Only the end of the connection interrupts it.
func writeMessage(connection *websocket.Conn, buffer *bytes.Buffer) error {
	defer messageBuffers.Put(buffer)
	return connection.Write(context.Background(), websocket.MessageBinary, buffer.Bytes())
}

// readMessage decodes the next message's header, and returns a buffer of messageBuffers with its body.
func readMessage(connection *websocket.Conn, header proto.Message) (*bytes.Buffer, error) {
	_, reader, err := connection.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	buffer := messageBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(reader); err != nil {
		return nil, err
	}
	encoded, length := protowire.ConsumeBytes(buffer.Bytes())
	if length < 0 {
		return nil, fmt.Errorf("a message of %d bytes has no header: %w", buffer.Len(), protowire.ParseError(length))
	}
	buffer.Next(length)
	return buffer, proto.Unmarshal(encoded, header)
}

// decodeBody returns buffer to messageBuffers.
func decodeBody(buffer *bytes.Buffer, body proto.Message) error {
	defer messageBuffers.Put(buffer)
	return proto.Unmarshal(buffer.Bytes(), body)
}

type messagePointer[T any] interface {
	*T
	proto.Message
}
