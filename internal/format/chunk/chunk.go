// Package chunk defines how files are cut into content-addressed chunks, and
// how chunk data is compressed.
package chunk

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/zeebo/blake3"
)

const (
	// MaxSize is the distance between chunk boundaries. Only a file's last chunk is shorter.
	MaxSize = 256 << 10
	// HashSize is the length of a Hash in bytes.
	HashSize = 32
)

// ErrCorrupt reports data that cannot be decoded or does not match its hash.
var ErrCorrupt = errors.New("corrupt data")

// Hash is the BLAKE3 hash of a chunk's uncompressed content.
type Hash [HashSize]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Ref identifies a chunk and gives its uncompressed size.
type Ref struct {
	Hash Hash
	Size int
}

// Content is a chunk's uncompressed bytes with their hash.
type Content struct {
	Hash Hash
	Data []byte
}

// ComputeHash returns the hash of data.
func ComputeHash(data []byte) Hash { return blake3.Sum256(data) }

// Verify returns ErrCorrupt unless data has the expected hash.
func Verify(expected Hash, data []byte) error {
	if actual := ComputeHash(data); actual != expected {
		return fmt.Errorf("%w: chunk %s has hash %s", ErrCorrupt, expected, actual)
	}
	return nil
}

// Count returns the number of chunks in a file of fileSize bytes. An empty file has none.
func Count(fileSize int64) int { return int((fileSize + MaxSize - 1) / MaxSize) }

// Split returns the hashes of the chunks of content.
func Split(content []byte) []Hash {
	hashes := make([]Hash, 0, Count(int64(len(content))))
	for offset := 0; offset < len(content); offset += MaxSize {
		hashes = append(hashes, ComputeHash(content[offset:min(offset+MaxSize, len(content))]))
	}
	return hashes
}

// JoinHashes returns the wire form of a list of hashes.
func JoinHashes(hashes []Hash) []byte {
	data := make([]byte, 0, len(hashes)*HashSize)
	for i := range hashes {
		data = append(data, hashes[i][:]...)
	}
	return data
}

// ParseHashes is the inverse of JoinHashes.
func ParseHashes(data []byte) ([]Hash, error) {
	if len(data)%HashSize != 0 {
		return nil, fmt.Errorf("%w: hash list has %d bytes, expected a multiple of %d", ErrCorrupt, len(data), HashSize)
	}
	if len(data) == 0 {
		return nil, nil
	}
	hashes := make([]Hash, len(data)/HashSize)
	for i := range hashes {
		hashes[i] = Hash(data[i*HashSize:])
	}
	return hashes, nil
}
