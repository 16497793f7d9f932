package consensus

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/storage/consensus/replica"
	"github.com/quillfern/snapws/proto/pb"
)

// A frame is its payload's length (4 bytes), its kind (1), the sender's and the receiver's boot IDs
// (8 each), all big-endian, and then a raftpb.Message or a pb.ConsensusControl.
const (
	frameHeaderBytes = 21
	maxPayloadBytes  = MaxCommandBytes + 1<<20

	frameRaft    = 1
	frameControl = 2
)

func appendFrame(buffer []byte, message replica.Message) ([]byte, error) {
	kind, payload := byte(frameControl), proto.Message(message.Control)
	if message.Raft != nil {
		kind, payload = frameRaft, message.Raft
	}
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, kind)
	buffer = binary.BigEndian.AppendUint64(buffer, message.FromBoot)
	buffer = binary.BigEndian.AppendUint64(buffer, message.ToBoot)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, payload)
	if err == nil {
		binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderBytes))
	}
	return buffer, err
}

// readFrame returns envelope, which names the stream's two ends, completed by the next frame.
func readFrame(reader *bufio.Reader, envelope replica.Message) (replica.Message, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return envelope, err
	}
	length := int(binary.BigEndian.Uint32(header[:]))
	if length > maxPayloadBytes {
		return envelope, fmt.Errorf("a frame of %d bytes exceeds the limit of %d", length, maxPayloadBytes)
	}
	envelope.FromBoot, envelope.ToBoot = binary.BigEndian.Uint64(header[5:]), binary.BigEndian.Uint64(header[13:])
	var payload []byte
	var err error
	if length > reader.Size() {
		payload = make([]byte, length)
		_, err = io.ReadFull(reader, payload)
	} else if payload, err = reader.Peek(length); err == nil {
		_, err = reader.Discard(length) // payload stays valid until the next read
	}
	if err != nil {
		return envelope, err
	}
	switch header[4] {
	case frameControl:
		envelope.Control = &pb.ConsensusControl{}
		return envelope, proto.Unmarshal(payload, envelope.Control)
	case frameRaft:
		message := &raftpb.Message{}
		if err := proto.Unmarshal(payload, message); err != nil {
			return envelope, err
		}
		if message.GetFrom() != envelope.From || message.GetTo() != envelope.To || raft.IsLocalMsg(message.GetType()) {
			return envelope, fmt.Errorf("the stream from member %d carries %s from %d to %d", envelope.From, message.GetType(), message.GetFrom(), message.GetTo())
		}
		envelope.Raft = message
		return envelope, nil
	default:
		return envelope, fmt.Errorf("unknown frame kind %d", header[4])
	}
}
