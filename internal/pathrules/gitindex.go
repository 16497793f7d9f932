package pathrules

import (
	"bytes"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// The layout of git's index file, versions 2 to 4.
const (
	indexHeaderSize = 12
	// An entry starts with ten 32-bit stat fields, of which only the mode is content.
	entryStatSize   = 40
	entryModeOffset = 24
	extendedFlag    = 0x4000
)

// cacheExtensions hold only data that git recomputes.
var cacheExtensions = []string{"TREE", "UNTR", "FSMN", "EOIE", "IEOT"}

// IsSameGitIndex reports whether two git index files differ at most in cached data.
// It returns false for a file that it cannot parse.
func IsSameGitIndex(first, second []byte) bool {
	// The file does not name its hash function.
	return slices.ContainsFunc([]int{sha1.Size, sha256.Size}, func(hashSize int) bool {
		content := stripIndexCaches(first, hashSize)
		return content != nil && bytes.Equal(content, stripIndexCaches(second, hashSize))
	})
}

// stripIndexCaches returns the index without stat data, cache extensions and checksum, or nil if it is malformed.
func stripIndexCaches(index []byte, hashSize int) []byte {
	if len(index) < indexHeaderSize+hashSize || string(index[:4]) != "DIRC" {
		return nil
	}
	version, rest := binary.BigEndian.Uint32(index[4:]), index[indexHeaderSize:len(index)-hashSize]
	if version < 2 || version > 4 {
		return nil
	}
	content := append(make([]byte, 0, len(index)), index[:indexHeaderSize]...)
	for range binary.BigEndian.Uint32(index[8:]) {
		size := measureIndexEntry(rest, version, hashSize)
		if size == 0 {
			return nil
		}
		content = append(append(content, rest[entryModeOffset:entryModeOffset+4]...), rest[entryStatSize:size]...)
		rest = rest[size:]
	}
	for len(rest) > 0 {
		if len(rest) < 8 || int64(binary.BigEndian.Uint32(rest[4:])) > int64(len(rest)-8) {
			return nil
		}
		size := 8 + int(binary.BigEndian.Uint32(rest[4:]))
		if !slices.Contains(cacheExtensions, string(rest[:4])) {
			content = append(content, rest[:size]...)
		}
		rest = rest[size:]
	}
	return content
}

// measureIndexEntry returns the size of the entry at the start of data, or 0 if it is truncated.
func measureIndexEntry(data []byte, version uint32, hashSize int) int {
	size := entryStatSize + hashSize + 2
	if len(data) < size {
		return 0
	}
	if binary.BigEndian.Uint16(data[size-2:])&extendedFlag != 0 {
		size += 2
	}
	// Version 4 has a variable-length integer before the name, and no padding after it.
	for hasMore := version == 4; hasMore && size < len(data); size++ {
		hasMore = data[size]&0x80 != 0
	}
	nameLength := bytes.IndexByte(data[min(size, len(data)):], 0)
	if size += nameLength + 1; version < 4 {
		size = (size + 7) &^ 7
	}
	if nameLength < 0 || size > len(data) {
		return 0
	}
	return size
}
