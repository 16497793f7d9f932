package transport

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quillfern/snapws/internal/apierror"
)

// Two bytes of a request can decode to a hundred, and a handler copies a name many times to quote it in an error.
// So a large request is measured before it is decoded. See journal/request-memory.md.
const (
	// maxUnmeasuredBytes spares ordinary requests the scan.
	maxUnmeasuredBytes = 64 << 10
	// maxStructureBytes bounds what the lists and messages of a request allocate, beside its bytes. The largest valid one needs about half.
	maxStructureBytes = 24 << 20
	// maxFieldBytes and maxTextBytes bound one field, and the sum of the fields, that are not in bulkFields. One holds an inline chunk.
	maxFieldBytes = 512 << 10
	maxTextBytes  = 6 << 20

	// The estimates of what decoding allocates. A list that grows by append allocates five times its final size.
	messageBytes, messageFieldBytes = 48, 16
	listElementBytes                = 5 * 8
	sliceElementBytes               = 5 * 24
	jsonValueBytes                  = 320
)

// bulkFields names the fields whose size follows that of a file.
var bulkFields = map[protoreflect.Name]bool{"chunks": true, "hashes": true}

// requestCost accumulates the cost of one request.
type requestCost struct{ structureBytes, textBytes int }

func (c *requestCost) check() error {
	switch {
	case c.structureBytes > maxStructureBytes:
		return apierror.New(apierror.LimitExceeded, "the request's lists are too long: they would decode to more than %d bytes", maxStructureBytes)
	case c.textBytes > maxTextBytes:
		return apierror.New(apierror.LimitExceeded, "the request's names, paths and other values exceed %d bytes in all", maxTextBytes)
	}
	return nil
}

func (c *requestCost) addText(name protoreflect.Name, length int) error {
	if c.textBytes += length; length > maxFieldBytes {
		return apierror.New(apierror.LimitExceeded, "the request's %s has %d bytes, and no field may exceed %d", name, length, maxFieldBytes)
	}
	return nil
}

// addBinary measures the wire form of a message. It stops at malformed data, as the decoder does. No request type is recursive.
func (c *requestCost) addBinary(data []byte, descriptor protoreflect.MessageDescriptor) error {
	fields := descriptor.Fields()
	c.structureBytes += messageBytes + messageFieldBytes*fields.Len()
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return nil
		}
		var value []byte
		if wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			value, _ = protowire.ConsumeBytes(data[tagLength:])
		}
		data = data[length:]
		var err error
		switch field := fields.ByNumber(number); {
		case field == nil || wireType == protowire.StartGroupType:
			c.textBytes += length // The decoder keeps an unknown field.
		case field.Message() != nil:
			c.structureBytes += listElementBytes
			err = c.addBinary(value, field.Message())
		case field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind:
			if c.structureBytes += listElementBytes; field.IsList() {
				c.structureBytes += sliceElementBytes - listElementBytes
			}
			if !bulkFields[field.Name()] {
				err = c.addText(field.Name(), len(value))
			}
		default:
			c.structureBytes += listElementBytes * max(len(value), 1) // A packed number has at least one byte.
		}
		if err = cmp.Or(err, c.check()); err != nil {
			return err
		}
	}
	return nil
}

// addJSON measures JSON, in which no client sends a bulk field. It needs no valid syntax.
func (c *requestCost) addJSON(data []byte) error {
	for index := 0; index < len(data); index++ {
		start := index
		switch data[index] {
		case ',', '[', '{':
			c.structureBytes += jsonValueBytes
			continue
		case '"':
			for index++; index < len(data) && data[index] != '"'; index++ {
				if data[index] == '\\' {
					index++
				}
			}
		default:
			for index+1 < len(data) && !isJSONDelimiter(data[index+1]) {
				index++
			}
		}
		if err := c.addText("JSON value", index+1-start); err != nil {
			return err
		}
	}
	return c.check()
}

func isJSONDelimiter(character byte) bool {
	return character == ',' || character == '[' || character == '{' || character == '"'
}
