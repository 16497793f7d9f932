package peer

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// frameDataField is the number of pb.PeerFrame.Data, which senders encode first.
const frameDataField = 1

// frameCodec is Connect's binary codec for one stream of pb.PeerFrame. Each frame's Data is valid until the next is received,
// because it reuses buffer. An allocation for each would make the garbage collector run in proportion to the bytes.
type frameCodec struct{ buffer []byte }

func (frameCodec) Name() string { return "proto" }

func (frameCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (c frameCodec) Unmarshal(encoded []byte, message any) error {
	frame := message.(*pb.PeerFrame)
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if number != frameDataField || wireType != protowire.BytesType {
		return proto.Unmarshal(encoded, frame)
	}
	data, length := protowire.ConsumeBytes(encoded[tagLength:])
	if length < 0 {
		return protowire.ParseError(length)
	}
	frame.Data = append(c.buffer[:0], data...)
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded[tagLength+length:], frame)
}
