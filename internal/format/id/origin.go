package id

import (
	"crypto/sha256"
	"encoding/binary"
)

// Release 53cc2b5 encoded the source of a commit to a fork in that fork's ID: 64 random bits, 40 bits of the hash of the source's ID,
// and 24 bits of its generation. If the fork had no content of the source, it wrote the complement of that hash.

const (
	originOffset   = 8
	generationMask = 1<<24 - 1
)

// HashOrigin returns the hash that ParseOrigin returns for the forks of sourceID.
func HashOrigin(sourceID []byte) uint64 {
	hash := sha256.Sum256(sourceID)
	return binary.BigEndian.Uint64(hash[:]) &^ generationMask
}

// ParseOrigin returns both readings of an ID. A hash of a random ID matches a given source with a probability of 2^-40.
func ParseOrigin(fork Workspace) (sourceHash, uploadSourceHash, generation uint64) {
	origin := binary.BigEndian.Uint64(fork[originOffset:])
	return origin &^ generationMask, ^origin &^ generationMask, origin & generationMask
}
