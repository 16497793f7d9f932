package chunk

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The first byte of encoded data names its encoding.
const (
	encodingRaw  = 0
	encodingZstd = 1
)

// MaxEncodedSize bounds the result of Encode for MaxSize bytes.
const MaxEncodedSize = MaxSize + 1

// The constructors fail only for invalid options.
var (
	// A shared zstd.Encoder rotates through one state for each core, so a small commit would find each of them cold.
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(MaxSize))
		return encoder
	}}
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxSize))
		return decoder
	})
)

// Encode appends data to destination, compressed if that makes it shorter.
// The data is one chunk, or several whose total is at most MaxSize.
func Encode(destination, data []byte) []byte {
	start := len(destination)
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	destination = encoder.EncodeAll(data, append(destination, encodingZstd))
	if len(destination)-start <= len(data) {
		return destination
	}
	return append(append(destination[:start], encodingRaw), data...)
}

// AppendRawHeader appends the start of uncompressed encoded data. The content follows it as it is.
func AppendRawHeader(destination []byte) []byte { return append(destination, encodingRaw) }

// Decode is the inverse of Encode. The result aliases either encoded or buffer, which may be nil.
func Decode(buffer, encoded []byte) ([]byte, error) {
	if len(encoded) == 0 || len(encoded) > MaxEncodedSize {
		return nil, fmt.Errorf("%w: encoded length %d is outside 1..%d", ErrCorrupt, len(encoded), MaxEncodedSize)
	}
	switch encoded[0] {
	case encodingRaw:
		return encoded[1:], nil
	case encodingZstd:
		data, err := getDecoder().DecodeAll(encoded[1:], buffer[:0])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return data, nil
	default:
		return nil, fmt.Errorf("%w: unknown encoding %d", ErrCorrupt, encoded[0])
	}
}

// DecodeVerified decodes one chunk and checks it against its hash in wire form.
func DecodeVerified(hash, encoded []byte) (Hash, []byte, error) {
	return DecodeVerifiedInto(nil, hash, encoded)
}

// DecodeVerifiedInto is DecodeVerified with the buffer of Decode.
func DecodeVerifiedInto(buffer, hash, encoded []byte) (Hash, []byte, error) {
	if len(hash) != HashSize {
		return Hash{}, nil, fmt.Errorf("%w: hash has %d bytes, expected %d", ErrCorrupt, len(hash), HashSize)
	}
	data, err := Decode(buffer, encoded)
	if err == nil {
		err = Verify(Hash(hash), data)
	}
	if err != nil {
		return Hash{}, nil, err
	}
	return Hash(hash), data, nil
}
