package chunk

import "github.com/klauspost/compress"

const (
	sampleCount, sampleSize = 8, 1 << 10
	// Text has about 5 bits of entropy in a byte, and a sample of random bytes 7.8.
	maxCompressibleBits = 7.5
)

// MayCompress is false for data whose samples all look random.
func MayCompress(data []byte) bool {
	if len(data) < sampleCount*sampleSize {
		return true
	}
	for index := range sampleCount {
		if sample := data[index*(len(data)/sampleCount):][:sampleSize]; compress.ShannonEntropyBits(sample) < maxCompressibleBits*sampleSize {
			return true
		}
	}
	return false
}

// EncodeIfCompressible is Encode without the attempt to compress data that MayCompress rejects.
func EncodeIfCompressible(destination, data []byte) []byte {
	if MayCompress(data) {
		return Encode(destination, data)
	}
	return append(AppendRawHeader(destination), data...)
}
