package peer

import (
	pool "github.com/libp2p/go-buffer-pool"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/proto/pb"
)

// frameDataField is the number of pb.PeerFrame.Data, which senders encode first.
const frameDataField = 1

// frameCodec is Connect's binary codec for a client that receives pb.PeerFrame. It takes each frame's Data from the pool, to which
// receiveFrames returns it. An allocation for each would make the garbage collector run in proportion to the bytes.
type frameCodec struct{}

func (frameCodec) Name() string { return "proto" }

func (frameCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (frameCodec) Unmarshal(encoded []byte, message any) error {
	frame := message.(*pb.PeerFrame)
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if number != frameDataField || wireType != protowire.BytesType {
		return proto.Unmarshal(encoded, frame)
	}
	data, length := protowire.ConsumeBytes(encoded[tagLength:])
	if length < 0 {
		return protowire.ParseError(length)
	}
	frame.Data = append(pool.Get(len(data))[:0], data...)
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded[tagLength+length:], frame)
}
