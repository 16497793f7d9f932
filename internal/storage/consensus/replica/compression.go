package replica

import (
	"sync"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"
)

// maxDecompressedBytes exceeds the size of every command that CompressCommandEntry accepts.
const maxDecompressedBytes = 4 << 20

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(4), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(maxDecompressedBytes))
		return decoder
	})
)

// CompressCommandEntry replaces the payload of a result of EncodeCommandEntry if that makes it shorter. It needs format version 4 of the state.
func CompressCommandEntry(entry *raftpb.Entry) {
	if len(entry.Data) >= maxDecompressedBytes {
		return
	}
	if compressed := getEncoder().EncodeAll(entry.Data[1:], []byte{payloadCompressedCommand}); len(compressed) < len(entry.Data) {
		entry.Data = compressed
	}
}
