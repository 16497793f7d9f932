package peer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quillfern/snapws/internal/format/chunk"
	"github.com/quillfern/snapws/proto/pb"
)

func FuzzDecodeFrame(f *testing.F) {
	refs := []chunk.Ref{{Hash: chunk.ComputeHash([]byte("first")), Size: 5}, {Hash: chunk.ComputeHash([]byte("second")), Size: 6}}
	f.Add(chunk.Encode(nil, []byte("firstsecond")), uint32(2))
	f.Add(chunk.Encode(nil, []byte("second")), uint32(0))
	f.Add(chunk.Encode(nil, []byte("firstsecond!")), uint32(2))
	f.Fuzz(func(t *testing.T, data []byte, omitted uint32) {
		chunks, err := decodeFrame(&pb.PeerFrame{Data: data, Omitted: []uint32{omitted}}, refs, nil)
		if err != nil {
			require.ErrorIs(t, err, chunk.ErrCorrupt)
		}
		for _, content := range chunks {
			require.NoError(t, chunk.Verify(content.Hash, content.Data))
		}
	})
}

func FuzzParseFrames(f *testing.F) {
	f.Add(make([]byte, 3*chunk.HashSize), uint32(1), uint32(2))
	f.Add(make([]byte, chunk.HashSize), uint32(1), uint32(1<<31))
	f.Fuzz(func(t *testing.T, hashes []byte, firstLength, secondLength uint32) {
		if frames, err := parseFrames(&pb.ReadPeerChunksRequest{Hashes: hashes, FrameLengths: []uint32{firstLength, secondLength}}); err == nil {
			require.Len(t, frames[0], int(firstLength))
			require.Len(t, frames[1], int(secondLength))
		}
	})
}

func FuzzFrameCodecAgreesWithProtobuf(f *testing.F) {
	for _, frame := range []*pb.PeerFrame{{Starved: true}, {Data: []byte("data"), Index: 3, Omitted: []uint32{1, 2}}, {Data: make([]byte, 100)}} {
		encoded, err := proto.Marshal(frame)
		require.NoError(f, err)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
		f.Add(slices.Concat(encoded, encoded))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected, actual pb.PeerFrame
		expectedErr, err := proto.Unmarshal(encoded, &expected), frameCodec{}.Unmarshal(encoded, &actual)
		require.Equal(t, expectedErr == nil, err == nil, "%v, %v", expectedErr, err)
		require.True(t, err != nil || proto.Equal(&expected, &actual))
	})
}
