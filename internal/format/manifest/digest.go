package manifest

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"

	"github.com/quillfern/snapws/internal/format/chunk"
)

// Digest is a sum of one term for each entry of a manifest, modulo 2^256. It does not
// depend on their order, so a commit updates it in O(changed paths).
//
// The terms of the plain digest are the entries' hashes. It detects accidents only: whoever knows
// the terms can find two manifests with one sum. The terms of a keyed sum are keyed hashes of those.
// It cannot be forged while the key and the sum stay secret, so only its hash, the keyed digest, is shown.
type Digest [32]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// ComputeDigest returns the plain digest of a manifest that has only this entry. It is zero for a deletion.
func (e Entry) ComputeDigest() Digest {
	if !e.Exists() {
		return Digest{}
	}
	if e.Kind == Directory {
		e.ModifiedNanos = 0 // See ExtendDigest.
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

// ExtendDigest adds to the entry's plain digest what the first release does not know: the time of a directory.
func (e Entry) ExtendDigest(plain Digest) Digest {
	if e.Kind != Directory || e.ModifiedNanos == 0 {
		return plain
	}
	return Digest(chunk.ComputeHash(binary.AppendVarint(append([]byte("directory time"), plain[:]...), e.ModifiedNanos)))
}

// DigestKey is the secret of a keyed sum.
type DigestKey [32]byte

// NewDigestKey returns a random key.
func NewDigestKey() *DigestKey {
	var key DigestKey
	_, _ = rand.Read(key[:]) // crypto/rand.Read never fails.
	return &key
}

// ParseDigestKey returns nil unless data has the length of a key.
func ParseDigestKey(data []byte) *DigestKey {
	if len(data) != len(DigestKey{}) {
		return nil
	}
	return (*DigestKey)(data)
}

// ComputeTerm converts the result of Entry.ExtendDigest to a term of the keyed sum. It is zero for a deletion or a nil key.
func (k *DigestKey) ComputeTerm(entryDigest Digest) Digest {
	if k == nil || entryDigest == (Digest{}) {
		return Digest{}
	}
	var block [len(k) + len(entryDigest)]byte // BLAKE3 with a prefix of fixed length is a keyed hash, and unlike its keyed mode allocates nothing.
	copy(block[copy(block[:], k[:]):], entryDigest[:])
	return Digest(chunk.ComputeHash(block[:]))
}

// ComputeKeyedDigest returns the public form of a keyed sum.
func (k *DigestKey) ComputeKeyedDigest(sum Digest) Digest {
	return Digest(chunk.ComputeHash(slices.Concat(k[:], sum[:], []byte("manifest"))))
}

// processKey is the key of Tree.Digest, which never leaves the process.
var processKey = NewDigestKey()

// digestSums are the sums that a Tree maintains.
type digestSums struct{ plain, process, keyed Digest }

func computeSums(entry Entry, key *DigestKey) digestSums {
	plain := entry.ComputeDigest()
	extended := entry.ExtendDigest(plain)
	return digestSums{plain, processKey.ComputeTerm(extended), key.ComputeTerm(extended)}
}

func (s digestSums) add(other digestSums) digestSums {
	return digestSums{s.plain.Add(other.plain), s.process.Add(other.process), s.keyed.Add(other.keyed)}
}

func (s digestSums) subtract(other digestSums) digestSums {
	return digestSums{s.plain.Subtract(other.plain), s.process.Subtract(other.process), s.keyed.Subtract(other.keyed)}
}

// sumEntries hashes a long list in parallel.
func sumEntries(entries []Entry, key *DigestKey) (sums digestSums) {
	const maxSerialCount = 1024
	if len(entries) > maxSerialCount {
		firstHalf := make(chan digestSums, 1)
		go func() { firstHalf <- sumEntries(entries[:len(entries)/2], key) }()
		return sumEntries(entries[len(entries)/2:], key).add(<-firstHalf)
	}
	for _, entry := range entries {
		sums = sums.add(computeSums(entry, key))
	}
	return sums
}

// sumKeyedTerms returns the keyed sum of the subtree n. It hashes the subtrees of its first parallelDepth levels in parallel.
func (n *node) sumKeyedTerms(key *DigestKey, parallelDepth int) Digest {
	if n == nil {
		return Digest{}
	}
	sum := key.ComputeTerm(n.entry.ExtendDigest(n.entry.ComputeDigest()))
	if parallelDepth == 0 {
		return sum.Add(n.left.sumKeyedTerms(key, 0)).Add(n.right.sumKeyedTerms(key, 0))
	}
	left := make(chan Digest, 1)
	go func() { left <- n.left.sumKeyedTerms(key, parallelDepth-1) }()
	return sum.Add(n.right.sumKeyedTerms(key, parallelDepth-1)).Add(<-left)
}

// Digest identifies the entries within this process, and cannot be forged. It must not be stored, sent or shown.
func (t Tree) Digest() Digest { return t.sums.process }

// PlainDigest is the same in every process, and detects accidents only.
func (t Tree) PlainDigest() Digest { return t.sums.plain }

// HasKey reports whether WithKey(key) has nothing to do.
func (t Tree) HasKey(key *DigestKey) bool { return key == nil || t.key != nil && *t.key == *key }

// WithKey returns the same entries in a tree that maintains a keyed sum, as do the trees that derive from it.
// It costs O(entries) unless t.HasKey(key).
func (t Tree) WithKey(key *DigestKey) Tree {
	const parallelDepth = 6
	if !t.HasKey(key) {
		t.key, t.sums.keyed = key, t.root.sumKeyedTerms(key, parallelDepth)
	}
	return t
}

// ComputeKeyedDigest returns the digest that storage publishes. key must not be nil. The cost is that of WithKey.
func (t Tree) ComputeKeyedDigest(key *DigestKey) Digest {
	return key.ComputeKeyedDigest(t.WithKey(key).sums.keyed)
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
