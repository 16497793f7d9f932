package manifest

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"

	"github.com/quillfern/snapws/internal/chunk"
)

// Digest is the sum of the hashes of a manifest's entries, modulo 2^256. It
// does not depend on their order, so a commit updates it in O(changed paths).
// It detects a wrongly assembled manifest; it is not a signature.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ComputeDigest returns the digest of a manifest that has only this entry. It is zero for a deletion.
func (e Entry) ComputeDigest() Digest {
	if !e.Exists() {
		return Digest{}
	}
	data := make([]byte, 0, 256) // A constant capacity stays on the stack, and fits most entries.
	data = slices.Grow(data, 64+len(e.Path)+len(e.Target)+len(e.Chunks)*chunk.HashSize)
	for _, field := range [...]int64{int64(e.Kind), int64(e.Mode), e.Size, e.ModifiedNanos, int64(len(e.Path)), int64(len(e.Target))} {
		data = binary.AppendVarint(data, field)
	}
	data = append(append(data, e.Path...), e.Target...)
	for i := range e.Chunks {
		data = append(data, e.Chunks[i][:]...)
	}
	return Digest(chunk.ComputeHash(data))
}

// sumDigests returns the digest of a manifest that has entries. It hashes a long list in parallel.
func sumDigests(entries []Entry) (sum Digest) {
	const maxSerialCount = 4096
	if len(entries) > maxSerialCount {
		firstHalf := make(chan Digest, 1)
		go func() { firstHalf <- sumDigests(entries[:len(entries)/2]) }()
		return sumDigests(entries[len(entries)/2:]).Add(<-firstHalf)
	}
	for _, entry := range entries {
		sum = sum.Add(entry.ComputeDigest())
	}
	return sum
}

// Add returns the digest of the union of two disjoint sets of entries.
func (d Digest) Add(other Digest) Digest { return d.combine(other, bits.Add64) }

// Subtract is the inverse of Add.
func (d Digest) Subtract(other Digest) Digest { return d.combine(other, bits.Sub64) }

func (d Digest) combine(other Digest, operation func(x, y, carry uint64) (uint64, uint64)) Digest {
	var word, carry uint64
	for offset := 0; offset < len(d); offset += 8 {
		word, carry = operation(binary.LittleEndian.Uint64(d[offset:]), binary.LittleEndian.Uint64(other[offset:]), carry)
		binary.LittleEndian.PutUint64(d[offset:], word)
	}
	return d
}
