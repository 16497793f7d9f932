package id

import (
	"crypto/sha256"
	"encoding/binary"
)

// The log records no source for a commit to a fork that inherits nothing. The ID of such a fork names it instead, so that a purge finds the fork:
// 64 random bits, 40 bits of the hash of the source's ID, and 24 bits of its generation.

const (
	originOffset = 8
	// maxOriginGeneration replaces any higher generation, which can only make more purges list the fork.
	maxOriginGeneration = 1<<24 - 1
)

// NewWithOrigin returns a new ID for a workspace that copies a generation of source.
func NewWithOrigin(source Workspace, generation uint64) Workspace {
	fork := New[Workspace]()
	binary.BigEndian.PutUint64(fork[originOffset:], HashOrigin(source[:])|min(generation, maxOriginGeneration))
	return fork
}

// HashOrigin returns the sourceHash that ParseOrigin returns for the copies of sourceID.
func HashOrigin(sourceID []byte) uint64 {
	hash := sha256.Sum256(sourceID)
	return binary.BigEndian.Uint64(hash[:]) &^ maxOriginGeneration
}

// ParseOrigin decodes a result of NewWithOrigin. The sourceHash of a random ID matches a given source with a probability of 2^-40.
func ParseOrigin(fork Workspace) (sourceHash, generation uint64) {
	origin := binary.BigEndian.Uint64(fork[originOffset:])
	return origin &^ maxOriginGeneration, origin & maxOriginGeneration
}

// NewWithUploadSource returns a new ID for a commit to a fork from a mount of source, if it needs no origin.
// The ID has the complement of the source's hash, so a purge of source does not list the fork because of it.
func NewWithUploadSource(source Workspace) Workspace {
	fork := New[Workspace]()
	_, randomBits := ParseOrigin(fork)
	binary.BigEndian.PutUint64(fork[originOffset:], ^(HashOrigin(source[:]) | randomBits))
	return fork
}

// HasUploadSource reports whether NewWithOrigin or NewWithUploadSource returned fork for sourceID.
func HasUploadSource(fork Workspace, sourceID []byte) bool {
	actual, _ := ParseOrigin(fork)
	expected := HashOrigin(sourceID)
	return actual == expected || actual == ^(expected|maxOriginGeneration)
}
