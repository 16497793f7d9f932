package id

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// Before format version 4, a generation records its mount's ID but not its public ID. So the ID that a rebase
// gives a mount has 64 random bits, and 64 bits of their hash with the public ID.

const tagOffset = 8

func computeTag(mountID []byte, publicID string) []byte {
	hash := sha256.Sum256(slices.Concat(mountID[:tagOffset], []byte(publicID)))
	return hash[:Size-tagOffset]
}

// NewMount returns an ID for the mount with publicID, which is empty for a new mount.
func NewMount(publicID string) Mount {
	mountID := New[Mount]()
	if publicID != "" {
		copy(mountID[tagOffset:], computeTag(mountID[:], publicID))
	}
	return mountID
}

// IsSuccessor reports whether mountID is a result of NewMount(publicID).
func IsSuccessor(mountID []byte, publicID string) bool {
	return publicID != "" && len(mountID) == Size && bytes.Equal(mountID[tagOffset:], computeTag(mountID, publicID))
}
