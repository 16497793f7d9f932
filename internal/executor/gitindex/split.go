package gitindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"slices"

	"github.com/quillfern/snapws/internal/format/manifest"
)

// linkExtension makes an index a difference from a shared index. It has that file's checksum, and bitmaps of its deleted and replaced entries.
const linkExtension = "link"

// A SharedIndexReader returns the content of the file name beside an index, or nil if there is none.
type SharedIndexReader func(name string) ([]byte, error)

// NewSharedIndexReader returns the SharedIndexReader for indexPath of tree, whose files read returns.
func NewSharedIndexReader(
	ctx context.Context, tree manifest.Tree, indexPath string, read func(context.Context, manifest.Entry) ([]byte, error),
) SharedIndexReader {
	directory, _ := manifest.SplitPath(indexPath)
	return func(name string) ([]byte, error) {
		if file := tree.Get(manifest.JoinPath(directory, name)); file.Kind == manifest.File && file.Size <= MaxIndexBytes {
			return read(ctx, file)
		}
		return nil, nil
	}
}

// parseWholeIndex is parseIndex, but gives a split index all of its entries. It returns nil if the shared index is missing.
func parseWholeIndex(data []byte, readShared SharedIndexReader) (*index, error) {
	x := parseIndex(data)
	if x == nil {
		return nil, nil
	}
	position := slices.IndexFunc(x.extensions, func(extension []byte) bool { return string(extension[:4]) == linkExtension })
	if position < 0 {
		return x, nil
	}
	link := x.extensions[position][extensionHeaderSize:]
	if len(link) < x.hashSize {
		return nil, nil
	} else if bytes.Equal(link[:x.hashSize], make([]byte, x.hashSize)) {
		return x, nil
	}
	sharedData, err := readShared("sharedindex." + hex.EncodeToString(link[:x.hashSize]))
	shared := parseIndex(sharedData)
	if err != nil || shared == nil || !bytes.Equal(shared.getChecksum(), link[:x.hashSize]) {
		return nil, err
	}
	return x.addSharedEntries(shared.entries, link[x.hashSize:]), nil
}

// addSharedEntries returns x, or nil for malformed bitmaps. The replacements are the first entries of x, and have no names.
func (x *index) addSharedEntries(shared []entry, bitmaps []byte) *index {
	isDeleted, isReplaced := make([]bool, len(shared)), make([]bool, len(shared))
	if len(bitmaps) > 0 {
		rest, hasDeletions := decodeBitmap(bitmaps, isDeleted)
		rest, hasReplacements := decodeBitmap(rest, isReplaced)
		if !hasDeletions || !hasReplacements || len(rest) > 0 {
			return nil
		}
	}
	var entries []entry
	for position, e := range shared {
		if name := e.name; isReplaced[position] {
			if len(x.entries) == 0 {
				return nil
			}
			e, x.entries = x.entries[0], x.entries[1:]
			e.name = name
		}
		if !isDeleted[position] {
			entries = append(entries, e)
		}
	}
	compareEntries := func(a, b entry) int {
		return cmp.Or(bytes.Compare(a.name, b.name), cmp.Compare(a.flags&stageMask, b.flags&stageMask))
	}
	entries = slices.Concat(x.entries, entries) // An added entry hides a shared one of its name and stage.
	slices.SortStableFunc(entries, compareEntries)
	x.entries = slices.CompactFunc(entries, func(a, b entry) bool { return compareEntries(a, b) == 0 })
	return x
}

// decodeBitmap reads an EWAH bitmap into bits. Its 64-bit words are groups of one marker and some literals.
// A marker has a bit value, the number of words that repeat it in 32 bits, and the number of literals in 31.
func decodeBitmap(data []byte, bits []bool) (rest []byte, isValid bool) {
	const prefixSize, suffixSize, wordSize = 8, 4, 8
	if len(data) < prefixSize+suffixSize || int64(bigEndian.Uint32(data[4:]))*wordSize > int64(len(data)-prefixSize-suffixSize) {
		return nil, false
	}
	end := prefixSize + int(bigEndian.Uint32(data[4:]))*wordSize
	var position, literalCount uint64
	for encoded := range slices.Chunk(data[prefixSize:end], wordSize) {
		word, bitCount := bigEndian.Uint64(encoded), uint64(64)
		if literalCount > 0 {
			literalCount--
		} else {
			word, bitCount, literalCount = -(word & 1), 64*uint64(uint32(word>>1)), word>>33
		}
		for offset := uint64(0); word != 0 && offset < bitCount; offset++ {
			if word>>(offset%64)&1 == 0 {
				continue
			} else if position+offset >= uint64(len(bits)) {
				return nil, false
			}
			bits[position+offset] = true
		}
		position += bitCount
	}
	return data[end+suffixSize:], true
}
