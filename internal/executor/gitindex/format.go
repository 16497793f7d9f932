// Package gitindex makes Git's index valid in every mount.
//
// Git takes a file for unchanged if its stat data equals that in the index, and otherwise reads it. Stat data belongs to one mount, so:
//
//   - ConvertToStored replaces an entry's stat data by a fingerprint: proof that one content, named by its chunk hashes, has the entry's object ID.
//   - ConvertToShown gives an entry a mount's stat data if its fingerprint holds for the file, and otherwise data that matches no file.
//
// A fingerprint covers everything that its proof depends on, so it stays true wherever the index is copied. Stat data is only ever shown for
// the inode that has the proved content. A missing fingerprint therefore costs only reads.
// Git accepts both forms. See journal/git-index.md.
package gitindex

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
)

// The layout of an index file, versions 2 to 4.
const (
	headerSize          = 12
	extensionHeaderSize = 8

	// An entry starts with ten 32-bit stat fields, of which only the mode is content. The object ID and the flags follow.
	changedOffset  = 0
	modifiedOffset = 8
	deviceOffset   = 16
	inodeOffset    = 20
	modeOffset     = 24
	uidOffset      = 28
	gidOffset      = 32
	sizeOffset     = 36
	statSize       = 40

	extendedFlag   = 0x4000
	stageMask      = 0x3000
	nameLengthMask = 0x0fff
	// intentToAddFlag is among the extended flags.
	intentToAddFlag = 0x2000
)

var bigEndian = binary.BigEndian

// mountExtensions describe one file system, or offsets that change when those are dropped.
var mountExtensions = []string{"UNTR", "FSMN", "EOIE", "IEOT"}

// contentExtensions hold in any directory, and whatever the entries' stat data and offsets.
var contentExtensions = []string{"TREE", "REUC", "sdir"}

// index is a parsed file. Its entries and extensions alias data.
type index struct {
	data       []byte
	hashSize   int
	entries    []entry
	extensions [][]byte
	// entriesEnd is the offset of the first extension.
	entriesEnd int
}

// entry is one path of an index. record is its encoded form, and objectID is part of that.
type entry struct {
	record, objectID, name []byte
	// flags has the extended flags in its upper half, and no name length.
	flags uint32
	// hasContent is false for an unmerged or announced path, whose object ID says nothing about the file.
	hasContent bool
}

func (e entry) getField(offset int) uint32        { return bigEndian.Uint32(e.record[offset:]) }
func (e entry) setField(offset int, value uint32) { bigEndian.PutUint32(e.record[offset:], value) }

// clearStat leaves the mode and the size.
func (e entry) clearStat() {
	clear(e.record[:modeOffset])
	clear(e.record[uidOffset:sizeOffset])
}

// parseIndex returns nil for a malformed file or a wrong checksum.
func parseIndex(data []byte) *index {
	for _, hashSize := range []int{sha1.Size, sha256.Size} { // The file does not name its hash function.
		if x := (&index{data: data, hashSize: hashSize}); x.parseSections() && (!x.hasChecksum() || bytes.Equal(x.getChecksum(), x.computeChecksum())) {
			return x
		}
	}
	return nil
}

func (x *index) parseSections() (isValid bool) {
	if len(x.data) < headerSize+x.hashSize || string(x.data[:4]) != "DIRC" {
		return false
	}
	version, entryCount, rest := bigEndian.Uint32(x.data[4:]), int64(bigEndian.Uint32(x.data[8:])), x.data[headerSize:len(x.data)-x.hashSize]
	if version < 2 || version > 4 || entryCount*int64(statSize+x.hashSize) > int64(len(rest)) {
		return false
	}
	x.entries = make([]entry, entryCount)
	var previousName []byte
	nameBytes := 0
	for position := range x.entries {
		e, ok := parseEntry(rest, version, x.hashSize, previousName)
		if nameBytes += len(e.name); !ok || nameBytes > maxNameBytes {
			return false
		}
		x.entries[position], previousName, rest = e, e.name, rest[len(e.record):]
	}
	x.entriesEnd = len(x.data) - x.hashSize - len(rest)
	for len(rest) > 0 {
		if len(rest) < extensionHeaderSize || int64(bigEndian.Uint32(rest[4:])) > int64(len(rest)-extensionHeaderSize) {
			return false
		}
		size := extensionHeaderSize + int(bigEndian.Uint32(rest[4:]))
		x.extensions, rest = append(x.extensions, rest[:size]), rest[size:]
	}
	return true
}

func parseEntry(data []byte, version uint32, hashSize int, previousName []byte) (e entry, ok bool) {
	size := statSize + hashSize + 2
	if len(data) < size+2 {
		return e, false
	}
	flags := bigEndian.Uint16(data[size-2:])
	e.objectID, e.hasContent = data[statSize:statSize+hashSize], flags&stageMask == 0
	e.flags = uint32(flags &^ nameLengthMask)
	if flags&extendedFlag != 0 {
		e.flags |= uint32(bigEndian.Uint16(data[size:])) << 16
		e.hasContent = e.hasContent && bigEndian.Uint16(data[size:])&intentToAddFlag == 0
		size += 2
	}
	// Version 4 has the number of bytes to remove from the previous name, and no padding.
	removedLength := -1
	for hasMore := version == 4; hasMore; size++ {
		if size >= len(data) || removedLength > len(previousName) {
			return e, false
		}
		removedLength, hasMore = (removedLength+1)<<7|int(data[size]&0x7f), data[size]&0x80 != 0
	}
	suffixLength := bytes.IndexByte(data[size:], 0)
	if suffixLength < 0 || removedLength > len(previousName) {
		return e, false
	}
	e.name = data[size : size+suffixLength]
	if size += suffixLength + 1; version == 4 {
		e.name = slices.Concat(previousName[:len(previousName)-removedLength], e.name)
	} else {
		size = (size + 7) &^ 7
	}
	if size > len(data) || int(flags&nameLengthMask) != min(len(e.name), nameLengthMask) {
		return e, false
	}
	e.record = data[:size]
	return e, true
}

func (x *index) hasName(name string) bool {
	_, found := slices.BinarySearchFunc(x.entries, []byte(name), func(e entry, name []byte) int { return bytes.Compare(e.name, name) })
	return found
}

// hasSubtree reports whether the index has name or a path below it, or may have one in a directory of a sparse index.
func (x *index) hasSubtree(name string) bool {
	prefix := []byte(name + "/")
	position, _ := slices.BinarySearchFunc(x.entries, prefix, func(e entry, name []byte) int { return bytes.Compare(e.name, name) })
	isInSparseDirectory := position > 0 && x.entries[position-1].getField(modeOffset) == ModeTree && bytes.HasPrefix(prefix, x.entries[position-1].name)
	return isInSparseDirectory || position < len(x.entries) && bytes.HasPrefix(x.entries[position].name, prefix) || x.hasName(name)
}

func (x *index) newHash() hash.Hash {
	if x.hashSize == sha256.Size {
		return sha256.New()
	}
	return sha1.New()
}

func (x *index) getChecksum() []byte { return x.data[len(x.data)-x.hashSize:] }

// hasChecksum is false for a file that was written with index.skipHash.
func (x *index) hasChecksum() bool {
	return slices.ContainsFunc(x.getChecksum(), func(value byte) bool { return value != 0 })
}

func (x *index) computeChecksum() []byte {
	checksum := x.newHash()
	checksum.Write(x.data[:len(x.data)-x.hashSize])
	return checksum.Sum(nil)
}

func (x *index) updateChecksum() {
	if x.hasChecksum() {
		copy(x.getChecksum(), x.computeChecksum())
	}
}

// isConvertible is false for an index with an extension outside the supported lists, such as the link of a split index.
func (x *index) isConvertible() bool {
	return x != nil && len(x.listExtensionsExcept(slices.Concat(contentExtensions, mountExtensions)...)) == 0
}

// listExtensionsExcept returns the extensions that have none of the signatures.
func (x *index) listExtensionsExcept(signatures ...string) [][]byte {
	return slices.DeleteFunc(slices.Clone(x.extensions), func(extension []byte) bool { return slices.Contains(signatures, string(extension[:4])) })
}

// HasSameEntries reports whether two index files differ at most in cached data. It returns false for a file that it cannot parse.
func HasSameEntries(firstData, secondData []byte, readShared SharedIndexReader) (bool, error) {
	first, firstErr := parseWholeIndex(firstData, readShared)
	second, secondErr := parseWholeIndex(secondData, readShared)
	// Git chooses between versions 2 and 3 by the entries' flags.
	if first == nil || second == nil || (bigEndian.Uint32(firstData[4:]) == 4) != (bigEndian.Uint32(secondData[4:]) == 4) {
		return false, cmp.Or(firstErr, secondErr)
	}
	cacheExtensions := append([]string{"TREE", linkExtension}, mountExtensions...)
	return slices.EqualFunc(first.entries, second.entries, func(a, b entry) bool {
		return a.getField(modeOffset) == b.getField(modeOffset) && a.flags == b.flags && bytes.Equal(a.objectID, b.objectID) && bytes.Equal(a.name, b.name)
	}) && slices.EqualFunc(first.listExtensionsExcept(cacheExtensions...), second.listExtensionsExcept(cacheExtensions...), bytes.Equal), nil
}
