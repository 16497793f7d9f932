package format

import "encoding/binary"

// A cluster epoch names the history since storage last lost commits, by declare-lost or a restore. It is empty before the first loss,
// and can only be compared for equality. It is random, because two restores of one backup have the same fence index.

// NewClusterEpoch returns the epoch that begins with the log entry at fenceIndex.
func NewClusterEpoch(fenceIndex, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, fenceIndex), nonce)
}

// GetClusterEpoch returns the epoch of a state or status with these two fields. A loss before version 4 stored none, and has the nonce 0.
func GetClusterEpoch(stored []byte, fenceIndex uint64) []byte {
	if len(stored) > 0 || fenceIndex == 0 {
		return stored
	}
	return NewClusterEpoch(fenceIndex, 0)
}

// NewRestoredEpoch returns the epoch of a restored state. Each node restores by itself, so the first log entry replaces it by a random one.
func NewRestoredEpoch(fenceIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, fenceIndex)
}

// IsRestoredEpoch reports whether epoch is from NewRestoredEpoch.
func IsRestoredEpoch(epoch []byte) bool { return len(epoch) == 8 }
